#include "storage/partition/partition_map.h"

namespace rpstore::storage {

std::shared_ptr<const RunList> Partition::PinRuns() {
  pinned_ = true;
  return runs_;
}

RunList& Partition::GetMutableRuns() {
  filter.reset();
  if (pinned_) SetRuns(*runs_);
  return *runs_;
}

void Partition::SetRuns(RunList runs) {
  runs_ = std::make_shared<RunList>(std::move(runs));
  pinned_ = false;
  filter.reset();
}

PartitionMap::PartitionMap(const std::vector<PartitionRuns>& partitions) {
  for (const PartitionRuns& stored : partitions) {
    Partition& partition = MarkForRecount(partitions_[stored.range.low]);
    partition.range = stored.range;
    partition.SetRuns(*stored.runs);
    for (const Run& run : partition.runs()) last_sequence_ = std::max(last_sequence_, run.sequence);
  }
}

Partition& PartitionMap::Find(std::string_view key) {
  if (last_found_ == nullptr || !last_found_->range.Contains(key)) {
    last_found_ = &std::prev(partitions_.upper_bound(key))->second;
  }
  return MarkForRecount(*last_found_);
}

void PartitionMap::AddBoundary(std::string_view key) {
  if (key >= GetEndKey()) return;
  Partition& left = Find(key);
  if (left.range.low == key) return;
  Partition& right = MarkForRecount(partitions_[std::string(key)]);
  right.range = {std::string(key), left.range.high};
  left.range.high = key;
  right.memtable = left.memtable.SplitAt(key);
  right.SetRuns(left.run_list().ClipTo(right.range));
  left.SetRuns(left.run_list().ClipTo(left.range));
}

void PartitionMap::RemoveBoundary(std::string_view key) {
  const auto position = partitions_.find(key);
  if (position == partitions_.end() || position == partitions_.begin()) return;
  RecountBytes();
  Partition& right = position->second;
  Partition& left = MarkForRecount(std::prev(position)->second);
  counted_bytes_ -= right.counted_bytes_;
  left.range.high = right.range.high;
  left.memtable.Append(std::move(right.memtable));
  for (const Run& run : right.runs()) left.GetMutableRuns().AddRun(run);
  partitions_.erase(position);
  last_found_ = nullptr;
  next_estimated_ = partitions_.end();
}

std::vector<Partition*> PartitionMap::ListBatchFrom(const std::string& key) {
  constexpr std::size_t kBatchSize = 256;
  std::vector<Partition*> batch;
  for (Partition& partition : FindOverlapping({key, GetEndKey()})) {
    batch.push_back(&partition);
    if (batch.size() == kBatchSize) break;
  }
  return batch;
}

std::vector<Partition*> PartitionMap::ListUnfrozen() {
  std::vector<Partition*> unfrozen;
  for (auto& [low, partition] : partitions_) {
    if (!partition.memtable.empty()) unfrozen.push_back(&MarkForRecount(partition));
  }
  return unfrozen;
}

void PartitionMap::VisitTables(const KeyRange& range,
                               const std::function<void(const TableRef&)>& visit) {
  for (const Partition& partition : FindOverlapping(range)) {
    for (const Run& run : partition.runs()) {
      for (const TableRef& table : run.FindOverlappingTables(range)) visit(table);
    }
  }
}

void PartitionMap::ReplaceRuns(const KeyRange& range, SequenceInterval sequences,
                               std::span<const Run> replacements) {
  for (Partition& partition : FindOverlapping(range)) {
    RunList& runs = partition.GetMutableRuns();
    runs.EraseRange(range, sequences);
    for (const Run& run : replacements) runs.AddRun(run.ClipTo(partition.range));
  }
}

void PartitionMap::RecountBytes() {
  for (Partition* partition : recount_queue_) {
    counted_bytes_ -= std::exchange(partition->counted_bytes_, partition->raw_bytes());
    counted_bytes_ += partition->counted_bytes_;
    partition->needs_recount_ = false;
  }
  recount_queue_.clear();
}

std::uint64_t PartitionMap::EstimateBytes(const KeyRange& range) {
  if (range.empty()) return 0;
  if (range.low.empty() && range.high >= GetEndKey()) {
    RecountBytes();
    return counted_bytes_;
  }
  auto& next = next_estimated_;
  if (next == partitions_.end() || next->first != range.low) {
    next = std::prev(partitions_.upper_bound(range.low));
  }
  std::uint64_t raw_bytes = 0;
  for (; next != partitions_.end() && next->first < range.high; ++next) {
    const Partition& partition = next->second;
    if (range.Covers(partition.range)) {
      raw_bytes += partition.raw_bytes();
    } else {
      raw_bytes += partition.memtable.EstimateRawBytes(range) +
                   partition.run_list().ClipTo(range).raw_bytes();
    }
  }
  return raw_bytes;
}

PinnedPartitions PartitionMap::PinAllRuns() {
  PinnedPartitions pinned;
  pinned.entries.reserve(partitions_.size());
  for (auto& [low, partition] : partitions_) {
    pinned.low_bounds += low;
    pinned.entries.push_back({low.size(), partition.PinRuns()});
  }
  return pinned;
}

}  // namespace rpstore::storage
