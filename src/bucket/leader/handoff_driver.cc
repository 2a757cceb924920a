#include "bucket/leader/handoff_driver.h"

#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "base/error.h"
#include "base/planted_bug.h"
#include "bucket/state/block_mutation.h"
#include "bucket/state/change_history.h"
#include "bucket/state/snapshot_chunk.h"
#include "bucket/state/state_codec.h"
#include "bucket/state/stored_regions.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

using std::chrono::milliseconds;

// A chunk is one entry in the target's log, and delays the target's own writes accordingly.
constexpr std::size_t kChunkBytes = std::size_t{512} << 10;
// Reading, verifying and copying a full chunk occupies the source's event loop for 2 to 4 ms, and
// the group's scans wait meanwhile. So a snapshot goes in smaller ones, unless a delta is piling
// up.
constexpr std::size_t kSmallChunkBytes = kChunkBytes / 4;
// The range is frozen once the delta is this small, or has stopped shrinking.
constexpr std::size_t kMaxFrozenDeltaBytes = std::size_t{16} << 10;
constexpr std::size_t kMaxCatchUpChunks = 128;
constexpr std::size_t kMaxDeltaBytes = std::size_t{64} << 20;
constexpr std::size_t kMaxRemovalBytes = std::size_t{256} << 10;
constexpr Duration kCallTimeout = milliseconds(3000);
// Bounds the time for which an unresponsive target holds writes, beyond two usual round trips.
constexpr Duration kFreezeTimeout = milliseconds(500);
// The same for a slow target with a large delta. It is below the default timeout of a write.
constexpr Duration kMaxFrozenDeltaTime = milliseconds(2000);
constexpr Duration kRetryDelay = milliseconds(50);

}  // namespace

HandoffDriver::HandoffDriver(LeaderContext& context, AttemptNumber attempt,
                             Callback<Status> on_decided, Task on_finished)
    : context_(context),
      attempt_(attempt),
      on_decided_(std::move(on_decided)),
      on_finished_(std::move(on_finished)),
      region_(GetHandoff().region),
      target_(GetHandoff().target) {}

HandoffDriver::~HandoffDriver() {
  if (!on_decided_) return;
  context_.host.DeferCallback(
      std::move(on_decided_),
      Status(StatusCode::kOutcomeUnknown, "the source's leader changed during the handoff"));
}

void HandoffDriver::StartTransfer() {
  unsent_range_ = region_.range;
  checksum_ = ComputeRegionChecksum(region_);
  snapshot_ = PinRegion(context_.state, region_);
  recording_ = !IsBugPlanted("handoff_skips_delta");
  ReadSnapshotChunk();
}

void HandoffDriver::RecordMutation(const MutationView& mutation) {
  const bool has_one_key = mutation.kind != wire::Mutation::ERASE_RANGE && !mutation.HasBlocks();
  if (!recording_ || (has_one_key && !region_.slots.Contains(mutation.key))) return;
  if (delta_bytes_ > kMaxDeltaBytes) {
    // The delta is incomplete from here on, so no step in progress may continue.
    recording_ = false;
    guard_.CancelAll();
    context_.host.DeferCallback(guard_.Wrap([this](const Status& cause) { Abort(cause); }),
                                Status(StatusCode::kOverloaded, "writes outpace the handoff"));
    return;
  }
  if (delta_chunks_.empty() || delta_chunks_.back().size() >= kChunkBytes) {
    delta_chunks_.emplace_back();
  }
  std::string& chunk = delta_chunks_.back();
  delta_bytes_ -= chunk.size();
  MutationView stamped_mutation = mutation;
  stamped_mutation.sequence = context_.state.store->GetCommitTime();
  AppendMutation(chunk, stamped_mutation);
  delta_bytes_ += chunk.size();
}

void HandoffDriver::RecordBlocks(const MutationView& mutation) {
  if (!recording_) return;
  VisitClippedMutations(mutation, region_.range,
                        [this](const MutationView& part) { RecordMutation(part); });
}

void HandoffDriver::ReadSnapshotChunk() {
  if (unsent_range_.empty()) {
    snapshot_.reset();
    return SendDeduplication();
  }
  const std::shared_ptr<RangeSnapshot> snapshot = snapshot_;
  snapshot->Read(KeyRange(unsent_range_),
                 {.max_bytes = delta_bytes_ > kChunkBytes ? kChunkBytes : kSmallChunkBytes,
                  .is_for_storage = true,
                  .includes_commit_times = true},
                 guard_.Wrap([this](const Result<ReadResult>& read) {
                   read ? SendSnapshotChunk(*read) : Abort(read.error());
                 }));
}

void HandoffDriver::SendSnapshotChunk(const ReadResult& read) {
  wire::HandoffChunk chunk;
  wire::HandoffChunk::Snapshot& snapshot = *chunk.mutable_snapshot();
  ToWire(read.covered, *snapshot.mutable_covered());
  Result<std::string> payload = EncodeSnapshotRuns(read.runs, snapshot);
  if (!payload) {
    context_.host.runtime.HitProbe("handoff.corrupt_block");
    context_.state.store->ScrubRange(read.covered);
    return Abort(payload.error());
  }
  snapshot.set_needs_filters(delta_bytes_ > kMaxFrozenDeltaBytes && chunk_count_ > 0);
  unsent_range_.low = read.covered.high;
  SendChunk(std::move(chunk), std::move(*payload), &HandoffDriver::ReadSnapshotChunk);
  context_.host.runtime.HitProbe("handoff.snapshot_chunk_sent");
}

