#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace rpstore {

// The disk space that a process has promised to the replicas that it is receiving. Its event loops
// share one disk, and so one instance. Thread-safe.
class DiskReservations {
 public:
  // Reserves twice `replica_bytes`, to allow for compaction, for a few seconds and in place of any
  // earlier reservation of `group`. Fails with kDiskFull if that exceeds `usable_bytes`, and with
  // kOverloaded if it does so only together with the other reservations.
  Status ReserveSpace(GroupId group, std::uint64_t replica_bytes, std::uint64_t usable_bytes,
                      TimePoint now);
  // Does nothing if `group` has no reservation.
  void RenewReservation(GroupId group, TimePoint now);
  // Returns whether ReserveSpace has recently failed with kDiskFull.
  bool HasRefusedReplica(TimePoint now) const;

 private:
  struct Reservation {
    std::uint64_t size_bytes = 0;
    TimePoint expiry_time;
  };

  mutable std::mutex mutex_;
  std::map<GroupId, Reservation> reservations_;
  TimePoint refusal_expiry_time_ = TimePoint::min();
};

}  // namespace rpstore
