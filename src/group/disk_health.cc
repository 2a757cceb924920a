#include "group/disk_health.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "group/host_context.h"

namespace rpstore::replication {
namespace {

// Allows for one retry, and for an operation that was only interrupted by a pause of the process.
constexpr std::int64_t kMinErrorTicks = ToTicks(std::chrono::milliseconds(1250));
constexpr std::int64_t kRecordedFaultTicks = ToTicks(std::chrono::minutes(10));

}  // namespace

void DiskHealth::Update(Status status) {
  if (recorded_fault_ticks_ > 0) --recorded_fault_ticks_;
  if (status.ok() && IsFailing()) spdlog::info("no disk operation is failing any more");
  error_ticks_ = status.ok() ? 0 : error_ticks_ + 1;
  status_ = std::move(status);
  if (error_ticks_ != kMinErrorTicks) return;
  spdlog::error("the disk is failing, so this node hands over its leaderships: {}",
                status_.message());
}

void DiskHealth::RecordFault(std::string description) {
  recorded_fault_ = std::move(description);
  recorded_fault_ticks_ = kRecordedFaultTicks;
}

void DiskHealth::OnReplicaDeleted() {
  if (IsFailing()) RecordFault(status_.message());
}

bool DiskHealth::IsFailing() const { return error_ticks_ >= kMinErrorTicks; }

std::string DiskHealth::DescribeFault() const {
  if (IsFailing()) return status_.message();
  return recorded_fault_ticks_ > 0 ? recorded_fault_ : "";
}

}  // namespace rpstore::replication
