#include "controller/group_bootstrapper.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "placement/member_selection.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinShortageTime = 10s;
constexpr std::size_t kMaxGrowthDuringShortage = 16;
constexpr std::uint64_t kShortageJitterSeconds = 20;

}  // namespace

GroupBootstrapper::GroupBootstrapper(ControllerContext& context)
    : context_(context), started_empty_(context.groups.ListReplicas().empty()) {}

void GroupBootstrapper::BootstrapGroup(Callback<Result<GroupId>> done) {
  const placement::Topology& topology = context_.GetTopology();
  std::vector<Peer> members = placement::SelectFoundingMembers(
      context_.membership.nodes(), topology, context_.GetSelfId(), attempt_count_);
  if (members.empty()) {
    return done(MakeError(StatusCode::kUnavailable,
                          "a group needs nodes in {} separate server processes, and {} nodes are "
                          "up; start more servers with --join {}",
                          placement::kReplicasPerGroup, topology.eligible_node_count,
                          context_.membership.self().peer.address));
  }
  ++attempt_count_;
  is_bootstrapping_ = true;
  const GroupId group{context_.runtime.random()() | 1};
  auto finish = [this, group, done = std::move(done)](const Status& status) mutable {
    is_bootstrapping_ = false;
    if (!status.ok()) {
      spdlog::info("cannot bootstrap group {:016x}: {}", ToInteger(group), status.message());
      return done(MakeError(status));
    }
    ++bootstrapped_count_;
    context_.runtime.HitProbe("lifecycle.group_founded");
    done(group);
  };
  context_.groups.FoundGroup(group, std::move(members), context_.Guard(std::move(finish)));
}

void GroupBootstrapper::BootstrapMissingGroups() {
  if (is_bootstrapping_ || !IsShortOfGroups()) return bootstrap_time_.reset();
  if (!IsNewNode()) {
    // While a large cluster starts, the groups that seem to be missing are still being created.
    const std::size_t group_count = context_.membership.groups().size();
    if (!bootstrap_time_ || group_count > observed_group_count_ + kMaxGrowthDuringShortage) {
      observed_group_count_ = group_count;
      const std::chrono::seconds jitter(context_.runtime.random()() % kShortageJitterSeconds);
      bootstrap_time_ = context_.runtime.Now() + kMinShortageTime + jitter;
    }
    if (context_.runtime.Now() < *bootstrap_time_) return;
  }
  bootstrap_time_.reset();
  BootstrapGroup([this](const Result<GroupId>& group) {
    if (group) BootstrapMissingGroups();
  });
}

bool GroupBootstrapper::IsShortOfGroups() {
  const Membership& membership = context_.membership;
  if (membership.cluster_id() == ClusterId{} || membership.groups().empty() ||
      !placement::IsEligible(membership.self()) || membership.self().load.has_disk_fault) {
    return false;
  }
  // This node becomes a voter.
  if (context_.groups.HasSlowSyncs() && placement::HasGroupOfFastHosts(membership.nodes()))
    return false;
  const placement::Topology& topology = context_.GetTopology();
  return membership.groups().size() < placement::kGroupsPerNode * topology.eligible_node_count &&
         (IsNewNode() ||
          topology.GetLeaderCount(context_.GetSelfId()) < placement::kGroupsPerNode) &&
         context_.groups.ListReplicas().size() < placement::kMaxMembershipsPerNode;
}

}  // namespace rpstore
