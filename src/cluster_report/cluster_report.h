// The state of a cluster as operator commands see it. classification.h builds it, and
// cluster_collector.h collects its input. Nothing here performs I/O.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "cluster_report/node_report.pb.h"
#include "membership/membership.h"

namespace rpstore {

using NodeSet = std::set<NodeId>;

// Returns `id` as operators see it: 16 hexadecimal digits.
template <typename Id>
std::string FormatHexId(Id id) {
  return fmt::format("{:016x}", ToInteger(id));
}

inline std::string DescribeNode(const Peer& node) {
  return fmt::format("node {} at {}", FormatHexId(node.id), node.address);
}
std::vector<std::string> DescribeNodes(const std::vector<NodeInfo>& nodes);

enum class NodeState : std::uint8_t {
  kResponsive,
  kExiting,  // Answered, but was declared dead. Its replicas count in no group.
  // The other states are those of a node that did not answer.
  kUnresponsive,  // May be running.
  kRestartable,   // Was removed or superseded, but would serve again with its disk.
  kDead,
};

constexpr bool IsLost(NodeState state) {
  return state == NodeState::kRestartable || state == NodeState::kDead;
}
constexpr bool MayReturn(NodeState state) {
  return state == NodeState::kUnresponsive || state == NodeState::kRestartable;
}

// The first state that applies.
enum class QuorumState : std::uint8_t {
  kAvailable,  // A leader answered, and hears from a quorum.
  // Every possible voter is lost, or has reported that it has no replica. If the route is outdated,
  // unresponsive hosts may still hold replicas.
  kOrphaned,
  kAwaitsForcedRecovery,  // See GroupReport::blocking_dead_voter.
  kAwaitsVoters,          // At most half of the voters answered.
  kElecting,              // All voters answered, or a verified majority did.
  // A majority answered, but a reboot has left too few of them verified.
  kAwaitsRestartConfirmation,
};

// Returns the name of `state` in the result of `status`.
std::string_view GetQuorumStateName(QuorumState state);

// One group, as reported by those of its voters that answered.
struct GroupReport {
  // Returns the first of `replicas`, or an empty report.
  const wire::ReplicaReport& GetBestReplica() const;
  const wire::ReplicaReport* FindReplica(NodeId node) const;
  // Returns the voters' addresses, leader first.
  std::vector<std::string> ListAddresses() const;
  bool IsAvailable() const { return state == QuorumState::kAvailable; }
  // Whether `node` answered, is verified and intact, and is not lagging.
  bool IsHealthy(NodeId node) const;
  // Whether the healthy voters run on fewer than three hosts.
  bool IsUnderReplicated() const;
  // Names the missing voters, or else returns `fallback`, or else what the best replica waits for.
  // For display only.
  std::string DescribeWait(std::string_view fallback = "") const;

  GroupRoute route;
  QuorumState state = QuorumState::kAwaitsVoters;
  // The most current first: a leader with a quorum, then by applied index.
  std::vector<wire::ReplicaReport> replicas;
  // The learners, the former members, and the replicas whose state is closed.
  std::vector<wire::ReplicaReport> other_replicas;
  // The members of `route`, and the voters in the logs of replicas that have no leader.
  NodeSet possible_voters;
  std::map<NodeId, HostId> voter_hosts;  // Includes the members of `route`.
  // The replica from which a forced recovery loses the least, or zero.
  NodeId recovery_node{};
  // A dead voter, if the group stays unavailable until a replica is nominated. Otherwise zero.
  NodeId blocking_dead_voter{};
  bool has_had_leader = false;  // According to a replica in any role.
};

// A subset of the groups of a ClusterReport, which must outlive it.
using GroupSelection = std::map<GroupId, const GroupReport*>;

// Whether every group has a replica on a node that answered.
enum class HostCoverage : std::uint8_t {
  kComplete,
  kCompleteByRemovalRecord,  // See removal_record.h.
  kHostsUnresponsive,
  kNodeListsDiffer,
};

// Whether every key has an owner among the available groups.
enum class KeyCoverage : std::uint8_t {
  kComplete,
  // An unavailable group or a handoff may explain a gap, or the request asked for no bounds.
  kUndetermined,
  kOwnerlessKeys,
};

// Group routes are not saved, so a node that has restarted knows only the groups of the nodes that
// answer. Nothing may be concluded from the absence of a group unless one of two proofs holds.
struct Completeness {
  HostCoverage hosts = HostCoverage::kHostsUnresponsive;
  KeyCoverage keys = KeyCoverage::kUndetermined;
  // Ok if no group outside ClusterReport::groups can own a key: `keys` is kComplete, or `hosts` is
  // and no group is unlisted. Otherwise kUnavailable, with the first defect of the second proof.
  Status status{StatusCode::kUnavailable, "no node was asked"};
};

// The gossiped view joined with a fresh report from every node that answered. The reports are not
// one atomic snapshot. Its users get it as a ClusterReportPointer, so none can alter it.
struct ClusterReport {
  // These two require that `node` is among `nodes` or `forgotten_nodes`.
  const NodeInfo& GetNode(NodeId node) const;
  NodeState GetNodeState(NodeId node) const { return node_states.at(node); }
  // Returns the nodes for whose state IsLost is true.
  std::vector<NodeInfo> ListLostNodes() const;
  std::vector<NodeInfo> ListNodes(NodeState state) const;
  // These two return one address per host. Hosts that last ran at one address may return at
  // different ones, so each counts.
  std::multiset<std::string> ListUnresponsiveHosts(const NodeSet& excluded_nodes = {}) const;
  std::multiset<std::string> ListHostsThatMayReturn() const;

  GroupSelection SelectAllGroups() const;
  GroupSelection SelectAvailableGroups() const;
  bool HasWithheldRange() const;

  // Includes the possible voters that gossip does not list.
  std::map<NodeId, NodeInfo> nodes;
  // The removed and superseded nodes that gossip has dropped. Some may also be in `nodes`.
  std::map<NodeId, NodeInfo> forgotten_nodes;
  std::map<NodeId, NodeState> node_states;
  NodeSet unknown_voters;  // Those of `nodes` that gossip neither lists nor has forgotten.
  std::map<NodeId, wire::NodeReport> reports;

  std::map<GroupId, GroupReport> groups;
  // The other groups that a node holds: gossip has no route, and no voter reports a leader or a
  // bucket. Such a group is being bootstrapped, is obsolete, or has lost its voters. Its route is
  // empty unless a replica has reported one.
  std::map<GroupId, GroupReport> unlisted_groups;
  // Those that a report or the removal record names, and whose last generation gossip has retired.
  std::set<GroupId> retired_groups;
  // The generations whose retirement a replica has applied, while gossip does not have it yet.
  std::map<GroupId, std::uint64_t> unpublished_retirements;

  // Of the collecting node. See ComputeNodeListDigest and ComputeDeadNodesDigest.
  std::uint64_t node_list_digest = 0;
  std::uint64_t dead_nodes_digest = 0;
  Completeness completeness;
};

using ClusterReportPointer = std::shared_ptr<const ClusterReport>;

// Returns `cluster` with those unlisted groups among its `groups` that have had a leader. Its
// `completeness` does not change.
ClusterReportPointer IncludeUnlistedGroups(ClusterReportPointer cluster);

// Returns whether `replica` leads and hears from a quorum.
bool HasQuorum(const wire::ReplicaReport& replica);

}  // namespace rpstore
