#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <vector>

#include "placement/topology.h"

// What requests and data cost a node. The unit of load is the CPU time of one write per second on a
// leader. Sizes are uncompressed key and value bytes.
namespace rpstore::placement {

inline constexpr double kLoadPerFollowerWrite = 0.2;
inline constexpr double kLoadPerRelayedWrite = 0.25;
inline constexpr double kLoadPerRead = 8;
inline constexpr double kLoadPerSentByte = 1.0 / (8 << 10);
// Small reads go to the leader, and large ones to all replicas.
inline constexpr double kLeaderReadShare = 0.5;
// A node that is this busy has no slack for a burst or for the failure of another.
inline constexpr double kMaxUtilization = 0.7;
// A busy node takes load only if its busy fraction is below this fraction of the source's. A
// saturated node completes few requests, so by load alone the slowest looks like the best target.
inline constexpr double kMaxTargetUtilizationFraction = 0.85;
// A smaller excess over the mean load or utilization is noise.
inline constexpr double kOverloadMargin = 0.1;
// A smaller load is not worth a handoff.
inline constexpr double kMinPartLoad = 20;
// A few percent of a core.
inline constexpr double kNegligibleNodeLoad = 1000;
inline constexpr double kTypicalRecordBytes = 200;

struct RequestRates {
  double writes_per_second = 0;
  // Both are sums over all replicas.
  double reads_per_second = 0;
  double sent_bytes_per_second = 0;

  double GetReadLoad() const {
    return kLoadPerRead * reads_per_second + kLoadPerSentByte * sent_bytes_per_second;
  }
  double GetLeaderLoad() const { return writes_per_second + kLeaderReadShare * GetReadLoad(); }
  double GetFollowerLoad() const {
    return kLoadPerFollowerWrite * writes_per_second + (1 - kLeaderReadShare) / 2 * GetReadLoad();
  }
  // The part of the leader's load that only hash slots can divide. Relays take over the packets of
  // small writes, and a scan asks every sibling.
  double GetDivisibleLoad() const {
    return kLoadPerRelayedWrite * writes_per_second +
           kLeaderReadShare * kLoadPerSentByte * sent_bytes_per_second;
  }
  void Add(const RequestRates& other, double factor = 1) {
    writes_per_second += factor * other.writes_per_second;
    reads_per_second += factor * other.reads_per_second;
    sent_bytes_per_second += factor * other.sent_bytes_per_second;
  }
};

double ComputeNodeLoad(const NodeLoad& sample);
// Returns the time in which gossip replaces most samples.
Duration GetSampleLifetime(std::size_t node_count);

struct ClusterMeans {
  double node_load = 0;
  double node_writes_per_second = 0;
  double node_data_bytes = 0;
  double free_disk_fraction = 0;
  double utilization = 0;
  double node_reads_per_second = 0;
  std::size_t node_count = 0;
  std::size_t group_count = 0;

  double GetTotalWritesPerSecond() const {
    return node_writes_per_second * node_count / kReplicasPerGroup;
  }
  // Corrects the means for evidence, newer than the samples, of at least this total rate.
  void RaiseTotalWritesPerSecond(double writes_per_second);
  // A congested node with more load gives some away. The margin is relatively smaller on a busy
  // cluster.
  double GetOverloadThreshold() const;
  // Returns whether a busy node stands out. In a cold start or an overload, none does.
  bool HasSpareCapacity() const { return (1 + kOverloadMargin) * utilization < kMaxUtilization; }
  // Returns whether a tail or group with `rates` is too much for one leader.
  bool IsHot(const RequestRates& rates) const;
};

ClusterMeans ComputeClusterMeans(const NodeMap& nodes, const Topology& topology);

struct LoadChange {
  NodeId node{};
  double load = 0;
};
// At most one entry per node.
using LoadChanges = absl::InlinedVector<LoadChange, 2 * kReplicasPerGroup>;

// Returns the effect of moving a range with `rates` from `source` to `target`.
LoadChanges ComputeLoadChanges(const GroupRoute& source, const GroupRoute& target,
                               const RequestRates& rates);

// The gossiped samples, corrected for moves that they do not reflect yet. `nodes` outlives the
// model. A node that is down or not in it has no load and no data.
class LoadModel {
 public:
  LoadModel(const NodeMap& nodes, const ClusterMeans& means) : nodes_(nodes), means_(means) {}

  const NodeMap& nodes() const { return nodes_; }
  const ClusterMeans& means() const { return means_; }

  double GetLoad(NodeId node) const;
  // Unlike GetLoad, it does not allow for a slow machine.
  double GetCountedLoad(NodeId node) const {
    return ComputeNodeLoad(GetSample(node)) + GetCorrection(node);
  }
  double GetSampledUtilization(NodeId node) const { return GetSample(node).busy_percent / 100.0; }
  // Returns that busy fraction, scaled by the corrections.
  double GetUtilization(NodeId node) const;
  std::uint32_t GetCongestionSeconds(NodeId node) const {
    return GetSample(node).congestion_seconds;
  }
  bool IsBusy(NodeId node) const { return GetUtilization(node) > kMaxUtilization; }
  // Returns whether the node has no CPU time to spare, and has been congested and busier than the
  // mean for a second. Its counted load is then only what it completes, not its demand.
  bool IsSaturated(NodeId node) const;
  // Returns whether requests wait at the node, and would wait less if it gave load to others.
  bool NeedsLoadTransfer(NodeId node) const;
  void AddLoad(NodeId node, double load) { corrections_[node] += load; }
  void AddLoad(const LoadChanges& changes) {
    for (const LoadChange& change : changes) AddLoad(change.node, change.load);
  }

  // Returns 1, unless the free fraction of the node's disk is under 3/4 of the mean. Its bytes then
  // count more, so that a small disk stops growing while the large ones have room.
  double GetDiskWeight(NodeId node) const;
  // Both are multiplied by the disk weight.
  double GetDataBytes(NodeId node) const;
  double GetGrowthRate(NodeId node) const;

  // Returns the maximum of `getter` over the `members` that are not among `excluded`, or 0.
  double FindMaximum(double (LoadModel::*getter)(NodeId) const, const std::vector<Peer>& members,
                     const std::vector<Peer>& excluded = {}) const;

 private:
  NodeLoad GetSample(NodeId node) const;
  double GetCorrection(NodeId node) const;
  // Exceeds the counted requests on a machine that is slow, or busy with other work.
  double GetSampledLoad(const NodeLoad& sample) const;

  const NodeMap& nodes_;
  ClusterMeans means_;
  std::map<NodeId, double> corrections_;
};

}  // namespace rpstore::placement
