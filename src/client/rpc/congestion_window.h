#pragma once

#include <cstddef>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Congestion control for all of a client's connections together. TCP cannot provide it: a writer
// of any route has hundreds of connections, each with at most one packet in flight.
//
// A *loss* is a request that was answered after TCP had retransmitted it. A slow or paused node
// causes none, since its host acknowledges, and a failed one does not answer. The link counts as
// congested while losses are frequent and not those of one stalled host.
class CongestionWindow {
 public:
  // `pending_count` is the number of requests in flight.
  void RecordLoss(NodeId node, TimePoint send_time, TimePoint now, std::size_t pending_count);
  // For a prompt reply.
  void RecordDelivery();

  bool IsCongested(TimePoint now) const { return now < congested_until_; }
  TimePoint congested_until() const { return congested_until_; }
  // The limit on the requests in flight until congested_until(). At least 1.
  std::size_t GetSize() const { return static_cast<std::size_t>(size_); }

 private:
  double loss_rate_ = 0;
  double size_ = 1;
  TimePoint congested_until_;
  TimePoint last_loss_time_;
  TimePoint last_decrease_time_;
  NodeId last_loss_node_{};
};

}  // namespace rpstore::client
