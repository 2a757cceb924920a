#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/metrics.h"
#include "membership/cluster_settings.h"
#include "protocol/transport.h"
#include "routing/descriptor.h"

namespace rpstore {

// Set by operators. A node's mode only advances, except that draining can be cancelled.
enum class NodeMode : std::uint8_t {
  kActive,
  kDraining,
  kRemoved,
  kDead,                   // `node remove --dead`: its groups fence it.
  kDeadAcceptingDataLoss,  // Only in views that 0.5.0 or earlier saved. Equivalent to kDead.
};

enum class DiskPressure : std::uint8_t {
  kNone,
  kHigh,  // The node's replicas move to nodes without pressure, if there are any.
  kFull,  // In addition, every group of the node refuses new records.
};

struct NodeLoad {
  std::uint64_t disk_bytes = 0;
  std::uint64_t disk_available_bytes = 0;
  std::uint64_t writes_per_second = 0;
  std::uint64_t leader_writes_per_second = 0;  // Included in `writes_per_second`.
  std::uint32_t group_count = 0;
  std::uint32_t leader_count = 0;
  std::uint64_t reads_per_second = 0;
  // Uncompressed key and value bytes of all replicas. Unlike `disk_bytes`, it follows a write or a
  // handoff at once.
  std::uint64_t data_bytes = 0;
  DiskPressure disk_pressure = DiskPressure::kNone;
  std::uint64_t sent_bytes_per_second = 0;  // To readers.
  std::uint32_t busy_percent = 0;           // See LoadSignal. Zero without requests.
  bool has_disk_fault = false;              // See GroupHost::DescribeDiskFault.
  std::uint64_t disk_headroom_bytes = 0;    // See BucketHost::GetDiskHeadroom.
  std::uint64_t bucket_budget_bytes = 0;    // These two: see BucketMemory.
  std::uint64_t bucket_memory_bytes = 0;
  bool has_slow_syncs = false;  // See Wal::HasSlowSyncs.
  bool lacks_lease = false;     // See MembershipLease.
  // These two: see placement::DelayTracker. The first is rounded up, so 0 means no congestion.
  std::uint32_t congestion_seconds = 0;
  std::uint32_t longest_stall_ms = 0;
  bool has_shed_leadership = false;  // It recently gave one away because it was congested.
  bool operator==(const NodeLoad&) const = default;
};

// What a node needs to renew its membership lease, as it has last published it.
struct LeaseQuorum {
  // Zero if it serves without a grant that another host has recorded, or runs version 0.7.0.
  std::uint32_t grant_count = 0;
  // The other hosts whose grants count. Empty if `grant_count` is zero, or if they are too many.
  std::vector<HostId> hosts;
  bool operator==(const LeaseQuorum&) const = default;
};

struct NodeInfo {
  Peer peer;
  HostId host{};
  std::string zone;
  std::string http_address;
  NodeMode mode = NodeMode::kActive;
  bool up = true;
  NodeLoad load;  // The latest sample that reached this node.
  // The first loops of the hosts that it found at the first address of its data directory, and
  // that have not run since. Not set for a forgotten node.
  std::vector<NodeId> predecessors;
  ClusterVersion supported_version = kLatestClusterVersion;  // By the program that it last ran.
  LeaseQuorum lease_quorum;
  // Its data directory is in a container's writable layer, and is discarded with the container.
  bool has_ephemeral_directory = false;
};

// Returns whether `node` is down and another node of `nodes` is up at its address, or another
// host is up at that of its process.
bool IsNodeSuperseded(const std::map<NodeId, NodeInfo>& nodes, const NodeInfo& node);

// The latest record of a `node remove --dead`, which only the server interprets.
struct RemovalRecordEntry {
  std::string bytes;  // Empty if there is none.
  Duration age{};     // Since this process learned of it.
};

enum class MembershipChange : std::uint8_t {
  kClusterId,
  kNodes,  // A node joined, or its address, `up` or `mode` changed. Not raised for load.
  kGroups,
  kSettings,
  kPageBounds,
  kClusterVersion,  // The version gate has risen.
  kLeaseQuorums,
};

struct MembershipOptions {
  NodeInfo self;
  std::vector<std::string> join_addresses;  // As ParseSeedList accepts them.
  // Holds the cluster id, settings and peers, so that a restart needs no seed node.
  std::string directory;
  // Unless empty, why the node takes part in no init: it has belonged to a cluster before.
  std::string init_refusal;
  std::shared_ptr<VersionGate> version_gate = std::make_shared<VersionGate>();
};

// This node's gossiped view of the cluster. All of it is a hint, except that a node's
// declaration as dead is a fact and is never forgotten. Confined to one event loop. References are
// valid until control returns to the loop.
class Membership {
 public:
  // Loads the saved view, passes the cluster id to `transport` once known, and starts gossiping.
  static Result<std::unique_ptr<Membership>> Start(Runtime& runtime, Transport& transport,
                                                   Metrics& metrics, MembershipOptions options);
  virtual ~Membership() = default;

