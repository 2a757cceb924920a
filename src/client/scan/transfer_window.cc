#include "client/scan/transfer_window.h"

#include <algorithm>

namespace rpstore::client {
namespace {

constexpr int kTimeoutPerTargetLatency = 4;
// A rate limiter passes the first replies as one burst, so no single sample is trusted.
constexpr std::size_t kGrowthFactor = 2;
// Large records may be rare among small ones.
constexpr std::size_t kDecayDivisor = 32;
constexpr double kMaxCapacityBytes = 1 << 30;

}  // namespace

std::size_t TransferWindow::GetAvailableBytes() const {
  return capacity_bytes_ - std::min(requested_bytes_, capacity_bytes_);
}

TransferWindow::Reservation TransferWindow::Reserve(std::size_t max_bytes) {
  const std::size_t size_bytes = std::max(max_bytes, min_reply_bytes_);
  requested_bytes_ += size_bytes;
  return {this, Releaser{size_bytes, received_bytes_}};
}

void TransferWindow::RecordReply(const Reservation& reservation, std::size_t size_bytes,
                                 Duration latency, Duration timeout) {
  const Releaser& request = reservation.get_deleter();
  received_bytes_ += size_bytes;
  min_reply_bytes_ = size_bytes > request.size_bytes
                         ? std::max(size_bytes, min_reply_bytes_)
                         : std::max(kMinBytes, min_reply_bytes_ - min_reply_bytes_ / kDecayDivisor);
  const Duration target_latency = timeout / kTimeoutPerTargetLatency;
  const double latency_ratio =
      std::chrono::duration<double>(target_latency) / std::max(latency, Duration(1));
  const auto carried_bytes = static_cast<std::size_t>(std::min(
      static_cast<double>(received_bytes_ - request.earlier_received_bytes) * latency_ratio,
      kMaxCapacityBytes));
  // A prompt reply shows only a lower bound of the link's rate.
  if (latency > target_latency) {
    capacity_bytes_ = std::clamp(carried_bytes, kMinBytes, capacity_bytes_);
  } else {
    capacity_bytes_ = std::clamp(carried_bytes, capacity_bytes_,
                                 capacity_bytes_ + kGrowthFactor * request.size_bytes);
  }
}

}  // namespace rpstore::client
