#include "client/rpc/congestion_window.h"

#include <algorithm>
#include <utility>

namespace rpstore::client {
namespace {

// An interval ends once it has this length and this many replies, or at its maximum length.
constexpr Duration kMinIntervalLength = std::chrono::milliseconds(250);
constexpr Duration kMaxIntervalLength = std::chrono::seconds(3);
constexpr std::size_t kMinIntervalReplies = 8;

constexpr std::size_t kMinLossCount = 2;
constexpr double kMinLossFraction = 0.1;
constexpr double kMinLossyNodeFraction = 0.4;  // More than one of three zones.
constexpr std::size_t kSufficientLossyNodeCount = 32;

// Each loss subtracts 1, so the size settles where this fraction of the requests is lost. A lower
// rate of losses that have another cause thus limits nothing for long.
constexpr double kIncreasePerDelivery = 1.0 / 24;
constexpr double kPeakDecayPerInterval = 0.9;
// Outlasts the stall threshold of a congested client, after which a stuck request frees its slot.
constexpr Duration kCongestionLifetime = std::chrono::seconds(3);
constexpr Duration kMinLosslessTime = std::chrono::seconds(1);
constexpr Duration kMaxReplyAge = std::chrono::seconds(2);  // As a sign that its node is running.
constexpr std::size_t kMaxNodeCount = 16384;

}  // namespace

void CongestionWindow::AwaitFreeWindow(Waiter& waiter) {
  if (!waiter.is_linked()) waiters_.push_back(waiter);
  ScheduleWaiters();
}

void CongestionWindow::RemoveRequest() {
  --pending_count_;
  ScheduleWaiters();
}

void CongestionWindow::RecordReply(NodeId node, TimePoint send_time, bool is_loss) {
  const TimePoint now = runtime_.Now();
  const Duration length = now - interval_.start_time;
  if (length >=
      (interval_.reply_count < kMinIntervalReplies ? kMaxIntervalLength : kMinIntervalLength)) {
    FinishInterval(now);
  }
  ++interval_.reply_count;
  NodeHistory& history = nodes_[node];
  if (std::exchange(history.last_reply_time, now) < interval_.start_time) ++interval_.node_count;
  if (!is_loss) {
    interval_.latency_sum += now - send_time;
    if (!IsCongested(now)) return;
    if (!waiters_.empty()) {
      size_ += kIncreasePerDelivery;
      congested_until_ = now + kCongestionLifetime;
    } else if (now >= last_loss_time_ + kMinLosslessTime) {
      congested_until_ = {};
    }
    return;
  }
  runtime_.HitProbe("client.loss_recorded");
  last_loss_time_ = now;
  ++interval_.loss_count;
  if (std::exchange(history.last_loss_time, now) < interval_.start_time)
    ++interval_.lossy_node_count;
  if (!IsCongested(now)) {
    if (!AreLossesWidespread()) return;
    runtime_.HitProbe("client.link_congested");
    congested_since_ = now;
    size_ = std::max(1.0, delivered_size_);
  }
  congested_until_ = now + kCongestionLifetime;
  if (send_time >= congested_since_) size_ = std::max(1.0, size_ - 1);
}

// By Little's law, the sum of the latencies per unit of time is the number of requests in flight.
void CongestionWindow::FinishInterval(TimePoint now) {
  const double size =
      std::chrono::duration<double>(interval_.latency_sum) / (now - interval_.start_time);
  delivered_size_ = std::max(kPeakDecayPerInterval * delivered_size_, size);
  previous_interval_ = std::exchange(interval_, {now});
  if (nodes_.size() > kMaxNodeCount) nodes_.clear();
}

bool CongestionWindow::IsLossLikely(NodeId node, TimePoint send_time) const {
  const TimePoint now = runtime_.Now();
  const bool is_link_lossy =
      now < last_loss_time_ + kMinLosslessTime &&
      std::max(interval_.lossy_node_count, previous_interval_.lossy_node_count) >= kMinLossCount;
  if (!is_link_lossy && !IsCongested(now)) return false;
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() &&
         entry->second.last_reply_time > std::max(send_time, now - kMaxReplyAge);
}

bool CongestionWindow::AreLossesWidespread() const {
  const auto is_fraction = [](std::size_t part, double fraction, std::size_t total) {
    return static_cast<double>(part) >= fraction * static_cast<double>(total);
  };
  const std::size_t reply_count = std::max(interval_.reply_count, previous_interval_.reply_count);
  const std::size_t node_count = std::max(interval_.node_count, previous_interval_.node_count);
  return interval_.loss_count >= kMinLossCount &&
         is_fraction(interval_.loss_count, kMinLossFraction, reply_count) &&
         (interval_.lossy_node_count >= kSufficientLossyNodeCount ||
          is_fraction(interval_.lossy_node_count, kMinLossyNodeFraction, node_count));
}

bool CongestionWindow::IsFull() const {
  return congested_until_ != TimePoint{} && static_cast<double>(pending_count_ + 1) > size_ &&
         IsCongested(runtime_.Now());
}

void CongestionWindow::ScheduleWaiters() {
  if (waiters_.empty() || std::exchange(are_waiters_scheduled_, true)) return;
  runtime_.Defer(guard_.Wrap([this] { ServeWaiters(); }));
}

void CongestionWindow::ServeWaiters() {
  while (!waiters_.empty() && !IsFull()) {
    Waiter& waiter = waiters_.front();
    waiters_.pop_front();
    waiter.HandleFreeWindow();
  }
  are_waiters_scheduled_ = false;
  if (waiters_.empty()) return;
  timer_ = runtime_.Schedule(congested_until_ - runtime_.Now(), [this] { ServeWaiters(); });
}

}  // namespace rpstore::client
