#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/checksum.h"

namespace rpstore::bucket {

// A superset of the keys in a leader's unapplied write entries, which are numbered consecutively.
class UnappliedKeys {
 public:
  // Adds `key` to the open entry. Returns false only if neither that entry nor the
  // `unapplied_entry_count` entries before it contain the key.
  bool TestAndAdd(std::string_view key, std::size_t unapplied_entry_count) {
    if (entry_numbers_.empty()) entry_numbers_.resize(kSlotCount);
    EntryNumber& slot = entry_numbers_[ComputeChecksum(key) % kSlotCount];
    const EntryNumber age = open_entry_number_ - std::exchange(slot, open_entry_number_);
    return age <= unapplied_entry_count;
  }
  // The open entry was appended to the log.
  void StartNextEntry() { ++open_entry_number_; }

 private:
  // Wrapping can only make a slot look more recent than it is.
  using EntryNumber = std::uint16_t;
  static constexpr std::size_t kSlotCount = std::size_t{1} << 15;

  std::vector<EntryNumber> entry_numbers_;  // The last entry with a key that hashes to the slot.
  EntryNumber open_entry_number_ = EntryNumber{1} << 15;
};

}  // namespace rpstore::bucket
