#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <mutex>

namespace rpstore {

class MemoryReservation;

// Bounds the memory of all request and response bodies. An eighth of it is only for small
// reservations, which never wait behind large ones. Thread-safe. Must outlive its reservations.
class MemoryBudget {
 public:
  // A reservation up to this size always succeeds, so that errors and health checks are answered.
  static constexpr std::size_t kGuaranteedBytes = std::size_t{16} << 10;
  static constexpr std::size_t kMaxSmallBytes = std::size_t{256} << 10;

  explicit MemoryBudget(std::size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  std::size_t GetMaxReservationBytes() const { return capacity_bytes_ - capacity_bytes_ / 8; }
  // If a reservation waits, calls the reclaimers of all others.
  void RequestReclamation();

 private:
  friend class MemoryReservation;

  struct Waiter {
    MemoryReservation* reservation;
    std::size_t size_bytes;
    std::function<void()> on_granted;
  };

  bool HasRoomLocked(const MemoryReservation& reservation, std::size_t size_bytes) const;
  void SetSizeLocked(MemoryReservation& reservation, std::size_t size_bytes);
  // Releases `lock` before it calls the waiters.
  void GrantWaiters(std::unique_lock<std::mutex> lock);

  const std::size_t capacity_bytes_;
  std::mutex mutex_;
  std::size_t reserved_bytes_ = 0;
  std::list<Waiter> waiters_;  // In order of arrival.
  std::map<const MemoryReservation*, std::function<void()>> reclaimers_;
};

// One request's share of a MemoryBudget. Thread-safe.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  // Cancels a pending WaitForSize.
  ~MemoryReservation();

  // Raises the size to at least `size_bytes`, or returns false and leaves it unchanged.
  [[nodiscard]] bool TryGrowTo(std::size_t size_bytes);
  void ShrinkTo(std::size_t size_bytes);
  // Releases everything, so that waiters cannot deadlock, and calls `on_granted` on any thread once
  // the size is `size_bytes`, or GetMaxBytes if that is less.
  void WaitForSize(std::size_t size_bytes, std::function<void()> on_granted);
  // `reclaim` is called repeatedly while other reservations wait, so that a request that makes no
  // progress can shrink this one. It may still be called after the request has ended.
  void SetReclaimer(std::function<void()> reclaim);

  std::size_t GetMaxBytes() const { return budget_.GetMaxReservationBytes(); }

 private:
  friend class MemoryBudget;

  MemoryBudget& budget_;
  std::size_t size_bytes_ = 0;  // Guarded by the budget's mutex.
};

}  // namespace rpstore
