#include "http/memory_budget.h"

#include <algorithm>
#include <vector>

namespace rpstore {

bool MemoryBudget::HasRoomLocked(const MemoryReservation& reservation,
                                 std::size_t size_bytes) const {
  const std::size_t limit =
      size_bytes <= kMaxSmallBytes ? capacity_bytes_ : GetMaxReservationBytes();
  return size_bytes <= kGuaranteedBytes ||
         reserved_bytes_ - reservation.size_bytes_ + size_bytes <= limit;
}

void MemoryBudget::SetSizeLocked(MemoryReservation& reservation, std::size_t size_bytes) {
  reserved_bytes_ = reserved_bytes_ - reservation.size_bytes_ + size_bytes;
  reservation.size_bytes_ = size_bytes;
}

void MemoryBudget::GrantWaiters(std::unique_lock<std::mutex> lock) {
  std::vector<std::function<void()>> callbacks;
  bool is_earlier_waiter_blocked = false;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if ((!is_earlier_waiter_blocked || waiter->size_bytes <= kMaxSmallBytes) &&
        HasRoomLocked(*waiter->reservation, waiter->size_bytes)) {
      SetSizeLocked(*waiter->reservation, waiter->size_bytes);
      callbacks.push_back(std::move(waiter->on_granted));
      waiter = waiters_.erase(waiter);
    } else {
      is_earlier_waiter_blocked = true;
      ++waiter;
    }
  }
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

void MemoryBudget::RequestReclamation() {
  std::unique_lock lock(mutex_);
  if (waiters_.empty()) return;
  std::vector<std::function<void()>> callbacks;
  for (const auto& [reservation, reclaim] : reclaimers_) {
    if (reservation->size_bytes_ > 0) callbacks.push_back(reclaim);
  }
  lock.unlock();
  for (const auto& callback : callbacks) callback();
}

MemoryReservation::~MemoryReservation() {
  std::unique_lock lock(budget_.mutex_);
  budget_.reclaimers_.erase(this);
  budget_.waiters_.remove_if([this](const auto& waiter) { return waiter.reservation == this; });
  budget_.SetSizeLocked(*this, 0);
  budget_.GrantWaiters(std::move(lock));
}

bool MemoryReservation::TryGrowTo(std::size_t size_bytes) {
  const std::lock_guard lock(budget_.mutex_);
  if (size_bytes <= size_bytes_) return true;
  const bool would_overtake =
      size_bytes > MemoryBudget::kMaxSmallBytes && !budget_.waiters_.empty();
  if (would_overtake || !budget_.HasRoomLocked(*this, size_bytes)) return false;
  budget_.SetSizeLocked(*this, size_bytes);
  return true;
}

void MemoryReservation::ShrinkTo(std::size_t size_bytes) {
  std::unique_lock lock(budget_.mutex_);
  budget_.SetSizeLocked(*this, std::min(size_bytes, size_bytes_));
  budget_.GrantWaiters(std::move(lock));
}

void MemoryReservation::SetReclaimer(std::function<void()> reclaim) {
  const std::lock_guard lock(budget_.mutex_);
  budget_.reclaimers_[this] = std::move(reclaim);
}

void MemoryReservation::WaitForSize(std::size_t size_bytes, std::function<void()> on_granted) {
  std::unique_lock lock(budget_.mutex_);
  budget_.SetSizeLocked(*this, 0);
  budget_.waiters_.push_back({this, std::min(size_bytes, GetMaxBytes()), std::move(on_granted)});
  budget_.GrantWaiters(std::move(lock));
}

}  // namespace rpstore
