#include "bucket/leader/unapplied_keys.h"

#include <algorithm>

namespace rpstore::bucket {

void UnappliedKeys::StartEntry(std::size_t unapplied_entry_count) {
  slots_.resize(kSlotCount);
  while (has_ranges() && ranges_.front().entry_number + unapplied_entry_count < entry_count_) {
    ranges_.pop_front();
  }
  const bool is_older_generation_applied = unapplied_entry_count <= generation_entry_count_;
  if (!is_older_generation_applied || generation_key_count_ < kSlotCount / 2) return;
  generation_ ^= 1;
  generation_key_count_ = generation_entry_count_ = 0;
  for (Slot& slot : slots_) slot[generation_] = 0;
}

bool UnappliedKeys::IsInRange(std::string_view key) const {
  return std::ranges::any_of(ranges_,
                             [key](const EntryRange& entry) { return entry.range.Contains(key); });
}

}  // namespace rpstore::bucket
