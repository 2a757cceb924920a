#include "workload/parcel/dataset.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace rpstore::workload {
namespace {

constexpr double kZipfExponent = 0.99;
constexpr std::uint32_t kQuietRank = 65'000;
constexpr std::uint32_t kExchangeCohorts = 8;
constexpr DatasetTime kExchangeInterval = 20 * kDatasetSecond;
constexpr DatasetTime kHalfWave = kExchangeCohorts * kExchangeInterval;
constexpr std::uint64_t kParcelNumberCount = 1'000'000'000'000;

// The skew of a key timestamp from the production time is periodic in the record index, so the
// skewed records of a key range form a few arithmetic progressions.
constexpr std::uint64_t kSkewPeriod = 1600;
constexpr std::uint64_t kLateStride = 50;
constexpr DatasetTime kMinLateness = 120 * kDatasetSecond;
constexpr DatasetTime kFutureSkew = 600 * kDatasetSecond;

struct SkewClass {
  std::uint64_t slot = 0;
  DatasetTime skew = 0;
};

constexpr auto kSkewClasses = [] {
  std::array<SkewClass, kSkewPeriod / kLateStride + 1> classes{};
  classes[0] = {kLateStride / 2, kFutureSkew};
  DatasetTime lateness = kMinLateness;
  for (std::size_t index = 1; index < classes.size(); ++index, lateness += lateness / 6) {
    classes[index] = {(index - 1) * kLateStride, -lateness};
  }
  return classes;
}();

constexpr auto kSkewBySlot = [] {
  std::array<DatasetTime, kSkewPeriod> skews{};
  for (const SkewClass& skew_class : kSkewClasses) skews[skew_class.slot] = skew_class.skew;
  return skews;
}();

std::uint64_t GetSkewSlot(RecordId id) { return (id.index + id.route) % kSkewPeriod; }

DatasetTime RemoveSkew(const ParcelRecord& record) {
  return record.key_time - kSkewBySlot[GetSkewSlot(record.id)];
}

// Returns the lowest index, from `start.index` on, that is in `skew_class`.
std::uint64_t FindNextInClass(RecordId start, const SkewClass& skew_class) {
  return start.index + (skew_class.slot + kSkewPeriod - GetSkewSlot(start)) % kSkewPeriod;
}

constexpr auto kHasLowerKey = [](const ParcelRecord& left, const ParcelRecord& right) {
  return std::tie(left.key_time, left.parcel_number) <
         std::tie(right.key_time, right.parcel_number);
};

}  // namespace

Dataset::Dataset(DatasetOptions options) : options_(std::move(options)), rank_quantiles_{0} {
  const auto route_count = static_cast<std::uint32_t>(options_.route_count);
  for (std::uint32_t rank = 1; rank <= route_count; ++rank) {
    const bool is_quiet = rank + options_.quiet_route_count > route_count;
    const double weight = std::pow(is_quiet ? std::max(rank, kQuietRank) : rank, -kZipfExponent);
    rank_quantiles_.push_back(rank_quantiles_.back() + weight);
  }
  const double total_weight = rank_quantiles_.back();
  for (double& quantile : rank_quantiles_) quantile /= total_weight;

  const auto get_rate = [this](std::uint32_t rank) {
    return GetRankShare(rank) * options_.live_rate / kDatasetSecond;
  };
  const auto count_history_below = [this](std::uint32_t rank) {
    return static_cast<std::uint64_t>(rank_quantiles_[rank] *
                                      static_cast<double>(options_.history_records));
  };
  for (std::uint32_t route = 0; route < route_count; ++route) {
    const std::uint32_t partner = route_count - 1 - route;
    const std::uint32_t cohort = std::min(route, partner) % kExchangeCohorts;
    routes_.push_back({.seed = DeriveSeed(options_.seed, route),
                       .history_count = count_history_below(route + 1) - count_history_below(route),
                       .own_rate = get_rate(route),
                       .partner_rate = get_rate(partner),
                       .wave_offset = kHalfWave - (cohort + 1) * kExchangeInterval});
  }
}

double Dataset::ConvertTimeToCount(const Route& route, DatasetTime time) const {
  const auto history_count = static_cast<double>(route.history_count);
  if (time < 0) {
    return history_count *
           (1 + static_cast<double>(time) / static_cast<double>(options_.history_span));
  }
  const DatasetTime wave_time = time + route.wave_offset;
  const DatasetTime own_time = wave_time / (2 * kHalfWave) * kHalfWave +
                               std::min(wave_time % (2 * kHalfWave), kHalfWave) - route.wave_offset;
  return history_count + static_cast<double>(own_time) * route.own_rate +
         static_cast<double>(time - own_time) * route.partner_rate;
}

