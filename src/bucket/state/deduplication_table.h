#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/key_region.h"
#include "bucket/state/writer_filter.h"

namespace rpstore::bucket {

// The results of one client's executed mutations at or above its low-water mark.
class ClientResults {
 public:
  struct MutationResult {
    std::uint64_t sequence = 0;
    std::uint32_t key_offset = 0;  // In `keys_`. The high bound of a range erasure follows the key.
    std::uint16_t key_size = 0;
    std::uint16_t high_size = 0;
    StatusCode code = StatusCode::kOk;
    bool has_slots = false;  // The erased slots follow the high bound.
  };

  std::uint64_t low_water_mark() const { return low_water_mark_; }
  // Returns at most one result, except for a range erasure: one for each part that was executed.
  std::span<const MutationResult> FindResults(std::uint64_t sequence) const;
  KeyRegion GetRegion(const MutationResult& result) const;

 private:
  friend class DeduplicationTable;

  std::span<const MutationResult> GetLiveResults() const {
    return std::span(results_).subspan(pruned_count_);
  }
  std::string_view GetKey(const MutationResult& result) const;
  std::string_view GetHigh(const MutationResult& result) const;
  SlotMask GetSlots(const MutationResult& result) const;
  std::size_t GetSizeBytes() const;
  void RaiseLowWaterMark(std::uint64_t low_water_mark);

  std::uint64_t low_water_mark_ = 0;
  // No mutation that this client has executed, pruned or not, was first sent later.
  std::uint64_t newest_send_time_us_ = 0;
  std::vector<MutationResult> results_;  // Ascending by sequence.
  std::size_t pruned_count_ = 0;         // Leading results that await compaction.
  std::string keys_;
};

// Makes each mutation take effect at most once. Replicated state, which a handoff copies to the new
// owner. Invariant: each mutation that any group ever executed on a key that this group owns has a
// result here, is below its client's low-water mark, or was first sent before the floor.
class DeduplicationTable {
 public:
  // Raises the client's low-water mark and newest first-send time. The reference is valid until the
  // next call of UpdateClient, RaiseFloor or Merge.
  ClientResults& UpdateClient(std::uint64_t client_id, std::uint64_t low_water_mark,
                              std::uint64_t newest_send_time_us);
  // Loads the state of these clients into the processor's cache.
  void PrefetchClients(std::span<const std::uint64_t> client_ids) const;
  // `high` is empty, except for the erasure of `slots` in [key, high).
  void AddResult(ClientResults& client, std::uint64_t sequence, std::string_view key,
                 std::string_view high, StatusCode code, SlotMask slots = SlotMask::All());
  // Removes the clients that have sent nothing new since `floor_us`.
  void RaiseFloor(std::uint64_t floor_us);

  // Returns the floor and, for each client in `writers`, the low-water mark and the results for
  // keys in `region`.
  std::string Export(const KeyRegion& region, const WriterFilter& writers = {}) const;
  // Adds the output of Export to this table, and returns its clients. Idempotent.
  Result<WriterFilter> Merge(std::string_view exported);
  // Returns a hash of the contents that does not depend on the order of insertion.
  std::uint64_t ComputeHash() const;

  std::uint64_t floor_us() const { return floor_us_; }
  std::uint64_t FindNewestSendTime() const;
  // Returns the part of size_bytes() that a floor of `time_us` would keep.
  std::size_t CountBytesAfter(std::uint64_t time_us) const;
  std::size_t client_count() const { return clients_.size(); }
  // Approximate, and not equal on all replicas.
  std::size_t size_bytes() const { return size_bytes_; }

 private:
  static void ExportClient(std::uint64_t client_id, const ClientResults& client,
                           const KeyRegion& region, std::string& output);

  // Unlike Abseil's maps, this one iterates in an order that is reproducible between runs.
  boost::unordered_flat_map<std::uint64_t, ClientResults> clients_;
  std::uint64_t floor_us_ = 0;
  std::size_t size_bytes_ = 0;
};

}  // namespace rpstore::bucket
