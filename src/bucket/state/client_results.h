#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_region.h"
#include "bucket/state/finished_sequences.h"

namespace rpstore::bucket {

// One client's entry in a deduplication table: the sequence numbers that it has finished, and the
// results of its other executed mutations.
class ClientResults {
 public:
  struct MutationResult {
    std::uint64_t sequence = 0;
    std::uint32_t key_offset = 0;  // In `keys_`. The high bound of a range erasure follows the key.
    std::uint16_t key_size = 0;
    std::uint16_t high_size = 0;
    StatusCode code = StatusCode::kOk;
    std::uint8_t slots_size = 0;  // The erased slots follow the high bound, unless they are all.
  };

  const FinishedSequences& finished() const { return finished_; }
  // No mutation that this client has executed, finished or not, was first sent later.
  std::uint64_t newest_send_time_us() const { return newest_send_time_us_; }
  // Returns at most one result, except for a range erasure: one for each part that was executed.
  std::span<const MutationResult> FindResults(std::uint64_t sequence) const;
  KeyRegion GetRegion(const MutationResult& result) const;
  std::size_t GetSizeBytes() const;
  void Prefetch() const;
  // Appends the finished set, the newest first-send time and the results for keys in `region`.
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

  FinishedSequences finished_;
  std::uint64_t newest_send_time_us_ = 0;
  // Ascending by sequence. Finished results are ignored, and removed once they are the majority.
  std::vector<MutationResult> results_;
  std::string keys_;
  std::uint64_t table_version_ = 0;  // At the last update.
};

}  // namespace rpstore::bucket
