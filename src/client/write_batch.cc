#include "client/write_batch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/error.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMutationOverheadBytes = 64;
constexpr std::size_t kMaxPartBytes = std::size_t{512} << 10;
// A request resolves only the owners near its first key, so keys that the image lacks are sent as
// this many requests in parallel.
constexpr std::size_t kMissFanOut = 8;

Status ValidateMutation(const Mutation& mutation) {
  RP_RETURN_IF_ERROR(ValidateKey(mutation.key));
  return ValidateValue(mutation.value);
}

}  // namespace

std::size_t GetMutationBytes(const Mutation& mutation) {
  return mutation.key.size() + mutation.value.size() + kMutationOverheadBytes;
}

MutationIndexes WriteBatch::Prepare() {
  MutationIndexes indexes;
  statuses.reserve(mutations.size());
  for (std::uint32_t index = 0; index < mutations.size(); ++index) {
    statuses.push_back(ValidateMutation(mutations[index]));
    if (statuses.back().ok()) indexes.push_back(index);
  }
  unfinished_count = indexes.size();
  if (indexes.size() <= 1) return indexes;

  std::stable_sort(indexes.begin(), indexes.end(), [&](std::uint32_t left, std::uint32_t right) {
    return mutations[left].key < mutations[right].key;
  });
  key_ranks.resize(mutations.size());
  for (std::uint32_t rank = 0; rank < indexes.size(); ++rank) key_ranks[indexes[rank]] = rank;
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
  if (successors.empty() || successors[index] == 0) return;
  if (!may_apply_later) return released.push_back(successors[index]);
  for (index = successors[index]; index != 0; index = successors[index]) {
    statuses[index] = {StatusCode::kUnavailable,
                       "not sent: an earlier mutation of the same key has an unknown outcome"};
    --unfinished_count;
  }
}

void WriteBatch::EnqueuePart(WritePart part, const ClusterView& view) {
  if (part.indexes.size() == 1) return ready_parts.push_back(std::move(part));
  struct OpenPart {
    WritePart* part = nullptr;
    std::size_t size_bytes = 0;
  };
  absl::flat_hash_map<GroupId, OpenPart> open_parts;
  const std::size_t max_miss_bytes =
      std::min(kMaxPartBytes, CountBytes(part.indexes) / kMissFanOut);
  for (const std::uint32_t index : part.indexes) {
    const GroupId group = view.FindOwner(mutations[index].key).group;
    OpenPart& open = open_parts[group];
    if (open.part == nullptr ||
        open.size_bytes >= (group == GroupId{} ? max_miss_bytes : kMaxPartBytes)) {
      ready_parts.push_back({.history = part.history});
      open = {&ready_parts.back()};
    }
    open.part->indexes.push_back(index);
    open.size_bytes += GetMutationBytes(mutations[index]);
  }
}

std::size_t WriteBatch::CountBytes(const MutationIndexes& indexes) const {
  std::size_t total_bytes = 0;
  for (const std::uint32_t index : indexes) total_bytes += GetMutationBytes(mutations[index]);
  return total_bytes;
}

void WriteBatch::MoveIntoRequest(const MutationIndexes& indexes, wire::WriteRequest& request) {
  request.mutable_mutations()->Reserve(static_cast<int>(indexes.size()));
  for (const std::uint32_t index : indexes) {
    Mutation& mutation = mutations[index];
    wire::Mutation& message = *request.add_mutations();
    message.set_kind(static_cast<wire::Mutation::Kind>(mutation.kind));
    message.set_sequence(first_sequence + (key_ranks.empty() ? index : key_ranks[index]));
    message.mutable_key()->swap(mutation.key);
    if (mutation.kind != Mutation::Kind::kErase) message.mutable_value()->swap(mutation.value);
  }
}

void WriteBatch::RestoreFromRequest(const MutationIndexes& indexes, wire::WriteRequest& request) {
  for (int position = 0; position < request.mutations_size(); ++position) {
    Mutation& mutation = mutations[indexes[position]];
    mutation.key.swap(*request.mutable_mutations(position)->mutable_key());
    mutation.value.swap(*request.mutable_mutations(position)->mutable_value());
  }
}

}  // namespace rpstore::client
