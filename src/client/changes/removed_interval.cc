#include "client/changes/removed_interval.h"

namespace rpstore {

bool RemovedInterval::MayHaveExpired(std::string_view key) const {
  if (cutoff == Timestamp::min() || erased_slots.Contains(key)) return false;
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  return decoded && decoded->time < cutoff;
}

bool RemovedInterval::MayLackUnerasedKey() const {
  if (!lost_slots.empty()) return true;
  if (cutoff == Timestamp::min() || erased_slots.IsAll()) return false;
  if (range == KeyRange::ForKey(range.low)) return MayHaveExpired(range.low);
  // Within one route, the first key has the earliest time.
  const std::optional<DecodedKey> first = DecodeKey(range.low);
  return !first || first->time < cutoff || !range.high.starts_with(std::string(first->route) + '/');
}

}  // namespace rpstore
