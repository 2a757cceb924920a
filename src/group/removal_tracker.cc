#include "group/removal_tracker.h"

#include <algorithm>
#include <set>

#include "group/group_directory.h"
#include "group/wire_position.h"

namespace rpstore::replication {
namespace {

constexpr std::int64_t kReplyLifetimeTicks = ToTicks(std::chrono::seconds(2));
// A replica that keeps running beside a serving group misdirects requests, and blocks the removal
// of its node. Damaged voters try each repair source several times within this timeout.
constexpr std::int64_t kRepairTimeoutTicks = ToTicks(std::chrono::seconds(30));
constexpr std::size_t kMinCopyCount = 2;

}  // namespace

void RemovalTracker::HandleProbeReply(NodeId sender, const wire::MemberProbeReply& reply,
                                      Term replica_term) {
  const LogPosition commit = DecodePosition(reply.commit());
  if (IsRetiredPosition(commit) && commit.term >= replica_term) return MarkRemoved(commit);
  if (reply.is_member() || !reply.sender_is_voter()) {
    exclusions_.erase(sender);
  } else {
    exclusions_[sender] = {commit, reply.damaged(), context_.tick_count};
  }
}

void RemovalTracker::Tick(LogPosition min_commit, bool is_sending_snapshot) {
  if (removal_) return;
  std::erase_if(exclusions_, [&](const auto& entry) {
    return context_.tick_count - entry.second.tick > kReplyLifetimeTicks ||
           entry.second.commit < min_commit;
  });
  LogPosition position;
  // Voters in one process share a disk. Those on unknown hosts count as one.
  std::set<HostId> hosts;
  std::set<HostId> intact_hosts;
  auto& find_host = context_.options.find_host;
  for (const auto& [voter, exclusion] : exclusions_) {
    position = std::max(position, exclusion.commit);
    const HostId host = find_host ? find_host(voter) : HostId{ToInteger(voter)};
    hosts.insert(host);
    if (!exclusion.damaged) intact_hosts.insert(host);
  }
  if (intact_hosts.size() >= kMinCopyCount) return MarkRemoved(position);
  repair_wait_ticks_ =
      is_sending_snapshot || hosts.size() < kMinCopyCount ? 0 : repair_wait_ticks_ + 1;
  if (repair_wait_ticks_ >= kRepairTimeoutTicks) removal_ = {position, /*retains_state=*/true};
}

}  // namespace rpstore::replication
