#include "rollback/run_history.h"

#include <algorithm>
#include <utility>

namespace rpstore {

RunHistory::RunHistory(std::vector<WalPosition> earlier_starts, WalPosition current_start)
    : starts_(std::move(earlier_starts)) {
  starts_.push_back(current_start);
  starts_.erase(starts_.begin(), starts_.end() - std::min(starts_.size(), kMaxRunCount));
}

bool RunHistory::IsContradictedBy(WalPosition reported) const {
  if (reported.run == GetCurrentRun()) return false;
  const auto start = std::ranges::find(starts_, reported.run, &WalPosition::run);
  // An unknown run precedes the oldest start, or took place after this disk was copied.
  const auto next_start = start == starts_.end() ? starts_.begin() : std::next(start);
  return reported.sequence > next_start->sequence;
}

}  // namespace rpstore
