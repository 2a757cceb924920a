#pragma once

#include <absl/container/flat_hash_map.h>
#include <boost/intrusive/list.hpp>

#include <cstddef>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Congestion control for the small writes of all clients on one I/O thread. TCP cannot provide it:
// writers of any route have thousands of connections, each with at most one packet in flight.
//
// A *loss* is a request that was answered after the network had dropped one of its packets. A slow
// or stalled node causes none, and a failed one does not answer. The link counts as congested once
// losses are frequent and not those of a few nodes, and until no request waits for the window.
class CongestionWindow {
 public:
  // Leaves the queue when it is destroyed.
  class Waiter : public boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Waiter() = default;
    // May call AddRequest once.
    virtual void HandleFreeWindow() = 0;
  };

  explicit CongestionWindow(Runtime& runtime) : runtime_(runtime) {}

  // Returns whether a request may be sent without waiting.
  bool IsOpen() const { return waiters_.empty() && !IsFull(); }
  // Waiters are served in turn, from the event loop.
  void AwaitFreeWindow(Waiter& waiter);
  void AddRequest() { ++pending_count_; }
  void RemoveRequest();
  void RecordReply(NodeId node, TimePoint send_time, bool is_loss);

  bool IsCongested(TimePoint now) const { return now < congested_until_; }
  // Returns whether a loss is a likelier reason than a failure of `node` for an unanswered request.
  bool IsLossLikely(NodeId node, TimePoint send_time) const;

 private:
  struct Interval {
    TimePoint start_time;
    std::size_t reply_count = 0;
    std::size_t loss_count = 0;
    Duration latency_sum{};  // Of the replies that are no losses.
    std::size_t node_count = 0;
    std::size_t lossy_node_count = 0;
  };
  struct NodeHistory {
    TimePoint last_reply_time = TimePoint::min();
    TimePoint last_loss_time = TimePoint::min();
  };

  bool IsFull() const;
  void FinishInterval(TimePoint now);
  bool AreLossesWidespread() const;
  void ScheduleWaiters();
  void ServeWaiters();

  Runtime& runtime_;
  std::size_t pending_count_ = 0;
  Interval interval_;
  Interval previous_interval_;  // The first replies of an interval are no sample of the whole.
  absl::flat_hash_map<NodeId, NodeHistory> nodes_;
  double delivered_size_ = 0;  // The recent peak of the requests in flight that were not lost.
  double size_ = 1;            // Applies until `congested_until_`.
  TimePoint congested_since_;
  TimePoint congested_until_;
  TimePoint last_loss_time_;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  bool are_waiters_scheduled_ = false;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
