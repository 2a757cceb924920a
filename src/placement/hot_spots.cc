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

// Points into one sample, oldest first.
using KeyList = std::vector<const SampledKey*>;

constexpr std::size_t kMinLocatingSamples = 4;
// The smoothed rate is 1 just after a single read.
constexpr double kMinReadsPerSecond = 3;
constexpr std::size_t kMinTrendSamples = 32;
// Random keys form such a run once in 40,000 samples.
constexpr std::ptrdiff_t kMinSweepSamples = 8;
constexpr std::chrono::seconds kMaxTailTimeSpread{30};

bool HasLowerKey(const SampledKey* left, const SampledKey* right) { return left->key < right->key; }

// A quantile, unlike the maximum, ignores late uploads and clocks that run ahead.
std::string_view SelectQuantile(KeyList keys, double quantile) {
  const auto position = keys.begin() + static_cast<std::ptrdiff_t>(quantile * (keys.size() - 1));
  std::nth_element(keys.begin(), position, keys.end(), HasLowerKey);
  return (*position)->key;
}

// Returns whether nearly all of the newer half of `keys` lie above most of the older half.
bool IsAscending(const KeyList& keys) {
  if (keys.size() < kMinTrendSamples) return false;
  const auto middle = keys.begin() + static_cast<std::ptrdiff_t>(keys.size() / 2);
  const std::string_view threshold = SelectQuantile({keys.begin(), middle}, 0.75);
  const auto is_above = [threshold](const SampledKey* sample) { return sample->key > threshold; };
  return std::count_if(middle, keys.end(), is_above) >= 0.9 * (keys.end() - middle);
}

HotSpot MakeSpot(HotSpot::Kind kind, KeyRange range, const KeyList& keys) {
  HotSpot spot{std::move(range), std::string(SelectQuantile(keys, 0.75)), {}, keys.size(), kind};
  for (const SampledKey* sample : keys) spot.rates.Add({sample->writes_per_second});
  return spot;
}

HotSpot MakeSweep(const KeyList& keys) {
  HotSpot spot =
      MakeSpot(HotSpot::Kind::kSweep, {std::string(SelectQuantile(keys, 0)), GetEndKey()}, keys);
  // The sample may span many seconds, and a move would have to copy all that lies above the cut.
  spot.cut_key = SelectQuantile({keys.end() - kMinLocatingSamples, keys.end()}, 1);
  spot.is_spreadable = !DecodeKey(spot.cut_key);
  return spot;
}

// Returns the route of `key` with its separator, or "" if it is not a codec key.
std::string_view GetRoutePrefix(std::string_view key) {
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  return key.substr(0, decoded ? decoded->route.size() + 1 : 0);
}

// Returns whether the middle half of one route's keys are close in time. Those of a bulk load are
// not.
bool IsTail(const KeyList& route_keys) {
  const auto get_time = [&route_keys](double quantile) {
    return DecodeKey(SelectQuantile(route_keys, quantile)).value().time;
  };
  return route_keys.size() >= kMinLocatingSamples &&
         get_time(0.75) - get_time(0.25) <= kMaxTailTimeSpread;
}

// Moves the runs of keys that were written in key order from `keys` to `spots`.
void ExtractSweeps(KeyList& keys, std::vector<HotSpot>& spots) {
  KeyList sorted = std::exchange(keys, {});
  std::stable_sort(sorted.begin(), sorted.end(), HasLowerKey);
  const auto ends_run = [](const SampledKey* left, const SampledKey* right) {
    return right < left || left->key == right->key;
  };
  for (auto begin = sorted.begin(); begin != sorted.end();) {
    auto end = std::adjacent_find(begin, sorted.end(), ends_run);
    if (end != sorted.end()) ++end;
    if (end - begin >= kMinSweepSamples) {
      spots.push_back(MakeSweep({begin, end}));
    } else {
      keys.insert(keys.end(), begin, end);
    }
    begin = end;
  }
}

std::vector<HotSpot> FindWriteSpots(const KeyList& keys) {
  std::map<std::string_view, KeyList> keys_by_route;
  for (const SampledKey* sample : keys)
    keys_by_route[GetRoutePrefix(sample->key)].push_back(sample);
  std::vector<HotSpot> spots;
  KeyList remaining;
  for (const auto& [prefix, route_keys] : keys_by_route) {
    if (!prefix.empty() && IsTail(route_keys)) {
      spots.push_back(MakeSpot(HotSpot::Kind::kFixed,
                               {std::string(prefix), GetPrefixEnd(std::string(prefix))},
                               route_keys));
      spots.back().is_spreadable = SelectQuantile(route_keys, 0.25) != spots.back().cut_key;
    } else {
      remaining.insert(remaining.end(), route_keys.begin(), route_keys.end());
    }
  }
  // Sequential keys from several writers arrive only roughly in order.
  if (spots.empty() && IsAscending(keys)) return {MakeSweep(keys)};
  ExtractSweeps(remaining, spots);

  // A rarely written route is one spot, so that ranges are cut between routes.
  std::map<std::string, KeyList> keys_by_low_bound;
  for (const SampledKey* sample : remaining) {
    const std::string_view prefix = GetRoutePrefix(sample->key);
    const bool is_rare = !prefix.empty() && keys_by_route.at(prefix).size() < kMinLocatingSamples;
    keys_by_low_bound[is_rare ? std::string(prefix) : sample->key].push_back(sample);
  }
  for (const auto& [low, spot_keys] : keys_by_low_bound) {
    const bool is_one_key = low == spot_keys[0]->key && low.size() < kMaxKeyBytes;
    const auto kind =
        spot_keys.size() < kMinLocatingSamples ? HotSpot::Kind::kDiffuse : HotSpot::Kind::kFixed;
    spots.push_back(MakeSpot(kind, {low, is_one_key ? low + '\0' : GetPrefixEnd(low)}, spot_keys));
  }
  return spots;
}

