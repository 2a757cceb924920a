#include "protocol/dropped_connections.h"

#include <absl/algorithm/container.h>

#include "runtime/address.h"

namespace rpstore {
namespace {

// TCP has retransmitted once by then, and a write's first attempt has not timed out yet.
constexpr Duration kMinSilence = std::chrono::milliseconds(500);

// A connection that is still being established has its own timeout.
bool IsDropped(const Channel* channel, TimePoint now) {
  return channel != nullptr && channel->received_hello &&
         channel->IsUnacknowledgedSince(now - kMinSilence);
}

}  // namespace

void DroppedConnectionDetector::RecordCall(Channel& channel, TimePoint now) {
  channel.first_unanswered_call_time = std::min(channel.first_unanswered_call_time, now);
  if (silent_channel_ids_.size() < kMaxSilentChannels &&
      !absl::c_linear_search(silent_channel_ids_, channel.id)) {
    silent_channel_ids_.push_back(channel.id);
  }
}

void DroppedConnectionDetector::RecordFrame(Channel& channel) {
  channel.first_unanswered_call_time = TimePoint::max();
  silent_channel_ids_.clear();
}

std::vector<Channel*> DroppedConnectionDetector::FindDroppedChannels(Channel* next_channel,
                                                                     TimePoint now) {
  // If two hosts are silent and none has answered, the fault is probably on the client's side. Its
  // retries would then spend their timeout on one dropped connection after another.
  const Channel* first = nullptr;
  for (const std::uint64_t id : silent_channel_ids_) {
    const Channel* channel = channels_.Find(id);
    if (!IsDropped(channel, now)) continue;
    if (first == nullptr) first = channel;
    if (GetHostAddress(first->destination.address) == GetHostAddress(channel->destination.address))
      continue;
    silent_channel_ids_.clear();
    return channels_.SelectChannels([](const Channel& other) { return other.received_hello; });
  }
  return IsDropped(next_channel, now) ? std::vector{next_channel} : std::vector<Channel*>();
}

}  // namespace rpstore
