#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <map>
#include <optional>

#include "client/write/write_part.h"

namespace rpstore::client {

// Parts in the order of their deadlines.
class PartQueue {
 public:
  bool empty() const { return parts_.empty(); }
  std::size_t size() const { return parts_.size(); }
  const WritePart& front() const { return parts_.begin()->second; }
  std::size_t wire_bytes() const { return wire_bytes_; }

  void AddPart(WritePart part) {
    wire_bytes_ += part.CountWireBytes();
    const TimePoint deadline = part.batch->deadline;
    parts_.emplace_hint(parts_.end(), deadline, std::move(part));
  }

  // Removes and returns the mutations of the first part that fit `max_bytes`, but at least one.
  WritePart TakeFront(std::size_t max_bytes = SIZE_MAX) {
    WritePart prefix = parts_.begin()->second.TakePrefix(max_bytes);
    if (front().indexes.empty()) parts_.erase(parts_.begin());
    wire_bytes_ -= prefix.CountWireBytes();
    return prefix;
  }

  // Returns the lowest key at or above `low`, or null.
  const std::string* FindLowestKey(std::string_view low) const {
    const std::string* lowest = nullptr;
    for (const auto& [deadline, part] : parts_) {
      for (const std::uint32_t index : part.indexes) {
        const std::string& key = part.batch->mutations[index].key;
        if (key >= low && (lowest == nullptr || key < *lowest)) lowest = &key;
      }
    }
    return lowest;
  }

  // Moves the part with the lowest (highest, if `is_highest`) first key to the front, until the
  // next call of RestoreOrder. Requires that the queue is not empty.
  void PromoteOutermostPart(bool is_highest) {
    auto part = parts_.extract(
        std::min_element(parts_.begin(), parts_.end(), [=](const auto& left, const auto& right) {
          return is_highest ? left.second.GetFirstKey() > right.second.GetFirstKey()
                            : left.second.GetFirstKey() < right.second.GetFirstKey();
        }));
    part.key() = TimePoint::min();
    parts_.insert(std::move(part));
  }

  void RestoreOrder() {
    if (parts_.empty() || parts_.begin()->first != TimePoint::min()) return;
    auto part = parts_.extract(parts_.begin());
    part.key() = part.mapped().batch->deadline;
    parts_.insert(std::move(part));
  }

  // Removes and returns the last part that `is_eligible`, and of which no attempt may have taken
  // effect.
  std::optional<WritePart> TakeLastRefusable(
      absl::FunctionRef<bool(const WritePart&)> is_eligible) {
    const auto entry = std::find_if(parts_.rbegin(), parts_.rend(), [&](const auto& candidate) {
      return !candidate.second.history.unanswered && is_eligible(candidate.second);
    });
    if (entry == parts_.rend()) return std::nullopt;
    wire_bytes_ -= entry->second.CountWireBytes();
    return std::move(parts_.extract(std::prev(entry.base())).mapped());
  }

 private:
  std::multimap<TimePoint, WritePart> parts_;
  std::size_t wire_bytes_ = 0;
};

}  // namespace rpstore::client
