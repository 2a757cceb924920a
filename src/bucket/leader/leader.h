#pragma once

#include <map>
#include <memory>

#include "bucket/leader/clock_logger.h"
#include "bucket/leader/handoff_driver.h"
#include "bucket/leader/key_sampler.h"
#include "bucket/leader/retention_cutoff.h"
#include "bucket/leader/splitter.h"
#include "bucket/leader/version_logger.h"
#include "bucket/leader/write_queue.h"

namespace rpstore::bucket {

// Everything that a replica does only while it leads. The object lives for one term, so nothing
// that one leader started continues under the next; its destruction completes every pending
// callback.
class Leader {
 public:
  Leader(HostContext& host, Replica& replica, const GroupState& state);

  Proposer& proposer() { return context_.proposer; }
  WriteQueue& writes() { return writes_; }
  RetentionCutoff& retention_cutoff() { return retention_cutoff_; }
  ClockLogger& clock_logger() { return clock_logger_; }
  const KeySampler& key_sampler() const { return key_sampler_; }
  // See BucketGroup::RegisterRepair.
  std::uint64_t repair_id() const { return repair_id_; }
  void set_repair_id(std::uint64_t repair_id) { repair_id_ = repair_id; }

  void HandOff(const KeyRegion& region, const GroupRoute& target, Callback<Status> done);
  // Logs a chunk or a decision from the source of a handoff, or a change of a repair.
  void ReceiveHandoffCommand(const wire::BucketCommand& command, const Slice& payload,
                             bool is_repair, Callback<Status> done);
  // Logs a step of a forced recovery or a repair. `command.recovery_time` is the highest clock of
  // the surveyed groups.
  void ProposeRecoveryStep(wire::BucketCommand command, Callback<Status> done);
  // See HandoffDriver::MarkTargetLost.
  Status AbandonHandoff(AttemptNumber attempt);

  void OnRecordsChanged(OwnedBucket& bucket, const MutationView& mutation);
  void OnBlocksStored(const MutationView& mutation, std::span<const ListedBlock> blocks);
  void OnBucketsChanged(const BucketEvent& event);
  void OnSettingsChanged() { retention_cutoff_.ScheduleSettingProposal(); }
  void OnClusterVersionChanged() { version_logger_.LogVersion(); }
  // Called about once a second.
  void Tick();

 private:
  void BeginAttempt(const KeyRegion& region, const GroupRoute& target, Callback<Status> done);
  void ReceiveDecision(const wire::BucketCommand& command, Callback<Status> done);
  HandoffDriver& AddDriver(AttemptNumber attempt, Callback<Status> on_decided);

  LeaderContext context_;
  DeduplicationFloor floor_{context_};
  WriteQueue writes_{context_, floor_};
  Splitter splitter_{context_};
  RetentionCutoff retention_cutoff_{context_};
  VersionLogger version_logger_{context_};
  ClockLogger clock_logger_{context_};
  KeySampler key_sampler_{context_.host.runtime};
  std::map<AttemptNumber, HandoffDriver> drivers_;
  AttemptNumber last_proposed_attempt_;
  std::uint64_t repair_id_ = 0;
  // Expires with this object. Unlike a CallbackGuard, it lets a late callback report an error.
  std::shared_ptr<char> lifetime_ = std::make_shared<char>();
};

}  // namespace rpstore::bucket
