#include "bucket/leader/leader.h"

#include <algorithm>

#include "base/error.h"
#include "bucket/state/source_commands.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

// A member that is down does not count: it is a failure, which the group tolerates and repairs.
bool IsFollowerDiskFull(const LeaderContext& context) {
  const Membership& membership = context.host.membership;
  const std::vector<Peer> members = context.replica.GetRoute().members;
  return std::any_of(members.begin(), members.end(), [&membership](const Peer& member) {
    const auto node = membership.nodes().find(member.id);
    return member.id != membership.self().peer.id && node != membership.nodes().end() &&
           node->second.up && node->second.load.disk_pressure == DiskPressure::kFull;
  });
}

// The last chunk of an attempt has the bounds of all its buckets, and must fit in a frame.
std::vector<KeyRegion> DivideIntoAttempts(const BucketTable& buckets, const KeyRegion& region) {
  constexpr std::size_t kMaxBucketsPerAttempt = 4096;
  std::vector<KeyRegion> parts;
  for (const KeyRegion& owned : buckets.ListOwnedRegions(region.range, region.slots)) {
    parts.push_back(owned);
    std::size_t bucket_count = 0;
    for (const OwnedBucket& bucket : buckets.GetOverlapping(owned.range)) {
      if (++bucket_count <= kMaxBucketsPerAttempt) continue;
      bucket_count = 1;
      parts.back().range.high = bucket.descriptor.range.low;
      parts.push_back({{bucket.descriptor.range.low, owned.range.high}, owned.slots});
    }
  }
  return parts;
}

}  // namespace

Leader::Leader(HostContext& host, Replica& replica, const GroupState& state)
    : context_{host, replica, state}, last_proposed_attempt_(state.last_attempt) {
  for (const auto& [attempt, handoff] : state.outgoing) {
    host.runtime.HitProbe(handoff.IsDecided() ? "handoff.decided_attempt_recovered"
                                              : "handoff.undecided_attempt_recovered");
    AddDriver(attempt, nullptr).Abort({StatusCode::kUnavailable, "the source's leader changed"});
  }
  context_.is_follower_disk_full = IsFollowerDiskFull(context_);
  version_logger_.LogVersion();
  splitter_.Tick();
  retention_cutoff_.ScheduleSettingProposal();
  if (state.NeedsConfirmation()) clock_logger_.SampleMemberClocks();
  // If all disks were reverted, the logged clock is below cursors that the group has issued.
  if (state.commit_time != 0) {
    writes_.PauseProposals();
    clock_logger_.RaiseClockToWallTime([this](const Status& status) {
      if (status.ok()) writes_.ResumeProposals();
    });
  }
}

void Leader::HandOff(const KeyRegion& region, const GroupRoute& target, Callback<Status> done) {
  const GroupState& state = context_.state;
  const std::vector<KeyRegion> parts = DivideIntoAttempts(state.buckets, region);
  Status status;
  if (parts.empty() || !state.buckets.IsOwned(region.range, SlotMask::None())) {
    status = MakeStatus(StatusCode::kMisdirected, "the group does not own {}", region.ToString());
  }
  for (const KeyRegion& part : parts) {
    if (status.ok()) status = ValidateBegin(state, part, target.group);
  }
  if (!status.ok()) return context_.host.DeferCallback(std::move(done), std::move(status));
  struct Progress {
    std::size_t undecided_count;
    Callback<Status> done;
    Status status;
  };
  const auto progress = std::make_shared<Progress>(Progress{parts.size(), std::move(done)});
  for (const KeyRegion& part : parts) {
    BeginAttempt(part, target, [progress](Status result) {
      if (progress->status.ok()) progress->status = std::move(result);
      if (--progress->undecided_count == 0) progress->done(progress->status);
    });
  }
}

void Leader::BeginAttempt(const KeyRegion& region, const GroupRoute& target,
                          Callback<Status> done) {
  const AttemptNumber attempt = ++last_proposed_attempt_;
  wire::BucketCommand command;
  command.mutable_begin()->set_attempt(attempt);
  ToWire(region, *command.mutable_begin()->mutable_range());
  ToWire(target, *command.mutable_begin()->mutable_target());
  proposer().Propose(command, [this, lifetime = std::weak_ptr(lifetime_), attempt,
                               done = std::move(done)](Status status) mutable {
    if (!status.ok()) return done(std::move(status));
    if (lifetime.expired()) return done({StatusCode::kNotLeader, "the source's leader changed"});
    AddDriver(attempt, std::move(done)).StartTransfer();
  });
  context_.host.runtime.HitProbe("handoff.begin_proposed");
}

HandoffDriver& Leader::AddDriver(AttemptNumber attempt, Callback<Status> on_decided) {
  Task remove_driver = [this, attempt] { drivers_.erase(attempt); };
  return drivers_
      .try_emplace(attempt, context_, attempt, std::move(on_decided), std::move(remove_driver))
      .first->second;
}

Status Leader::AbandonHandoff(AttemptNumber attempt) {
  const auto driver = drivers_.find(attempt);
  if (driver == drivers_.end()) {
    return MakeStatus(StatusCode::kNotFound, "attempt {} is not open", attempt);
  }
  driver->second.MarkTargetLost();
  return Status::Ok();
}