// A hot range has thousands of clients, of which few write again before the freeze.
void HandoffDriver::SendDeduplication() {
  wire::HandoffChunk chunk;
  chunk.set_deduplication(ExportDeduplication());
  if (chunk.deduplication().size() <= kMaxFrozenDeltaBytes) return CatchUp();
  sent_deduplication_version_ = context_.state.deduplication.version();
  SendChunk(std::move(chunk), TakeDeltaChunk(), &HandoffDriver::CatchUp);
  context_.host.runtime.HitProbe("handoff.deduplication_sent");
}

void HandoffDriver::CatchUp() {
  // Once one chunk holds the whole delta, the next is what arrives in one round trip.
  const bool is_shrinking =
      delta_bytes_ <
      (delta_chunks_.size() > 1 ? previous_delta_bytes_ : previous_delta_bytes_ / 4 * 3);
  if (delta_bytes_ > kMaxFrozenDeltaBytes && is_shrinking &&
      catch_up_chunk_count_++ < kMaxCatchUpChunks) {
    previous_delta_bytes_ = delta_bytes_;
    context_.host.runtime.HitProbe("handoff.catch_up_sent");
    return SendChunk({}, TakeDeltaChunk(), &HandoffDriver::CatchUp);
  }
  wire::BucketCommand command;
  command.set_freeze_attempt(attempt_);
  context_.proposer.Propose(command, ContinueWith(&HandoffDriver::SendFrozenState));
  context_.host.runtime.HitProbe("handoff.freeze_proposed");
}

void HandoffDriver::SendFrozenState() {
  if (!frozen_at_) frozen_at_ = context_.host.runtime.Now();
  if (delta_chunks_.size() > 1) {
    if (context_.host.runtime.Now() - *frozen_at_ > kMaxFrozenDeltaTime)
      return Abort(
          {StatusCode::kOverloaded, "the target takes the frozen range's delta too slowly"});
    return SendChunk({}, TakeDeltaChunk(), &HandoffDriver::SendFrozenState);
  }
  const OutgoingHandoff& handoff = GetHandoff();
  wire::HandoffChunk chunk;
  EncodeBuckets(handoff.buckets, *chunk.mutable_preparation()->mutable_buckets());
  chunk.mutable_preparation()->set_deduplication(ExportDeduplication());
  EncodeRemovals(ListRemovals(context_.state, region_.range, /*min_time=*/0, kMaxRemovalBytes),
                 *chunk.mutable_preparation()->mutable_removals());
  if (delta_bytes_ != 0) context_.host.runtime.HitProbe("handoff.delta_sent");
  SendChunk(std::move(chunk), TakeDeltaChunk(), &HandoffDriver::Commit);
  context_.host.runtime.HitProbe("handoff.preparation_sent");
}

void HandoffDriver::Commit() {
  wire::BucketCommand command;
  command.set_commit_attempt(attempt_);
  context_.proposer.Propose(command, ContinueWith(&HandoffDriver::DeliverDecision));
  context_.host.runtime.HitProbe("handoff.commit_proposed");
}

void HandoffDriver::Abort(const Status& cause) {
  if (abort_cause_.ok()) abort_cause_ = cause.AddContext("handoff aborted");
  recording_ = false;
  delta_chunks_.clear();
  snapshot_.reset();
  call_.reset();
  if (GetHandoff().IsDecided()) return DeliverDecision();
  wire::BucketCommand command;
  command.set_abort_attempt(attempt_);
  context_.proposer.Propose(command, guard_.Wrap([this](const Status& status) {
    if (!status.ok()) return RetryLater([this] { Abort(abort_cause_); });
    context_.host.metrics.aborted_handoffs.Increment();
    spdlog::debug("group {:016x}, {}: {}", ToInteger(context_.state.group), region_.ToString(),
                  abort_cause_.ToString());
    DeliverDecision();
  }));
}