  virtual const NodeInfo& self() const = 0;
  virtual ClusterId cluster_id() const = 0;  // Zero before `rpstore init`.
  virtual const ClusterSettings& settings() const = 0;
  virtual const VersionGate& version_gate() const = 0;
  virtual const std::map<NodeId, NodeInfo>& nodes() const = 0;      // Includes this node.
  virtual const std::map<GroupId, GroupRoute>& groups() const = 0;  // Excludes retired groups.
  // Also answers for a node that is missing from nodes(). An event loop that is neither removed nor
  // dead has the mode of its host's first loop, and is removed if that one is dead.
  virtual NodeMode GetNodeMode(NodeId node) const = 0;
  // Returns a time by which the mode of `node` had been set, even if only to the same value.
  virtual TimePoint GetModeChangeTime(NodeId node) const = 0;
  // Whether `node` is down or has yet to refute a suspicion. Unlike NodeInfo::up, this is saved, so
  // it also holds in the first seconds after a start.
  virtual bool IsNodeSuspected(NodeId node) const = 0;
  // The removed and superseded nodes that were dropped from nodes().
  virtual std::vector<NodeInfo> ListForgottenNodes() const = 0;
  // The last few nodes of whose declaration as dead this node has learned.
  virtual const std::deque<NodeId>& recent_dead_nodes() const = 0;
  virtual RemovalRecordEntry GetRemovalRecord() const = 0;
  // The low bounds of the index pages. Always contains "".
  virtual const std::set<std::string, std::less<>>& page_bounds() const = 0;

  // Returns the last generation (see raft/generation.h) that the retirement of `group` applies to.
  // A route of a later one replaces the retirement. Until the cluster has version 0.8, only the
  // latest few thousand are remembered.
  virtual std::optional<std::uint64_t> FindRetiredGeneration(GroupId group) const = 0;
  bool IsGroupRetired(GroupId group, std::uint64_t generation = 0) const {
    return FindRetiredGeneration(group) >= generation;
  }
  virtual std::vector<std::string> GetJoinAddresses() const = 0;
  // Fails with `init_refusal`, or if the join addresses name a cluster. The node then takes part in
  // no init.
  virtual Status CheckMayInitialize() const = 0;
  // Whether this node is in `cluster_id`, or takes part in its init. Zero stands for an init.
  virtual bool BelongsToCluster(ClusterId cluster_id) const = 0;
  // Returns the addresses at which another running node has this node's id.
  virtual std::vector<std::string> ListDuplicateAddresses() const = 0;
  // Returns the addresses of seeds and members at which another cluster has answered recently.
  virtual std::vector<std::string> ListForeignAddresses() const = 0;

  // `listener` is posted, once for any number of changes of one kind.
  virtual void AddListener(Callback<MembershipChange> listener) = 0;

  // Records that this node was asked to accept `cluster_id` in an init. It may then learn that id
  // from any node, and not only from those at its join addresses.
  virtual void AddProposedClusterId(ClusterId cluster_id) = 0;
  // Records a member of a group of which this node has a replica. If the saved view was damaged,
  // the node may learn its cluster id from that member.
  virtual void AddReplicaPeer(const Peer& peer) = 0;
  // Sets the cluster id, which init has decided, unless one is known. `done` runs once the view is
  // saved.
  virtual void PublishClusterId(ClusterId cluster_id, Callback<Status> done) = 0;
  // Raises the version gate, and spreads `version` with every gossip message. Requires that no node
  // of the cluster can go back to a release without it.
  virtual void PublishClusterVersion(ClusterVersion version) = 0;
  // Adopts and spreads each of `entries` that is newer than this node's. Unless `done` is null, it
  // runs once the view is saved.
  virtual void MergeSettings(const SettingEntries& entries, Callback<Status> done) = 0;
  virtual void PublishNodeMode(NodeId node, NodeMode mode) = 0;
  // Like PublishNodeMode, but yields to a change since `request_time` that this node has missed.
  virtual void PublishRequestedMode(NodeId node, NodeMode mode, TimePoint request_time) = 0;
  // Like PublishNodeMode for each of `nodes`. `done` runs once the view is saved.
  virtual void SaveNodeModes(const std::set<NodeId>& nodes, NodeMode mode,
                             Callback<Status> done) = 0;
  virtual void PublishRemovalRecord(const std::string& bytes) = 0;
  // Has `recipients` save the modes of `nodes` and the recent retirements of groups, and passes the
  // hosts that did so to `done`. By then this node knows of any later change of these modes that
  // they knew. `done` may run inline.
  virtual void ReplicateNodeModes(const std::set<NodeId>& nodes, const std::set<NodeId>& recipients,
                                  Callback<const std::set<HostId>&> done) = 0;
  // Reports how long a group's heartbeats to `node` have been unanswered. A silent node is probed,
  // and suspected unless it replies, since its gossip neighbors may have failed together with it.
  virtual void ReportSilence(NodeId node, Duration silence) = 0;
  virtual void PublishLeaseQuorum(const LeaseQuorum& quorum) = 0;
  virtual void PublishLoad(const NodeLoad& load) = 0;
  // Sends the published load straight to `peer`, which needs it fresher than sampling provides.
  virtual void SendLoad(const Peer& peer) = 0;
  // Merges `route` by version and term. Does nothing, cheaply, if it is not newer. While
  // elections are frequent, a new leader may be left for a later call. Ignores a route whose
  // members are all dead: a learner or a look-up reply would otherwise undo its withdrawal.
  virtual void PublishGroup(const GroupRoute& route) = 0;
  // Removes the routes up to `generation`, and has the replicas of those generations deleted.
  virtual void PublishGroupRetired(GroupId group, std::uint64_t generation) = 0;
  // Removes `route` from gossip, unless a newer one is known. Unlike retirement, this deletes no
  // replica, and any later PublishGroup undoes it.
  virtual void WithdrawGroup(const GroupRoute& route) = 0;
  virtual void PublishPageBound(const std::string& key, bool present) = 0;
};

}  // namespace rpstore
