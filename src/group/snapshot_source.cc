#include "group/snapshot_source.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "raft/codec.h"
#include "storage/read_failure.h"

namespace rpstore::replication {
namespace {

constexpr std::int64_t kSessionTimeoutTicks = ToTicks(std::chrono::seconds(10));
constexpr std::uint64_t kMaxChunkBytes = std::uint64_t{1} << 20;
constexpr std::uint64_t kMinChunksPerSecond = 32;
constexpr std::size_t kManifestChunkBytes = std::size_t{64} << 10;

struct Chunk {
  Slice bytes;
  wire::ReadSnapshotReply reply;
};

Result<Chunk> ReadFileChunk(FileSystem& file_system, const std::string& path, std::uint64_t offset,
                            std::uint64_t max_bytes) {
  const auto file = file_system.OpenFile(path, OpenMode::kExisting);
  if (!file && file.error().code() == StatusCode::kNotFound) {
    return MakeError(ToUnreadableDataStatus(file.error()));
  }
  if (!file) return MakeError(file.error());
  const auto file_bytes = (*file)->GetSize();
  if (!file_bytes) return MakeError(file_bytes.error());
  offset = std::min(offset, *file_bytes);
  auto bytes = (*file)->Read(offset, std::min(max_bytes, *file_bytes - offset));
  if (!bytes) return MakeError(ToUnreadableDataStatus(bytes.error()));
  Chunk chunk{std::move(*bytes)};
  chunk.reply.set_file_bytes(*file_bytes);
  chunk.reply.set_checksum(ComputeChecksum(chunk.bytes.view(), offset));
  return chunk;
}

}  // namespace

wire::OpenSnapshotReply SnapshotSource::OpenSession(NodeId requester) {
  const Checkpoint& checkpoint = checkpointer_.checkpoint();
  sessions_[requester] = {checkpoint, checkpointer_.base().position.index, context_.tick_count};
  wire::OpenSnapshotReply reply;
  reply.set_store_id(store_id_);
  *reply.mutable_base() = raft::EncodeLogBase(checkpointer_.base());
  reply.set_manifest(checkpoint.manifest.substr(0, kManifestChunkBytes));
  reply.set_manifest_bytes(checkpoint.manifest.size());
  reply.set_manifest_checksum(ComputeChecksum(checkpoint.manifest));
  for (const std::string& name : checkpoint.file_names) reply.add_file_names(name);
  context_.runtime.HitProbe("group.snapshot_opened");
  return reply;
}

void SnapshotSource::ReadChunk(NodeId requester, const wire::ReadSnapshotRequest& request,
                               ReplyToken token, Callback<Status> on_damage) {
  const auto found = sessions_.find(requester);
  if (found == sessions_.end() || request.store_id() != store_id_ ||
      (!request.file_name().empty() &&
       !absl::c_linear_search(found->second.checkpoint.file_names, request.file_name()))) {
    return context_.transport.ReplyError(token, {StatusCode::kNotFound, "the snapshot expired"});
  }
  found->second.last_request_tick = context_.tick_count;
  if (request.file_name().empty()) {
    return SendManifestChunk(found->second.checkpoint.manifest, request.offset(), token);
  }
  std::string path = checkpointer_.GetStatePath() + "/" + request.file_name();
  if (request.report_damage()) return VerifyFile(std::move(path), std::move(on_damage));
  // A whole chunk is charged now, and SendChunk refunds the unused part.
  const TimePoint now = context_.runtime.Now();
  const TimePoint start_time = std::max(now, context_.next_snapshot_chunk_time);
  context_.next_snapshot_chunk_time = start_time + GetTransferTime(GetChunkBytes());
  found->second.rate_limit_timer = context_.runtime.Schedule(
      start_time - now, [this, path = std::move(path), offset = request.offset(), token,
                         on_damage = std::move(on_damage)]() mutable {
        SendChunk(std::move(path), offset, token, std::move(on_damage));
      });
}

// The requester's own disk may have damaged its copy.
void SnapshotSource::VerifyFile(std::string path, Callback<Status> on_damage) {
  const auto verify_file = context_.options.verify_state_file;
  if (verify_file == nullptr) return;
  RunOnWorker(
      context_.runtime, WorkClass::kBackground,
      [&file_system = context_.runtime.file_system(), verify_file, path = std::move(path)] {
        return verify_file(file_system, path);
      },
      guard_.Wrap([on_damage = std::move(on_damage)](const Status& status) mutable {
        if (status.code() == StatusCode::kCorruption) on_damage(status);
      }));
}

void SnapshotSource::SendManifestChunk(const std::string& manifest, std::uint64_t offset,
                                       ReplyToken token) {
  offset = std::min<std::uint64_t>(offset, manifest.size());
  const Slice bytes(manifest.substr(offset, kManifestChunkBytes));
  context_.transport.Reply(token, wire::ReadSnapshotReply(), {&bytes, 1});
}

void SnapshotSource::SendChunk(std::string path, std::uint64_t offset, ReplyToken token,
                               Callback<Status> on_damage) {
  RunOnWorker(
      context_.runtime, WorkClass::kBackground,
      [&file_system = context_.runtime.file_system(), path = std::move(path), offset,
       max_bytes = GetChunkBytes()] { return ReadFileChunk(file_system, path, offset, max_bytes); },
      guard_.Wrap([this, token, on_damage = std::move(on_damage)](Result<Chunk> chunk) mutable {
        if (!chunk) {
          context_.transport.ReplyError(token, chunk.error());
          if (chunk.error().code() == StatusCode::kCorruption) on_damage(chunk.error());
          return;
        }
        const std::uint64_t size_bytes = chunk->bytes.size();
        context_.next_snapshot_chunk_time -= GetTransferTime(GetChunkBytes() - size_bytes);
        context_.metrics.snapshot_sent_bytes.Increment(static_cast<double>(size_bytes));
        context_.transport.Reply(token, chunk->reply, {&chunk->bytes, 1});
      }));
}

void SnapshotSource::Reset() {
  guard_.CancelAll();
  sessions_.clear();
  store_id_ = context_.runtime.random()();
}

void SnapshotSource::Tick() {
  std::erase_if(sessions_, [this](const auto& entry) {
    return context_.tick_count - entry.second.last_request_tick >= kSessionTimeoutTicks;
  });
}

LogIndex SnapshotSource::GetOldestSessionIndex(LogIndex limit) const {
  for (const auto& entry : sessions_) limit = std::min(limit, entry.second.base_index);
  return limit;
}

std::uint64_t SnapshotSource::GetChunkBytes() const {
  const std::uint64_t rate = context_.options.limits.snapshot_bytes_per_second;
  return std::clamp<std::uint64_t>(rate / kMinChunksPerSecond, 1, kMaxChunkBytes);
}

Duration SnapshotSource::GetTransferTime(std::uint64_t size_bytes) const {
  return Duration(std::chrono::seconds(1)) * size_bytes /
         context_.options.limits.snapshot_bytes_per_second;
}

}  // namespace rpstore::replication
