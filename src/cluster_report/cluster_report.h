#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster_report/report_collection.h"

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

// One group, as reported by those of its voters that answered.
struct GroupReport {
  GroupRoute route;
  // The most current first: a leader with a quorum, then by applied index.
  std::vector<wire::ReplicaReport> replicas;
  // The learners, the former members, and the replicas whose state is closed.
  std::vector<wire::ReplicaReport> other_replicas;
  // The members of `route`, and the voters in the logs of replicas that have no leader.
  std::set<NodeId> possible_voters;
  std::map<NodeId, HostId> voter_hosts;  // Includes the members of `route`.
  // The replica from which a forced recovery loses the least, or zero.
  NodeId recovery_node{};
  NodeId blocking_dead_voter{};  // See FindBlockingDeadVoter.
  bool has_had_leader = false;   // According to a replica in any role.

  // Returns the first of `replicas`, or an empty report.
  const wire::ReplicaReport& GetBestReplica() const;
  const wire::ReplicaReport* FindReplica(NodeId node) const;
  // Returns the voters' addresses, leader first.
  std::vector<std::string> ListAddresses() const;
  bool IsAvailable() const;
  // Whether `node` answered, is verified and intact, and is not lagging.
  bool IsHealthy(NodeId node) const;
  // Whether the healthy voters run on fewer than three hosts.
  bool IsUnderReplicated() const;
  // Says what an unavailable group waits for.
  std::string DescribeWait() const;
};

// The gossiped view joined with a fresh report from every node that answered. The reports are not
// one atomic snapshot.
struct ClusterReport {
  std::map<NodeId, NodeInfo> nodes;
  std::map<NodeId, wire::NodeReport> reports;
  std::map<GroupId, GroupReport> groups;  // Excludes retired groups.
  // The other groups that a node holds: gossip has no route, and no voter reports a leader or a
  // bucket. Such a group is being founded, is a leftover, or has lost its voters. Its route is
  // empty unless a replica has reported one.
  std::map<GroupId, GroupReport> unlisted_groups;
};

// Sends `request` to every node.
void CollectClusterReport(const NodeContext& context, Callback<ClusterReport> done,
                          const wire::NodeReportRequest& request = {});

// Returns whether gossip has a retirement of `group`, and no replica reports a later generation.
bool IsGroupRetired(const Membership& membership, const ClusterReport& survey, GroupId group);
// Returns whether `replica` leads and hears from a quorum.
bool HasQuorum(const wire::ReplicaReport& replica);
bool MayBeVoter(const GroupRoute& route, const wire::ReplicaReport& replica);
// Returns the groups that have a possible voter among `nodes`.
std::vector<const GroupReport*> FindGroupsOn(const ClusterReport& survey, const NodeSet& nodes);

// Moves the unlisted groups that have had a leader and have a reporting replica to `groups`.
void AddUnlistedGroups(ClusterReport& survey);
// Returns ok if every member that answered lists the same nodes as this one.
Status CheckNodeListsAgree(const Membership& membership, const ClusterReport& survey);
// Returns ok if the nodes that answered prove that the cluster has no group but `survey.groups`.
// A quorum needs two hosts, so one may be silent, unless two hosts were declared dead and the
// caller does not know that their groups are listed.
Status CheckEveryGroupIsListed(const Membership& membership, const ClusterReport& survey,
                               bool lists_groups_of_dead_nodes = false);
// Returns whether the buckets of the available groups tile the key space. False during some steps
// of a handoff. Needs a survey with `computes_bounds_digest`.
bool DoBoundsDigestsCoverKeySpace(const ClusterReport& survey);

// Returns whether `node` did not answer, and was removed or has lost its address to another node.
bool IsNodeLost(const Membership& membership, const ClusterReport& survey, NodeId node);
// Returns whether `node` did not answer and was not declared dead. Even if it was removed or
// superseded, it would serve again with its disk.
bool MayNodeReturn(const Membership& membership, const ClusterReport& survey, NodeId node);
// Returns whether every possible voter of `group` is lost or has reported that it has no replica.
// If the route is outdated, silent hosts may still hold replicas.
bool IsRouteOrphaned(const Membership& membership, const ClusterReport& survey,
                     const GroupReport& group);
// Returns the lost nodes, and those that gossip has forgotten. After a restart of all nodes, their
// disks may hold a group that no running node knows. So no range gets an owner without a handoff
// while they could form a quorum.
std::vector<NodeInfo> ListDepartedNodes(const Membership& membership, const ClusterReport& survey);
// Returns those of them that may return.
std::vector<NodeInfo> ListRestartableNodes(const Membership& membership,
                                           const ClusterReport& survey);
std::vector<std::string> DescribeNodes(const std::vector<NodeInfo>& nodes);
// Returns the addresses of the hosts that did not answer but may be running. Hosts that last
// ran at one address may return at different ones, so each counts.
std::multiset<std::string> ListUnresponsiveHosts(const Membership& membership,
                                                 const ClusterReport& survey,
                                                 const std::set<NodeId>& excluded_nodes = {});
// Returns the silent hosts, and those of the departed nodes that may return with a group.
std::multiset<std::string> ListHostsThatMayReturn(const Membership& membership,
                                                  const ClusterReport& survey);

}  // namespace rpstore
