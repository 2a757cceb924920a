#include "bucket/leader/write_entry.h"

#include <algorithm>
#include <utility>

#include "base/planted_bug.h"
#include "bucket/state/block_mutation.h"

namespace rpstore::bucket {

void WriteEntry::BeginRequest(const RequestStamp& stamp) {
  if (bytes_.empty()) bytes_.push_back(static_cast<char>(EntryKind::kWrites));
  request_offset_ = bytes_.size();
  AppendStamp(bytes_, stamp);
}

void WriteEntry::AddMutation(MutationView mutation) {
  const bool is_insert = mutation.kind == wire::Mutation::INSERT;
  mutations_.push_back({storage::HashFilterKey(mutation.key), bytes_.size(),
                        is_insert ? Lookup::State::kNotCached : Lookup::State::kFound});
  mutations_.back().has_blocks = mutation.HasBlocks();
  mutations_.back().is_insert = is_insert;
  mutation.is_key_absent = false;
  AppendMutation(bytes_, mutation);
}

std::size_t WriteEntry::EndRequest(PendingWrite write) {
  bytes_.push_back(static_cast<char>(kEndOfRequest));
  writes_.push_back(std::move(write));
  return bytes_.size() - request_offset_;
}

MutationView WriteEntry::GetMutation(std::size_t index) const {
  format::ByteReader reader(std::string_view(bytes_).substr(mutations_[index].offset));
  MutationView mutation;
  ReadMutation(reader, mutation);
  return mutation;
}

std::vector<std::size_t> WriteEntry::LookUpInserts(const GroupState& state) {
  std::vector<AbsenceQuery> queries;
  queries.reserve(mutations_.size());
  for (std::size_t index = 0; index < mutations_.size(); ++index) {
    if (mutations_[index].state == Lookup::State::kFound) continue;
    queries.push_back({GetMutation(index).key, mutations_[index].key_hash});
  }
  state.store->FindAbsentKeys(queries);
  std::vector<std::size_t> uncached_indexes;
  auto query = queries.begin();
  for (std::size_t index = 0; index < mutations_.size(); ++index) {
    EncodedMutation& mutation = mutations_[index];
    if (mutation.state == Lookup::State::kFound) continue;
    mutation.state = query->state;
    mutation.is_owned = state.buckets.FindBucket(query->key) != nullptr;
    if (mutation.state == Lookup::State::kNotCached) uncached_indexes.push_back(index);
    ++query;
  }
  std::ranges::stable_sort(uncached_indexes, {},
                           [this](std::size_t index) { return mutations_[index].key_hash; });
  return uncached_indexes;
}

// One lookup here replaces one on each replica. Its result holds at the mutation's log position if
// no unapplied entry has the key. A bucket cannot leave and return in unapplied entries, because
// its return starts only after its departure was applied.
bool WriteEntry::FlagAbsentKeys(UnappliedKeys& unapplied_keys) {
  bool has_unflagged_insert = false;
  for (const EncodedMutation& mutation : mutations_) unapplied_keys.Prefetch(mutation.key_hash);
  for (std::size_t index = 0; index < mutations_.size(); ++index) {
    const EncodedMutation& mutation = mutations_[index];
    if (mutation.has_blocks) unapplied_keys.AddRange(GetBlockRegion(GetMutation(index)).range);
    const bool may_change =
        (unapplied_keys.TestAndAdd(mutation.key_hash) ||
         (unapplied_keys.has_ranges() && unapplied_keys.IsInRange(GetMutation(index).key))) &&
        !IsBugPlanted("insert_ignores_unapplied_writes");
    if (mutation.state == Lookup::State::kAbsent && mutation.is_owned && !may_change) {
      bytes_[mutation.offset] |= kKeyAbsentFlag;
    } else {
      has_unflagged_insert |= mutation.is_insert;
    }
  }
  return has_unflagged_insert;
}

void WriteEntry::RemoveRefusedMutations() {
  if (refusals_.empty()) return;
  WriteEntry original = std::exchange(*this, {});
  format::ByteReader reader(std::string_view(original.bytes_).substr(1));
  std::size_t index = 0;
  for (PendingWrite& write : original.writes_) {
    BeginRequest(ReadStamp(reader));
    std::size_t code_index = 0;
    for (MutationView mutation; ReadMutation(reader, mutation); ++index) {
      const auto refusal = original.refusals_.find(index);
      const bool is_refused = refusal != original.refusals_.end();
      for (std::size_t count = CountRecords(mutation); count > 0; --count, ++code_index) {
        code_index = write.FindUndecided(code_index);
        if (is_refused) write.Decide(code_index, refusal->second);
      }
      if (!is_refused) {
        AddMutation(mutation);
        mutations_.back().state = original.mutations_[index].state;
      }
    }
    EndRequest(std::move(write));
  }
}

std::vector<PendingWrite> WriteEntry::Reset(std::size_t max_capacity_bytes) {
  const bool is_large = bytes_.size() > max_capacity_bytes;
  bytes_.clear();
  if (is_large) bytes_.shrink_to_fit();
  mutations_.clear();
  std::vector<PendingWrite> writes = std::exchange(writes_, {});
  writes_.reserve(writes.size());
  return writes;
}

}  // namespace rpstore::bucket