// Reads are counted per bucket. They are attributed to its write spots in proportion, since
// popular routes are both written and read most, or else form a spot of their own.
void AddReadLoad(const std::vector<BucketStats>& buckets, std::vector<HotSpot>& spots) {
  std::vector<double> write_rates(buckets.size());
  const auto get_index = [&buckets](const HotSpot& spot) {
    return FindBucketStats(buckets, spot.cut_key) - buckets.data();
  };
  for (const HotSpot& spot : spots) write_rates[get_index(spot)] += spot.rates.writes_per_second;
  for (HotSpot& spot : spots) {
    const auto index = get_index(spot);
    spot.rates.Add(GetReadRates(buckets[index]), spot.rates.writes_per_second / write_rates[index]);
  }
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    const RequestRates rates = GetReadRates(buckets[index]);
    const KeyRange& range = buckets[index].descriptor.range;
    if (rates.reads_per_second < kMinReadsPerSecond || write_rates[index] != 0) continue;
    if (buckets[index].time_since_split >= kMoveHoldTime) {
      spots.push_back(
          {.range = range, .cut_key = range.low, .rates = rates, .is_spreadable = true});
      continue;
    }
    // The scans of a tail start in the buckets that have just split off it. Moving one of those
    // would add a group to each scan, and take no read from this one.
    const auto tail = std::find_if(spots.begin(), spots.end(), [&range](const HotSpot& spot) {
      return spot.kind == HotSpot::Kind::kFixed && spot.range.Overlaps(range);
    });
    if (tail != spots.end()) tail->rates.Add(rates);
  }
}

}  // namespace

std::string GetPrefixEnd(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return GetEndKey();
  ++prefix.back();
  return prefix;
}

const BucketStats* FindBucketStats(const std::vector<BucketStats>& buckets, std::string_view key) {
  const auto found = std::partition_point(
      buckets.begin(), buckets.end(),
      [key](const BucketStats& bucket) { return bucket.descriptor.range.high <= key; });
  return found != buckets.end() && found->descriptor.range.Contains(key) ? &*found : nullptr;
}

std::vector<HotSpot> FindHotSpots(const std::vector<BucketStats>& buckets,
                                  const std::vector<SampledKey>& sampled_keys) {
  KeyList owned_keys;
  for (const SampledKey& sample : sampled_keys) {
    const BucketStats* bucket = FindBucketStats(buckets, sample.key);
    if (bucket != nullptr && bucket->descriptor.Contains(sample.key)) owned_keys.push_back(&sample);
  }
  std::vector<HotSpot> spots = FindWriteSpots(owned_keys);
  AddReadLoad(buckets, spots);
  std::sort(spots.begin(), spots.end(),
            [](const HotSpot& left, const HotSpot& right) { return left.cut_key < right.cut_key; });
  // A route can contain other spots, such as the reads of its history. Cut keys are distinct.
  for (std::size_t index = 1; index < spots.size(); ++index) {
    KeyRange& left = spots[index - 1].range;
    const bool is_open_ended = spots[index - 1].kind == HotSpot::Kind::kSweep &&
                               spots[index].range.low > spots[index - 1].cut_key;
    left.high = std::min(left.high, is_open_ended ? spots[index].range.low : spots[index].cut_key);
    spots[index].range.low = std::max(spots[index].range.low, left.high);
  }
  return spots;
}

RequestRates SumRates(const std::vector<HotSpot>& spots) {
  RequestRates sum;
  for (const HotSpot& spot : spots) sum.Add(spot.rates);
  return sum;
}

const HotSpot& FindBusiestSpot(const std::vector<HotSpot>& spots) {
  return *std::max_element(spots.begin(), spots.end(), [](const auto& left, const auto& right) {
    return left.rates.writes_per_second < right.rates.writes_per_second;
  });
}

double GetDivisibleWriteRate(const std::vector<HotSpot>& spots) {
  if (spots.empty()) return 0;
  return SumRates(spots).writes_per_second - FindBusiestSpot(spots).rates.writes_per_second;
}

}  // namespace rpstore::placement
