#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "bucket/leader/leader.h"
#include "bucket/read_gate.h"
#include "bucket/state/write_applier.h"
#include "bucket/state_hasher.h"
#include "bucket/window_gate.h"

namespace rpstore::bucket {

class BucketStateMachine;

class StateMachineRegistry {
 public:
  virtual ~StateMachineRegistry() = default;
  virtual void AddOpened(BucketStateMachine& state_machine) = 0;
  virtual void RemoveOpened(BucketStateMachine& state_machine) = 0;
  // Called inside Apply.
  virtual void PublishEvent(BucketEvent event) = 0;
};

// Connects one replica with its replicated state (state/), its reads and, while it leads, the
// leader's tasks (leader/).
class BucketStateMachine final : public StateMachine, public BucketGroup, private WriteObserver {
 public:
  BucketStateMachine(HostContext& host, StateMachineRegistry& registry, Replica& replica);
  ~BucketStateMachine() override;

  const GroupState& state() const { return state_; }
  // Null unless this replica leads.
  Leader* leader() { return leader_.get(); }

  // See ClockLogger::AdvanceClock. Fails inline unless this replica leads.
  void AdvanceClock(Callback<Result<CommitTime>> done);

  // StateMachine.
  void Open(const std::string& directory, const std::string& manifest,
            Callback<Result<Checkpoint>> done) override;
  void CreateCheckpoint(Callback<Result<Checkpoint>> done) override;
  bool NeedsCheckpoint(Duration checkpoint_age) const override;
  void OnCheckpointReplaced() override;
  Status CheckDisk() const override {
    const Status status = state_.store->CheckDisk();
    return status.ok() && leader_ ? leader_->writes().CheckDisk() : status;
  }
  std::vector<KeyRange> ListStoredRanges() const override;
  ApplyResult Apply(LogPosition position, const Slice& command) override;
  void ApplyForcedRecovery() override;
  bool IsAffecting(const Slice& command, std::span<const KeyRange> ranges) const override;
  void OnLeadershipChanged(bool is_leader) override;

