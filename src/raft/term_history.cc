#include "raft/term_history.h"

#include <algorithm>

namespace rpstore::raft {

std::size_t TermHistory::CountTermsThrough(LogIndex last) const {
  return std::ranges::upper_bound(starts_, last, {}, &LogPosition::index) - starts_.begin();
}

TermHistory TermHistory::GetPrefix(LogIndex last) const {
  TermHistory prefix = *this;
  prefix.TruncateFrom(last + 1);
  prefix.CompactThrough(last);
  return prefix;
}

bool TermHistory::Contradicts(LogPosition position, LogIndex last) const {
  const std::size_t term_count = CountTermsThrough(position.index);
  if (term_count == 0) return false;
  const Term term = starts_[term_count - 1].term;
  return position.index <= last ? term != position.term : term > position.term;
}

bool TermHistory::Includes(LogPosition position, LogIndex last) const {
  return position.index <= last && CountTermsThrough(position.index) > 0 &&
         !Contradicts(position, last);
}

void TermHistory::Append(LogPosition position) {
  if (starts_.empty() || starts_.back().term != position.term) starts_.push_back(position);
}

void TermHistory::TruncateFrom(LogIndex first) {
  while (!starts_.empty() && starts_.back().index >= first) starts_.pop_back();
}

void TermHistory::CompactThrough(LogIndex last) {
  const std::size_t term_count = CountTermsThrough(last);
  if (term_count <= kMaxTermCount) return;
  starts_.erase(starts_.begin(), starts_.begin() + (term_count - kMaxTermCount));
}

}  // namespace rpstore::raft
