#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include <absl/container/inlined_vector.h>

#include "rpstore/status.h"

namespace rpstore::bucket {

// The results of one client's inserts, puts and single-key erasures, in two bits per sequence
// number. A client numbers the mutations of a request consecutively, so the size is far below that
// of the request, whatever its keys are.
class PointResults {
 public:
  // The results of the 64 sequence numbers from `index` * 64 on.
  struct Page {
    std::uint64_t index = 0;
    std::uint64_t executed_bits = 0;
    std::uint64_t conflict_bits = 0;  // The executed mutations whose result is kAlreadyExists.
  };

  // Returns kOk or kAlreadyExists, or nullopt if `sequence` has no result.
  std::optional<StatusCode> FindResult(std::uint64_t sequence) const;
  void AddResult(std::uint64_t sequence, StatusCode code);
  // Both apply to the sequence numbers in [begin, end). The added results are kOk.
  bool HasResults(std::uint64_t begin, std::uint64_t end) const;
  void AddResults(std::uint64_t begin, std::uint64_t end);
  // Idempotent.
  void AddPage(const Page& added);
  // Removes the results of the sequence numbers in [begin, end).
  void RemoveResults(std::uint64_t begin, std::uint64_t end);

  // Ascending by index. Each has at least one result.
  std::span<const Page> pages() const { return pages_; }

 private:
  absl::InlinedVector<Page, 1> pages_;  // A client with one pending insert needs no allocation.
};

}  // namespace rpstore::bucket
