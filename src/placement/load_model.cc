#include "placement/load_model.h"

#include <algorithm>

namespace rpstore::placement {
namespace {

// A fraction of the mean load, which applies only up to kNegligibleNodeLoad.
constexpr double kLightLoadMargin = 0.5;
// Of a relayed tail with about 7,000 writes per second and their scans.
constexpr double kMinHotLoad = 2000;
// A busy node with less load is busy with other programs, and no move would change that.
constexpr double kMinLoadOfBusyNode = 300;
// A congested node with an ordinary load is on a slow machine, or its host is contended. Its
// leaderships leave, but contention mostly ends sooner than this, and a move would then be wasted.
constexpr std::uint32_t kSlowMachineSeconds = 60;
constexpr std::uint32_t kMinSaturatedPercent = 92;
constexpr double kMinRelativeFreeSpace = 0.75;
constexpr double kMaxDiskWeight = 100;

// Space that other programs use is not part of the node's disk. Zero available bytes mean that the
// disk has not been measured.
double GetFreeDiskFraction(const NodeLoad& sample) {
  if (sample.disk_available_bytes == 0) return 1;
  return static_cast<double>(sample.disk_available_bytes) /
         (static_cast<double>(sample.disk_available_bytes) + sample.disk_bytes);
}

}  // namespace

double ComputeNodeLoad(const NodeLoad& sample) {
  return kLoadPerFollowerWrite * sample.writes_per_second +
         (1 - kLoadPerFollowerWrite) * sample.leader_writes_per_second +
         kLoadPerRead * sample.reads_per_second + kLoadPerSentByte * sample.sent_bytes_per_second;
}

Duration GetSampleLifetime(std::size_t node_count) {
  return std::chrono::seconds(2) + node_count * std::chrono::milliseconds(15);
}

void ClusterMeans::RaiseTotalWritesPerSecond(double writes_per_second) {
  if (node_count == 0) return;
  const double added = std::max(0.0, writes_per_second - GetTotalWritesPerSecond()) / node_count;
  node_writes_per_second += kReplicasPerGroup * added;
  node_load += (1 + (kReplicasPerGroup - 1) * kLoadPerFollowerWrite) * added;
}

double ClusterMeans::GetOverloadThreshold() const {
  return (1 + kOverloadMargin) * node_load +
         std::min(kLightLoadMargin * node_load, kNegligibleNodeLoad) + 2 * kMinPartLoad;
}

bool ClusterMeans::IsHot(const RequestRates& rates) const {
  return rates.GetDivisibleLoad() > std::max(node_load / 2, kMinHotLoad);
}

ClusterMeans ComputeClusterMeans(const NodeMap& nodes, const Topology& topology) {
  ClusterMeans means{.node_count = topology.eligible_node_count,
                     .group_count = topology.retained_groups.size()};
  std::size_t sample_count = 0;
  for (const auto& [id, node] : nodes) {
    if (!IsEligible(node) || node.load == NodeLoad{}) continue;
    ++sample_count;
    means.node_load += ComputeNodeLoad(node.load);
    means.node_writes_per_second += node.load.writes_per_second;
    means.node_reads_per_second += node.load.reads_per_second;
    means.utilization += node.load.busy_percent / 100.0;
    means.node_data_bytes += node.load.data_bytes;
    means.free_disk_fraction += GetFreeDiskFraction(node.load);
  }
  if (sample_count == 0 || means.group_count == 0) return {};
  for (double* sum :
       {&means.node_load, &means.node_writes_per_second, &means.node_data_bytes,
        &means.free_disk_fraction, &means.utilization, &means.node_reads_per_second}) {
    *sum /= sample_count;
  }
  return means;
}

LoadChanges ComputeLoadChanges(const GroupRoute& source, const GroupRoute& target,
                               const RequestRates& rates) {
  const auto get_load = [&rates](const GroupRoute& group, NodeId node) {
    if (FindMember(group.members, node) == nullptr) return 0.0;
    return node == group.leader ? rates.GetLeaderLoad() : rates.GetFollowerLoad();
  };
  LoadChanges changes;
  for (const Peer& member : source.members) {
    changes.push_back({member.id, get_load(target, member.id) - get_load(source, member.id)});
  }
  for (const Peer& member : target.members) {
    if (FindMember(source.members, member.id) != nullptr) continue;
    changes.push_back({member.id, get_load(target, member.id)});
  }
  return changes;
}

double LoadModel::GetSampledLoad(const NodeLoad& sample) const {
  const double utilization = sample.busy_percent / 100.0;
  if (ComputeNodeLoad(sample) < kMinLoadOfBusyNode ||
      utilization <= std::max(kMaxUtilization, (1 + kOverloadMargin) * means_.utilization))
    return ComputeNodeLoad(sample);
  // Beside idle machines, any busy one would seem to have most of the cluster's work.
  const double overload_utilization = (1 + kOverloadMargin) * std::max(means_.utilization, 0.5);
  // A load transfer moves the whole excess, so a steeper function would overload its targets in
  // turn. See journal/insert-cpu.md.
  return std::max(ComputeNodeLoad(sample),
                  means_.GetOverloadThreshold() * utilization / overload_utilization);
}

double LoadModel::GetLoad(NodeId node) const {
  return std::max(0.0, GetSampledLoad(GetSample(node)) + GetCorrection(node));
}

bool LoadModel::IsSaturated(NodeId node) const {
  const NodeLoad sample = GetSample(node);
  return sample.busy_percent >= kMinSaturatedPercent && sample.congestion_seconds > 1;
}

bool LoadModel::NeedsLoadTransfer(NodeId node) const {
  const NodeLoad sample = GetSample(node);
  if (sample.congestion_seconds == 0) return false;
  const double load =
      sample.congestion_seconds > kSlowMachineSeconds ? GetLoad(node) : GetCountedLoad(node);
  return load > std::max(means_.GetOverloadThreshold(), kMinLoadOfBusyNode);
}

double LoadModel::GetUtilization(NodeId node) const {
  const NodeLoad sample = GetSample(node);
  return sample.busy_percent / 100.0 * (GetLoad(node) + 1) / (GetSampledLoad(sample) + 1);
}

double LoadModel::GetDiskWeight(NodeId node) const {
  const double ratio =
      kMinRelativeFreeSpace * means_.free_disk_fraction / GetFreeDiskFraction(GetSample(node));
  return std::clamp(ratio * ratio * ratio, 1.0, kMaxDiskWeight);
}

double LoadModel::GetDataBytes(NodeId node) const {
  return GetDiskWeight(node) * GetSample(node).data_bytes;
}

double LoadModel::GetGrowthRate(NodeId node) const {
  return GetDiskWeight(node) * GetSample(node).writes_per_second;
}

double LoadModel::FindMaximum(double (LoadModel::*getter)(NodeId) const,
                              const std::vector<Peer>& members,
                              const std::vector<Peer>& excluded) const {
  double maximum = 0;
  for (const Peer& member : members) {
    if (FindMember(excluded, member.id) != nullptr) continue;
    maximum = std::max(maximum, (this->*getter)(member.id));
  }
  return maximum;
}

NodeLoad LoadModel::GetSample(NodeId node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() || !found->second.up ? NodeLoad{} : found->second.load;
}

double LoadModel::GetCorrection(NodeId node) const {
  const auto found = corrections_.find(node);
  return found == corrections_.end() ? 0 : found->second;
}

}  // namespace rpstore::placement