void Leader::ReceiveHandoffCommand(const wire::BucketCommand& command, const Slice& payload,
                                   bool is_repair, Callback<Status> done) {
  if (!command.has_chunk() && !command.has_decision() && !command.has_adopt() &&
      !command.has_release() && !command.has_mark_lost()) {
    return done({StatusCode::kInvalidArgument, "the command is not allowed in a handoff request"});
  }
  if (is_repair) return ProposeRecoveryStep(command, std::move(done));
  if (const ClusterVersion version{command.chunk().cluster_version()};
      version > context_.state.cluster_version && !version_logger_.IsSupportedByMembers(version)) {
    return done({StatusCode::kUnavailable, "a member of the target runs an earlier release"});
  }
  if (command.has_chunk() && !payload.empty()) {
    if (context_.IsAnyDiskFull()) {
      return done({StatusCode::kDiskFull, "the disk of a member of the target is nearly full"});
    }
    if (context_.host.storage.IsOverloaded()) {
      // Backpressure: unlike kOverloaded, this code makes the source retry.
      return done({StatusCode::kUnavailable, "the target's memtable flushes lag"});
    }
  }
  if (command.has_decision()) return ReceiveDecision(command, std::move(done));
  // The decision will need the samples, and holds the range's writes.
  if (context_.state.commit_time != 0) clock_logger_.SampleMemberClocks();
  proposer().Propose(command, std::move(done), payload.view());
  context_.host.runtime.HitProbe(command.chunk().has_preparation() ? "handoff.prepare_proposed"
                                                                   : "handoff.chunk_proposed");
}

void Leader::ReceiveDecision(const wire::BucketCommand& command, Callback<Status> done) {
  auto propose = [this, command, done = std::move(done)](const Status& status) mutable {
    if (!status.ok()) return done(status);
    proposer().Propose(command, std::move(done));
    context_.host.runtime.HitProbe("handoff.decision_proposed");
  };
  // After a reversion of either group, both clocks may be below a cursor of the target's keys.
  const bool has_clock = context_.state.commit_time != 0 || command.decision().commit_time() != 0;
  command.decision().committed() && has_clock
      ? clock_logger_.RaiseClockToWallTime(std::move(propose))
      : propose(Status::Ok());
}

void Leader::ProposeRecoveryStep(wire::BucketCommand command, Callback<Status> done) {
  command.set_recovery_time(clock_logger_.ComputeRecoveryTime(command.recovery_time()));
  proposer().Propose(command, std::move(done));
}

void Leader::OnRecordsChanged(OwnedBucket& bucket, const MutationView& mutation) {
  clock_logger_.RecordChange();
  if (bucket.attempt != 0) {
    // Without a driver, the snapshot is not pinned yet and will include the mutation.
    const auto driver = drivers_.find(bucket.attempt);
    if (driver != drivers_.end()) driver->second.RecordMutation(mutation);
  }
  if (mutation.IsStoring()) {
    key_sampler_.AddKey(mutation.key);
    splitter_.AddWrittenBytes(bucket, mutation.key.size() + mutation.value.size());
  }
}

void Leader::OnBlocksStored(const MutationView& mutation, std::span<const ListedBlock> blocks) {
  const BucketTable& buckets = context_.state.buckets;
  for (const ListedBlock& listed : blocks) {
    key_sampler_.AddKey(listed.header.first_key, listed.header.entry_count);
    // Too high a count for a bucket with a part of the block only brings its size check forward.
    for (OwnedBucket& bucket : buckets.GetOverlapping(GetListBounds({&listed, 1}))) {
      splitter_.AddWrittenBytes(bucket, listed.header.raw_bytes);
    }
  }
  // The buckets of an attempt are adjacent.
  AttemptNumber previous_attempt = 0;
  for (const OwnedBucket& bucket : buckets.GetOverlapping(GetListBounds(blocks))) {
    if (std::exchange(previous_attempt, bucket.attempt) == bucket.attempt) continue;
    const auto driver = drivers_.find(bucket.attempt);
    if (driver == drivers_.end()) continue;
    context_.host.runtime.HitProbe("handoff.blocks_in_delta");
    driver->second.RecordBlocks(mutation);
  }
}

void Leader::OnBucketsChanged(const BucketEvent& event) {
  BucketMetrics& metrics = context_.host.metrics;
  if (event.kind == BucketEvent::Kind::kHandedOff) return metrics.committed_handoffs.Increment();
  if (event.kind == BucketEvent::Kind::kSplit) metrics.splits.Increment();
  if (event.kind == BucketEvent::Kind::kMerged) metrics.merges.Increment();
  for (const BucketDescriptor& descriptor : event.buckets) {
    splitter_.QueueSizeCheck(*context_.state.buckets.FindBucketAt(descriptor.range.low));
  }
}

void Leader::Tick() {
  context_.is_follower_disk_full = IsFollowerDiskFull(context_);
  version_logger_.LogVersion();
  if (context_.state.NeedsConfirmation()) clock_logger_.SampleMemberClocks();
  key_sampler_.Tick();
  splitter_.Tick();
  floor_.Tick();
  retention_cutoff_.Tick();
}

}  // namespace rpstore::bucket
