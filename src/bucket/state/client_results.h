#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_region.h"
#include "bucket/state/finished_sequences.h"
#include "bucket/state/point_results.h"

namespace rpstore::bucket {

// One client's entry in a deduplication table: the sequence numbers that it has finished, and the
// results of its other executed mutations.
class ClientResults {
 public:
  // An executed part of a range erasure.
  struct MutationResult {
    std::uint64_t sequence = 0;
    std::uint32_t key_offset = 0;  // In `keys_`. The high bound follows the key.
    std::uint16_t key_size = 0;
    std::uint16_t high_size = 0;
    std::uint8_t slots_size = 0;  // The erased slots follow the high bound, unless they are all.
  };

  const FinishedSequences& finished() const { return finished_; }
  // No mutation that this client has executed, finished or not, was first sent later.
  std::uint64_t newest_send_time_us() const { return newest_send_time_us_; }
  const PointResults& point_results() const { return point_results_; }
  // Returns one result for each executed part of the range erasure `sequence`.
  std::span<const MutationResult> FindResults(std::uint64_t sequence) const;
  KeyRegion GetRegion(const MutationResult& result) const;
  std::size_t GetSizeBytes() const;
  // Appends the finished set, the newest first-send time, all point results, and the range erasures
  // that overlap `region`.
  void Export(const KeyRegion& region, std::string& output) const;

 private:
  friend class DeduplicationTable;  // It accounts for the size of every change.

  void Update(std::uint64_t low_water_mark, std::span<const std::uint64_t> interval_lengths,
              std::uint64_t newest_send_time_us);
  void AddResult(std::uint64_t sequence, std::string_view key, std::string_view high,
                 StatusCode code, SlotMask slots);
  // Adds the output of Export. Idempotent.
  void Merge(format::ByteReader& reader);

  std::string_view GetKey(const MutationResult& result) const;
  std::string_view GetHigh(const MutationResult& result) const;
  SlotMask GetSlots(const MutationResult& result) const;
  std::size_t CountResultsBelow(std::uint64_t sequence) const;
  void RemoveFinishedResults();
  void RemoveFinishedPointResults();

  FinishedSequences finished_;
  std::uint64_t newest_send_time_us_ = 0;
  PointResults point_results_;  // Of unfinished sequence numbers only.
  // Ascending by sequence. Finished results are ignored, and removed once they are the majority.
  std::vector<MutationResult> results_;
  std::string keys_;
  std::uint64_t table_version_ = 0;  // At the last update.
};

}  // namespace rpstore::bucket
