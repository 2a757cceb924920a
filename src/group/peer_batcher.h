#pragma once

#include <map>
#include <string>
#include <vector>

#include "group/group.pb.h"
#include "group/group_host.h"
#include "raft/message.h"

namespace rpstore::replication {

// What accompanies each Raft message. See wire::GroupRaftMessage.
struct SenderState {
  bool apply_lagging = false;
  bool recreated = false;
  bool impaired = false;
  std::uint64_t fetched_bytes = 0;
  bool has_slow_syncs = false;
};

// Coalesces the messages of all of a node's groups into one frame per peer and loop iteration.
class PeerBatcher {
 public:
  PeerBatcher(Transport& transport, GroupHostOptions& options)
      : transport_(transport), options_(options) {}

  // Records the address that `node` just sent. For a second it overrides every other source.
  void RecordSenderAddress(NodeId node, const std::string& address);
  // Supplies the address to use if no other is known.
  void SuggestAddress(const Peer& peer);

  void AddRaftMessage(GroupId group, const raft::Message& message, SenderState sender_state);
  // The result is valid until the next call.
  wire::GroupControlMessage& AddControlMessage(GroupId group, NodeId recipient);
  void Flush();
  // Forgets idle peers.
  void Tick(std::int64_t tick_count);

 private:
  struct PeerQueue {
    Peer peer;
    std::int64_t address_expiry_tick = 0;
    std::int64_t last_used_tick = 0;
    wire::GroupBatch batch;
    std::vector<Slice> attachment;
    std::size_t attachment_bytes = 0;

    int GetMessageCount() const {
      return batch.raft_messages_size() + batch.control_messages_size();
    }
  };

  PeerQueue& GetQueue(NodeId node);
  PeerQueue& PrepareQueue(NodeId node);
  void SendBatch(PeerQueue& queue);

  Transport& transport_;
  GroupHostOptions& options_;
  std::map<NodeId, PeerQueue> queues_;
  std::vector<PeerQueue*> pending_queues_;
  std::int64_t tick_count_ = 0;
};

// Decodes the next Raft message of a batch and removes its payloads from `attachment`.
Result<raft::Message> DecodeRaftMessage(const wire::GroupRaftMessage& encoded,
                                        std::string_view& attachment);

}  // namespace rpstore::replication
