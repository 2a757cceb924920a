#include "client/scan_window.h"

namespace rpstore::client {

void ScanWindow::EnqueueScan(Task start) {
  constexpr std::size_t kMaxWaitingScans = 16384;
  if (waiting_.size() == kMaxWaitingScans) waiting_.pop_front();
  waiting_.push_back(std::move(start));
  runtime_.HitProbe("client.scan_delayed");
}

void ScanWindow::UpdateIntervalCount(std::size_t old_count, std::size_t new_count) {
  interval_count_ = interval_count_ - old_count + new_count;
  if (new_count < old_count && interval_count_ < kMaxIntervals && !waiting_.empty()) {
    runtime_.Defer(guard_.Wrap([this] { StartWaitingScans(); }));
  }
}

void ScanWindow::StartWaitingScans() {
  while (!waiting_.empty() && interval_count_ < kMaxIntervals) {
    Task start = std::move(waiting_.front());
    waiting_.pop_front();
    last_start_time_ = runtime_.Now();
    start();
  }
}

}  // namespace rpstore::client
