#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "node/node.h"
#include "simulation/harness/sim_client.h"
#include "simulation/harness/sim_logger.h"
#include "workload/history/checker.h"

namespace rpstore {

struct SimClusterOptions {
  std::uint64_t seed = 1;
  std::size_t node_count = 3;
  // Node i is in zone i % zone_count. Zero leaves the zones unset.
  std::size_t zone_count = 0;
  // The arguments of `rpstore init`.
  std::map<std::string, std::string> settings = {{"bucket-capacity", "4KiB"}};
  // Adjusts a node's options before each start. The defaults have tiny WAL files, memtables and
  // blocks, so that a few kilobytes of records exercise flushes, compactions and checkpoints.
  std::function<void(NodeOptions&)> configure_node;
  // If false, Initialize leaves a cluster that was created by the previous release, and whose nodes
  // have all been upgraded. See FinalizeUpgrade.
  bool starts_finalized = true;
  ClusterVersion previous_version = kPreviousClusterVersion;  // Of that release.
};

// For `configure_node`: restores the sizes of a real server.
inline void UseDefaultLimits(NodeOptions& options) {
  options.storage = {};
  options.group_limits = {};
}

// Real nodes and clients in a SimulatedWorld. Inject faults through machine(i) and world().
//
//   SimCluster cluster({.seed = 17, .node_count = 5});
//   ASSERT_TRUE(cluster.Initialize().ok());
//   SimClient& client = cluster.AddClient();
//   ASSERT_TRUE(client.Put("key", "value").ok());
//   cluster.machine(cluster.FindReplicaNodes("key").front()).CutPower();
//   EXPECT_EQ(client.Get("key"), "value");
//   EXPECT_TRUE(cluster.CheckHistory().ok());
//
// SPDLOG_LEVEL=info (or debug) prints the nodes' logs with the simulated time and the machine.
class SimCluster {
 public:
  // Starts the nodes.
  explicit SimCluster(SimClusterOptions options);
  // Like `rpstore init`. Returns when the file accepts writes.
  Status Initialize();
  // Like `rpstore upgrade finalize`.
  Status FinalizeUpgrade();

  SimulatedWorld& world() { return world_; }
  std::size_t node_count() const { return nodes_.size(); }
  SimulatedMachine& machine(std::size_t node_index) { return *nodes_.at(node_index).machine; }
  // Null while the node is not running.
  Node* node(std::size_t node_index) const;
  // The id with which the node last ran.
  NodeId node_id(std::size_t node_index) const { return nodes_.at(node_index).id; }

  // The ids of nodes that have since started with an empty disk.
  const std::set<NodeId>& former_node_ids() const { return former_node_ids_; }

  // Starts a node on a new machine and returns its index.
  std::size_t AddNode(ClusterVersion supported_version = kLatestClusterVersion);
  // Does nothing if the node is running. Not allowed inside a probe hook or a frame filter: use
  // SimulatedWorld::ScheduleAction there.
  Status StartNode(std::size_t node_index);
  // Crashes the node, and starts it with a program that supports `version`. So do later starts.
  Status RestartWithVersion(std::size_t node_index, ClusterVersion version);
  // Cuts the power permanently: StartNode and HealAll leave the node stopped.
  void DestroyNode(std::size_t node_index);
  // Empty `options.seeds` stand for every node.
  SimClient& AddClient(ClientOptions options = {});
  // Ends every network, disk and pause fault, and starts every stopped node.
  Status HealAll();

  // Inspection of the nodes' memory. None of it advances time.
  std::vector<Node*> ListRunningNodes() const;
  // Destroyed nodes do not count.
  bool HasStoppedNode() const;
  std::optional<std::size_t> FindNodeIndex(NodeId id) const;
  // Returns the leading replica of the group that owns `key`, or null if there is none now.
  BucketGroup* FindLeader(std::string_view key) const;
  // Returns the indexes of that group's voters, the leader first. Empty if there is no leader.
  std::vector<std::size_t> FindReplicaNodes(std::string_view key) const;
  // Returns ok if every group has a leader and three caught-up, running members, and withholds
  // no range.
  Status CheckFullyReplicated() const;

  // Hands the bucket of `key` to `target`, and retries while another change of it is under way.
  Status MoveBucket(std::string_view key, const GroupRoute& target);
  Status WaitUntilFullyReplicated(Duration timeout = std::chrono::minutes(2));
  // Logs a hash entry in every group and compares the hashes that its replicas compute there.
  Status CheckReplicasAgree();

  const std::deque<history::Operation>& history() const { return history_; }
  // A leader whose boot clock was frozen admits a write late by up to that time, so an unknown
  // outcome counts as returned that much later.
  history::Operation AllowForFrozenClocks(history::Operation operation) const;
  history::CheckReport CheckHistory() const;

 private:
  struct NodeSlot {
    SimulatedMachine* machine = nullptr;
    Node* node = nullptr;
    ClusterVersion supported_version = kLatestClusterVersion;
    NodeId id{};
    bool destroyed = false;
  };

  NodeOptions MakeNodeOptions(std::size_t node_index) const;
  std::set<GroupId> ListGroups() const;
  Status CheckGroupFullyReplicated(GroupId group) const;
  // Returns kCorruption for different hashes, and kUnavailable if the comparison must be repeated.
  Status CompareReplicaHashes(TimePoint deadline);

  SimClusterOptions options_;
  std::deque<history::Operation> history_;
  std::deque<SimClient> clients_;
  std::vector<NodeSlot> nodes_;
  std::set<NodeId> former_node_ids_;
  SimulatedWorld world_;
  SimLogger logger_;
};

// Acts as an operator who puts the hidden files back, and allows a damaged inventory's rebuild.
void RestoreFilesAndConfirm(SimulatedDisk& disk);

}  // namespace rpstore
