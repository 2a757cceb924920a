#pragma once

#include <map>
#include <optional>

#include "group/checkpointer.h"

namespace rpstore::replication {

// Serves the files of a replica's checkpoint to the nodes that fetch it. See SnapshotFetcher.
class SnapshotSource {
 public:
  SnapshotSource(HostContext& context, const Checkpointer& checkpointer)
      : context_(context), checkpointer_(checkpointer), store_id_(context.runtime.random()()) {}

  // Pins the current checkpoint for `requester` and describes it.
  wire::OpenSnapshotReply OpenSession(NodeId requester);
  // Replies with one chunk of the manifest, or of a file within the node's rate limit. `on_damage`
  // runs if the file is unusable.
  void ReadChunk(NodeId requester, const wire::ReadSnapshotRequest& request, ReplyToken token,
                 Callback<Status> on_damage);
  // Ends every session, because the state machine was closed.
  void Reset();
  bool IsSending() const { return !sessions_.empty(); }
  // Ends the sessions that have been idle for ten seconds.
  void Tick();

  // Returns the lowest of `limit` and the indexes after which the requesters will need the log.
  LogIndex GetOldestSessionIndex(LogIndex limit) const;

 private:
  struct Session {
    Checkpoint checkpoint;
    LogIndex base_index{};
    std::int64_t last_request_tick = 0;
    std::unique_ptr<Timer> rate_limit_timer;
  };

  void VerifyFile(std::string path, Callback<Status> on_damage);
  void SendManifestChunk(const std::string& manifest, std::uint64_t offset, ReplyToken token);
  void SendChunk(std::string path, std::uint64_t offset, ReplyToken token,
                 Callback<Status> on_damage);
  std::uint64_t GetChunkBytes() const;
  Duration GetTransferTime(std::uint64_t size_bytes) const;

  HostContext& context_;
  const Checkpointer& checkpointer_;
  std::uint64_t store_id_;
  std::map<NodeId, Session> sessions_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
