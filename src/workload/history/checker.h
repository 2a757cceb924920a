#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/key_range.h"
#include "workload/history/linearizability.h"
#include "workload/history/operation.h"
#include "workload/history/violation.h"

namespace rpstore::history {

struct CheckOptions {
  // The largest difference between two clocks. Operations of one clock get no allowance.
  std::chrono::nanoseconds clock_error{0};
  // Only these keys are retained and checked. Shards that tile the key space add up to a full
  // check.
  KeyRange shard = KeyRange::All();
  // A put or an erasure with an unknown outcome must not be ordered after a write that started
  // after its call had returned. Clients and nodes of 0.6.0 do not promise that.
  bool enforces_deadlines = false;
};

struct CheckReport {
  static constexpr std::size_t kMaxViolations = 20;

  std::uint64_t operation_count = 0;
  std::uint64_t unknown_count = 0;  // Writes with an unknown outcome.
  std::uint64_t failed_count = 0;   // Refused writes and failed reads.
  std::uint64_t key_count = 0;
  std::uint64_t violation_count = 0;
  std::vector<Violation> violations;  // The first kMaxViolations.

  bool ok() const { return violation_count == 0; }
  void AddViolation(Violation violation);
  void Merge(const CheckReport& other);
  std::string ToString() const;
};

// Checks that scans are well formed and that every key is linearizable. A scan counts as a read of
// every key in the range that it covers, returned or not, and erase_range as an erasure of each.
// A filtered scan shows only that an omitted key had no value of the selected class.
// The history must contain every write to the keys that it reads. Unique values make the check
// stricter and faster, but are not required.
class Checker {
 public:
  explicit Checker(CheckOptions options = {}) : options_(std::move(options)) {}

  // Operations may be added in any order.
  void AddOperation(const Operation& operation);
  // Call once, after the last AddOperation.
  CheckReport Finish();

 private:
  using EventMap = std::map<std::string, std::vector<KeyEvent>>;

  struct RangeEvent {
    KeyRange range;
    KeyEvent event;
    // The returned keys (pointers into events_) that the sweep has not reached, descending.
    std::vector<std::pair<const std::string*, ValueHash>> records;
  };

  void CountOperation(const KeyEvent& event);
  void AddScan(const Operation& scan, KeyEvent event);
  void CheckKey(const std::string& key, std::vector<KeyEvent> events);

  CheckOptions options_;
  CheckReport report_;
  EventMap events_;
  std::vector<RangeEvent> range_events_;
};

CheckReport CheckHistory(std::span<const Operation> operations, const CheckOptions& options = {});

}  // namespace rpstore::history
