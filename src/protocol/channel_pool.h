#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <tuple>
#include <vector>

#include "protocol/channel.h"

namespace rpstore {

// Owns a transport's channels, and finds them by id or by destination.
class ChannelPool {
 public:
  static constexpr std::size_t kPrefetchCount = 32;
  using PrefetchedIds = absl::InlinedVector<std::uint64_t, kPrefetchCount>;

  // Assigns an id that is never reused. An outbound channel serves its destination, unless another
  // already does.
  Channel& Add(Channel channel);
  // Lets an outbound channel that has completed its handshake serve its address both as a seed and
  // as the node that answered, unless another channel already does.
  void AddAliases(Channel& channel);
  // Makes FindOutbound no longer return `channel`, which still receives its replies.
  void RemoveDestinations(const Channel& channel);
  void Remove(const Channel& channel);

  Channel* Find(std::uint64_t id) const;
  Channel* FindOutbound(const Peer& peer, Lane lane) const;
  // Makes `channel`, which is inbound, the result of FindShared for its peer.
  void MarkShared(Channel& channel) { shared_[channel.peer_id] = &channel; }
  Channel* FindShared(NodeId node) const;
  // The order varies between runs.
  void VisitChannels(absl::FunctionRef<void(const Channel&)> visitor) const {
    for (const auto& [id, channel] : channels_) visitor(*channel);
  }
  // Returns the matching channels in order of id.
  std::vector<Channel*> SelectChannels(absl::FunctionRef<bool(const Channel&)> predicate) const;
  Channel* FindLeastRecentlyUsed(absl::FunctionRef<bool(const Channel&)> predicate) const;

  // Starts loading these channels and their connections into the processor's cache.
  void PrefetchChannels(PrefetchedIds ids) const;

  std::size_t GetOutboundCount() const { return outbound_count_; }
  std::size_t GetInboundCount() const { return channels_.size() - outbound_count_; }

 private:
  using Destination = std::tuple<NodeId, Lane, std::string_view>;  // Views Channel::destination.

  std::uint64_t last_id_ = 0;
  std::size_t outbound_count_ = 0;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Channel>> channels_;
  absl::flat_hash_map<Destination, Channel*> outbound_;
  absl::flat_hash_map<NodeId, Channel*> shared_;
};

}  // namespace rpstore
