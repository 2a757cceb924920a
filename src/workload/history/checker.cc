#include "workload/history/checker.h"

#include <algorithm>

#include <fmt/core.h>

namespace rpstore::history {
namespace {

// Returns the keys whose presence or absence `scan` reports.
KeyRange GetCoveredRange(const Operation& scan) {
  if (scan.status == StatusCode::kOk && scan.limit != scan.records.size()) {
    return {scan.key, scan.end_key};
  }
  if (scan.records.empty()) return {};
  const std::string& last_key = scan.records.back().key;
  return scan.reverse ? KeyRange{last_key, scan.end_key} : KeyRange{scan.key, last_key + '\0'};
}

}  // namespace

void CheckReport::AddViolation(Violation violation) {
  ++violation_count;
  if (violations.size() < kMaxViolations) violations.push_back(std::move(violation));
}

void CheckReport::Merge(const CheckReport& other) {
  operation_count += other.operation_count;
  unknown_count += other.unknown_count;
  failed_count += other.failed_count;
  key_count += other.key_count;
  violation_count += other.violation_count - other.violations.size();
  for (const Violation& violation : other.violations) AddViolation(violation);
}

std::string CheckReport::ToString() const {
  std::string text =
      fmt::format("{} operations ({} failed, {} with unknown outcome) on {} keys: {} violations",
                  operation_count, failed_count, unknown_count, key_count, violation_count);
  for (const Violation& violation : violations) text += "\n" + violation.ToString();
  return text;
}

void Checker::AddOperation(const Operation& operation) {
  KeyEvent event{operation.start_ns, operation.end_ns, operation.value, operation.client,
                 operation.clock,    operation.kind,   operation.status};
  event.value_class = operation.value_class;
  event.has_deadline = options_.enforces_deadlines && !event.IsRead() &&
                       event.kind != OperationKind::kInsert &&
                       event.status == StatusCode::kOutcomeUnknown;
  const bool is_in_shard = options_.shard.Contains(operation.key);
  if (is_in_shard) CountOperation(event);
  if (operation.kind == OperationKind::kScan) {
    AddScan(operation, event);
  } else if (operation.kind == OperationKind::kEraseRange) {
    KeyRange range = options_.shard.Intersect({operation.key, operation.end_key});
    if (!range.empty()) range_events_.push_back({std::move(range), event});
  } else if (is_in_shard && (!event.IsRead() || IsAnswer(event.status))) {
    events_[operation.key].push_back(event);
  }
}

void Checker::CountOperation(const KeyEvent& event) {
  ++report_.operation_count;
  if (!event.IsRead() && event.status == StatusCode::kOutcomeUnknown) {
    ++report_.unknown_count;
  } else if (!IsAnswer(event.status)) {
    ++report_.failed_count;
  }
}

void Checker::AddScan(const Operation& scan, KeyEvent event) {
  if (std::optional<Violation> violation = FindScanViolation(scan)) {
    if (options_.shard.Contains(violation->key)) report_.AddViolation(std::move(*violation));
    return;
  }
  event.status = StatusCode::kOk;
  RangeEvent range_event{options_.shard.Intersect(GetCoveredRange(scan)), event};
  if (range_event.range.empty()) return;
  for (const ObservedRecord& record : scan.records) {
    if (!options_.shard.Contains(record.key)) continue;
    range_event.records.emplace_back(&events_.try_emplace(record.key).first->first, record.value);
  }
  if (!scan.reverse) std::reverse(range_event.records.begin(), range_event.records.end());
  range_events_.push_back(std::move(range_event));
}

CheckReport Checker::Finish() {
  std::sort(range_events_.begin(), range_events_.end(),
            [](const auto& left, const auto& right) { return left.range.low < right.range.low; });
  auto next_range = range_events_.begin();
  std::vector<RangeEvent*> active_ranges;
  for (auto& entry : events_) {
    const std::string& key = entry.first;
    for (; next_range != range_events_.end() && next_range->range.low <= key; ++next_range) {
      active_ranges.push_back(&*next_range);
    }
    std::erase_if(active_ranges, [&](const auto* active) { return active->range.high <= key; });
    for (RangeEvent* active : active_ranges) {
      KeyEvent& event = entry.second.emplace_back(active->event);
      if (!active->records.empty() && active->records.back().first == &key) {
        event.value = active->records.back().second;
        active->records.pop_back();
      }
    }
    CheckKey(key, std::move(entry.second));
  }
  return std::move(report_);
}

void Checker::CheckKey(const std::string& key, std::vector<KeyEvent> events) {
  ++report_.key_count;
  std::sort(events.begin(), events.end(),
            [](const auto& left, const auto& right) { return left.start_ns < right.start_ns; });
  const bool has_one_clock = std::all_of(events.begin(), events.end(), [&](const KeyEvent& event) {
    return event.clock == events.front().clock;
  });
  const auto failure =
      FindLinearizationFailure(events, has_one_clock ? 0 : options_.clock_error.count());
  if (failure) report_.AddViolation(DescribeFailure(key, events, *failure));
}

CheckReport CheckHistory(std::span<const Operation> operations, const CheckOptions& options) {
  Checker checker(options);
  for (const Operation& operation : operations) checker.AddOperation(operation);
  return checker.Finish();
}

}  // namespace rpstore::history
