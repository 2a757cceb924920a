#include "controller/census_coordinator.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "cluster_report/cluster_collector.h"
#include "cluster_report/completeness.h"
#include "cluster_report/dead_leases.h"

namespace rpstore {
namespace {

// The delay after a failure doubles. Its limit follows the cost of a census.
constexpr Duration kMinBackoff = std::chrono::milliseconds(500);
constexpr Duration kMaxBackoffPerNode = std::chrono::milliseconds(10);

// A replica in any role or state may hold a newer copy, or serve one later.
bool MayHoldCopy(const GroupReport& group) {
  return group.state != QuorumState::kOrphaned || group.recovery_node != NodeId{};
}

// Requires that `cluster` includes its unlisted groups.
wire::Census MakeCensus(const ClusterReport& cluster) {
  const auto make_failure = [](const std::string& message) {
    wire::Census failure;
    failure.set_error(message);
    return failure;
  };
  if (const Status status = CheckAllowsConfirmation(cluster); !status.ok()) {
    return make_failure(status.message());
  }
  wire::Census census;
  census.set_node_list_digest(cluster.node_list_digest);
  census.set_dead_nodes_digest(cluster.dead_nodes_digest);
  for (const auto& [id, group] : cluster.groups) {
    if (!MayHoldCopy(group)) continue;
    if (!group.IsAvailable()) {
      return make_failure(
          fmt::format("group {} waits for {}", FormatHexId(id), group.DescribeWait()));
    }
    wire::Census::Group& entry = *census.add_groups();
    entry.set_id(ToInteger(id));
    entry.set_leader(group.GetBestReplica().node());
    entry.set_handoff_cursor(group.GetBestReplica().handoff_cursor());
  }
  return census;
}

RetrySelection SelectRetries(const ClusterReport& cluster) {
  RetrySelection selection;
  // Only a new report of the nodes that have answered can end these two waits.
  if (cluster.completeness.hosts == HostCoverage::kNodeListsDiffer ||
      !CheckDeadLeasesHaveExpired(cluster, cluster.dead_nodes_digest).ok()) {
    return selection;
  }
  if (cluster.completeness.hosts == HostCoverage::kHostsUnresponsive) {
    selection = SelectUnresponsiveNodes(cluster);
  }
  for (const auto& [id, group] : cluster.groups) {
    if (!group.IsAvailable() && MayHoldCopy(group)) selection.groups.insert(id);
  }
  return selection;
}

}  // namespace

CensusCoordinator::CensusCoordinator(ControllerContext& context) : context_(context) {
  context_.SetHandler<wire::EmptyBody>(
      MessageType::kTakeCensus, [this](const auto& /*request*/, const Incoming& incoming) {
        waiting_requests_.push_back(incoming.reply_token);
        if (served_requests_.empty() && waiting_requests_.size() == 1) ScheduleCensus();
      });
}

void CensusCoordinator::ScheduleCensus() {
  const TimePoint now = context_.runtime.Now();
  timer_ = context_.runtime.Schedule(std::max(earliest_start_time_, now) - now, [this] {
    served_requests_ = std::exchange(waiting_requests_, {});
    context_.runtime.HitProbe("recovery.census_started");
    CollectGroups(&CensusCoordinator::HandleFirstReport);
  });
}

void CensusCoordinator::CollectGroups(void (CensusCoordinator::*next)(wire::Census)) {
  // An earlier cursor only adds to a group's claims.
  CollectionOptions options{.retries = {kReportPeriod, SelectRetries, &timer_},
                            .former_leaders = FormerLeaderPolicy::kAccept};
  options.request.set_computes_dead_nodes_digest(true);
  const auto check_report = [this, next](ClusterReportPointer cluster) {
    wire::Census census = MakeCensus(*IncludeUnlistedGroups(std::move(cluster)));
    census.error().empty() ? (this->*next)(std::move(census)) : FinishCensus(census);
  };
  CollectClusterReport(context_, context_.Guard(check_report), std::move(options));
}

void CensusCoordinator::HandleFirstReport(wire::Census census) {
  first_report_ = std::move(census);
  CollectGroups(&CensusCoordinator::HandleSecondReport);
}

void CensusCoordinator::HandleSecondReport(wire::Census census) {
  const auto has_same_id = [](const auto& left, const auto& right) {
    return left.id() == right.id();
  };
  if (!absl::c_equal(census.groups(), first_report_.groups(), has_same_id)) {
    census.Clear();
    census.set_error("a group was created or retired");
  }
  for (int index = 0; index < census.groups_size(); ++index) {
    census.mutable_groups(index)->set_handoff_cursor(first_report_.groups(index).handoff_cursor());
  }
  FinishCensus(census);
}

void CensusCoordinator::FinishCensus(const wire::Census& census) {
  first_report_.Clear();
  if (census.error().empty()) {
    backoff_ = {};
  } else {
    const Duration limit =
        std::min(kReportPeriod, kMaxBackoffPerNode * std::ssize(context_.membership.nodes()));
    backoff_ = std::max(kMinBackoff, std::min(2 * backoff_, limit));
    absl::c_copy(std::exchange(waiting_requests_, {}), std::back_inserter(served_requests_));
  }
  earliest_start_time_ = context_.runtime.Now() + backoff_;
  for (const ReplyToken token : std::exchange(served_requests_, {})) {
    context_.transport.Reply(token, census, {});
  }
  if (!waiting_requests_.empty()) ScheduleCensus();
}

}  // namespace rpstore
