#include "group/snapshot_fetcher.h"

#include "base/checksum.h"
#include "base/error.h"
#include "group/wire_position.h"
#include "raft/codec.h"

namespace rpstore::replication {
namespace {

constexpr int kMaxRounds = 8;
constexpr Duration kMaxSourceSilence = std::chrono::seconds(1);
// A repeated call transfers its chunk again, which delays every chunk on a slow link or node.
constexpr Duration kCallTimeout = std::chrono::seconds(3);
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
constexpr std::int64_t kProgressTimeoutTicks = ToTicks(std::chrono::seconds(6));
// Bounds the dirty pages that one sync writes, and so its effect on the WAL's sync latency.
constexpr std::uint64_t kSyncIntervalBytes = std::uint64_t{4} << 20;

bool IsPlainFileName(const std::string& name) {
  return !name.empty() && name != "." && name != ".." && name.find('/') == std::string::npos;
}

Status WriteChunk(FileSystem& file_system, const std::string& path, std::uint64_t offset,
                  std::string_view bytes, bool is_last) {
  if (offset == 0) RP_RETURN_IF_ERROR(file_system.CreateDirectories(GetParentDirectory(path)));
  const auto file =
      file_system.OpenFile(path, offset == 0 ? OpenMode::kCreateOrTruncate : OpenMode::kExisting);
  if (!file) return file.error();
  RP_RETURN_IF_ERROR((*file)->Write(offset, bytes));
  const bool ends_interval =
      (offset + bytes.size()) / kSyncIntervalBytes != offset / kSyncIntervalBytes;
  return is_last || ends_interval ? (*file)->Sync() : Status::Ok();
}

Status MakeMalformedReplyError() { return {StatusCode::kCorruption, "malformed snapshot reply"}; }

}  // namespace

SnapshotFetcher::SnapshotFetcher(HostContext& context, GroupDirectory& directory, Peer source,
                                 wire::OpenSnapshotRequest request,
                                 Callback<Result<StoredReplica>> done)
    : context_(context),
      directory_(directory),
      source_(std::move(source)),
      request_(std::move(request)),
      done_(std::move(done)),
      result_{.state_directory = directory.GenerateStateName()},
      progress_tick_(context.tick_count) {
  OpenSnapshot();
}

SnapshotFetcher::~SnapshotFetcher() {
  if (!succeeded_ && round_count_ > 0) directory_.RemoveState(result_.state_directory);
}

bool SnapshotFetcher::is_source_silent() const {
  return unanswered_since_ && context_.runtime.Now() - *unanswered_since_ >= kMaxSourceSilence;
}

void SnapshotFetcher::OpenSnapshot() {
  CallSource(MessageType::kOpenSnapshot, request_, &SnapshotFetcher::OpenSnapshot,
             &SnapshotFetcher::HandleOpenReply);
}

Status SnapshotFetcher::HandleOpenReply(const Incoming& reply) {
  const std::uint64_t previous_store_id = snapshot_.store_id();
  if (!reply.ParseBody(snapshot_)) return MakeMalformedReplyError();
  if (round_count_++ > 0 && snapshot_.store_id() != previous_store_id) {
    return {StatusCode::kUnavailable, "the source of the snapshot restarted"};
  }
  Result<raft::LogBase> base = raft::DecodeLogBase(snapshot_.base());
  if (!base) return base.error();
  result_.raft_state = {.hard_state = {.term = base->position.term}, .base = std::move(*base)};
  for (const std::uint64_t node : snapshot_.fenced()) {
    result_.raft_state.hard_state.fenced.push_back(NodeId{node});
    // The members' messages say which of the fences are final.
    result_.raft_state.hard_state.provisionally_fenced.push_back(NodeId{node});
  }
  result_.damaged |= snapshot_.damaged();
  result_.recreated = snapshot_.requester_had_replica();
  result_.founding |= snapshot_.founding();
  result_.manifest = snapshot_.manifest();
  result_.join_position = DecodePosition(snapshot_.join_position());

  for (const std::string& name : snapshot_.file_names()) {
    if (!IsPlainFileName(name)) return MakeMalformedReplyError();
    if (!fetched_files_.contains(name)) missing_files_.push_back(name);
  }
  if (missing_files_.empty()) {
    FetchManifest();
  } else {
    if (round_count_ > 1) context_.runtime.HitProbe("group.snapshot_extra_round");
    RequestChunk();
  }
  return Status::Ok();
}

wire::ReadSnapshotRequest SnapshotFetcher::MakeReadRequest(const std::string& file_name,
                                                           std::uint64_t offset) const {
  wire::ReadSnapshotRequest request;
  request.set_group(request_.group());
  request.set_store_id(snapshot_.store_id());
  request.set_file_name(file_name);
  request.set_offset(offset);
  request.set_fetched_bytes(fetched_bytes_);
  return request;
}

void SnapshotFetcher::RequestChunk() {
  CallSource(MessageType::kReadSnapshot, MakeReadRequest(missing_files_.back(), file_offset_),
             &SnapshotFetcher::RequestChunk, &SnapshotFetcher::HandleChunk);
}

Status SnapshotFetcher::HandleChunk(const Incoming& reply) {
  wire::ReadSnapshotReply chunk;
  const std::uint64_t size_bytes = reply.attachment.size();
  if (!reply.ParseBody(chunk) ||
      chunk.checksum() != ComputeChecksum(reply.attachment.view(), file_offset_)) {
    return MakeMalformedReplyError();
  }
  const bool is_last = file_offset_ + size_bytes >= chunk.file_bytes();
  if (size_bytes == 0 && !is_last) return MakeMalformedReplyError();
  context_.runtime.HitProbe("group.snapshot_chunk_received");
  directory_.EnqueueWork(
      [path = directory_.GetStatePath(result_.state_directory) + "/" + missing_files_.back(),
       verify = is_last && !snapshot_.damaged() ? context_.options.verify_state_file : nullptr,
       offset = file_offset_, bytes = reply.attachment, is_last](FileSystem& file_system) {
        RP_RETURN_IF_ERROR(WriteChunk(file_system, path, offset, bytes.view(), is_last));
        return verify != nullptr ? verify(file_system, path) : Status::Ok();
      },
      guard_.Wrap([this, size_bytes, is_last](const Status& status) {
        HandleChunkWritten(status, size_bytes, is_last);
      }));
  return Status::Ok();
}

void SnapshotFetcher::HandleChunkWritten(const Status& status, std::uint64_t size_bytes,
                                         bool is_last) {
  if (status.code() == StatusCode::kCorruption) {
    context_.runtime.HitProbe("group.snapshot_file_damaged");
    wire::ReadSnapshotRequest report = MakeReadRequest(missing_files_.back(), file_offset_);
    report.set_report_damage(true);
    context_.transport.Send(source_, MessageType::kReadSnapshot, report, {.lane = Lane::kBulk});
  }
  if (!status.ok()) return FinishLocalWork(status);
  progress_tick_ = context_.tick_count;
  fetched_bytes_ += size_bytes;
  file_offset_ += size_bytes;
  if (is_last) {
    fetched_files_.insert(std::move(missing_files_.back()));
    missing_files_.pop_back();
    file_offset_ = 0;
  }
  if (!missing_files_.empty()) return RequestChunk();
  if (round_count_ < kMaxRounds) return OpenSnapshot();
  FetchManifest();
}

// The manifest comes last, so that only that of the final round is transferred.
void SnapshotFetcher::FetchManifest() {
  if (result_.manifest.size() < snapshot_.manifest_bytes()) {
    return CallSource(MessageType::kReadSnapshot, MakeReadRequest("", result_.manifest.size()),
                      &SnapshotFetcher::FetchManifest, &SnapshotFetcher::HandleManifestChunk);
  }
  // A delayed duplicate of an earlier request may have moved the session to a newer checkpoint.
  if (ComputeChecksum(result_.manifest) != snapshot_.manifest_checksum()) {
    return Finish({StatusCode::kUnavailable, "the manifest changed during its transfer"});
  }
  SyncFiles();
}

Status SnapshotFetcher::HandleManifestChunk(const Incoming& reply) {
  if (reply.attachment.empty()) return MakeMalformedReplyError();
  progress_tick_ = context_.tick_count;
  fetched_bytes_ += reply.attachment.size();
  result_.manifest.append(reply.attachment.view());
  FetchManifest();
  return Status::Ok();
}

void SnapshotFetcher::SyncFiles() {
  for (const std::string& name : snapshot_.file_names()) fetched_files_.erase(name);
  directory_.EnqueueWork(
      [path = directory_.GetStatePath(result_.state_directory),
       obsolete_files = std::move(fetched_files_)](FileSystem& file_system) {
        RP_RETURN_IF_ERROR(file_system.CreateDirectories(path));
        for (const std::string& name : obsolete_files) {
          RP_RETURN_IF_ERROR(file_system.Remove(fmt::format("{}/{}", path, name)));
        }
        return file_system.SyncDirectory(path);
      },
      guard_.Wrap([this](const Status& status) { FinishLocalWork(status); }));
}

void SnapshotFetcher::CallSource(MessageType type, const MessageBody& body, Step retry,
                                 ReplyHandler handler) {
  auto on_reply = [this, retry, handler](Result<Incoming> reply) {
    if (reply || reply.error().code() != StatusCode::kOutcomeUnknown) unanswered_since_.reset();
    if (reply) {
      if (const Status status = (this->*handler)(*reply); !status.ok()) Finish(status);
      return;
    }
    const StatusCode code = reply.error().code();
    const bool is_transient = code == StatusCode::kOverloaded ||
                              (code == StatusCode::kOutcomeUnknown && round_count_ > 0);
    if (!is_transient || context_.tick_count - progress_tick_ >= kProgressTimeoutTicks) {
      return Finish(reply.error());
    }
    retry_timer_ = context_.runtime.Schedule(kRetryDelay, [this, retry] { (this->*retry)(); });
  };
  if (!unanswered_since_) unanswered_since_ = context_.runtime.Now();
  context_.transport.Call(source_, type, body, {.lane = Lane::kBulk},
                          HasOpenedSnapshot() ? kCallTimeout : kMaxSourceSilence,
                          guard_.Wrap(std::move(on_reply)));
}

void SnapshotFetcher::FinishLocalWork(const Status& status) {
  has_local_error_ = !status.ok();
  if (status.ok() && !snapshot_.damaged() && !snapshot_.file_names().empty()) {
    context_.disk_health.OnSnapshotStored();
  }
  Finish(status);
}

void SnapshotFetcher::Finish(const Status& status) {
  succeeded_ = status.ok();
  Callback<Result<StoredReplica>> done = std::move(done_);
  if (!status.ok()) return done(MakeError(status.AddContext(source_.address)));
  done(std::move(result_));
}

}  // namespace rpstore::replication
