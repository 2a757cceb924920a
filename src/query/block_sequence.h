#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/block.h"

namespace rpstore::query {

// A block whose checksum was verified.
struct RunBlock {
  std::size_t run_index = 0;
  const Slice* bytes = nullptr;
  BlockHeader header;
};

// Yields the blocks of several runs that overlap a range, by the first key that a scan reaches in
// each. It verifies every block before it relies on its header.
class BlockSequence {
 public:
  // `runs` and `range` must outlive the sequence.
  BlockSequence(std::span<const BlockRun> runs, const KeyRange& range, bool reverse);

  // True at the end and after an error.
  bool empty() const { return heap_.empty() || !status_.ok(); }
  const Status& status() const { return status_; }
  // These require !empty().
  const RunBlock& front() const { return heap_.front(); }
  void PopFront();
  // Returns the bound before which, in scan order, only popped blocks have keys, unless that would
  // leave nothing of the range.
  std::optional<std::string> FindFrontier() const;

 private:
  bool IsLater(const RunBlock& left, const RunBlock& right) const;
  // Adds the first block of a run that overlaps the range, after `previous` if that is not null.
  void PushNextBlock(std::size_t run_index, const RunBlock* previous);

  const std::span<const BlockRun> runs_;
  const KeyRange& range_;
  const bool reverse_;
  std::vector<RunBlock> heap_;
  Status status_;
};

}  // namespace rpstore::query
