#include "client/write/write_batch.h"

#include <algorithm>

#include "base/error.h"

namespace rpstore::client {
namespace {

Status ValidateMutation(const Mutation& mutation, Mutation::Kind max_kind) {
  if (mutation.kind > max_kind) {
    return MakeStatus(StatusCode::kInvalidArgument, "{} is not a Mutation::Kind",
                      static_cast<int>(mutation.kind));
  }
  RP_RETURN_IF_ERROR(ValidateKey(mutation.key));
  return ValidateValue(mutation.value);
}

}  // namespace

void WriteHistory::RecordUnansweredAttempt() {
  unanswered = true;
  if (!doubtful_attempt_count) doubtful_attempt_count = std::make_shared<std::size_t>(0);
  ++*doubtful_attempt_count;
}

MutationIndexes WriteBatch::Prepare() {
  const Mutation::Kind max_kind = erasure == nullptr ? Mutation::Kind::kErase : kEraseRangeKind;
  MutationIndexes indexes;
  sequences.resize(mutations.size());
  statuses.reserve(mutations.size());
  needs_deadline = caller_deadline != BootTime::max();
  for (std::uint32_t index = 0; index < mutations.size(); ++index) {
    statuses.push_back(ValidateMutation(mutations[index], max_kind));
    if (statuses.back().ok()) indexes.push_back(index);
    needs_deadline |= mutations[index].kind != Mutation::Kind::kInsert;
  }
  unfinished_count = indexes.size();
  if (indexes.size() <= 1) return indexes;

  const auto get_key = [this](std::uint32_t index) -> std::string_view {
    return mutations[index].key;
  };
  if (std::ranges::adjacent_find(indexes, std::greater_equal(), get_key) == indexes.end())
    return indexes;
  std::ranges::stable_sort(indexes, {}, get_key);
  MutationIndexes first_indexes = {indexes.front()};
  for (std::size_t position = 1; position < indexes.size(); ++position) {
    const std::uint32_t previous = indexes[position - 1];
    const std::uint32_t current = indexes[position];
    if (mutations[previous].key == mutations[current].key) {
      successors.resize(mutations.size());
      successors[previous] = current;
    } else {
      first_indexes.push_back(current);
    }
  }
  return first_indexes;
}

void WriteBatch::FinishMutation(std::uint32_t index, Status status, MutationIndexes& released) {
  const bool may_apply_later = status.code() == StatusCode::kOutcomeUnknown;
  statuses[index] = std::move(status);
  --unfinished_count;
  memory_bytes -= std::string(std::move(mutations[index].value)).size();
  if (successors.empty() || successors[index] == 0) return;
  if (!may_apply_later) return released.push_back(successors[index]);
  for (index = successors[index]; index != 0; index = successors[index]) {
    statuses[index] = {StatusCode::kUnavailable,
                       "not sent: an earlier mutation of the same key has an unknown outcome"};
    --unfinished_count;
  }
}

TimePoint WriteBatch::GetExpiryTime(TimePoint now, BootTime boot_time) const {
  if (caller_deadline == BootTime::max()) return deadline;
  return std::min(deadline, now + (caller_deadline - boot_time));
}

std::size_t WriteBatch::GetWireBytes(std::uint32_t index) const {
  return mutations[index].key.size() + mutations[index].value.size() + kMaxFramingBytes;
}

}  // namespace rpstore::client
