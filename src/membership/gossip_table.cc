#include "membership/gossip_table.h"

#include <tuple>

#include "base/checksum.h"

namespace rpstore {
namespace {

std::size_t GetShardIndex(std::string_view key) {
  return ComputeChecksum(key) % GossipTable::kShardCount;
}

auto GetPrecedence(const GossipValue& value) {
  return std::tie(value.version, value.deletion_time_s, value.bytes);
}

}  // namespace

void GossipTable::KeepTombstones(bool (*is_permanent)(std::string_view, const GossipValue&)) {
  is_permanent_ = is_permanent;
  std::erase_if(tombstones_, [this](const auto& tombstone) {
    return is_permanent_(tombstone.second, *Find(tombstone.second));
  });
}

bool GossipTable::Merge(const std::string& key, const GossipValue& value, NodeId source) {
  const GossipValue* current = Find(key);
  if (current != nullptr && GetPrecedence(value) <= GetPrecedence(*current)) return false;
  const std::uint64_t old_digest = root_digest_;
  if (current != nullptr) Erase(key);

  const Entry& entry =
      *shards_[GetShardIndex(key)].emplace(key, Row{value, ++last_sequence_, source}).first;
  entries_by_sequence_.emplace(last_sequence_, &entry);
  ToggleDigest(entry);
  if (value.IsTombstone() && permanent_kinds_.find(key[0]) == std::string::npos &&
      (is_permanent_ == nullptr || !is_permanent_(key, value))) {
    tombstones_.emplace(value.deletion_time_s, key);
  }
  if (tombstones_.size() > max_tombstones_) Erase(std::string(tombstones_.begin()->second));
  return root_digest_ != old_digest;
}

const GossipValue* GossipTable::Find(std::string_view key) const {
  const Shard& shard = shards_[GetShardIndex(key)];
  const auto found = shard.find(key);
  return found == shard.end() ? nullptr : &found->second.value;
}

void GossipTable::VisitChanges(std::uint64_t sequence,
                               absl::FunctionRef<bool(const Entry&)> visitor) const {
  auto position = entries_by_sequence_.upper_bound(sequence);
  while (position != entries_by_sequence_.end() && visitor(*position->second)) ++position;
}

void GossipTable::ToggleDigest(const Entry& entry) {
  const GossipValue& value = entry.second.value;
  const std::uint64_t digest = ComputeChecksum(
      value.bytes, ComputeChecksum(entry.first, value.version) + value.deletion_time_s);
  shard_digests_[GetShardIndex(entry.first)] ^= digest;
  root_digest_ ^= digest;
}

void GossipTable::Erase(const std::string& key) {
  Shard& shard = shards_[GetShardIndex(key)];
  const auto position = shard.find(key);
  ToggleDigest(*position);
  entries_by_sequence_.erase(position->second.sequence);
  tombstones_.erase({position->second.value.deletion_time_s, key});
  shard.erase(position);
}

}  // namespace rpstore
