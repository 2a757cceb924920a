#include "raft/durable_state.h"

#include <algorithm>

#include "base/error.h"

namespace rpstore::raft {

DurableState DurableState::ForNewGroup(Configuration configuration) {
  DurableState state;
  state.hard_state.term = Term{1};
  state.base = {kFoundingPosition, std::move(configuration), LogIndex{1}};
  return state;
}

Status DurableState::Replay(LogWrite write) {
  if (write.hard_state) hard_state = std::move(*write.hard_state);
  hard_state.may_have_lost_entries |= write.marks_possible_loss;
  if (write.entries.empty()) {
    commit_index = std::max(commit_index, write.commit_index);
    return Status::Ok();
  }
  const LogIndex first = write.entries.front().position.index;
  const LogIndex last_stored = base.position.index + entries.size();
  if (first > last_stored + 1) {
    return MakeStatus(StatusCode::kCorruption,
                      "log record starts at index {}, but the log ends at {}", ToInteger(first),
                      ToInteger(last_stored));
  }
  commit_index = std::max(std::min(commit_index, first - 1), write.commit_index);
  while (!entries.empty() && entries.back().position.index >= first) entries.pop_back();
  for (Entry& entry : write.entries) {
    if (entry.position.index > base.position.index) entries.push_back(std::move(entry));
  }
  return Status::Ok();
}

}  // namespace rpstore::raft
