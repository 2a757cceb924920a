#include "workload/parcel/scan_planner.h"

#include <algorithm>
#include <numeric>

namespace rpstore::workload {
namespace {

std::uint64_t CountExpired(const Dataset& dataset, std::uint32_t route, DatasetTime cutoff) {
  return cutoff == kNoExpiry ? 0 : dataset.CountProduced(route, cutoff);
}

std::uint32_t DrawRoute(const Dataset& dataset, DatasetTime time, DatasetTime expiry_cutoff,
                        std::uint64_t size, RandomStream& random) {
  constexpr int kMaxAttempts = 256;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    // If no popular route has enough records yet, fall back to the popularity of the history.
    const std::uint32_t route =
        dataset.FindRoute(random.DrawFraction(), attempt < kMaxAttempts / 2 ? time : -1);
    if (dataset.CountProduced(route, time) >= CountExpired(dataset, route, expiry_cutoff) + size) {
      return route;
    }
  }
  return 0;
}

// Estimates the number of stored records in intervals that have one upper bound.
class SizeEstimator {
 public:
  SizeEstimator(const Dataset& dataset, const ScanPlan& plan, DatasetTime position)
      : dataset_(dataset),
        route_(plan.interval.route),
        position_(position),
        count_before_end_(dataset.CountKeysBefore(route_, plan.interval.to, position)),
        arriving_count_(plan.ends_at_tail ? CountKeys(position - dataset.GetUploadDelayBound())
                                          : 0) {}

  std::uint64_t EstimateSize(DatasetTime from) const {
    const std::uint64_t count = CountKeys(from);
    // A record of age `a` < delay_bound has arrived with probability a / delay_bound.
    const DatasetTime delay_bound = dataset_.GetUploadDelayBound();
    const DatasetTime max_age = position_ - from;
    return max_age < delay_bound ? count * max_age / (2 * delay_bound)
                                 : count - arriving_count_ / 2;
  }

 private:
  std::uint64_t CountKeys(DatasetTime from) const {
    return count_before_end_ - dataset_.CountKeysBefore(route_, from, position_);
  }

  const Dataset& dataset_;
  std::uint32_t route_;
  DatasetTime position_;
  std::uint64_t count_before_end_;
  std::uint64_t arriving_count_;
};

}  // namespace

std::uint64_t DrawScanSize(RandomStream& random) {
  return static_cast<std::uint64_t>(std::pow(kMaxScanSize + 1, random.DrawFraction()));
}

ScanPlan PlanScan(const Dataset& dataset, DatasetTime position, std::uint64_t size,
                  RandomStream& random, double tail_share, DatasetTime expiry_cutoff) {
  // This many consecutive records include `size` whose key timestamps are not skewed.
  const std::uint64_t index_span = size + size / 32 + 2;
  const DatasetTime settled_time = position - dataset.GetUploadDelayBound();
  const std::uint32_t route = DrawRoute(dataset, settled_time, expiry_cutoff, index_span, random);
  const std::uint64_t settled_count = dataset.CountProduced(route, settled_time);
  std::uint64_t first_index = settled_count - std::min(settled_count, index_span);

  ScanPlan plan{.interval = {route, 0, position},
                .ends_at_tail = random.DrawFraction() < tail_share,
                .is_on_busiest_route = route == dataset.FindRoute(0, settled_time)};
  DatasetTime& from = plan.interval.from;
  if (!plan.ends_at_tail) {
    const std::uint64_t min_index =
        std::min(first_index, CountExpired(dataset, route, expiry_cutoff));
    first_index = min_index + random.DrawBelow(first_index - min_index + 1);
    plan.interval.to =
        std::min(settled_time, dataset.GetProductionTime({route, first_index + index_span}));
  }
  from = std::min(dataset.GetProductionTime({route, first_index}), plan.interval.to - 1);

  const SizeEstimator estimator(dataset, plan, position);
  plan.record_count = estimator.EstimateSize(from);
  for (DatasetTime upper = plan.interval.to; plan.record_count > size && upper - from > 1;) {
    const DatasetTime middle = std::midpoint(from, upper);
    if (const std::uint64_t estimate = estimator.EstimateSize(middle); estimate >= size) {
      from = middle;
      plan.record_count = estimate;
    } else {
      upper = middle;
    }
  }
  plan.record_count = std::min(plan.record_count, size);
  return plan;
}

std::vector<ScanPlan> PlanRouteReadBack(const Dataset& dataset, std::uint32_t route,
                                        DatasetTime position) {
  std::vector<ScanPlan> plans;
  RouteInterval remaining = dataset.GetRouteExtent(route, position);
  std::uint64_t count = dataset.CountProduced(route, position);
  for (std::uint64_t end = kMaxScanSize; count > kMaxScanSize; end += kMaxScanSize) {
    const DatasetTime cut = dataset.GetProductionTime({route, end});
    plans.push_back({{route, remaining.from, cut}, kMaxScanSize});
    remaining.from = cut;
    count -= kMaxScanSize;
  }
  plans.push_back({remaining, count});
  return plans;
}

}  // namespace rpstore::workload
