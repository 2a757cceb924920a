#include "protocol/channel_pool.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"

namespace rpstore {

Channel& ChannelPool::Add(Channel channel) {
  channel.id = ++last_id_;
  Channel& added = *(channels_[last_id_] = std::make_unique<Channel>(std::move(channel)));
  if (added.outbound) {
    ++outbound_count_;
    outbound_.try_emplace({added.destination.id, added.lane, added.destination.address}, &added);
  }
  return added;
}

void ChannelPool::AddAliases(Channel& channel) {
  for (const NodeId id : {NodeId{}, channel.peer_id}) {
    outbound_.try_emplace({id, channel.lane, channel.destination.address}, &channel);
  }
}

void ChannelPool::RemoveDestinations(const Channel& channel) {
  for (const NodeId id : {NodeId{}, channel.peer_id, channel.destination.id}) {
    const auto entry = outbound_.find({id, channel.lane, channel.destination.address});
    if (entry != outbound_.end() && entry->second == &channel) outbound_.erase(entry);
  }
}

void ChannelPool::Remove(const Channel& channel) {
  if (channel.outbound) {
    --outbound_count_;
    RemoveDestinations(channel);
  }
  if (FindShared(channel.peer_id) == &channel) shared_.erase(channel.peer_id);
  channels_.erase(channels_.find(channel.id));
}

Channel* ChannelPool::Find(std::uint64_t id) const {
  const auto entry = channels_.find(id);
  return entry == channels_.end() ? nullptr : entry->second.get();
}

// Each loop follows one pointer of every channel, so that its cache misses are independent.
void ChannelPool::PrefetchChannels(PrefetchedIds ids) const {
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  for (const std::uint64_t id : ids) channels_.prefetch(id);
  absl::InlinedVector<const Channel*, kPrefetchCount> channels;
  for (const std::uint64_t id : ids) {
    if (const Channel* channel = Find(id)) {
      PrefetchBytes(channel, sizeof(Channel));
      channels.push_back(channel);
    }
  }
  for (const Channel* channel : channels) PrefetchBytes(channel->connection.get(), 1);
  for (const Channel* channel : channels) {
    if (channel->connection) channel->connection->Prefetch();
  }
}

Channel* ChannelPool::FindOutbound(const Peer& peer, Lane lane) const {
  const auto entry = outbound_.find({peer.id, lane, peer.address});
  return entry == outbound_.end() ? nullptr : entry->second;
}

Channel* ChannelPool::FindShared(NodeId node) const {
  const auto entry = shared_.find(node);
  return entry == shared_.end() ? nullptr : entry->second;
}

std::vector<Channel*> ChannelPool::SelectChannels(
    absl::FunctionRef<bool(const Channel&)> predicate) const {
  std::vector<Channel*> selected;
  for (const auto& [id, channel] : channels_) {
    if (predicate(*channel)) selected.push_back(channel.get());
  }
  std::sort(selected.begin(), selected.end(),
            [](const Channel* left, const Channel* right) { return left->id < right->id; });
  return selected;
}

Channel* ChannelPool::FindLeastRecentlyUsed(
    absl::FunctionRef<bool(const Channel&)> predicate) const {
  Channel* oldest = nullptr;
  for (const auto& [id, channel] : channels_) {
    if (predicate(*channel) &&
        (oldest == nullptr ||
         std::tie(channel->last_used_time, id) < std::tie(oldest->last_used_time, oldest->id))) {
      oldest = channel.get();
    }
  }
  return oldest;
}

}  // namespace rpstore
