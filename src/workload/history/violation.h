#pragma once

#include <optional>
#include <span>
#include <string>

#include "workload/history/linearizability.h"
#include "workload/history/operation.h"

namespace rpstore::history {

enum class ViolationKind : std::uint8_t {
  kLostWrite,            // Promises 1 and 4: a get misses an acknowledged record.
  kIncompleteScan,       // Promises 2, 4 and 5: a scan omits an acknowledged record.
  kUnwrittenRecord,      // Promise 2: a read returns a value that no client wrote.
  kMalformedScan,        // Promise 2: records are out of order, out of bounds or over the limit.
  kDuplicateKey,         // Promises 2 and 4.
  kOwnWriteMissing,      // Promise 3.
  kRefusedWriteApplied,  // Promise 5.
  kNotLinearizable,      // Any other result that no order explains, such as a stale read.
  kInconclusive,         // Too many concurrent writes of one key to search.
};

struct Violation {
  ViolationKind kind{};
  std::string key;
  std::string detail;

  std::string ToString() const;
};

// Checks the order, bounds and count of the records of `scan`.
std::optional<Violation> FindScanViolation(const Operation& scan);

// Classifies `failure` and lists the events around it.
Violation DescribeFailure(const std::string& key, std::span<const KeyEvent> events,
                          const LinearizationFailure& failure);

}  // namespace rpstore::history
