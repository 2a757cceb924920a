#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "bucket/leader/group_call.h"
#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Drives one outgoing handoff, whose Begin is applied, until its Finish is applied. Each step
// starts when the previous one ends. The snapshot and the delta exist only in this object, so a new
// leader aborts an undecided attempt; it only has to deliver a decided one.
class HandoffDriver {
 public:
  // `on_decided` receives ok for Commit, or the cause of Abort. `on_finished` destroys the driver.
  HandoffDriver(LeaderContext& context, AttemptNumber attempt, Callback<Status> on_decided,
                Task on_finished);
  ~HandoffDriver();

  void StartTransfer();
  // Logs Abort unless the attempt is decided, then delivers the decision.
  void Abort(const Status& cause);
  // Adds a mutation that was applied to the range to the delta, unless its slots stay.
  void RecordMutation(const MutationView& mutation);
  // Adds the part of a block mutation that lies in the range. The target must log no other value,
  // because its purge of another range ignores this handoff.
  void RecordBlocks(const MutationView& mutation);
  // Ends the attempt without the target's confirmation, after the current call has failed. A
  // committed range is withheld, since the target may have passed it on.
  void MarkTargetLost() { is_target_lost_ = true; }

 private:
  using Step = void (HandoffDriver::*)();

  const OutgoingHandoff& GetHandoff() const { return context_.state.outgoing.at(attempt_); }

  void ReadSnapshotChunk();
  void SendSnapshotChunk(const ReadResult& read);
  void SendDeduplication();
  void CatchUp();
  void SendFrozenState();
  void Commit();
  void DeliverDecision();
  void WithholdCopy();
  void Finish();

  std::string ExportDeduplication() const;
  std::string TakeDeltaChunk();
  // These two run `next` on success, and Abort otherwise.
  void SendChunk(wire::HandoffChunk chunk, std::string payload, Step next);
  Callback<Status> ContinueWith(Step next);
  void CallTarget(wire::BucketCommand command, std::string payload, Duration timeout,
                  Callback<Status> done);
  void FillId(wire::HandoffId& id) const;
  void RetryLater(Task step);

  LeaderContext& context_;
  const AttemptNumber attempt_;
  Callback<Status> on_decided_;
  Task on_finished_;
  const KeyRegion region_;
  GroupRoute target_;
  bool is_target_lost_ = false;
  Status abort_cause_;

  std::shared_ptr<RangeSnapshot> snapshot_;
  KeyRange unsent_range_;
  bool recording_ = false;
  std::deque<std::string> delta_chunks_;  // The unsent mutations applied after `snapshot_`.
  std::size_t delta_bytes_ = 0;
  std::size_t previous_delta_bytes_ = SIZE_MAX;  // Before the last catch-up chunk.
  std::size_t catch_up_chunk_count_ = 0;
  std::uint64_t sent_deduplication_version_ = 0;
  std::uint64_t chunk_count_ = 0;
  std::uint64_t checksum_ = 0;
  Duration chunk_latency_{};  // Of the last chunk.
  std::optional<TimePoint> frozen_at_;

  std::unique_ptr<GroupCall> call_;
  std::unique_ptr<Timer> retry_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
