#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "protocol/transport.h"

namespace rpstore {

// Runs the steps of scan requests with many intervals or buckets, for a short time slice in each
// iteration of the event loop. Connections take turns, and the requests of one finish in the order
// of their calls. The steps of a caller that has disconnected are dropped.
class ReadScheduler {
 public:
  // Half of the node's limit of executions, so that small scans never lack one.
  static constexpr std::size_t kMaxQueuedSteps = 1024;

  ReadScheduler(Runtime& runtime, const Transport& transport)
      : runtime_(runtime), transport_(transport) {}

  // The share of the caller of `token` shrinks as the queue fills.
  bool HasRoom(ReplyToken token) const;
  // Queues `step`, which takes under a millisecond, for the request of `token`. Requires HasRoom.
  void QueueStep(ReplyToken token, Task step);

 private:
  struct Step {
    ReplyToken token;
    Task run;
  };
  using StepQueue = std::multimap<std::uint64_t, Step>;  // By call id.

  void PostSlice();
  void RunSlice(Duration waited_time);
  Step TakeNextStep();

  Runtime& runtime_;
  const Transport& transport_;
  std::map<std::uint64_t, StepQueue> queues_;  // By connection. None is empty.
  std::size_t step_count_ = 0;
  std::uint64_t last_connection_id_ = 0;
  bool is_slice_pending_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore
