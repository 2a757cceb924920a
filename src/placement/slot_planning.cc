#include "placement/slot_planning.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "rpstore/key_codec.h"
#include "rpstore/limits.h"

namespace rpstore::placement {
namespace {

// A tail is cut this far ahead of its insertion point, so that a busy source has few records to
// copy.
constexpr std::chrono::seconds kSpreadLeadTime{1};
// Merged slots carry at most this fraction of the load that would spread them again.
constexpr double kSlotMergeLoadFraction = 0.5;
constexpr double kMaxSlotMergeBytes = 64 << 10;

// Returns the keys from range.low on that share a prefix with it, for the shortest prefix that
// keeps them in `range`. A spread tail has this form, which distinguishes it from spread history
// without any stored state.
KeyRange ClipToPrefix(const KeyRange& range) {
  for (std::size_t size = 0; size <= range.low.size(); ++size) {
    std::string end = GetPrefixEnd(range.low.substr(0, size));
    if (end <= range.high) return {range.low, std::move(end)};
  }
  return range;
}

// Returns the part of `spot` that should be spread, or an empty range if it cannot move now.
KeyRange FindSpreadRange(const std::vector<BucketStats>& buckets, const HotSpot& spot) {
  std::string low = spot.cut_key;
  if (const std::optional<DecodedKey> key = DecodeKey(spot.cut_key); key && spot.sample_count > 0) {
    low = EncodeKey(key->route, key->time + kSpreadLeadTime, "").value_or(spot.cut_key);
  }
  for (const KeyRange& span : ListMovableSpans(buckets, Duration::zero())) {
    if (!span.Contains(low)) continue;
    const KeyRange range{low, std::min(span.high, spot.range.high)};
    return spot.sample_count == 0 ? range : ClipToPrefix(range);
  }
  return {};
}

// Returns a key of `slot` just below `high`, which is the end of a prefix.
std::string FindKeyBelow(const std::string& high, int slot) {
  std::string prefix = high == GetEndKey() ? "" : high;
  if (!prefix.empty()) --prefix.back();
  for (int suffix = 0;; ++suffix) {
    std::string key = fmt::format("{}\xff\xff{}", prefix, suffix);
    if (GetKeySlot(key) == slot) return key;
  }
}

}  // namespace

std::vector<RangeMove> PlanSpreads(const GroupProfile& profile, const ClusterMeans& means) {
  std::vector<RangeMove> moves;
  for (const HotSpot& spot : profile.spots) {
    if (!spot.is_spreadable || !means.IsHot(spot.rates)) continue;
    RangeMove move{FindSpreadRange(profile.buckets, spot)};
    if (move.range.empty()) continue;
    const SlotMask held = FindBucketStats(profile.buckets, spot.cut_key)->descriptor.slots;
    // Other slots ahead mean that the last spread has not taken effect yet.
    if (held.size() == 1 ||
        FindBucketStats(profile.buckets, move.range.low)->descriptor.slots != held)
      continue;
    const int count = held.size() / 2;
    move.slots = held - held.GetLowest(held.size() - count);
    move.rates.Add(spot.rates, 1.0 * count / held.size());
    move.size_bytes = profile.estimate_bytes(move.range) * count / held.size();
    move.starts_with_tail_cut = spot.sample_count > 0;
    moves.push_back(std::move(move));
  }
  return moves;
}

bool IsSpreadTail(const BucketDescriptor& bucket) {
  return !bucket.slots.IsAll() && ClipToPrefix(bucket.range) == bucket.range;
}

// Siblings form aligned blocks of 2^n slots, and each hands its slots to the owner of its block's
// first slot. That owner never gives them away, so concurrent merges cannot form a cycle.
std::vector<CoolTail> FindCoolTails(const std::vector<BucketStats>& buckets,
                                    const ClusterMeans& means) {
  std::vector<CoolTail> tails;
  for (const BucketStats& bucket : buckets) {
    const KeyRange& range = bucket.descriptor.range;
    const SlotMask held = bucket.descriptor.slots;
    if (!IsSpreadTail(bucket.descriptor)) continue;
    const auto is_block_cool = [&](int block_size) {
      RequestRates rates;
      rates.Add({bucket.writes_per_second, 0, bucket.sent_bytes_per_second},
                block_size / kSlotMergeLoadFraction / held.size());
      return !means.IsHot(rates);
    };
    int block_size = kSlotCount;
    while (block_size > 1 && !is_block_cool(block_size)) block_size /= 2;
    const int lowest_slot = std::countr_zero(held.bits());
    if (lowest_slot % block_size == 0) continue;
    tails.push_back({range, FindKeyBelow(range.high, lowest_slot - lowest_slot % block_size)});
  }
  return tails;
}

KeyRange SelectSlotMergeRange(const GroupProfile& profile, const KeyRange& tail) {
  KeyRange range = tail;
  // A bisection on one byte at a time finds the highest key with more than the limit above it.
  for (std::string key;
       key.size() < kMaxKeyBytes && profile.estimate_bytes(range) > 2 * kMaxSlotMergeBytes;) {
    AppendHighestByte(key, [&](const std::string& low) {
      return low < tail.high &&
             profile.estimate_bytes({std::max(low, tail.low), tail.high}) > kMaxSlotMergeBytes;
    });
    range.low = std::max(key, tail.low);
  }
  return range;
}

}  // namespace rpstore::placement
