#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "protocol/channel_pool.h"

namespace rpstore {

// Finds a client's connections whose packets the network drops, as a NAT or a firewall does after
// it has lost their state. TCP ends those only after the default timeout of a call.
//
// Congestion silences connections too, and new ones would add to it. A silent connection therefore
// counts as dropped only if a *trial*, a new connection to the same node, is answered first. There
// is one trial at a time, and none while silent connections keep recovering by themselves.
class DroppedConnectionDetector {
 public:
  DroppedConnectionDetector(Runtime& runtime, const ChannelPool& channels)
      : runtime_(runtime), channels_(channels) {}

  void RecordCall(Channel& channel, TimePoint now);
  void RecordFrame(Channel& channel);
  // Returns the channel that needs a trial now, or null. `next_channel` would get the next call,
  // and may be null.
  const Channel* FindSuspect(const Channel* next_channel, TimePoint now) const;
  Duration GetTrialTimeout() const;
  void StartTrial(const Channel& suspect, const Channel& trial);
  // Returns the channels that should get no further call, which never include the trial.
  std::vector<Channel*> FinishTrial(bool is_answered);

 private:
  static constexpr std::size_t kMaxSilentChannels = 8;

  // Returns a silent channel if two hosts are silent and none has answered since, or else null.
  const Channel* FindCommonSilence(TimePoint now) const;
  void SuspendTrials();

  Runtime& runtime_;
  const ChannelPool& channels_;
  // The first channels that were called since an older channel last received a frame.
  absl::InlinedVector<std::uint64_t, kMaxSilentChannels> silent_channel_ids_;
  TimePoint silence_start_time_;  // Of the first of those calls.
  std::uint64_t trial_id_ = 0;    // Zero unless a trial is in progress.
  std::uint64_t suspect_id_ = 0;
  TimePoint suspended_until_;
  // The shortest time from connecting until the first frame: three round trips with TLS. A trial
  // needs this much on an idle path. It is set once any channel can be a suspect.
  std::optional<Duration> min_setup_time_;
};

}  // namespace rpstore
