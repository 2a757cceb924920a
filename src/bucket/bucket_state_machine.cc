#include "bucket/bucket_state_machine.h"

#include <boost/range/adaptor/indirected.hpp>

#include "base/error.h"
#include "bucket/state/commands.h"
#include "bucket/state/recovery_commands.h"
#include "bucket/state/retention_commands.h"
#include "bucket/state/state_codec.h"
#include "bucket/state/stored_regions.h"
#include "routing/coverage_set.h"

namespace rpstore::bucket {
namespace {

constexpr std::size_t kMaxRetainedHashes = 4;

template <typename Buckets>
std::vector<BucketStats> MeasureBuckets(const Buckets& buckets, RecordStore& store, TimePoint now) {
  std::vector<BucketStats> stats;
  for (const OwnedBucket& bucket : buckets) {
    stats.push_back({bucket.descriptor, store.EstimateBytes(bucket.descriptor.range),
                     bucket.write_rate.GetRatePerSecond(now),
                     bucket.arrival_time ? now - *bucket.arrival_time : Duration::max(),
                     bucket.attempt != 0, bucket.read_rate.GetRatePerSecond(now),
                     bucket.split_time ? now - *bucket.split_time : Duration::max(),
                     bucket.sent_byte_rate.GetRatePerSecond(now)});
  }
  return stats;
}

// A source that aborts a handoff keeps its records, and sends its retention with the decision. The
// aborts of `repair` and of a recovered source lack that, and may discard the last copy.
bool IsStagedCopyAbandoned(const GroupState& state, const wire::BucketCommand& command) {
  const wire::HandoffDecision& decision = command.decision();
  return command.has_decision() && !decision.committed() && !decision.has_retention() &&
         state.incoming.contains({GroupId{decision.id().source()}, decision.id().attempt()});
}

}  // namespace

BucketStateMachine::BucketStateMachine(HostContext& host, StateMachineRegistry& registry,
                                       Replica& replica)
    : host_(host), registry_(registry), replica_(replica) {
  state_.group = replica.group();
  state_.history_start_time = host.runtime.Now();
}

BucketStateMachine::~BucketStateMachine() { registry_.RemoveOpened(*this); }

void BucketStateMachine::AdvanceClock(Callback<Result<CommitTime>> done) {
  if (!leader_) return done(MakeError(MakeNotLeaderStatus(state_.group)));
  leader_->clock_logger().AdvanceClock(std::move(done));
}

void BucketStateMachine::Open(const std::string& directory, const std::string& manifest,
                              Callback<Result<Checkpoint>> done) {
  const Result<std::string> store_manifest = DecodeState(manifest, state_);
  if (!store_manifest) return done(MakeError(store_manifest.error()));
  host_.storage.OpenStore(
      directory, *store_manifest,
      guard_.Wrap([this](const Status& cause) { replica_.ReportDamagedFile(cause); }),
      guard_.Wrap([this, manifest, done = std::move(done)](Result<OpenedStore> opened) mutable {
        if (!opened) return done(MakeError(opened.error()));
        state_.store = std::move(opened->store);
        state_.store->SetExpiryCutoff(state_.retention.GetCutoff());
        registry_.AddOpened(*this);
        opened->checkpoint.manifest = manifest;
        done(std::move(opened->checkpoint));
      }));
}

void BucketStateMachine::CreateCheckpoint(Callback<Result<Checkpoint>> done) {
  state_.store->CreateCheckpoint([encoded_state = EncodeState(state_),
                                  done = std::move(done)](Result<Checkpoint> checkpoint) mutable {
    if (checkpoint) {
      checkpoint->manifest =
          AppendStoreManifest(std::move(encoded_state), std::move(checkpoint->manifest));
    }
    done(std::move(checkpoint));
  });
}

// A checkpoint flushes the memtables, so a busy group keeps a minimum interval between two. So does
// one whose obsolete files outlasted the previous checkpoint, because a reader pins those.
bool BucketStateMachine::NeedsCheckpoint(Duration checkpoint_age) const {
  constexpr Duration kMinInterval = std::chrono::seconds(5);
  constexpr double kBusyWritesPerSecond = 500;
  const std::uint64_t obsolete_bytes = state_.store->GetObsoleteBytes();
  const std::uint64_t threshold_bytes = state_.store->GetDiskBytes() / 20;
  if (checkpoint_age >= kMinInterval) return obsolete_bytes > threshold_bytes;
  return obsolete_bytes > obsolete_bytes_after_checkpoint_ + threshold_bytes &&
         GetWritesPerSecond() < kBusyWritesPerSecond;
}

void BucketStateMachine::OnCheckpointReplaced() {
  state_.store->DeleteUnreferencedFiles();
  obsolete_bytes_after_checkpoint_ = state_.store->GetObsoleteBytes();
}

std::vector<KeyRange> BucketStateMachine::ListStoredRanges() const {
  CoverageSet ranges;
  for (const KeyRegion& region : ListCompleteRegions(state_)) ranges.Add(region.range);
  return ranges.ListCovered(KeyRange::All());
}

StateMachine::ApplyResult BucketStateMachine::Apply(LogPosition position, const Slice& command) {
  host_.disk_space.AddWrittenBytes(command.size());
  state_.store->SetCommitTime(state_.commit_time);
  return IsWriteEntry(command) ? ApplyWrites(position, command)
                               : ApplyControlCommand(position, command);
}

StateMachine::ApplyResult BucketStateMachine::ApplyWrites(LogPosition position,
                                                          const Slice& entry) {
  apply_time_ = host_.runtime.Now();
  if (!write_applier_.ApplyEntry(entry)) {
    host_.metrics.suspensions.Increment();
    return ApplyResult::kSuspended;
  }
  if (leader_) leader_->writes().OnEntryApplied(position, entry, write_applier_.outcomes());
  return ApplyResult::kApplied;
}

StateMachine::ApplyResult BucketStateMachine::ApplyControlCommand(LogPosition position,
                                                                  const Slice& entry) {
  wire::BucketCommand command;
  const Result<Slice> payload = DecodeCommand(entry, command);
  if (!payload) {
    // Skipping the entry would make this replica diverge from those that know it.
    host_.runtime.StopProcess(payload.error());
    return ApplyResult::kSuspended;
  }
  ApplyContext context{host_.runtime, state_};
  // One copy has the records of all buckets that a repair releases.
  if (command.has_repair_id()) has_repair_copy_ = false;
  if ((command.has_release() && !std::exchange(has_repair_copy_, true)) ||
      IsStagedCopyAbandoned(state_, command)) {
    replica_.RetainAppliedState(CopyReason::kSuperseded);
  }
  const bool has_expirable_records = (command.has_retention() || command.has_checked_retention()) &&
                                     state_.store->EstimateBytes(KeyRange::All()) > 0;
  const RetentionState previous_retention = state_.retention;
  Status result = ApplyCommand(context, command, *payload);
  if (has_expirable_records && IsCutoffJump(previous_retention, state_.retention)) {
    replica_.RetainAppliedState(CopyReason::kCutoff);
  }
  if (command.has_hash_id()) {
    if (hashers_.size() == kMaxRetainedHashes) hashers_.pop_front();
    hashers_.emplace_back(command.hash_id(), std::make_unique<StateHasher>(host_.runtime, state_));
  }
  // Listeners learn of a new owner before any held request is redirected to it.
  if (context.event) {
    context.event->is_leader = leader_ != nullptr;
    if (context.event->kind == BucketEvent::Kind::kSplit)
      host_.bucket_memory.AddBuckets(1, context.event->buckets.back().range.low.size());
    if (leader_) leader_->OnBucketsChanged(*context.event);
    registry_.PublishEvent(std::move(*context.event));
  }
  if (leader_) leader_->proposer().OnCommandApplied(position, std::move(result));
  if (command.has_decision()) read_gate_.OnHandoffDecided();
  if (leader_ &&
      (command.has_decision() || command.has_commit_attempt() || command.has_abort_attempt())) {
    leader_->writes().OnHandoffDecided();
  }
  return ApplyResult::kApplied;
}

void BucketStateMachine::ApplyForcedRecovery() {
  replica_.RetainAppliedState(CopyReason::kBase);
  ApplyContext context{host_.runtime, state_};
  bucket::ApplyForcedRecovery(context);
}

bool BucketStateMachine::IsAffecting(const Slice& command, std::span<const KeyRange> ranges) const {
  return IsEntryAffecting(command, ranges);
}

void BucketStateMachine::OnLeadershipChanged(bool is_leader) {
  leader_.reset();
  if (is_leader) leader_ = std::make_unique<Leader>(host_, replica_, state_);
}

void BucketStateMachine::OnRecordsChanged(OwnedBucket& bucket, const MutationView& mutation) {
  write_rate_.AddEvent(apply_time_);
  bucket.write_rate.AddEvent(apply_time_);
  state_.buckets.MarkActive(bucket);
  if (leader_) leader_->OnRecordsChanged(bucket, mutation);
}

void BucketStateMachine::OnBlocksStored(const MutationView& mutation,
                                        std::span<const ListedBlock> blocks) {
  host_.metrics.block_records.Increment(static_cast<double>(CountListRecords(blocks)));
  for (const ListedBlock& listed : blocks) {
    write_rate_.AddEvent(apply_time_, listed.header.entry_count);
    OwnedBucket& bucket = *state_.buckets.FindBucketAt(listed.header.first_key);
    bucket.write_rate.AddEvent(apply_time_, listed.header.entry_count);
    state_.buckets.MarkActive(bucket);
  }
  if (leader_) leader_->OnBlocksStored(mutation, blocks);
}

void BucketStateMachine::OnKeyLoaded(const Status& status) {
  if (status.ok()) return replica_.ResumeApply();
  host_.runtime.HitProbe("bucket.insert_read_failed");
  replica_.ReportCorruption(status);
}

const BucketDescriptor* BucketStateMachine::FindBucketAt(std::string_view key) const {
  const OwnedBucket* bucket = state_.buckets.FindBucketAt(key);
  return bucket == nullptr ? nullptr : &bucket->descriptor;
}

std::vector<BucketDescriptor> BucketStateMachine::ListBuckets(const KeyRange& range,
                                                              std::size_t max_count,
                                                              bool reverse) const {
  std::vector<BucketDescriptor> descriptors;
  auto buckets = state_.buckets.GetOverlapping(range);
  while (!buckets.empty() && descriptors.size() < max_count) {
    descriptors.push_back(reverse ? buckets.back().descriptor : buckets.front().descriptor);
    reverse ? buckets.drop_back() : buckets.drop_front();
  }
  return descriptors;
}

std::vector<BucketStats> BucketStateMachine::ListBucketStats(const KeyRange& range) const {
  return MeasureBuckets(state_.buckets.GetOverlapping(range), *state_.store, host_.runtime.Now());
}

std::vector<BucketStats> BucketStateMachine::ListSpreadBucketStats() const {
  const std::vector<const OwnedBucket*> buckets = state_.buckets.ListSpreadBuckets();
  return MeasureBuckets(boost::adaptors::indirect(buckets), *state_.store, host_.runtime.Now());
}

std::vector<BucketStats> BucketStateMachine::ListActiveBucketStats() const {
  const TimePoint now = host_.runtime.Now();
  const std::vector<const OwnedBucket*> buckets = state_.buckets.ListActiveBuckets(now);
  return MeasureBuckets(boost::adaptors::indirect(buckets), *state_.store, now);
}

void BucketStateMachine::RecordSentBytes(std::string_view key, std::uint64_t size_bytes) {
  const TimePoint now = host_.runtime.Now();
  sent_byte_rate_.AddEvent(now, static_cast<double>(size_bytes));
  if (OwnedBucket* bucket = state_.buckets.FindBucketAt(key)) {
    bucket->sent_byte_rate.AddEvent(now, static_cast<double>(size_bytes));
    state_.buckets.MarkActive(*bucket);
  }
}

std::vector<OpenHandoff> BucketStateMachine::ListOpenHandoffs() const {
  std::vector<OpenHandoff> handoffs;
  for (const auto& [attempt, handoff] : state_.outgoing) {
    handoffs.push_back({state_.group, attempt, handoff.region.range, /*prepared=*/false,
                        handoff.target.group, handoff.region.slots,
                        handoff.phase == OutgoingHandoff::Phase::kAborted});
  }
  for (const auto& [id, handoff] : state_.incoming) {
    handoffs.push_back({id.first, id.second, handoff.region.range, handoff.IsPrepared(), GroupId{},
                        handoff.region.slots});
  }
  return handoffs;
}

std::vector<SampledKey> BucketStateMachine::SampleRecentKeys() const {
  return leader_ ? leader_->key_sampler().ListKeys() : std::vector<SampledKey>();
}

double BucketStateMachine::GetWritesPerSecond() const {
  return write_rate_.GetRatePerSecond(host_.runtime.Now());
}

void BucketStateMachine::Write(const wire::WriteRequest& request,
                               Callback<wire::WriteReply&> done) {
  if (leader_) return leader_->writes().Write(request, std::move(done));
  wire::WriteReply reply;
  reply.mutable_codes()->Resize(request.mutations_size(), ToInteger(StatusCode::kNotLeader));
  reply.set_message(MakeNotLeaderStatus(state_.group).message());
  done(reply);
}

void BucketStateMachine::PinIntervals(std::vector<KeyRange> intervals,
                                      const BarrierOptions& options,
                                      Callback<Result<std::vector<PinnedInterval>>> done) {
  read_gate_.PinIntervals(std::move(intervals), options, std::move(done));
}

void BucketStateMachine::Propose(const wire::BucketCommand& command, Callback<Status> done) {
  if (!leader_) return done(MakeNotLeaderStatus(state_.group));
  leader_->proposer().Propose(command, std::move(done));
}

void BucketStateMachine::CreateFirstBucket(Callback<Status> done) {
  // Without a cutoff, the bucket would acknowledge expired keys and then erase them.
  if (leader_ && !state_.has_owned_keys && !leader_->retention_cutoff().EnsureSettingIsLogged()) {
    return done({StatusCode::kUnavailable, "the first group has not logged `retention` yet"});
  }
  wire::BucketCommand command;
  command.set_create_first_bucket(true);
  Propose(command, std::move(done));
}

void BucketStateMachine::SplitAt(std::string key, Callback<Status> done) {
  wire::BucketCommand command;
  command.mutable_split()->set_key(std::move(key));
  Propose(command, std::move(done));
  host_.runtime.HitProbe("bucket.split_proposed");
}

void BucketStateMachine::MergeAt(std::string key, Callback<Status> done) {
  wire::BucketCommand command;
  command.set_merge_at(std::move(key));
  Propose(command, std::move(done));
  host_.runtime.HitProbe("bucket.merge_proposed");
}

void BucketStateMachine::HandOff(KeyRange range, SlotMask slots, GroupRoute target,
                                 Callback<Status> done) {
  if (!leader_) return done(MakeNotLeaderStatus(state_.group));
  leader_->HandOff({std::move(range), slots}, target, std::move(done));
}

void BucketStateMachine::Retire(Callback<Status> done) {
  wire::BucketCommand command;
  command.set_retire(true);
  Propose(command, std::move(done));
}

void BucketStateMachine::ResolveOwnership(const wire::OwnershipResolution& resolution,
                                          CommitTime highest_clock, Callback<Status> done) {
  if (!leader_) return done(MakeNotLeaderStatus(state_.group));
  // The resolution lets the group serve, and the recovery may have suspended `retention`.
  leader_->retention_cutoff().LogDisabledRetention();
  wire::BucketCommand command;
  *command.mutable_resolution() = resolution;
  command.set_recovery_time(highest_clock);
  leader_->ProposeRecoveryStep(std::move(command), std::move(done));
}

void BucketStateMachine::RegisterRepair(std::uint64_t repair_id, Callback<Status> done) {
  if (leader_) {
    leader_->set_repair_id(repair_id);
    leader_->clock_logger().SampleMemberClocks();
  }
  wire::BucketCommand command;
  command.set_repair_id(repair_id);
  Propose(command, std::move(done));
}

void BucketStateMachine::StartHash(std::uint64_t hash_id, Callback<Status> done) {
  wire::BucketCommand command;
  command.set_hash_id(hash_id);
  Propose(command, std::move(done));
}

std::optional<Result<std::uint64_t>> BucketStateMachine::GetHash(std::uint64_t hash_id) const {
  for (const auto& [id, hasher] : hashers_) {
    if (id == hash_id) return hasher->result();
  }
  return std::nullopt;
}

bool BucketStateMachine::IsHashStarted(std::uint64_t hash_id) const {
  return std::any_of(hashers_.begin(), hashers_.end(),
                     [hash_id](const auto& entry) { return entry.first == hash_id; });
}

}  // namespace rpstore::bucket
