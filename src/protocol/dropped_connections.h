#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "protocol/channel_pool.h"

namespace rpstore {

// Finds a client's connections whose packets the network drops, as a NAT or a firewall does after
// it has lost their state. TCP ends those only after the default timeout of a call.
class DroppedConnectionDetector {
 public:
  explicit DroppedConnectionDetector(const ChannelPool& channels) : channels_(channels) {}

  void RecordCall(Channel& channel, TimePoint now);
  void RecordFrame(Channel& channel);
  // Returns the channels that should get no further call. `next_channel` would get the next one,
  // and may be null.
  std::vector<Channel*> FindDroppedChannels(Channel* next_channel, TimePoint now);

 private:
  static constexpr std::size_t kMaxSilentChannels = 8;

  const ChannelPool& channels_;
  // The first channels that were called since any channel last received a frame.
  absl::InlinedVector<std::uint64_t, kMaxSilentChannels> silent_channel_ids_;
};

}  // namespace rpstore
