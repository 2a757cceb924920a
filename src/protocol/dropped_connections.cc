#include "protocol/dropped_connections.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "runtime/address.h"

namespace rpstore {
namespace {

// TCP has retransmitted once by then, and a write's first attempt has not timed out yet.
constexpr Duration kMinSilence = std::chrono::milliseconds(500);
// By then TCP has ended a dropped connection.
constexpr Duration kMaxSilence = std::chrono::seconds(6);
// The jitter adds up to as much again. A call that starts meanwhile still has time for a trial.
constexpr Duration kMinSuspension = std::chrono::seconds(1);
// Leaves time for one retransmission of the SYN.
constexpr Duration kMaxTrialDelay = std::chrono::milliseconds(1500);

// A connection that is still being established has its own timeout.
bool IsSilent(const Channel* channel, TimePoint now) {
  return channel != nullptr && channel->received_hello &&
         channel->IsUnacknowledgedSince(now - kMinSilence);
}

}  // namespace

void DroppedConnectionDetector::RecordCall(Channel& channel, TimePoint now) {
  channel.first_unanswered_call_time = std::min(channel.first_unanswered_call_time, now);
  if (silent_channel_ids_.empty()) silence_start_time_ = now;
  if (silent_channel_ids_.size() < kMaxSilentChannels &&
      !absl::c_linear_search(silent_channel_ids_, channel.id)) {
    silent_channel_ids_.push_back(channel.id);
  }
}

void DroppedConnectionDetector::RecordFrame(Channel& channel) {
  const TimePoint call_time = std::exchange(channel.first_unanswered_call_time, TimePoint::max());
  const TimePoint arrival_time = runtime_.network().GetArrivalTime();
  if (channel.outbound && !channel.received_hello) {
    min_setup_time_ =
        std::min(min_setup_time_.value_or(Duration::max()), runtime_.Now() - channel.connect_time);
  }
  // A new connection says nothing of the older ones.
  const bool is_new = channel.connect_time > silence_start_time_ &&
                      arrival_time < silence_start_time_ + kMaxSilence;
  if (!is_new) silent_channel_ids_.clear();
  // A retransmission that succeeds shows a network that loses packets, but not connections.
  if (call_time != TimePoint::max() && channel.received_hello &&
      call_time + kMinSilence <= arrival_time) {
    SuspendTrials();
  }
}

const Channel* DroppedConnectionDetector::FindSuspect(const Channel* next_channel,
                                                      TimePoint now) const {
  if (trial_id_ != 0 || now < suspended_until_) return nullptr;
  return IsSilent(next_channel, now) ? next_channel : FindCommonSilence(now);
}

const Channel* DroppedConnectionDetector::FindCommonSilence(TimePoint now) const {
  const Channel* first = nullptr;
  for (const std::uint64_t id : silent_channel_ids_) {
    const Channel* channel = channels_.Find(id);
    if (!IsSilent(channel, now)) continue;
    if (first == nullptr) first = channel;
    if (GetHostAddress(first->destination.address) != GetHostAddress(channel->destination.address))
      return channel;
  }
  return nullptr;
}

Duration DroppedConnectionDetector::GetTrialTimeout() const {
  return min_setup_time_.value_or(Duration{}) + kMaxTrialDelay;
}

void DroppedConnectionDetector::StartTrial(const Channel& suspect, const Channel& trial) {
  suspect_id_ = suspect.id;
  trial_id_ = trial.id;
}

std::vector<Channel*> DroppedConnectionDetector::FinishTrial(bool is_answered) {
  const std::uint64_t trial_id = std::exchange(trial_id_, 0);
  const TimePoint now = runtime_.Now();
  Channel* suspect = channels_.Find(suspect_id_);
  if (!is_answered || !IsSilent(suspect, now)) {
    SuspendTrials();
    return {};
  }
  // A trial that was slow itself may only have had more luck on a congested path.
  const Channel* trial = channels_.Find(trial_id);
  const bool is_prompt =
      trial != nullptr &&
      now < trial->connect_time + min_setup_time_.value_or(Duration{}) + kMinSilence;
  if (!is_prompt) SuspendTrials();
  if (!is_prompt || FindCommonSilence(now) == nullptr) return {suspect};
  // The fault is on the client's side. Its retries would spend their timeout on one dropped
  // connection after another.
  silent_channel_ids_.clear();
  return channels_.SelectChannels(
      [trial](const Channel& other) { return other.received_hello && &other != trial; });
}

void DroppedConnectionDetector::SuspendTrials() {
  const Duration jitter(runtime_.random()() % kMinSuspension.count());
  suspended_until_ = runtime_.Now() + kMinSuspension + jitter;
}

}  // namespace rpstore
