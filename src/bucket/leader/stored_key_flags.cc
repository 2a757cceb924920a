#include "bucket/leader/stored_key_flags.h"

#include "bucket/state/block_mutation.h"
#include "bucket/state/log_entry.h"
#include "routing/coverage_set.h"

namespace rpstore::bucket {
namespace {

// Calls `visit(offset, mutation)`.
template <typename Visit>
void VisitMutations(std::string_view entry, Visit visit) {
  format::ByteReader reader(entry.substr(1));
  while (!reader.remaining().empty()) {
    ReadStamp(reader);
    std::size_t offset = entry.size() - reader.remaining().size();
    for (MutationView mutation; ReadMutation(reader, mutation);) {
      visit(offset, mutation);
      offset = entry.size() - reader.remaining().size();
    }
  }
}

// An insert changes no stored key.
void AddChangedKeys(const MutationView& mutation, CoverageSet& keys) {
  if (mutation.kind == wire::Mutation::INSERT) return;
  const KeyRange range = mutation.HasBlocks() ? GetBlockRegion(mutation).range
                         : mutation.kind == wire::Mutation::ERASE_RANGE
                             ? mutation.GetErasedRegion().range
                             : KeyRange::ForKey(mutation.key);
  keys.Add(range, SlotMask::All());
}

}  // namespace

void FlagStoredKeys(RecordStore& store, std::span<const std::string_view> unapplied_entries,
                    std::string& entry) {
  CoverageSet changed_keys;
  for (const std::string_view unapplied : unapplied_entries) {
    VisitMutations(unapplied, [&](std::size_t /*offset*/, const MutationView& mutation) {
      AddChangedKeys(mutation, changed_keys);
    });
  }
  VisitMutations(entry, [&](std::size_t offset, const MutationView& mutation) {
    AddChangedKeys(mutation, changed_keys);
    if (mutation.kind != wire::Mutation::INSERT || mutation.is_key_absent ||
        changed_keys.ListGapRegions(KeyRegion::ForKey(mutation.key)).empty()) {
      return;
    }
    const Lookup lookup = store.FindCached(mutation.key);
    if (lookup.state != Lookup::State::kFound) return;
    const std::uint8_t flag = lookup.value == mutation.value ? kValueEqualFlag : kValueDiffersFlag;
    entry[offset] = static_cast<char>(entry[offset] | flag);
  });
}

}  // namespace rpstore::bucket
