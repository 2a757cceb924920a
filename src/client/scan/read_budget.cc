#include "client/scan/read_budget.h"

#include <algorithm>

namespace rpstore::client {

void ReadBudget::Releaser::operator()(ReadBudget* budget) const {
  budget->reserved_bytes_ -= size_bytes;
  budget->ScheduleResumption();
}

bool ReadBudget::HasRoom(TimePoint deadline) const {
  return GetAvailableBytes() > 0 &&
         (is_resuming_ || waiting_.empty() || deadline <= waiting_.begin()->first);
}

void ReadBudget::AwaitRoom(TimePoint deadline, Task resume) {
  runtime_.HitProbe("client.scan_delayed");
  waiting_.emplace(deadline, std::move(resume));
  ScheduleResumption();
}

ReadBudget::Reservation ReadBudget::Reserve(std::size_t size_bytes) {
  reserved_bytes_ += size_bytes;
  return {this, Releaser{size_bytes}};
}

std::size_t ReadBudget::GetAvailableBytes() const {
  return capacity_bytes_ - std::min(reserved_bytes_, capacity_bytes_);
}

void ReadBudget::ScheduleResumption() {
  if (waiting_.empty() || GetAvailableBytes() == 0 || std::exchange(is_resumption_scheduled_, true))
    return;
  runtime_.Defer(guard_.Wrap([this] {
    is_resuming_ = true;
    while (!waiting_.empty() && GetAvailableBytes() > 0)
      waiting_.extract(waiting_.begin()).mapped()();
    is_resuming_ = is_resumption_scheduled_ = false;
  }));
}

}  // namespace rpstore::client
