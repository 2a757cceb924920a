#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpstore/status.h"
#include "rpstore/types.h"

namespace rpstore::history {

// The numeric values are part of the history file format.
enum class OperationKind : std::uint8_t { kInsert, kPut, kErase, kEraseRange, kGet, kScan };

// Histories identify a value by its hash.
enum class ValueHash : std::uint64_t { kAbsent = 0, kUnobserved = 1 };

// Never returns kAbsent or kUnobserved.
ValueHash HashValue(std::string_view value);

// The checker verifies a filtered scan without evaluating a query: a value states its class, and a
// scan may select one. Class 0 is that of all other values, and of an unfiltered scan.
using ValueClass = std::uint8_t;
inline constexpr ValueClass kMaxValueClass = 3;

// Returns `text` for class 0, and otherwise a JSON object with the members class and text. `text`
// needs no escapes.
std::string MakeClassifiedValue(ValueClass value_class, std::string text);
// Makes `options` select the values of `value_class`. With `is_projected`, it also names both
// members, which leaves every value as it is. Histories cannot describe any other query.
void SelectValueClass(ValueClass value_class, bool is_projected, ScanOptions& options);

inline constexpr std::int64_t kNeverNs = std::numeric_limits<std::int64_t>::max() / 2;

struct ObservedRecord {
  std::string key;
  ValueHash value{};
  bool operator==(const ObservedRecord&) const = default;
};

// One client call and its result. An operation that is never completed has an unknown outcome.
struct Operation {
  OperationKind kind = OperationKind::kGet;
  std::uint64_t client = 0;
  // Operations of one clock are ordered exactly. Equal times count as concurrent.
  std::uint32_t clock = 0;
  std::int64_t start_ns = 0;
  std::int64_t end_ns = kNeverNs;
  StatusCode status = StatusCode::kOutcomeUnknown;
  std::string key;      // The lower bound, for a range operation.
  std::string end_key;  // The exclusive upper bound of a range operation.
  ValueHash value{};    // Written, or returned by a get.
  std::optional<std::uint64_t> limit;
  bool reverse = false;
  // In delivery order. Those of a failed streaming scan must be a complete prefix of the range.
  std::vector<ObservedRecord> records;
  ValueClass value_class = 0;  // Written, or selected by a scan.

  static Operation BeginWrite(std::uint64_t client, std::int64_t now_ns, const Mutation& mutation);
  static Operation BeginEraseRange(std::uint64_t client, std::int64_t now_ns, std::string from,
                                   const std::optional<std::string>& to);
  static Operation BeginGet(std::uint64_t client, std::int64_t now_ns, std::string key);
  static Operation BeginScan(std::uint64_t client, std::int64_t now_ns, const ScanOptions& options);

  void Complete(std::int64_t now_ns, const Status& result);
  void Complete(std::int64_t now_ns, const Result<std::string>& result);
  void Complete(std::int64_t now_ns, const Result<ScanResult>& result);
  // Appends one batch of a streaming scan.
  void AddRecords(const ScanResult& batch);

  bool operator==(const Operation&) const = default;
};

std::string_view GetOperationKindName(OperationKind kind);

// Returns whether the store executed an operation that ended with `status`.
bool IsAnswer(StatusCode status);
// Returns whether a write that ended with `status` is guaranteed to have had no effect.
bool IsRefusal(StatusCode status);

}  // namespace rpstore::history