DatasetTime Dataset::ConvertCountToTime(const Route& route, std::uint64_t index,
                                        double fraction) const {
  if (index < route.history_count) {
    const double remaining = static_cast<double>(route.history_count - index) - fraction;
    return -1 -
           static_cast<DatasetTime>(remaining * static_cast<double>(options_.history_span - 1) /
                                    static_cast<double>(route.history_count));
  }
  const double count = static_cast<double>(index - route.history_count) + fraction +
                       static_cast<double>(route.wave_offset) * route.own_rate;
  const double count_per_wave = (route.own_rate + route.partner_rate) * kHalfWave;
  const auto wave_count = static_cast<std::int64_t>(count / count_per_wave);
  const double past_half_wave =
      count - static_cast<double>(wave_count) * count_per_wave - route.own_rate * kHalfWave;
  const double wave_time =
      kHalfWave + past_half_wave / (past_half_wave < 0 ? route.own_rate : route.partner_rate);
  return std::max<DatasetTime>(
      0, wave_count * 2 * kHalfWave + static_cast<DatasetTime>(wave_time) - route.wave_offset);
}

ParcelRecord Dataset::GetRecord(RecordId id) const {
  const Route& route = routes_[id.route];
  RandomStream random(DeriveSeed(route.seed, id.index));
  const DatasetTime time = ConvertCountToTime(route, id.index, random.DrawFraction());
  const auto delay = static_cast<DatasetTime>(random.DrawBelow(GetUploadDelayBound()));
  return {.id = id,
          .key_time = time + kSkewBySlot[GetSkewSlot(id)],
          .arrival_time = time < 0 ? time : time + delay,
          .parcel_number = random.DrawBelow(kParcelNumberCount),
          .content_seed = random.DrawBits()};
}

DatasetTime Dataset::GetProductionTime(RecordId id) const { return RemoveSkew(GetRecord(id)); }

std::uint64_t Dataset::CountProduced(std::uint32_t route, DatasetTime time) const {
  // The loops make the estimate exact, whatever the floating-point rounding.
  auto count = static_cast<std::uint64_t>(std::max(0.0, ConvertTimeToCount(routes_[route], time)));
  while (count > 0 && GetProductionTime({route, count - 1}) >= time) --count;
  while (GetProductionTime({route, count}) < time) ++count;
  return count;
}

// Runs for every scanned record, so GetRecord is inlined.
[[gnu::flatten]] std::vector<ParcelRecord> Dataset::ListRecords(const RouteInterval& interval,
                                                                DatasetTime horizon) const {
  const std::uint32_t route = interval.route;
  const auto count_produced = [&](DatasetTime time) {
    return CountProduced(route, std::min(time, horizon));
  };
  const std::uint64_t begin = count_produced(interval.from);
  const std::uint64_t end = std::max(begin, count_produced(interval.to));
  std::vector<ParcelRecord> records;
  records.reserve((end - begin) * 9 / 8);
  for (RecordId id{route, begin}; id.index < end; ++id.index) {
    if (kSkewBySlot[GetSkewSlot(id)] != 0) continue;
    records.push_back(GetRecord(id));
    // Records of the same microsecond sort by parcel number.
    for (auto last = records.end() - 1; last != records.begin() && kHasLowerKey(*last, last[-1]);
         --last) {
      std::iter_swap(last, last - 1);
    }
  }
  const auto unskewed_count = std::ssize(records);
  for (const SkewClass& skew_class : kSkewClasses) {
    RecordId id{route, count_produced(interval.from - skew_class.skew)};
    const std::uint64_t class_end = count_produced(interval.to - skew_class.skew);
    for (id.index = FindNextInClass(id, skew_class); id.index < class_end;
         id.index += kSkewPeriod) {
      records.push_back(GetRecord(id));
    }
  }
  std::sort(records.begin() + unskewed_count, records.end(), kHasLowerKey);
  std::inplace_merge(records.begin(), records.begin() + unskewed_count, records.end(),
                     kHasLowerKey);
  return records;
}

std::uint64_t Dataset::CountKeysBefore(std::uint32_t route, DatasetTime key_time,
                                       DatasetTime horizon) const {
  const std::uint64_t produced_count = CountProduced(route, std::min(key_time, horizon));
  std::uint64_t count = produced_count;
  for (const SkewClass& skew_class : kSkewClasses) {
    const std::uint64_t end = CountProduced(route, std::min(key_time - skew_class.skew, horizon));
    count += FindNextInClass({route, end}, skew_class) / kSkewPeriod;
    count -= FindNextInClass({route, produced_count}, skew_class) / kSkewPeriod;
  }
  return count;
}

RouteInterval Dataset::GetRouteExtent(std::uint32_t route, DatasetTime horizon) const {
  return {route, kSkewClasses.back().skew - options_.history_span, horizon + kFutureSkew};
}

std::uint32_t Dataset::ApplyRankExchange(std::uint32_t route_or_rank, DatasetTime time) const {
  const bool is_exchanged =
      time >= 0 && (time + routes_[route_or_rank].wave_offset) / kHalfWave % 2 == 1;
  return is_exchanged ? routes_.size() - 1 - route_or_rank : route_or_rank;
}

std::uint32_t Dataset::FindRoute(double quantile, DatasetTime time) const {
  const auto bound = std::upper_bound(rank_quantiles_.begin(), rank_quantiles_.end(), quantile);
  return ApplyRankExchange(bound - rank_quantiles_.begin() - 1, time);
}

std::uint32_t Dataset::GetRank(const ParcelRecord& record) const {
  return ApplyRankExchange(record.id.route, RemoveSkew(record));
}

}  // namespace rpstore::workload
