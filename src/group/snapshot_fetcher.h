#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "group/group_directory.h"
#include "group/host_context.h"

namespace rpstore::replication {

// Copies another member's checkpoint into a new state directory. If the source has checkpointed
// again meanwhile, a further round fetches only the new files, so however long the first round
// took, the result is recent enough for the source's log to continue from it.
class SnapshotFetcher {
 public:
  // `done` receives a replica without entries or a vote, whose files are synced. It never runs
  // inline, and may destroy the fetcher. Unless it succeeded, destruction removes the files.
  SnapshotFetcher(HostContext& context, GroupDirectory& directory, Peer source,
                  wire::OpenSnapshotRequest request, Callback<Result<StoredReplica>> done);
  ~SnapshotFetcher();

  NodeId source() const { return source_.id; }
  // Returns whether the source has accepted a request for its snapshot.
  bool HasOpenedSnapshot() const { return round_count_ > 0; }
  // Returns whether the source has left a call unanswered for a second.
  bool is_source_silent() const;
  // The bytes that were stored so far.
  std::uint64_t fetched_bytes() const { return fetched_bytes_; }
  // Returns whether the fetch failed in writing or verifying its own files.
  bool has_local_error() const { return has_local_error_; }

 private:
  using Step = void (SnapshotFetcher::*)();
  using ReplyHandler = Status (SnapshotFetcher::*)(const Incoming&);

  void OpenSnapshot();
  Status HandleOpenReply(const Incoming& reply);
  void RequestChunk();
  Status HandleChunk(const Incoming& reply);
  void HandleChunkWritten(const Status& status, std::uint64_t size_bytes, bool is_last);
  void FetchManifest();
  Status HandleManifestChunk(const Incoming& reply);
  void SyncFiles();
  wire::ReadSnapshotRequest MakeReadRequest(const std::string& file_name,
                                            std::uint64_t offset) const;
  // Calls the source, and repeats `retry` after a lost reply or while the source is busy.
  void CallSource(MessageType type, const MessageBody& body, Step retry, ReplyHandler handler);
  void FinishLocalWork(const Status& status);
  void Finish(const Status& status);

  HostContext& context_;
  GroupDirectory& directory_;
  const Peer source_;
  const wire::OpenSnapshotRequest request_;
  Callback<Result<StoredReplica>> done_;
  StoredReplica result_;
  wire::OpenSnapshotReply snapshot_;
  std::set<std::string> fetched_files_;
  std::vector<std::string> missing_files_;  // The last one is being fetched.
  std::uint64_t file_offset_ = 0;
  std::uint64_t fetched_bytes_ = 0;
  int round_count_ = 0;
  bool succeeded_ = false;
  bool has_local_error_ = false;
  std::optional<TimePoint> unanswered_since_;
  std::int64_t progress_tick_;
  std::unique_ptr<Timer> retry_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
