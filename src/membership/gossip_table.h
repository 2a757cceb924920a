#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/ids.h"

namespace rpstore {

// Of two values for one key, the greater (version, deletion_time_s, bytes) wins.
struct GossipValue {
  std::uint64_t version = 0;
  std::string bytes;
  std::uint64_t deletion_time_s = 0;  // Not 0 for a tombstone.

  bool IsTombstone() const { return deletion_time_s != 0; }
  bool operator==(const GossipValue&) const = default;
};

// A convergent map: tables that merged the same values, in any order, are equal. Keys are hashed
// into shards, each with a digest, so that two tables find their differences cheaply. No I/O.
class GossipTable {
 public:
  static constexpr std::size_t kShardCount = 256;
  static constexpr std::size_t kDefaultMaxTombstones = 4096;

  struct Row {
    GossipValue value;
    std::uint64_t sequence = 0;  // This table's count of changes when `value` was stored.
    NodeId source{};             // The node that sent `value`, or zero.
  };
  using Shard = std::map<std::string, Row, std::less<>>;
  using Entry = Shard::value_type;

  // Beyond `max_tombstones`, those with the lowest deletion time are dropped. That needs no clock
  // agreement: every table keeps the same ones. A tombstone whose key starts with one of the bytes
  // of `permanent_kinds` is neither counted nor dropped.
  explicit GossipTable(std::size_t max_tombstones = kDefaultMaxTombstones,
                       std::string permanent_kinds = "")
      : max_tombstones_(max_tombstones), permanent_kinds_(std::move(permanent_kinds)) {}

  // Makes the present and future tombstones for which `is_permanent` is true permanent too.
  void KeepTombstones(bool (*is_permanent)(std::string_view key, const GossipValue& value));
  // Returns whether the table changed.
  bool Merge(const std::string& key, const GossipValue& value, NodeId source);
  const GossipValue* Find(std::string_view key) const;
  // Visits the entries changed after `sequence`, oldest first, while `visitor` returns true.
  void VisitChanges(std::uint64_t sequence, absl::FunctionRef<bool(const Entry&)> visitor) const;

  const Shard& shard(std::size_t index) const { return shards_[index]; }
  const std::array<std::uint64_t, kShardCount>& shard_digests() const { return shard_digests_; }
  std::uint64_t root_digest() const { return root_digest_; }
  std::uint64_t last_sequence() const { return last_sequence_; }
  std::size_t size() const { return entries_by_sequence_.size(); }

 private:
  // Adds `entry` to the digests, or removes it if it was added before.
  void ToggleDigest(const Entry& entry);
  void Erase(const std::string& key);

  const std::size_t max_tombstones_;
  const std::string permanent_kinds_;
  bool (*is_permanent_)(std::string_view, const GossipValue&) = nullptr;
  std::array<Shard, kShardCount> shards_;
  std::array<std::uint64_t, kShardCount> shard_digests_{};
  std::uint64_t root_digest_ = 0;
  std::uint64_t last_sequence_ = 0;
  absl::btree_map<std::uint64_t, const Entry*> entries_by_sequence_;
  std::set<std::pair<std::uint64_t, std::string>> tombstones_;  // Deletion time and key.
};

}  // namespace rpstore
