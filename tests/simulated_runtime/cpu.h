#pragma once

#include <cstddef>
#include <deque>
#include <functional>

#include "simulated_runtime/event_queue.h"

namespace rpstore {

struct CpuCosts {
  // Sent or received. The frames that one loop iteration sends on a connection share a packet.
  Duration per_packet{};
  Duration per_frame{};
  Duration per_byte{};
  Duration per_connection{};  // Opened or accepted.
  Duration per_handshake{};   // Likewise, but as background work.
  Duration per_log_sync{};
  // In addition to `per_byte`. It stands for logging and storing, since servers mostly receive
  // records.
  Duration per_received_byte{};
  // For work that finds the core idle. It makes an isolated packet cost more than one of a burst.
  Duration per_wake_up{};
  // Charged to both ends when a received packet is not answered before TCP's delayed ACK.
  Duration per_acknowledgment{};
};

// One core that receives packets in arrival order, as a network stack does. It is infinitely fast
// until SetCosts is called.
class SimulatedCpu {
 public:
  explicit SimulatedCpu(SimulatedEventQueue& events) : events_(events) {}

  void SetCosts(const CpuCosts& costs) { costs_ = costs; }
  const CpuCosts& costs() const { return costs_; }
  Duration ComputeFrameCost(std::size_t size_bytes, bool starts_packet) const;

  // Accounts for work that has just run, which delays the queued work by `cost`.
  void ChargeTime(Duration cost);
  // Runs `done` after all queued work and then `cost`; inline if there is neither.
  void EnqueueWork(Duration cost, Task done);

  // Runs `done` after `cost` of the idle time, or of two fifths of the core if that is more, as for
  // a thread at nice 1. It does not count in busy_time(). Inline if `cost` is zero. Work that
  // `is_cancelled` by its turn is skipped.
  void EnqueueBackgroundWork(Duration cost, Task done, std::function<bool()> is_cancelled);

  Duration busy_time() const { return busy_time_; }
  // The total cost of the queued work.
  Duration backlog() const { return backlog_; }

 private:
  struct Work {
    Duration cost;
    Task done;
    std::function<bool()> is_cancelled;  // Only for background work.
  };

  void StartNextWork();
  void StartBackgroundSlice();

  SimulatedEventQueue& events_;
  CpuCosts costs_;
  std::deque<Work> queue_;
  std::deque<Work> background_queue_;
  TimePoint busy_until_;
  Duration busy_time_{};
  Duration backlog_{};
};

}  // namespace rpstore
