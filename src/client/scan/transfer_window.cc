#include "client/scan/transfer_window.h"

#include <algorithm>

namespace rpstore::client {
namespace {

constexpr int kTimeoutPerTargetLatency = 4;
// A rate limiter passes the first replies as one burst, so no single sample is trusted.
constexpr std::size_t kGrowthFactor = 2;
// Below this size, the headers of a request and its reply would take much of the link.
constexpr std::size_t kMinShareBytes = std::size_t{2} << 10;
constexpr double kMaxCapacityBytes = 1 << 30;

}  // namespace

std::size_t TransferWindow::GetAvailableBytes() const {
  return capacity_bytes_ - std::min(requested_bytes_, capacity_bytes_);
}

TransferWindow::Reservation TransferWindow::Reserve(std::size_t max_bytes) {
  const std::size_t size_bytes = std::max(max_bytes, min_reply_bytes());
  requested_bytes_ += size_bytes;
  return {this, Releaser{size_bytes, received_bytes_}};
}

// Half, since the streams that started earlier got larger shares.
std::optional<std::size_t> TransferWindow::FindReducedShareBytes() const {
  const auto stream_count = static_cast<std::size_t>(
      stream_token_.use_count() + (are_replies_prompt_ ? 0 : retry_token_.use_count() - 1));
  if (are_nodes_slow_ || GetAvailableBytes() >= kMinBytes || stream_count == 1 ||
      stream_count * kMinBytes <= capacity_bytes_) {
    return std::nullopt;
  }
  return std::max(capacity_bytes_ / (2 * stream_count), kMinShareBytes);
}

void TransferWindow::RecordReply(const Reservation& reservation, std::size_t size_bytes,
                                 Duration latency, Duration node_time, Duration timeout) {
  const Releaser& request = reservation.get_deleter();
  received_bytes_ += size_bytes;
  reply_sizes_.RecordReply(size_bytes, request.size_bytes);
  const Duration target_latency = timeout / kTimeoutPerTargetLatency;
  const double latency_ratio =
      std::chrono::duration<double>(target_latency) / std::max(latency, Duration(1));
  const auto carried_bytes = static_cast<std::size_t>(std::min(
      static_cast<double>(received_bytes_ - request.earlier_received_bytes) * latency_ratio,
      kMaxCapacityBytes));
  are_replies_prompt_ = latency < target_latency / 8;
  // A prompt reply shows only a lower bound of the link's rate.
  if (latency > target_latency) {
    are_nodes_slow_ = 2 * node_time > latency;
    capacity_bytes_ = std::clamp(carried_bytes, kMinBytes, capacity_bytes_);
  } else {
    capacity_bytes_ = std::clamp(carried_bytes, capacity_bytes_,
                                 capacity_bytes_ + kGrowthFactor * request.size_bytes);
  }
}

}  // namespace rpstore::client
