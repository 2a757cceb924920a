#include "client/rpc/congestion_window.h"

#include <algorithm>
#include <cmath>

namespace rpstore::client {
namespace {

constexpr double kSampleWeight = 1.0 / 8;
// Two losses among three replies start a congestion, and about a dozen deliveries end it.
constexpr double kStartingLossRate = 0.2;
constexpr double kEndingLossRate = 0.05;
// Outlasts the stall threshold of a congested client, after which a stuck request frees its slot.
constexpr Duration kLossLifetime = std::chrono::seconds(3);

}  // namespace

void CongestionWindow::RecordLoss(NodeId node, TimePoint send_time, TimePoint now,
                                  std::size_t pending_count) {
  // One lost packet delays all later requests on its connection.
  if (node == last_loss_node_ && send_time < last_loss_time_) return;
  if (now >= last_loss_time_ + kLossLifetime) loss_rate_ = std::min(loss_rate_, kEndingLossRate);
  last_loss_node_ = node;
  last_loss_time_ = now;
  loss_rate_ = std::lerp(loss_rate_, 1.0, kSampleWeight);
  const bool was_congested = IsCongested(now);
  if (!was_congested && loss_rate_ < kStartingLossRate) return;
  congested_until_ = now + kLossLifetime;
  if (was_congested && send_time < last_decrease_time_) return;
  last_decrease_time_ = now;
  const auto used_size = static_cast<double>(pending_count);
  size_ = std::max(1.0, (was_congested ? std::min(size_, used_size) : used_size) / 2);
}

void CongestionWindow::RecordDelivery() {
  if (loss_rate_ < kEndingLossRate) return;
  loss_rate_ *= 1 - kSampleWeight;
  size_ += 1 / size_;
  if (loss_rate_ < kEndingLossRate) congested_until_ = {};
}

}  // namespace rpstore::client
