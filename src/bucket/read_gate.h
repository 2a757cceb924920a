#pragma once

#include <map>
#include <memory>
#include <vector>

#include "bucket/host_context.h"
#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// Takes reads through the read barrier, and then checks ownership and pins the records in one step,
// so that no handoff can come between the two. A read of a prepared range waits for the handoff's
// decision, because the source may already refer readers to this group.
class ReadGate {
 public:
  using Done = Callback<Result<std::vector<PinnedInterval>>>;

  ReadGate(HostContext& host, Replica& replica, const GroupState& state)
      : host_(host), replica_(replica), state_(state) {}
  // Completes the pending reads with kUnavailable.
  ~ReadGate();

  void PinIntervals(std::vector<KeyRange> intervals, const BarrierOptions& options, Done done,
                    bool counts_as_load = true);
  void OnHandoffDecided();
  double GetReadsPerSecond() const { return read_rate_.GetRatePerSecond(host_.runtime.Now()); }

 private:
  struct PendingRead {
    std::vector<KeyRange> intervals;
    Duration timeout{};
    Done done;
    bool counts_as_load = true;
    std::unique_ptr<Timer> decision_timer;  // Set while the read waits for a decision.
  };

  void OnBarrierEnded(std::uint64_t read_id, const Status& status);
  bool IsAnyIntervalPrepared(const PendingRead& read) const;
  void CompleteRead(std::uint64_t read_id);

  HostContext& host_;
  Replica& replica_;
  const GroupState& state_;
  std::map<std::uint64_t, PendingRead> reads_;
  std::uint64_t last_read_id_ = 0;
  RateMeter read_rate_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
