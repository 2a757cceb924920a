#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "rpstore/status.h"
#include "rpstore/types.h"

namespace rpstore {

// One of `count` disjoint parts of the key space, by a hash of each key's route, or of the whole
// key if it has none. The parts never change, so their readers need no coordination.
struct Shard {
  std::uint32_t index = 0;  // Below `count`.
  std::uint32_t count = 1;
};

// Selects keys as ScanOptions does. A cursor is valid only with the selection that produced it.
struct ChangeOptions {
  std::string from;
  std::optional<std::string> to;
  std::optional<RouteSelection> routes;
  bool require_time = false;
  Shard shard;
  // From an earlier ChangeBatch or ChangeEnd. If it is empty, the window has every record.
  std::string cursor;
  std::optional<std::chrono::milliseconds> timeout;  // For each batch.
  std::stop_token stop_token;

  // Takes the fields above from `scan`, and ignores its others.
  static ChangeOptions ForScan(const ScanOptions& scan, Shard shard, std::string cursor);
};

// The selected keys in [from, to).
struct KeyInterval {
  std::string from;
  std::optional<std::string> to;  // Unbounded if not set.

  bool operator==(const KeyInterval&) const = default;
};

struct RemovedInterval;  // Internal.

// To update a copy, delete `erased` and `lost` from it, store `records`, and then save `cursor`.
// Each list is ascending, and a window's batches are too.
struct ChangeBatch {
  // Some records of these intervals may have been erased. `records` has all that they hold now.
  std::vector<KeyInterval> erased;
  // The same, but keys may have been lost or have expired. The copy may have their last version.
  std::vector<KeyInterval> lost;
  std::vector<Record> records;
  std::string cursor;  // Printable ASCII. Continues after this batch, and never expires.
  std::vector<std::shared_ptr<const void>> buffers;  // The memory behind `records`.
  // For backup chains, which keep lost records: `erased` and `lost`, divided by cause. May be null.
  std::shared_ptr<const std::vector<RemovedInterval>> removals;
};

struct ChangeEnd {
  // Ok if the window is complete, or if the consumer stopped it.
  Status status;
  // Follows every batch that the consumer has received.
  std::string cursor;
  // The window has ended, and `cursor` starts the next one. Otherwise it resumes this one.
  bool is_complete = false;
  // The call only continued an earlier call's window, so it may lack writes made since that began.
  bool was_resumed = false;
  ScanStats stats;  // Without the rereads of `erased` and `lost`.
};

}  // namespace rpstore
