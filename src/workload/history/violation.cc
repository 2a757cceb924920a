#include "workload/history/violation.h"

#include <array>
#include <set>

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "base/ids.h"
#include "base/key_range.h"

namespace rpstore::history {
namespace {

std::string FormatEvent(const KeyEvent& event) {
  return fmt::format(
      "[{}, {}] client {}.{} {} {} -> {}", event.start_ns,
      event.end_ns == kNeverNs ? "never" : std::to_string(event.end_ns), event.clock, event.client,
      GetOperationKindName(event.kind),
      event.value == ValueHash::kAbsent ? "absent" : fmt::format("{:016x}", ToInteger(event.value)),
      GetStatusCodeName(event.status));
}

ViolationKind ClassifyRead(std::span<const KeyEvent> events, const KeyEvent& read) {
  bool was_written = read.value == ValueHash::kAbsent;
  bool was_refused = false;
  const KeyEvent* last_write = nullptr;
  for (const KeyEvent& event : events) {
    if (event.IsRead()) continue;
    if (event.value == read.value) (IsRefusal(event.status) ? was_refused : was_written) = true;
    if (event.status == StatusCode::kOk && event.end_ns < read.start_ns) last_write = &event;
  }
  if (!was_written) {
    return was_refused ? ViolationKind::kRefusedWriteApplied : ViolationKind::kUnwrittenRecord;
  }
  if (last_write == nullptr || last_write->value == read.value) {
    return ViolationKind::kNotLinearizable;
  }
  if (last_write->clock == read.clock && last_write->client == read.client) {
    return ViolationKind::kOwnWriteMissing;
  }
  if (read.value != ValueHash::kAbsent) return ViolationKind::kNotLinearizable;
  return read.kind == OperationKind::kScan ? ViolationKind::kIncompleteScan
                                           : ViolationKind::kLostWrite;
}

// Selects the latest writes, reads and writes of the same value that started before `failed` ended.
std::set<std::size_t> SelectContext(std::span<const KeyEvent> events, const KeyEvent& failed) {
  int write_budget = 8;
  int read_budget = 4;
  int same_value_budget = 2;
  std::set<std::size_t> indexes;
  for (std::size_t index = events.size(); index-- > 0;) {
    const KeyEvent& event = events[index];
    if (event.start_ns > failed.end_ns) continue;
    if ((event.IsRead() ? read_budget : write_budget)-- > 0) indexes.insert(index);
    if (!event.IsRead() && event.value == failed.value && same_value_budget-- > 0) {
      indexes.insert(index);
    }
  }
  return indexes;
}

}  // namespace

std::string Violation::ToString() const {
  constexpr std::array kNames = {
      "lost_write",    "incomplete_scan",   "unwritten_record",      "malformed_scan",
      "duplicate_key", "own_write_missing", "refused_write_applied", "not_linearizable",
      "inconclusive"};
  return fmt::format("{} at key \"{}\": {}", kNames.at(ToInteger(kind)), absl::CHexEscape(key),
                     detail);
}

std::optional<Violation> FindScanViolation(const Operation& scan) {
  const KeyRange range{scan.key, scan.end_key};
  for (std::size_t index = 0; index < scan.records.size(); ++index) {
    const std::string& key = scan.records[index].key;
    const auto describe = [&](ViolationKind kind, std::string_view problem) {
      return Violation{kind, key,
                       fmt::format("record {} of the scan of {} by client {} at {} {}", index,
                                   range.ToString(), scan.client, scan.start_ns, problem)};
    };
    if (!range.Contains(key)) return describe(ViolationKind::kMalformedScan, "is out of bounds");
    if (scan.limit && index >= *scan.limit) {
      return describe(ViolationKind::kMalformedScan, "exceeds the limit");
    }
    if (index == 0) continue;
    const std::string& previous = scan.records[index - 1].key;
    if (key == previous) return describe(ViolationKind::kDuplicateKey, "repeats a key");
    if ((key < previous) != scan.reverse) {
      return describe(ViolationKind::kMalformedScan, "is out of order");
    }
  }
  return std::nullopt;
}

Violation DescribeFailure(const std::string& key, std::span<const KeyEvent> events,
                          const LinearizationFailure& failure) {
  const KeyEvent& failed = events[failure.event_index];
  Violation violation{ViolationKind::kNotLinearizable, key,
                      "no linearization includes the marked operation"};
  if (failure.search_limit_reached) {
    violation = {ViolationKind::kInconclusive, key, "too many concurrent writes to search"};
  } else if (failed.IsRead()) {
    violation.kind = ClassifyRead(events, failed);
  }
  std::set<std::size_t> indexes = SelectContext(events, failed);
  indexes.insert(failure.event_index);
  for (const std::size_t index : indexes) {
    violation.detail += fmt::format("\n  {} {}", index == failure.event_index ? '>' : ' ',
                                    FormatEvent(events[index]));
  }
  return violation;
}

}  // namespace rpstore::history
