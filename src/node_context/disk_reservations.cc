#include "node_context/disk_reservations.h"

#include "base/error.h"

namespace rpstore {
namespace {

// Allows for the copy to start, and for the free space to be measured after it.
constexpr Duration kReservationLifetime = std::chrono::seconds(5);
// A leader that has no other candidate repeats its offer within this time.
constexpr Duration kRefusalLifetime = std::chrono::seconds(15);

}  // namespace

Status DiskReservations::ReserveSpace(GroupId group, std::uint64_t replica_bytes,
                                      std::uint64_t usable_bytes, TimePoint now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(reservations_,
                [now](const auto& entry) { return entry.second.expiry_time <= now; });
  const std::uint64_t size_bytes = 2 * replica_bytes;
  if (size_bytes > usable_bytes) {
    refusal_expiry_time_ = now + kRefusalLifetime;
    return MakeStatus(StatusCode::kDiskFull, "{} bytes are usable for a replica of {} bytes",
                      usable_bytes, replica_bytes);
  }
  std::uint64_t reserved_bytes = 0;
  for (const auto& [other_group, reservation] : reservations_) {
    if (other_group != group) reserved_bytes += reservation.size_bytes;
  }
  if (size_bytes > 0 && reserved_bytes + size_bytes > usable_bytes) {
    return MakeStatus(StatusCode::kOverloaded, "{} of {} usable bytes are reserved for replicas",
                      reserved_bytes, usable_bytes);
  }
  reservations_[group] = {size_bytes, now + kReservationLifetime};
  return Status::Ok();
}

void DiskReservations::RenewReservation(GroupId group, TimePoint now) {
  const std::lock_guard lock(mutex_);
  const auto reservation = reservations_.find(group);
  if (reservation != reservations_.end()) {
    reservation->second.expiry_time = now + kReservationLifetime;
  }
}

bool DiskReservations::HasRefusedReplica(TimePoint now) const {
  const std::lock_guard lock(mutex_);
  return now < refusal_expiry_time_;
}

}  // namespace rpstore
