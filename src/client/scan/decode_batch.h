#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "client/scan/coverage.h"

namespace rpstore::client {

// Segments of a scan that several threads decode together. A job belongs to the first thread
// that claims it, so a thread that wakes up late delays nothing.
class DecodeBatch {
 public:
  struct Item {
    const ScanSegment* segment = nullptr;  // Dereferenced only on the event loop.
    std::shared_ptr<const ScanPiece> piece;
    KeyRegion region;
    Result<DecodedEntries> result;
  };

  explicit DecodeBatch(PieceProcessing processing) : processing_(std::move(processing)) {}

  // Requires that no job has been claimed.
  void AddSegment(const ScanSegment& segment);
  std::size_t job_count() const { return jobs_.size(); }
  std::size_t raw_bytes() const { return raw_bytes_; }

  // Claims and runs the next job. Returns false if all were claimed. Thread-safe.
  bool RunNextJob();
  // Returns the items of the jobs that have finished since the last call. For the event loop only.
  std::vector<Item> TakeFinishedItems();

 private:
  struct Job {
    std::vector<Item> items;
    std::size_t raw_bytes = 0;
    std::atomic<bool> is_finished = false;
  };

  const PieceProcessing processing_;
  std::deque<Job> jobs_;
  std::size_t raw_bytes_ = 0;
  std::atomic<std::size_t> next_job_index_ = 0;
};

}  // namespace rpstore::client
