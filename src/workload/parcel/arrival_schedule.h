#pragma once

#include <compare>
#include <vector>

#include "workload/parcel/dataset.h"
#include "workload/shard.h"

namespace rpstore::workload {

struct Arrival {
  DatasetTime time = 0;
  std::uint64_t packed_id = 0;
  std::uint64_t writer = 0;

  auto operator<=>(const Arrival&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Assigns a live record to one of `writer_count` writers, which get about equal rates. A tenth of
// the writers take records of any route. The others are depots: each serves 20 equal parts of the
// popularity distribution, and every part moves to another depot every 5 minutes.
Arrival AssignWriter(const Dataset& dataset, const ParcelRecord& record,
                     std::uint64_t writer_count);

// Enumerates the live records of the writers that `shard` owns, from `start_time` on.
class ArrivalSchedule {
 public:
  ArrivalSchedule(const Dataset& dataset, std::uint64_t writer_count, Shard shard,
                  DatasetTime start_time);

  // Returns the remaining arrivals before `end_time`, sorted.
  std::vector<Arrival> TakeArrivals(DatasetTime end_time);

 private:
  const Dataset& dataset_;
  std::uint64_t writer_count_;
  Shard shard_;
  DatasetTime start_time_;
  std::vector<RecordId> next_ids_;  // One per route.
  std::vector<Arrival> delayed_;    // Produced, but not yet arrived.
};

}  // namespace rpstore::workload