  // BucketGroup.
  Replica& replica() override { return replica_; }
  const BucketDescriptor* FindBucketAt(std::string_view key) const override;
  std::vector<BucketDescriptor> ListBuckets(const KeyRange& range, std::size_t max_count,
                                            bool reverse) const override;
  std::vector<BucketStats> ListBucketStats(const KeyRange& range) const override;
  std::vector<BucketStats> ListSpreadBucketStats() const override;
  std::vector<BucketStats> ListActiveBucketStats() const override;
  std::vector<OpenHandoff> ListOpenHandoffs() const override;
  std::uint64_t GetBoundsDigest() const override { return state_.buckets.bounds_digest(); }
  std::size_t GetBucketCount() const override { return state_.buckets.size(); }
  std::vector<SampledKey> SampleRecentKeys() const override;
  double GetWritesPerSecond() const override;
  double GetReadsPerSecond() const override { return read_gate_.GetReadsPerSecond(); }
  void RecordSentBytes(std::string_view key, std::uint64_t size_bytes) override;
  double GetSentBytesPerSecond() const override {
    return sent_byte_rate_.GetRatePerSecond(host_.runtime.Now());
  }
  std::uint64_t EstimateBytes(const KeyRange& range) const override {
    return state_.store->EstimateBytes(range);
  }
  void EstimateOlderRecords(Timestamp time, TimePoint deadline,
                            Callback<Result<std::uint64_t>> done) const override {
    state_.store->EstimateOlderRecords(time, deadline, std::move(done));
  }
  RetentionState GetRetention() const override { return state_.retention; }
  ClusterVersion GetClusterVersion() const override { return state_.cluster_version; }
  CommitTime GetCommitTime() const override { return state_.commit_time; }
  GroupCounters GetCounters() const override { return state_.counters; }
  std::uint64_t GetDiskBytes() const override { return state_.store->GetDiskBytes(); }
  std::uint64_t GetUnflushedBytes() const override { return state_.store->GetUnflushedBytes(); }
  bool IsRetired() const override { return state_.retired; }
  bool NeedsConfirmation() const override { return state_.NeedsConfirmation(); }
  std::vector<BucketDescriptor> ListWithheldBuckets() const override {
    return state_.withheld.buckets();
  }
  std::uint64_t GetHandoffCursor() const override { return state_.GetHandoffCursor(); }
  void Write(const wire::WriteRequest& request, Callback<wire::WriteReply&> done) override;
  void FillCreditReply(wire::CreditReply& reply) override {
    reply.set_accepts_blocks(state_.cluster_version >= ClusterVersion::kRelease07);
    if (leader_) leader_->writes().deadline_clock().WriteSample(reply);
  }
  void PinIntervals(std::vector<KeyRange> intervals, const BarrierOptions& options,
                    Callback<Result<std::vector<PinnedInterval>>> done) override;
  void PinWindow(std::vector<KeyRange> intervals, const BarrierOptions& options,
                 const wire::WindowRequest& window,
                 Callback<Result<std::vector<PinnedInterval>>> done) override {
    window_gate_.PinWindow(std::move(intervals), options, window, std::move(done));
  }
  void ScrubRange(const KeyRange& range) override { state_.store->ScrubRange(range); }
  void FindDamagedRanges(Callback<std::vector<KeyRange>> done) override {
    state_.store->FindDamagedRanges(std::move(done));
  }
  std::shared_ptr<RangePurge> StartPurge(const KeyRange& range) override {
    return state_.store->StartPurge(range);
  }
  void CreateFirstBucket(Callback<Status> done) override;
  void SplitAt(std::string key, Callback<Status> done) override;
  void MergeAt(std::string key, Callback<Status> done) override;
  using BucketGroup::HandOff;
  void HandOff(KeyRange range, SlotMask slots, GroupRoute target, Callback<Status> done) override;
  void Retire(Callback<Status> done) override;
  void ResolveOwnership(const wire::OwnershipResolution& resolution, CommitTime highest_clock,
                        Callback<Status> done) override;
  void RegisterRepair(std::uint64_t repair_id, Callback<Status> done) override;
  std::uint64_t GetRepairId() const override { return leader_ ? leader_->repair_id() : 0; }
  void StartHash(std::uint64_t hash_id, Callback<Status> done) override;
  std::optional<Result<std::uint64_t>> GetHash(std::uint64_t hash_id) const override;
  bool IsHashStarted(std::uint64_t hash_id) const override;

 private:
  // WriteObserver.
  void OnRecordsChanged(OwnedBucket& bucket, const MutationView& mutation) override;
  void OnBlocksStored(const MutationView& mutation, std::span<const ListedBlock> blocks) override;
  void OnKeyLoaded(const Status& status) override;

  ApplyResult ApplyWrites(LogPosition position, const Slice& entry);
  ApplyResult ApplyControlCommand(LogPosition position, const Slice& entry);
  void Propose(const wire::BucketCommand& command, Callback<Status> done);

  HostContext& host_;
  StateMachineRegistry& registry_;
  Replica& replica_;
  GroupState state_;
  WriteApplier write_applier_{host_.runtime, state_, *this};
  ReadGate read_gate_{host_, replica_, state_};
  WindowGate window_gate_{host_, replica_, state_, read_gate_,
                          [this](auto done) { AdvanceClock(std::move(done)); }};
  std::deque<std::pair<std::uint64_t, std::unique_ptr<StateHasher>>> hashers_;  // By hash id.
  std::unique_ptr<Leader> leader_;
  std::uint64_t obsolete_bytes_after_checkpoint_ = 0;
  bool has_repair_copy_ = false;
  RateMeter write_rate_;
  RateMeter sent_byte_rate_;
  TimePoint apply_time_;  // Read once for each write entry.
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
