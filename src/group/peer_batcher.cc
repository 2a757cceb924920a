#include "group/peer_batcher.h"

#include <utility>

#include "base/checksum.h"
#include "base/error.h"
#include "group/host_context.h"
#include "raft/codec.h"

namespace rpstore::replication {
namespace {

constexpr std::size_t kMaxBatchAttachmentBytes = std::size_t{1} << 20;
constexpr int kMaxBatchMessages = 256;
constexpr std::int64_t kSenderAddressTicks = ToTicks(std::chrono::seconds(1));
constexpr std::int64_t kIdlePeerTicks = ToTicks(std::chrono::seconds(60));

// The frame checksum does not cover attachments.
std::uint64_t ComputePayloadChecksum(const raft::Message& message) {
  std::uint64_t checksum = 0;
  for (const raft::Entry& entry : message.entries) {
    checksum = ComputeChecksum(entry.payload.view(), checksum);
  }
  return checksum;
}

}  // namespace

void PeerBatcher::RecordSenderAddress(NodeId node, const std::string& address) {
  PeerQueue& queue = GetQueue(node);
  queue.peer.address = address;
  queue.address_expiry_tick = tick_count_ + kSenderAddressTicks;
}

void PeerBatcher::SuggestAddress(const Peer& peer) {
  PeerQueue& queue = GetQueue(peer.id);
  if (queue.peer.address.empty()) queue.peer.address = peer.address;
}

void PeerBatcher::AddRaftMessage(GroupId group, const raft::Message& message,
                                 SenderState sender_state) {
  PeerQueue& queue = PrepareQueue(message.to);
  wire::GroupRaftMessage& encoded = *queue.batch.add_raft_messages();
  encoded.set_group(ToInteger(group));
  encoded.set_apply_lagging(sender_state.apply_lagging);
  encoded.set_recreated(sender_state.recreated);
  encoded.set_has_slow_syncs(sender_state.has_slow_syncs);
  encoded.set_impaired(sender_state.impaired);
  encoded.set_fetched_bytes(sender_state.fetched_bytes);
  encoded.set_payload_checksum(ComputePayloadChecksum(message));
  raft::EncodeMessage(message, *encoded.mutable_message(), queue.attachment);
  for (const raft::Entry& entry : message.entries) queue.attachment_bytes += entry.payload.size();
}

wire::GroupControlMessage& PeerBatcher::AddControlMessage(GroupId group, NodeId recipient) {
  wire::GroupControlMessage& message = *PrepareQueue(recipient).batch.add_control_messages();
  message.set_group(ToInteger(group));
  return message;
}

void PeerBatcher::Flush() {
  for (PeerQueue* queue : pending_queues_) SendBatch(*queue);
  pending_queues_.clear();
}

void PeerBatcher::Tick(std::int64_t tick_count) {
  if (std::exchange(tick_count_, tick_count) / kIdlePeerTicks == tick_count / kIdlePeerTicks)
    return;
  std::erase_if(queues_, [this](const auto& entry) {
    return tick_count_ - entry.second.last_used_tick >= kIdlePeerTicks;
  });
}

PeerBatcher::PeerQueue& PeerBatcher::GetQueue(NodeId node) {
  PeerQueue& queue = queues_[node];
  queue.peer.id = node;
  queue.last_used_tick = tick_count_;
  return queue;
}

// Returns the queue of `node`, with room for one more message and registered for the next Flush.
PeerBatcher::PeerQueue& PeerBatcher::PrepareQueue(NodeId node) {
  PeerQueue& queue = GetQueue(node);
  if (queue.GetMessageCount() == 0) {
    pending_queues_.push_back(&queue);
  } else if (queue.GetMessageCount() >= kMaxBatchMessages ||
             queue.attachment_bytes >= kMaxBatchAttachmentBytes) {
    SendBatch(queue);
  }
  return queue;
}

void PeerBatcher::SendBatch(PeerQueue& queue) {
  if (tick_count_ >= queue.address_expiry_tick && options_.find_peer) {
    if (const Peer* peer = options_.find_peer(queue.peer.id)) queue.peer.address = peer->address;
  }
  if (!queue.peer.address.empty()) {
    queue.batch.set_sender_address(options_.self.address);
    transport_.Send(queue.peer, MessageType::kGroupBatch, queue.batch,
                    {.attachment = queue.attachment});
  }
  queue.batch.Clear();
  queue.attachment.clear();
  queue.attachment_bytes = 0;
}

Result<raft::Message> DecodeRaftMessage(const wire::GroupRaftMessage& encoded,
                                        std::string_view& attachment) {
  Result<raft::Message> message = raft::DecodeMessage(encoded.message(), attachment);
  if (message && ComputePayloadChecksum(*message) != encoded.payload_checksum()) {
    return MakeError(StatusCode::kCorruption, "the entries of a Raft message fail their checksum");
  }
  return message;
}

}  // namespace rpstore::replication
