#pragma once

#include <functional>
#include <initializer_list>

#include "cluster_report/classification.h"
#include "cluster_report/node_report.h"
#include "routing/wire_conversion.h"

namespace rpstore {

// The input of ClassifyCluster for a healthy cluster, which a test then damages. Node N is a host
// of its own at "nodeN:1". Group 1 runs on nodes 1 to 3 and owns the keys below "m". Group 2 runs
// on nodes 4 to 6 and owns the others. The first member leads. Node 7 has no replica.
class TestFleet {
 public:
  using Ids = std::initializer_list<std::uint64_t>;

  TestFleet() {
    for (std::uint64_t node = 1; node <= 7; ++node) {
      membership.nodes[NodeId{node}] = {.peer = MakePeer(node), .host = HostId{node}};
      reports[NodeId{node}].set_active(true);
    }
    AddGroup(1, {1, 2, 3}, {"", "m"});
    AddGroup(2, {4, 5, 6}, {"m", GetEndKey()});
  }

  static NodeSet MakeNodeSet(Ids nodes) {
    NodeSet result;
    for (const std::uint64_t node : nodes) result.insert(NodeId{node});
    return result;
  }

  wire::NodeReport& GetReport(std::uint64_t node) { return reports.at(NodeId{node}); }
  wire::ReplicaReport& GetReplica(std::uint64_t node) {
    return *GetReport(node).mutable_replicas(0);
  }

  void StopNodes(Ids nodes) {
    for (const std::uint64_t node : nodes) {
      reports.erase(NodeId{node});
      membership.nodes.at(NodeId{node}).up = false;
    }
  }

  void SetMode(Ids nodes, NodeMode mode) {
    for (const std::uint64_t node : nodes) {
      membership.nodes.at(NodeId{node}).mode = mode;
      if (reports.contains(NodeId{node})) GetReport(node).set_active(mode == NodeMode::kActive);
      if (mode == NodeMode::kDead) membership.dead_nodes_digest += node;
    }
  }

  void DestroyNodes(Ids nodes) {
    StopNodes(nodes);
    SetMode(nodes, NodeMode::kDead);
  }

  // The replicas of `nodes` have no leader.
  void RemoveLeader(Ids nodes) {
    for (const std::uint64_t node : nodes) {
      wire::ReplicaReport& replica = GetReplica(node);
      replica.set_leader(false);
      *replica.mutable_latest_voters() = replica.route().members();
    }
  }

  void RebootNodes(Ids nodes) {
    RemoveLeader(nodes);
    for (const std::uint64_t node : nodes) GetReplica(node).set_verified(false);
  }

  // As after a restart of all nodes, no running node knows group 2.
  void LoseSecondGroup() {
    StopNodes({4, 5, 6});
    membership.routes.erase(GroupId{2});
  }

  ClusterReport Classify(FormerLeaderPolicy policy = FormerLeaderPolicy::kIgnore) const {
    wire::NodeReportRequest request;
    request.set_computes_bounds_digest(true);
    request.set_lists_handoffs(true);
    std::map<NodeId, wire::NodeReport> replies = reports;
    for (auto& [node, report] : replies) {
      if (!report.has_dead_nodes_digest())
        report.set_dead_nodes_digest(membership.dead_nodes_digest);
    }
    return ClassifyCluster(membership, request, std::move(replies), policy);
  }

  MembershipSnapshot membership;
  std::map<NodeId, wire::NodeReport> reports;

 private:
  static Peer MakePeer(std::uint64_t node) { return {NodeId{node}, fmt::format("node{}:1", node)}; }

  void AddGroup(std::uint64_t group, Ids nodes, const KeyRange& range) {
    GroupRoute& route = membership.routes[GroupId{group}];
    route = {.group = GroupId{group}, .leader = NodeId{*nodes.begin()}, .term = Term{1}};
    route.version = 1;
    for (const std::uint64_t node : nodes) route.members.push_back(MakePeer(node));
    for (const std::uint64_t node : nodes) {
      GetReport(node).add_held_groups(group);
      wire::ReplicaReport& replica = *GetReport(node).add_replicas();
      ToWire(route, *replica.mutable_route());
      replica.set_node(node);
      replica.set_verified(true);
      replica.set_has_had_leader(true);
      replica.set_last_term(1);
      replica.set_last_index(10);
      replica.set_applied_index(10);
      replica.set_bucket_count(1);
    }
    GetReplica(*nodes.begin()).set_leader(true);
    GetReplica(*nodes.begin()).set_bounds_digest(ComputeBoundsDigest({{range}}));
  }
};

using FleetChange = std::function<void(TestFleet&)>;

inline ClusterReport ClassifyAfter(const FleetChange& change) {
  TestFleet fleet;
  change(fleet);
  return fleet.Classify();
}

}  // namespace rpstore
