#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "workload/random_stream.h"

namespace rpstore::workload {

// Microseconds since the origin of a dataset. History is negative; live traffic is not.
using DatasetTime = std::int64_t;

inline constexpr DatasetTime kDatasetSecond = 1'000'000;
inline constexpr DatasetTime kMaxUploadDelay = 2 * kDatasetSecond;
inline constexpr std::uint64_t kMaxRouteCount = 1'000'000;

// The `index`th record that `route` produces.
struct RecordId {
  static constexpr int kIndexBits = 40;

  std::uint32_t route = 0;
  std::uint64_t index = 0;

  std::uint64_t Pack() const { return std::uint64_t{route} << kIndexBits | index; }
  static RecordId Unpack(std::uint64_t packed) {
    return {static_cast<std::uint32_t>(packed >> kIndexBits),
            packed & ((std::uint64_t{1} << kIndexBits) - 1)};
  }
};

// The keys of `route` with a timestamp in [from, to).
struct RouteInterval {
  std::uint32_t route = 0;
  DatasetTime from = 0;
  DatasetTime to = 0;
};

struct ParcelRecord {
  RecordId id;
  DatasetTime key_time = 0;
  DatasetTime arrival_time = 0;  // When a writer inserts it.
  std::uint64_t parcel_number = 0;
  std::uint64_t content_seed = 0;
};

enum class Profile : std::uint8_t {
  kDepots,    // Most writers have few routes, and upload a record within kMaxUploadDelay.
  kAnyRoute,  // Every writer takes records of any route, and sends each when it is produced.
};

struct DatasetOptions {
  std::uint64_t seed = 0;
  std::string route_prefix = "R";
  std::uint64_t route_count = 1000;
  // The last ranks, which have the popularity of the last of 65,000 routes.
  std::uint64_t quiet_route_count = 0;
  std::uint64_t history_records = 0;
  DatasetTime history_span = kDatasetSecond * 6 * 3600;
  double live_rate = 2000;  // Records per second of dataset time.
  std::int64_t origin_unix_us = 0;
  bool incompressible = false;
  Profile profile = Profile::kDepots;

  bool operator==(const DatasetOptions&) const = default;
};

// An unbounded set of parcel scans that is a pure function of its options. Any process can list
// the records of any key range without storing them or communicating. Immutable.
//
// Route popularity is Zipf 0.99. Every 20 s an eighth of the routes exchange ranks with routes at
// the other end of the ranking. Of the key timestamps, 2% are 2 minutes to 4 hours earlier than the
// record's production, and 1 in 1,600 is 10 minutes later.
class Dataset {
 public:
  explicit Dataset(DatasetOptions options);

  const DatasetOptions& options() const { return options_; }
  // Returns the exclusive bound of the time from a live record's production to its arrival.
  DatasetTime GetUploadDelayBound() const {
    return options_.profile == Profile::kDepots ? kMaxUploadDelay : 1;
  }

  ParcelRecord GetRecord(RecordId id) const;
  // Nondecreasing in id.index.
  DatasetTime GetProductionTime(RecordId id) const;
  // Returns the number of records that `route` produces before `time`.
  std::uint64_t CountProduced(std::uint32_t route, DatasetTime time) const;

  // The next three consider only the records produced before `horizon`.
  // Returns the records in key order.
  std::vector<ParcelRecord> ListRecords(const RouteInterval& interval, DatasetTime horizon) const;
  std::uint64_t CountKeysBefore(std::uint32_t route, DatasetTime key_time,
                                DatasetTime horizon) const;
  RouteInterval GetRouteExtent(std::uint32_t route, DatasetTime horizon) const;

  // The routes partition [0, 1) in proportion to their popularity at `time`. Returns the route at
  // `quantile`.
  std::uint32_t FindRoute(double quantile, DatasetTime time) const;
  // Returns the popularity rank, from 0, that the route of `record` had when it produced it.
  std::uint32_t GetRank(const ParcelRecord& record) const;
  // Returns the fraction of all records that the route with `rank` produces.
  double GetRankShare(std::uint32_t rank) const {
    return rank_quantiles_[rank + 1] - rank_quantiles_[rank];
  }

 private:
  // The live rate of a route is a square wave between its own rate and that of its partner.
  struct Route {
    std::uint64_t seed = 0;
    std::uint64_t history_count = 0;
    double own_rate = 0;  // Per microsecond.
    double partner_rate = 0;
    DatasetTime wave_offset = 0;  // The position in the wave at time zero.
  };

  // Maps a route to its rank at `time`, and a rank to its route.
  std::uint32_t ApplyRankExchange(std::uint32_t route_or_rank, DatasetTime time) const;
  // These two are continuous and inverse to each other.
  double ConvertTimeToCount(const Route& route, DatasetTime time) const;
  DatasetTime ConvertCountToTime(const Route& route, std::uint64_t index, double fraction) const;

  DatasetOptions options_;
  std::vector<Route> routes_;
  std::vector<double> rank_quantiles_;  // route_count + 1 bounds, from 0 to 1.
};

}  // namespace rpstore::workload
