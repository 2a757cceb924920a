#include "membership/load_samples.h"

#include <algorithm>

namespace rpstore {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMaxSampleAge = std::chrono::hours(24);
constexpr int kSecondsUntilIdle = 5;

void AddLoadSample(const NodeInfo& node, Duration age, wire::GossipMessage& message) {
  wire::LoadSample& sample = *message.add_loads();
  sample.set_node(ToInteger(node.peer.id));
  sample.set_age_ms(std::min(std::chrono::ceil<milliseconds>(age), kMaxSampleAge).count());
  sample.set_disk_bytes(node.load.disk_bytes);
  sample.set_disk_pressure(ToInteger(node.load.disk_pressure));
  sample.set_disk_available_bytes(node.load.disk_available_bytes);
  sample.set_writes_per_second(node.load.writes_per_second);
  sample.set_reads_per_second(node.load.reads_per_second);
  sample.set_leader_writes_per_second(node.load.leader_writes_per_second);
  sample.set_group_count(node.load.group_count);
  sample.set_leader_count(node.load.leader_count);
  sample.set_sent_bytes_per_second(node.load.sent_bytes_per_second);
  sample.set_busy_percent(node.load.busy_percent);
  sample.set_has_disk_fault(node.load.has_disk_fault);
  sample.set_has_slow_syncs(node.load.has_slow_syncs);
  sample.set_lacks_lease(node.load.lacks_lease);
  sample.set_congestion_seconds(node.load.congestion_seconds);
  sample.set_longest_stall_ms(node.load.longest_stall_ms);
  sample.set_has_shed_leadership(node.load.has_shed_leadership);
  sample.set_disk_headroom_bytes(node.load.disk_headroom_bytes);
  sample.set_data_bytes(node.load.data_bytes);
  sample.set_bucket_budget_bytes(node.load.bucket_budget_bytes);
  sample.set_bucket_memory_bytes(node.load.bucket_memory_bytes);
}

}  // namespace

void LoadSamples::MergeSamples(const wire::GossipMessage& message) {
  const TimePoint now = runtime_.Now();
  for (const wire::LoadSample& sample : message.loads()) MergeSample(sample, now);
}

void LoadSamples::MergeSample(const wire::LoadSample& sample, TimePoint now) {
  const auto node = nodes_.find(NodeId{sample.node()});
  if (node == nodes_.end() || node->first == self_.peer.id) return;
  const TimePoint sample_time = now - milliseconds(sample.age_ms());
  TimePoint& load_time = load_times_.try_emplace(node->first, sample_time).first->second;
  if (sample_time < load_time) return;
  load_time = sample_time;
  SetLoad(node->second, {.disk_bytes = sample.disk_bytes(),
                         .disk_available_bytes = sample.disk_available_bytes(),
                         .writes_per_second = sample.writes_per_second(),
                         .leader_writes_per_second = sample.leader_writes_per_second(),
                         .group_count = sample.group_count(),
                         .leader_count = sample.leader_count(),
                         .reads_per_second = sample.reads_per_second(),
                         .data_bytes = sample.data_bytes(),
                         .disk_pressure = static_cast<DiskPressure>(sample.disk_pressure()),
                         .sent_bytes_per_second = sample.sent_bytes_per_second(),
                         .busy_percent = sample.busy_percent(),
                         .has_disk_fault = sample.has_disk_fault(),
                         .disk_headroom_bytes = sample.disk_headroom_bytes(),
                         .bucket_budget_bytes = sample.bucket_budget_bytes(),
                         .bucket_memory_bytes = sample.bucket_memory_bytes(),
                         .has_slow_syncs = sample.has_slow_syncs(),
                         .lacks_lease = sample.lacks_lease(),
                         .congestion_seconds = sample.congestion_seconds(),
                         .longest_stall_ms = sample.longest_stall_ms(),
                         .has_shed_leadership = sample.has_shed_leadership()});
}

void LoadSamples::SetLoad(NodeInfo& node, const NodeLoad& load) {
  // Other programs change the free space of a disk all the time.
  node.load.disk_available_bytes = load.disk_available_bytes;
  node.load.disk_headroom_bytes = load.disk_headroom_bytes;
  if (load.writes_per_second + load.reads_per_second > 0 || load != node.load) idle_seconds_ = 0;
  node.load = load;
}

bool LoadSamples::IsClusterIdle() const { return idle_seconds_ == kSecondsUntilIdle; }

void LoadSamples::AddSamples(std::size_t other_count, wire::GossipMessage& message) {
  AddLoadSample(self_, Duration::zero(), message);
  const TimePoint now = runtime_.Now();
  auto position = load_times_.upper_bound(last_sampled_node_);
  for (std::size_t count = std::min(other_count, load_times_.size()); count > 0; --count) {
    if (position == load_times_.end()) position = load_times_.begin();
    AddLoadSample(nodes_.at(position->first), now - position->second, message);
    last_sampled_node_ = position++->first;
  }
}

void LoadSamples::AdvanceTime() { idle_seconds_ = std::min(idle_seconds_ + 1, kSecondsUntilIdle); }

}  // namespace rpstore
