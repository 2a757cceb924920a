#include "group/member_tracker.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "base/error.h"
#include "group/wire_position.h"
#include "raft/codec.h"

namespace rpstore::replication {
namespace {

constexpr std::int64_t kProbeTicks = ToTicks(std::chrono::milliseconds(500));
constexpr std::int64_t kRecentContactTicks = ToTicks(std::chrono::seconds(2));
constexpr std::int64_t kCommitSampleTicks = 4;
// A leader that commits none of its pending entries for this long reports that it has no quorum.
constexpr std::int64_t kCommitStallTicks = ToTicks(std::chrono::seconds(5));
constexpr std::int64_t kLeaderCommitSampleTicks = ToTicks(std::chrono::seconds(2));
constexpr std::int64_t kNeverStartedTicks = ToTicks(std::chrono::seconds(30));
constexpr std::int64_t kFetchTimeoutTicks = ToTicks(std::chrono::seconds(10));
constexpr std::int64_t kMinStallTicks = ToTicks(std::chrono::seconds(5));

std::string DescribePeer(const Peer& peer) {
  return fmt::format("node {:016x} ({})", ToInteger(peer.id), peer.address);
}

}  // namespace

MemberTracker::MemberTracker(HostContext& context, GroupId group, const raft::Raft& raft,
                             LogPosition join_position)
    : context_(context),
      group_(group),
      raft_(raft),
      join_position_(join_position),
      silence_origin_tick_(context.tick_count),
      newer_commit_sample_(raft.commit_index()),
      older_commit_sample_(raft.commit_index()) {}

void MemberTracker::RecordContact(NodeId node, bool verified, bool apply_lagging, bool idle) {
  const int extension_ticks = idle ? raft::Options{}.idle_extension_ticks : 0;
  Contact& contact = contacts_[node];
  contact = {context_.tick_count + extension_ticks,
             verified,
             apply_lagging,
             contact.intact_tick,
             contact.recreated,
             contact.impaired,
             contact.has_slow_syncs};
}

void MemberTracker::RecordSenderState(NodeId node, const SenderState& state) {
  Contact& contact = contacts_.at(node);
  contact.recreated = state.recreated;
  contact.impaired = state.impaired;
  contact.has_slow_syncs = state.has_slow_syncs;
  if (state.fetched_bytes > 0) RecordFetchedBytes(node, state.fetched_bytes);
}

void MemberTracker::RecordFetchedBytes(NodeId node, std::uint64_t fetched_bytes) {
  Stall& stall = stalls_[node];
  if (stall.max_fetched_bytes >= fetched_bytes) return;
  stall.max_fetched_bytes = fetched_bytes;
  stall.fetch_tick = context_.tick_count;
  stall.tick_count = 0;
}

bool MemberTracker::IsFetchAdvancing(NodeId node) const {
  const auto found = stalls_.find(node);
  return found != stalls_.end() && found->second.fetch_tick &&
         context_.tick_count - *found->second.fetch_tick < kFetchTimeoutTicks;
}

// Silence does not count: it has its own timeout, which is longer in a mass failure.
void MemberTracker::CountStallTicks() {
  std::erase_if(stalls_, [this](const auto& entry) {
    return raft::FindProgress(raft_.followers(), entry.first) == nullptr;
  });
  for (const raft::Progress& follower : raft_.followers()) {
    const Contact* contact = FindRecentContact(follower.node);
    if (contact == nullptr) continue;
    Stall& stall = stalls_[follower.node];
    const bool has_advanced =
        std::exchange(stall.match_index, follower.match_index) < follower.match_index;
    if (!contact->impaired && (has_advanced || IsCaughtUp(follower.node))) {
      stall.max_fetched_bytes.reset();
      stall.tick_count = 0;
    } else {
      ++stall.tick_count;
      context_.ticks.RecordActivity();  // Skipped ticks would not be counted.
    }
  }
}

Duration MemberTracker::GetStallTime(NodeId node) const {
  const auto found = stalls_.find(node);
  const bool is_stalled = found != stalls_.end() && found->second.tick_count >= kMinStallTicks &&
                          FindRecentContact(node) != nullptr;
  return is_stalled ? found->second.tick_count * raft::kTickPeriod : Duration{};
}

const MemberTracker::Contact* MemberTracker::FindRecentContact(NodeId node) const {
  const auto found = contacts_.find(node);
  const bool is_recent =
      found != contacts_.end() && context_.tick_count - found->second.tick <= kRecentContactTicks;
  return is_recent ? &found->second : nullptr;
}

bool MemberTracker::IsVerifiedAndIntact(NodeId node) const {
  const Contact* contact = FindRecentContact(node);
  return contact != nullptr && contact->verified && contact->intact_tick &&
         context_.tick_count - *contact->intact_tick <= kRecentContactTicks;
}

bool MemberTracker::IsCommittedMember(NodeId node) const {
  return raft_.log().GetConfigurationAt(raft_.commit_index()).FindMember(node) != nullptr;
}

void MemberTracker::SendProbes(const std::vector<Peer>& peers) {
  for (const Peer& peer : peers) {
    if (peer.id == context_.self()) continue;
    wire::MemberProbe& probe = *context_.AddControlMessage(group_, peer, raft_).mutable_probe();
    probe.set_incarnation(ToInteger(raft_.incarnation()));
    EncodePosition(raft_.GetCommitPosition(), *probe.mutable_commit());
  }
}

void MemberTracker::ProbeKnownMembers() {
  SendProbes(raft_.log().configuration().GetMembers());
  const GroupRoute* route =
      context_.options.find_route ? context_.options.find_route(group_) : nullptr;
  if (route != nullptr && route->members != raft_.log().configuration().voters) {
    SendProbes(route->members);
  }
}

void MemberTracker::HandleProbe(const Peer& sender, const wire::MemberProbe& probe,
                                bool is_damaged) {
  const raft::Log& log = raft_.log();
  // An older replica supplies a snapshot only if its log contains the compaction point.
  const LogPosition commit = DecodePosition(probe.commit());
  if (log.configuration().FindMember(sender.id) == nullptr &&
      (commit.index < log.compaction_point().index || log.Contains(commit))) {
    former_members_[sender.id] = {sender, context_.tick_count};
  }
  wire::MemberProbeReply& reply =
      *context_.AddControlMessage(group_, sender.id, raft_).mutable_probe_reply();
  EncodePosition(raft_.GetCommitPosition(), *reply.mutable_commit());
  reply.set_is_member(IsCommittedMember(sender.id));
  reply.set_sender_is_voter(log.GetConfigurationAt(raft_.commit_index()).IsVoter(context_.self()));
  reply.set_verified(raft_.verified());
  reply.set_damaged(is_damaged);
  if (!reply.is_member()) {
    *reply.mutable_term_history() =
        raft::EncodeTermHistory(log.term_history().GetPrefix(raft_.commit_index()));
  }
  if (!raft_.IsFenced(sender.id)) reply.set_unfenced_incarnation(probe.incarnation());
}

void MemberTracker::HandleProbeReply(NodeId sender, const wire::MemberProbeReply& reply) {
  RecordContact(sender, reply.verified());
  contacts_.at(sender).intact_tick =
      reply.damaged() ? std::nullopt : std::optional(context_.tick_count);
  removal_tracker_.HandleProbeReply(sender, reply, GetNewestPosition().term);
}

std::vector<Peer> MemberTracker::ListFormerMembers() const {
  std::vector<Peer> peers;
  peers.reserve(former_members_.size());
  for (const auto& entry : former_members_) peers.push_back(entry.second.peer);
  return peers;
}

LogPosition MemberTracker::GetNewestPosition() const {
  return std::max(join_position_, raft_.log().GetLastPosition());
}

void MemberTracker::Tick(bool is_sending_snapshot) {
  removal_tracker_.Tick(GetNewestPosition(), is_sending_snapshot);
  std::erase_if(former_members_, [this](const auto& entry) {
    return context_.tick_count - entry.second.probe_tick > kRecentContactTicks;
  });
  if (context_.ticks.HasPeriodEnded(kCommitSampleTicks)) {
    older_commit_sample_ = std::exchange(newer_commit_sample_, raft_.commit_index());
    std::erase_if(contacts_, [this](const auto& entry) {
      return raft_.log().configuration().FindMember(entry.first) == nullptr;
    });
  }
  if (raft_.IsLeader() || raft_.leader() == NodeId{}) leader_commits_.reset();
  if (leader_commits_ && context_.ticks.HasPeriodEnded(kLeaderCommitSampleTicks)) {
    leader_commits_->older = std::exchange(leader_commits_->newer, leader_commits_->latest);
  }
  const bool is_commit_pending = raft_.IsLeader() && raft_.commit_index() == older_commit_sample_ &&
                                 raft_.commit_index() < raft_.log().GetLastPosition().index;
  commit_stall_ticks_ = is_commit_pending ? commit_stall_ticks_ + 1 : 0;
  const bool is_excluded = !IsCommittedMember(context_.self()) &&
                           raft_.GetCommitPosition() >= join_position_ &&
                           raft_.log().configuration().FindMember(context_.self()) == nullptr;
  if (is_excluded) ProbeKnownMembers();
  CountStallTicks();

  leaderless_ticks_ = raft_.leader() == NodeId{} ? leaderless_ticks_ + 1 : 0;
  if (leaderless_ticks_ == 0 || leaderless_ticks_ % kProbeTicks != 0) return;
  if (!is_excluded) ProbeKnownMembers();
  if (leaderless_ticks_ >= kNeverStartedTicks && GetNewestPosition() == raft::kFoundingPosition) {
    context_.runtime.HitProbe("group.never_started");
    removal_tracker_.MarkRemoved(raft::kFoundingPosition);
  }
}

bool MemberTracker::IsCaughtUp(NodeId node) const {
  if (node == context_.self()) return raft_.IsLeader() && raft_.verified();
  const raft::Progress* follower = raft::FindProgress(raft_.followers(), node);
  return follower != nullptr && follower->last_support == raft::Support::kVerified &&
         follower->verified_match_index >= older_commit_sample_ &&
         FindRecentContact(node) != nullptr && !IsApplyLagging(node);
}

void MemberTracker::RecordLeaderCommit(LogIndex index) {
  if (!leader_commits_) leader_commits_ = {.newer = index, .older = index};
  leader_commits_->latest = index;
}

bool MemberTracker::IsApplyLagging(NodeId node) const {
  const Contact* contact = FindRecentContact(node);
  return contact != nullptr && contact->apply_lagging;
}

bool MemberTracker::IsImpaired(NodeId node) const {
  const Contact* contact = FindRecentContact(node);
  return contact != nullptr && contact->impaired;
}

bool MemberTracker::HasSlowSyncs(NodeId node) const {
  if (node == context_.self()) return context_.wal->HasSlowSyncs();
  const Contact* contact = FindRecentContact(node);
  return contact != nullptr && contact->has_slow_syncs;
}

NodeId MemberTracker::FindPreferredSuccessor() const {
  std::tuple<bool, LogIndex, NodeId> best;
  for (const Peer& voter : raft_.log().configuration().voters) {
    if (voter.id == context_.self() || !IsCaughtUp(voter.id)) continue;
    const raft::Progress& follower = *raft::FindProgress(raft_.followers(), voter.id);
    if (raft_.IsEligibleSuccessor(follower))
      best = std::max(best, {!IsImpaired(voter.id), follower.match_index, voter.id});
  }
  return std::get<NodeId>(best);
}

bool MemberTracker::IsSecondRecreatedVote(const raft::Message& message, bool is_recreated) const {
  if (message.kind != raft::MessageKind::kPreVoteReply &&
      message.kind != raft::MessageKind::kVoteReply) {
    return false;
  }
  const raft::Configuration& configuration = raft_.log().configuration();
  const auto is_voter = [&configuration](NodeId node) { return configuration.IsVoter(node); };
  if (absl::c_any_of(raft_.fenced(), is_voter)) return false;
  return is_recreated || absl::c_any_of(contacts_, [&](const auto& entry) {
           return entry.second.recreated && entry.first != message.from.node &&
                  is_voter(entry.first);
         });
}

bool MemberTracker::HasColocatedVoters() const {
  if (!context_.options.find_host) return false;
  absl::InlinedVector<HostId, 3> hosts;
  for (const Peer& voter : raft_.log().configuration().voters) {
    const HostId host = context_.options.find_host(voter.id);
    if (host == HostId{} || raft_.IsFenced(voter.id)) continue;
    if (absl::c_linear_search(hosts, host)) return true;
    hosts.push_back(host);
  }
  return false;
}

std::vector<MemberStatus> MemberTracker::ListMembers() const {
  const raft::Configuration& configuration = raft_.log().configuration();
  std::vector<MemberStatus> members;
  for (const Peer& peer : configuration.GetMembers()) {
    std::int64_t contact_tick =
        peer.id == context_.self() ? context_.tick_count : silence_origin_tick_;
    if (const auto found = contacts_.find(peer.id); found != contacts_.end()) {
      contact_tick = std::clamp(found->second.tick, contact_tick, context_.tick_count);
    }
    members.push_back({.peer = peer,
                       .learner = !configuration.IsVoter(peer.id),
                       .caught_up = IsCaughtUp(peer.id),
                       .silence = (context_.tick_count - contact_tick) * raft::kTickPeriod,
                       .stall_time = GetStallTime(peer.id)});
  }
  return members;
}

// Members on hung disks still answer heartbeats, so their leader stays in office.
std::string MemberTracker::DescribeCommitStall() const {
  std::vector<std::string> stalled_members;
  for (const Peer& member : raft_.log().configuration().GetMembers()) {
    const raft::Progress* follower = raft::FindProgress(raft_.followers(), member.id);
    if (follower == nullptr ? raft_.IsDiskStalled()
                            : follower->verified_match_index <= raft_.commit_index()) {
      stalled_members.push_back(DescribePeer(member));
    }
  }
  return fmt::format("log writes on {}", fmt::join(stalled_members, ", "));
}

bool MemberTracker::IsCommitStalled() const {
  return raft_.IsLeader() && commit_stall_ticks_ >= kCommitStallTicks;
}

bool MemberTracker::HasQuorum() const {
  return raft_.leader() != NodeId{} && !raft_.HasLostQuorum() && !IsCommitStalled();
}

std::string MemberTracker::DescribeMissingQuorum() const {
  if (HasQuorum()) return "";
  if (IsCommitStalled()) return DescribeCommitStall();
  std::vector<std::string> silent_voters;
  for (const MemberStatus& member : ListMembers()) {
    const NodeId node = member.peer.id;
    if (member.learner || node == context_.self() || raft_.IsFenced(node)) continue;
    const Contact* contact = FindRecentContact(node);
    if (contact == nullptr) {
      silent_voters.push_back(DescribePeer(member.peer));
    } else if (contact->recreated) {
      silent_voters.push_back("the lost replica of " + DescribePeer(member.peer));
    }
  }
  return silent_voters.empty() ? "an election" : fmt::format("{}", fmt::join(silent_voters, ", "));
}

Status MemberTracker::CheckLosslessFence(const std::vector<NodeId>& dead_members, bool is_damaged) {
  const raft::Configuration& configuration = raft_.log().configuration();
  for (std::vector<Peer> survivors : {configuration.voters, configuration.outgoing_voters}) {
    const std::size_t voter_count = survivors.size();
    std::erase_if(survivors, [&](const Peer& peer) {
      return raft_.IsFenced(peer.id) || absl::c_linear_search(dead_members, peer.id);
    });
    if (survivors.size() == voter_count) continue;
    if (2 * survivors.size() <= voter_count) {
      return MakeStatus(StatusCode::kUnavailable, "only {} of {} replicas survive",
                        survivors.size(), voter_count);
    }
    // A fence spreads to the other survivors, so it must be safe for each of them.
    SendProbes(survivors);
    for (const Peer& survivor : survivors) {
      const bool is_self = survivor.id == context_.self();
      if (is_self ? raft_.verified() && !is_damaged : IsVerifiedAndIntact(survivor.id)) continue;
      return MakeStatus(StatusCode::kUnavailable,
                        "the replica on {} is not known to be current and intact",
                        DescribePeer(survivor));
    }
  }
  return Status::Ok();
}

}  // namespace rpstore::replication
