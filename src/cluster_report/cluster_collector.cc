#include "cluster_report/cluster_collector.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster_report/dead_leases.h"
#include "cluster_report/node_report.h"
#include "cluster_report/removal_record.h"

namespace rpstore {
namespace {

// The delay and the timeout double with each retry. A short timeout spares the voters that answer
// the wait for one that stalls.
constexpr Duration kFirstRetryTimeout = std::chrono::milliseconds(250);
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(400);
constexpr Duration kPollInterval = std::chrono::milliseconds(100);

using NodeReports = std::map<NodeId, wire::NodeReport>;
using NodeRequests = std::map<NodeId, wire::NodeReportRequest>;

MembershipSnapshot CaptureMembership(const Membership& membership, const NodeReports& reports) {
  MembershipSnapshot snapshot{.nodes = membership.nodes(),
                              .forgotten_nodes = membership.ListForgottenNodes(),
                              .routes = membership.groups(),
                              .removal_record = membership.GetRemovalRecord(),
                              .node_list_digest = ComputeNodeListDigest(membership),
                              .dead_nodes_digest = ComputeDeadNodesDigest(membership)};
  std::set<GroupId> groups = ListRecordedGroups(snapshot.removal_record);
  const auto add_node = [&](NodeId node) {
    if (!snapshot.nodes.contains(node))
      snapshot.other_node_modes[node] = membership.GetNodeMode(node);
  };
  const auto add_replica = [&](const wire::ReplicaReport& replica) {
    groups.insert(GroupId{replica.route().group()});
    for (const wire::Member& member : replica.route().members()) add_node(NodeId{member.node()});
    for (const wire::Member& voter : replica.latest_voters()) add_node(NodeId{voter.node()});
  };
  for (const NodeInfo& node : snapshot.forgotten_nodes) add_node(node.peer.id);
  for (const auto& [id, route] : snapshot.routes) {
    groups.insert(id);
    for (const Peer& member : route.members) add_node(member.id);
  }
  for (const auto& [node, report] : reports) {
    absl::c_for_each(report.replicas(), add_replica);
    absl::c_for_each(report.closed_replicas(), add_replica);
    for (const std::uint64_t group : report.held_groups()) groups.insert(GroupId{group});
  }
  for (const GroupId group : groups) {
    if (const auto generation = membership.FindRetiredGeneration(group)) {
      snapshot.retired_generations[group] = *generation;
    }
  }
  return snapshot;
}

// Replaces the replicas of the groups of `request` in `report` with those in `update`.
void ReplaceReplicas(const wire::NodeReportRequest& request, const wire::NodeReport& update,
                     wire::NodeReport& report) {
  const auto is_requested = [&request](const wire::ReplicaReport& replica) {
    return absl::c_linear_search(request.groups(), replica.route().group());
  };
  for (auto* replicas : {report.mutable_replicas(), report.mutable_closed_replicas()}) {
    replicas->erase(std::remove_if(replicas->begin(), replicas->end(), is_requested),
                    replicas->end());
  }
  report.mutable_replicas()->MergeFrom(update.replicas());
  report.mutable_closed_replicas()->MergeFrom(update.closed_replicas());
}

void MergeReply(NodeId node, const wire::NodeReportRequest& request, wire::NodeReport reply,
                NodeReports& reports) {
  if (request.groups().empty()) {
    reports[node] = std::move(reply);
  } else if (const auto report = reports.find(node); report != reports.end()) {
    ReplaceReplicas(request, reply, report->second);
  }
}

ClusterReport ClassifyReports(const NodeContext& context, const CollectionOptions& options,
                              NodeReports reports) {
  const MembershipSnapshot snapshot = CaptureMembership(context.membership, reports);
  return ClassifyCluster(snapshot, options.request, std::move(reports), options.former_leaders);
}

NodeRequests ListRetries(const ClusterReport& cluster, const RetrySelection& selection,
                         const wire::NodeReportRequest& full_request) {
  NodeRequests requests;
  for (const NodeId node : selection.nodes) requests[node] = full_request;
  for (const GroupId id : selection.groups) {
    const GroupReport& group =
        (cluster.groups.contains(id) ? cluster.groups : cluster.unlisted_groups).at(id);
    for (const NodeId voter : group.possible_voters) {
      if (selection.nodes.contains(voter) || IsLost(cluster.GetNodeState(voter))) continue;
      wire::NodeReportRequest& request = requests.try_emplace(voter, full_request).first->second;
      if (cluster.reports.contains(voter)) request.add_groups(ToInteger(id));
    }
  }
  return requests;
}

// A retry for groups ends once their leaders have answered, even if one of their voters stalls.
ReportObserver AwaitLeaders(RetrySelection selection) {
  if (!selection.nodes.empty()) return nullptr;
  return [groups = std::move(selection.groups)](NodeId /*node*/,
                                                const wire::NodeReport& report) mutable {
    for (const wire::ReplicaReport& replica : report.replicas()) {
      if (HasQuorum(replica)) groups.erase(GroupId{replica.route().group()});
    }
    return groups.empty();
  };
}

// Runs one round at a time. Owned by its pending round or timer.
class ClusterCollector : public std::enable_shared_from_this<ClusterCollector> {
 public:
  ClusterCollector(const NodeContext& context, CollectionOptions options,
                   Callback<ClusterReportPointer> done)
      : context_(context), options_(std::move(options)), done_(std::move(done)) {}

  void StartRound(NodeRequests requests, Duration timeout, ReportObserver observer = nullptr) {
    requests_ = std::move(requests);
    CollectReports(
        context_, requests_,
        [self = shared_from_this()](NodeReports replies) { self->FinishRound(std::move(replies)); },
        timeout, std::move(observer));
  }

