#include "bucket/leader/unapplied_keys.h"

namespace rpstore::bucket {

void UnappliedKeys::StartEntry(std::size_t unapplied_entry_count) {
  slots_.resize(kSlotCount);
  const bool is_older_generation_applied = unapplied_entry_count <= generation_entry_count_;
  if (!is_older_generation_applied || generation_key_count_ < kSlotCount / 2) return;
  generation_ ^= 1;
  generation_key_count_ = generation_entry_count_ = 0;
  for (Slot& slot : slots_) slot[generation_] = 0;
}

}  // namespace rpstore::bucket
