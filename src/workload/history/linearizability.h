#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "workload/history/operation.h"

namespace rpstore::history {

// The projection of an operation onto one key.
struct KeyEvent {
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;
  ValueHash value{};  // Written or observed; kAbsent for an erasure.
  std::uint64_t client = 0;
  std::uint32_t clock = 0;
  OperationKind kind{};
  StatusCode status{};
  // A write with an unknown outcome that is not ordered after a write that starts after `end_ns`.
  bool has_deadline = false;
  // Of a write's value. A scan with a class observes kAbsent for a value of any other class too.
  ValueClass value_class = 0;

  bool IsRead() const { return kind == OperationKind::kGet || kind == OperationKind::kScan; }
};

struct LinearizationFailure {
  std::size_t event_index = 0;  // The first event to complete that no order explains.
  bool search_limit_reached = false;
};

// Searches for a linearization of one initially absent key. `events` is sorted by start time and
// contains no failed reads. A write with an unknown outcome takes effect at most once, at any time
// after its start that `has_deadline` allows. Two clocks differ by at most `clock_error_ns`.
//
// This is Lowe's just-in-time linearization. The cost is linear in the number of events, and
// exponential only in the number of concurrent acknowledged or observed writes.
std::optional<LinearizationFailure> FindLinearizationFailure(std::span<const KeyEvent> events,
                                                             std::int64_t clock_error_ns);

}  // namespace rpstore::history
