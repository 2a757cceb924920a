#include "client/held_results.h"

namespace rpstore::client {

std::shared_ptr<const void> HeldResults::AddBytes(std::size_t size_bytes, bool is_on_loop) {
  std::unique_lock lock(mutex_);
  const std::size_t total_bytes = total_bytes_ += size_bytes;
  if (!is_on_loop) PostReport();
  lock.unlock();
  if (is_on_loop) on_change_(total_bytes);
  return {this,
          [self = shared_from_this(), size_bytes](const void*) { self->RemoveBytes(size_bytes); }};
}

void HeldResults::Close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
}

void HeldResults::RemoveBytes(std::size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  total_bytes_ -= size_bytes;
  PostReport();
}

void HeldResults::PostReport() {
  if (is_closed_ || std::exchange(is_report_posted_, true)) return;
  runtime_.Post([self = shared_from_this()] { self->ReportTotal(); });
}

void HeldResults::ReportTotal() {
  std::unique_lock lock(mutex_);
  if (is_closed_) return;
  is_report_posted_ = false;
  const std::size_t total_bytes = total_bytes_;
  lock.unlock();
  on_change_(total_bytes);
}

}  // namespace rpstore::client
