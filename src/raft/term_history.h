#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/ids.h"

namespace rpstore::raft {

// The terms of a log's entries, which it remembers beyond their compaction. It lets a replica that
// receives no further entry notice that its group has lost one. See docs/internals/replication.md.
class TermHistory {
 public:
  // Of the compacted entries.
  static constexpr std::size_t kMaxTermCount = 32;

  TermHistory() = default;
  explicit TermHistory(std::vector<LogPosition> starts) : starts_(std::move(starts)) {}

  // The first known entry of each term, in ascending order.
  const std::vector<LogPosition>& starts() const { return starts_; }
  // Returns the history up to `last`, with at most kMaxTermCount terms.
  TermHistory GetPrefix(LogIndex last) const;
  // Returns whether the log, which is committed up to its end at `last`, is known to exclude the
  // entry at `position`.
  bool Contradicts(LogPosition position, LogIndex last) const;
  // Returns whether that log is known to include the entry, and hence every entry before it.
  bool Includes(LogPosition position, LogIndex last) const;

  void Append(LogPosition position);
  void TruncateFrom(LogIndex first);
  void CompactThrough(LogIndex last);

 private:
  std::size_t CountTermsThrough(LogIndex last) const;

  std::vector<LogPosition> starts_;
};

}  // namespace rpstore::raft