void HandoffDriver::DeliverDecision() {
  HostContext& host = context_.host;
  RP_CHECK(GetHandoff().IsDecided());
  const bool committed = GetHandoff().phase == OutgoingHandoff::Phase::kCommitted;
  if (on_decided_) {
    if (frozen_at_) host.ObserveTimeSince(host.metrics.freeze_duration, *frozen_at_);
    host.DeferCallback(std::exchange(on_decided_, nullptr),
                       committed ? Status::Ok() : abort_cause_);
  }
  // A group retires only with no handoff open, and accepts no offer afterwards.
  if (host.membership.IsGroupRetired(target_.group, raft::GetRouteGeneration(target_.version))) {
    host.runtime.HitProbe("handoff.target_retired");
    return Finish();
  }
  if (is_target_lost_) {
    host.runtime.HitProbe("handoff.target_lost");
    return committed ? WithholdCopy() : Finish();
  }
  wire::BucketCommand command;
  wire::HandoffDecision& decision = *command.mutable_decision();
  FillId(*decision.mutable_id());
  decision.set_committed(committed);
  decision.set_commit_time(GetHandoff().commit_time);
  decision.set_untracked_time(GetHandoff().untracked_time);
  const std::vector<CommitTime>& gaps = GetHandoff().clock_gaps.bounds();
  decision.mutable_clock_gaps()->Add(gaps.begin(), gaps.end());
  decision.set_past_cutoff_us(context_.state.past_cutoff_us);
  command.set_history_age_ms(context_.GetHistoryAgeMs());
  *decision.mutable_retention() = EncodeRetention(GetHandoff().retention);
  CallTarget(std::move(command), {}, kCallTimeout, [this](const Status& status) {
    if (status.code() == StatusCode::kNotFound) return WithholdCopy();
    status.ok() ? Finish() : RetryLater([this] { DeliverDecision(); });
  });
  host.runtime.HitProbe("handoff.decision_sent");
}

void HandoffDriver::WithholdCopy() {
  wire::BucketCommand command;
  command.set_withhold_attempt(attempt_);
  context_.proposer.Propose(command, ContinueWith(&HandoffDriver::DeliverDecision));
}

void HandoffDriver::Finish() {
  wire::BucketCommand command;
  command.set_finish_attempt(attempt_);
  context_.proposer.Propose(command, guard_.Wrap([this](const Status& status) {
    status.ok() ? std::exchange(on_finished_, nullptr)() : RetryLater([this] { Finish(); });
  }));
  context_.host.runtime.HitProbe("handoff.finish_proposed");
}

std::string HandoffDriver::ExportDeduplication() const {
  WriterFilter writers = WriterFilter::CreateEmpty();
  for (const OwnedBucket& bucket : context_.state.buckets.GetOverlapping(region_.range)) {
    if (!IsBugPlanted("handoff_drops_deduplication")) writers.Merge(bucket.writers);
  }
  return context_.state.deduplication.Export(region_, writers, sent_deduplication_version_);
}

std::string HandoffDriver::TakeDeltaChunk() {
  if (delta_chunks_.empty()) return {};
  std::string chunk = std::move(delta_chunks_.front());
  delta_chunks_.pop_front();
  delta_bytes_ -= chunk.size();
  return chunk;
}

void HandoffDriver::SendChunk(wire::HandoffChunk chunk, std::string payload, Step next) {
  if (GetHandoff().IsDecided()) {
    return Abort({StatusCode::kUnavailable,
                  "the slots of the range, the retention setting or the cluster version changed"});
  }
  checksum_ = ComputeChecksum(payload, checksum_);
  FillId(*chunk.mutable_id());
  *chunk.mutable_retention() = EncodeRetention(context_.state.retention);
  if (chunk_count_ == 0) {
    ToWire(region_, *chunk.mutable_range());
    chunk.set_cluster_version(ToInteger(context_.state.cluster_version));
  }
  chunk.set_index(chunk_count_++);
  chunk.set_checksum(checksum_);
  chunk.set_has_commit_times(true);
  context_.host.metrics.handoff_bytes.Increment(
      static_cast<double>(chunk.ByteSizeLong() + payload.size()));
  wire::BucketCommand command;
  *command.mutable_chunk() = std::move(chunk);
  const Duration timeout = frozen_at_ ? kFreezeTimeout + 2 * chunk_latency_ : kCallTimeout;
  CallTarget(std::move(command), std::move(payload), std::min(timeout, kCallTimeout),
             guard_.Wrap([this, send_time = context_.host.runtime.Now(),
                          done = ContinueWith(next)](const Status& status) mutable {
               chunk_latency_ = context_.host.runtime.Now() - send_time;
               done(status);
             }));
}

Callback<Status> HandoffDriver::ContinueWith(Step next) {
  return guard_.Wrap(
      [this, next](const Status& status) { status.ok() ? (this->*next)() : Abort(status); });
}

void HandoffDriver::CallTarget(wire::BucketCommand command, std::string payload, Duration timeout,
                               Callback<Status> done) {
  wire::HandoffRequest request;
  request.set_target(ToInteger(target_.group));
  *request.mutable_command() = std::move(command);
  call_ = std::make_unique<GroupCall>(context_.host, target_, std::move(request),
                                      Slice(std::move(payload)), timeout, std::move(done));
}

void HandoffDriver::FillId(wire::HandoffId& id) const {
  id.set_source(ToInteger(context_.state.group));
  id.set_attempt(attempt_);
  const auto& outgoing = context_.state.outgoing;
  const auto oldest = std::find_if(outgoing.begin(), outgoing.end(), [&](const auto& entry) {
    return entry.second.target.group == target_.group;
  });
  id.set_settled_below(oldest->first);
}

void HandoffDriver::RetryLater(Task step) {
  retry_timer_ = context_.host.runtime.Schedule(kRetryDelay, std::move(step));
}

}  // namespace rpstore::bucket