 private:
  void FinishRound(NodeReports&& replies) {
    for (auto& [node, reply] : replies) {
      MergeReply(node, requests_.at(node), std::move(reply), reports_);
    }
    ClusterReport cluster = ClassifyReports(context_, options_, std::move(reports_));
    const Duration timeout =
        std::min(retry_timeout_, retry_deadline_ - context_.runtime.Now() - retry_delay_);
    const RetrySelection selection =
        timeout >= kFirstRetryDelay ? options_.retries.select(cluster) : RetrySelection();
    NodeRequests retries = ListRetries(cluster, selection, options_.request);
    if (retries.empty()) return done_(std::make_shared<const ClusterReport>(std::move(cluster)));
    reports_ = std::move(cluster.reports);
    context_.runtime.HitProbe("admin.partial_report_requested");
    *options_.retries.timer = context_.runtime.Schedule(
        retry_delay_,
        [self = shared_from_this(), retries = std::move(retries), timeout, selection]() mutable {
          self->StartRound(std::move(retries), timeout, AwaitLeaders(selection));
        });
    retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
    retry_timeout_ = std::min(2 * retry_timeout_, kReportTimeout);
  }

  const NodeContext& context_;
  const CollectionOptions options_;
  Callback<ClusterReportPointer> done_;
  const TimePoint retry_deadline_ = context_.runtime.Now() + options_.retries.period;
  Duration retry_delay_ = kFirstRetryDelay;
  Duration retry_timeout_ = kFirstRetryTimeout;
  NodeRequests requests_;  // Of the current round.
  NodeReports reports_;
};

// Classifies the replies at intervals, without waiting for the end of a round. So it finds the
// successor of a stalled leader soon after the election, and still takes a slow node's reply.
// Owned by its pending rounds and its timer.
class ClusterPoller : public std::enable_shared_from_this<ClusterPoller> {
 public:
  ClusterPoller(const NodeContext& context, CollectionOptions options,
                Callback<ClusterReportPointer> done)
      : context_(context), options_(std::move(options)), done_(std::move(done)) {}

  void Start(const NodeRequests& requests) {
    SchedulePoll();
    StartRound(requests, options_.timeout, /*is_first=*/true);
  }

 private:
  void StartRound(const NodeRequests& requests, Duration timeout, bool is_first) {
    const auto unanswered = std::make_shared<NodeRequests>(requests);
    for (const auto& [node, request] : requests) pending_nodes_.insert(node);
    auto record_reply = [this, unanswered](NodeId node, const wire::NodeReport& reply) {
      if (!done_) return true;
      MergeReply(node, unanswered->extract(node).mapped(), reply, reports_);
      pending_nodes_.erase(node);
      return false;
    };
    auto finish_round = [self = shared_from_this(), unanswered,
                         is_first](const NodeReports& /*replies*/) {
      for (const auto& [node, request] : *unanswered) self->pending_nodes_.erase(node);
      if (!is_first || !self->done_) return;
      self->has_first_round_ended_ = true;
      self->Poll();
    };
    CollectReports(context_, requests, std::move(finish_round), timeout, std::move(record_reply));
  }

  void SchedulePoll() {
    *options_.retries.timer =
        context_.runtime.Schedule(kPollInterval, [self = shared_from_this()] { self->Poll(); });
  }

  void Poll() {
    const auto self = shared_from_this();  // The timer's reference ends below.
    ClusterReport cluster = ClassifyReports(context_, options_, std::move(reports_));
    const Duration timeout = std::min(kReportTimeout, retry_deadline_ - context_.runtime.Now());
    NodeRequests retries;
    if (timeout >= kPollInterval) {
      retries = ListRetries(cluster, options_.retries.select(cluster), options_.request);
    }
    if ((has_first_round_ended_ && retries.empty()) || options_.is_sufficient(cluster)) {
      options_.retries.timer->reset();
      return std::exchange(done_,
                           nullptr)(std::make_shared<const ClusterReport>(std::move(cluster)));
    }
    reports_ = std::move(cluster.reports);
    SchedulePoll();
    for (const NodeId node : pending_nodes_) retries.erase(node);
    if (retries.empty()) return;
    context_.runtime.HitProbe("admin.partial_report_requested");
    StartRound(retries, timeout, /*is_first=*/false);
  }

  const NodeContext& context_;
  const CollectionOptions options_;
  Callback<ClusterReportPointer> done_;
  const TimePoint retry_deadline_ = context_.runtime.Now() + options_.retries.period;
  NodeSet pending_nodes_;  // Each has one request at a time, so its replies stay in order.
  bool has_first_round_ended_ = false;
  NodeReports reports_;
};

}  // namespace

void CollectClusterReport(const NodeContext& context, Callback<ClusterReportPointer> done,
                          CollectionOptions options) {
  NodeRequests requests;
  for (const auto& [id, node] : context.membership.nodes()) requests[id] = options.request;
  if (options.is_sufficient) {
    return std::make_shared<ClusterPoller>(context, std::move(options), std::move(done))
        ->Start(requests);
  }
  const Duration timeout = options.timeout;
  std::make_shared<ClusterCollector>(context, std::move(options), std::move(done))
      ->StartRound(std::move(requests), timeout);
}

RetrySelection SelectUnresponsiveNodes(const ClusterReport& cluster) {
  RetrySelection selection;
  for (const auto& [id, state] : cluster.node_states) {
    if (state == NodeState::kUnresponsive) selection.nodes.insert(id);
  }
  return selection;
}

RetrySelection SelectElectingGroups(const ClusterReport& cluster) {
  RetrySelection selection;
  for (const auto& [id, group] : cluster.groups) {
    if (group.state == QuorumState::kElecting) selection.groups.insert(id);
  }
  return selection;
}

}  // namespace rpstore
