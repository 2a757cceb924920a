#include "placement/hot_spots.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

#include "placement/balance.h"
#include "rpstore/key_codec.h"
#include "rpstore/limits.h"

namespace rpstore::placement {
namespace {

using KeyList = std::vector<std::string_view>;

constexpr std::size_t kMinLocatingSamples = 4;
constexpr std::size_t kMinTrendSamples = 32;

// Returns the lowest key above every key that starts with `prefix`.
std::string GetPrefixEnd(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return GetEndKey();
  ++prefix.back();
  return prefix;
}

// A quantile, unlike the maximum, ignores late uploads and clocks that run ahead.
std::string_view SelectQuantile(KeyList keys, double quantile) {
  const auto position = keys.begin() + static_cast<std::ptrdiff_t>(quantile * (keys.size() - 1));
  std::nth_element(keys.begin(), position, keys.end());
  return *position;
}

// Returns whether nearly all of the newer half of `keys` lie above most of the older half.
bool IsAscending(const KeyList& keys) {
  if (keys.size() < kMinTrendSamples) return false;
  const auto middle = keys.begin() + static_cast<std::ptrdiff_t>(keys.size() / 2);
  const std::string_view threshold = SelectQuantile({keys.begin(), middle}, 0.75);
  const auto is_above = [threshold](std::string_view key) { return key > threshold; };
  return std::count_if(middle, keys.end(), is_above) >= 0.9 * (keys.end() - middle);
}

std::vector<HotSpot> FindWriteSpots(const KeyList& keys, double load_per_key) {
  std::vector<HotSpot> spots;
  const auto add_spot = [&](KeyRange range, const KeyList& spot_keys) {
    spots.push_back({std::move(range), std::string(SelectQuantile(spot_keys, 0.75)),
                     load_per_key * spot_keys.size(), spot_keys.size() < kMinLocatingSamples});
  };
  std::map<std::string_view, KeyList> keys_by_route;
  KeyList other_keys;
  for (const std::string_view key : keys) {
    const std::optional<DecodedKey> decoded = DecodeKey(key);
    (decoded ? keys_by_route[key.substr(0, decoded->route.size() + 1)] : other_keys).push_back(key);
  }
  for (const auto& [prefix, route_keys] : keys_by_route) {
    add_spot({std::string(prefix), GetPrefixEnd(std::string(prefix))}, route_keys);
  }
  if (keys_by_route.empty() && IsAscending(other_keys)) {
    add_spot({std::string(SelectQuantile(other_keys, 0)), GetEndKey()}, other_keys);
    return spots;
  }
  std::map<std::string, KeyList> equal_keys;
  for (const std::string_view key : other_keys) equal_keys[std::string(key)].push_back(key);
  for (const auto& [key, copies] : equal_keys) {
    add_spot({key, key.size() < kMaxKeyBytes ? key + '\0' : GetPrefixEnd(key)}, copies);
  }
  return spots;
}

// Reads are counted per bucket. They are attributed to its write spots in proportion, since
// popular routes are both written and read most, or else form a spot of their own.
void AddReadLoad(const std::vector<BucketStats>& buckets, std::vector<HotSpot>& spots) {
  std::vector<double> write_loads(buckets.size());
  const auto get_index = [&buckets](const HotSpot& spot) {
    return FindBucketStats(buckets, spot.cut_key) - buckets.data();
  };
  for (const HotSpot& spot : spots) write_loads[get_index(spot)] += spot.load;
  for (HotSpot& spot : spots) {
    const auto index = get_index(spot);
    spot.load += kWritesPerRead * buckets[index].reads_per_second * spot.load / write_loads[index];
  }
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    const double load = kWritesPerRead * buckets[index].reads_per_second;
    const KeyRange& range = buckets[index].descriptor.range;
    if (load >= 1 && write_loads[index] == 0) spots.push_back({range, range.low, load});
  }
}

}  // namespace

const BucketStats* FindBucketStats(const std::vector<BucketStats>& buckets, std::string_view key) {
  const auto found = std::partition_point(
      buckets.begin(), buckets.end(),
      [key](const BucketStats& bucket) { return bucket.descriptor.range.high <= key; });
  return found != buckets.end() && found->descriptor.range.Contains(key) ? &*found : nullptr;
}

std::vector<HotSpot> FindHotSpots(const std::vector<BucketStats>& buckets,
                                  const std::vector<std::string>& sampled_keys,
                                  double writes_per_second) {
  KeyList owned_keys;
  for (const std::string& key : sampled_keys) {
    if (FindBucketStats(buckets, key) != nullptr) owned_keys.push_back(key);
  }
  std::vector<HotSpot> spots;
  if (!owned_keys.empty() && writes_per_second >= 1) {
    spots = FindWriteSpots(owned_keys, writes_per_second / sampled_keys.size());
  }
  AddReadLoad(buckets, spots);
  std::sort(spots.begin(), spots.end(),
            [](const HotSpot& left, const HotSpot& right) { return left.cut_key < right.cut_key; });
  // A route can contain other spots, such as the reads of its history. Cut keys are distinct.
  for (std::size_t index = 1; index < spots.size(); ++index) {
    KeyRange& left = spots[index - 1].range;
    left.high = std::min(left.high, spots[index].cut_key);
    spots[index].range.low = std::max(spots[index].range.low, left.high);
  }
  return spots;
}

}  // namespace rpstore::placement
