#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/write/group_writer.h"

namespace rpstore::client {

// Divides a client's mutations among the queues of their owners until each has a final status or
// its deadline passes.
class Writer final : private WriteDispatcher {
 public:
  Writer(Context& context, CongestionWindow& congestion)
      : context_(context), shared_(context, congestion) {}

  // First waits until the client is bound to its cluster. See ClientCore::Write for
  // `caller_deadline`.
  void Write(std::vector<Mutation> mutations, TimePoint deadline, BootTime caller_deadline,
             Callback<std::vector<Status>> done);
  // Erases `erasure.slots` of `range` at `erasure.owner`, or reports kMisdirected if no one group
  // owns them. `erasure` must outlive the call. If an attempt goes unanswered, `erasure.history`
  // then says so, and all regions that are sent with that history erase each key at most once.
  void EraseRegion(const KeyRange& range, RangeErasure& erasure, TimePoint deadline,
                   BootTime caller_deadline, Callback<Status> done);
  // See ClientCore::EvictBlockedWrites.
  void EvictBlockedWrites();
  // Refuses parts that wait for failing groups or their owners, until `pending_bytes_` is below
  // `max_bytes`.
  void EvictBlockedParts(std::size_t max_bytes);
  std::size_t pending_bytes() const { return pending_bytes_; }

 private:
  // A group has a queue for each PartClass, so that none waits for the credits of larger writes.
  // Image misses have group zero and many queues, so that one unavailable range delays few others.
  using QueueId = std::pair<GroupId, std::size_t>;
  struct Queue {
    std::optional<GroupWriter> writer;
    TimePoint due_time = TimePoint::max();
  };
  using HeldPartId = std::pair<TimePoint, std::uint64_t>;  // The time is when the hold ends.

  void AddPendingBytes(const WriteBatch& batch);
  void SubtractPendingBytes(const WriteBatch& batch);
  // Counts the batch in `pending_bytes_`.
  std::shared_ptr<WriteBatch> AddBatch(WriteBatch contents);
  void StartBatch(const std::shared_ptr<WriteBatch>& batch);
  // Routes the `released` mutations. If `batch` is finished, completes it at its
  // `earliest_return_time`.
  void ContinueBatch(const std::shared_ptr<WriteBatch>& batch, MutationIndexes released,
                     const WriteHistory& history = {});

  void FinishMutation(const WritePart& part, std::uint32_t index, Status status,
                      MutationIndexes& released);
  Duration ComputePartBackoff(WritePart& part);

  void RoutePart(WritePart part) override;
  void FailPart(const WritePart& part) override;
  void EvictPart(WritePart part) override;
  void AcknowledgeBatch(WriteBatch& batch) override;
  void ApplyStatuses(WritePart part, ReplyStatuses& statuses,
                     const OwnerHint& refusing_owner) override;

  // Requires that all keys of `part` have the same owner, or none.
  void RouteUniformPart(WritePart part);
  // Holds `part` until a first handshake has shown the cluster's time. The first-send time of an
  // unanswered attempt cannot be corrected.
  bool TryHoldForHandshake(WritePart& part);
  // Holds `part` for a look-up of its first key, unless it should be forwarded instead.
  bool TryHoldForLookup(WritePart& part);
  HeldPartId HoldPart(WritePart part, TimePoint end_time);
  void ReleaseLookedUpPart(HeldPartId id);
  void EnqueuePart(QueueId id, WritePart part);

  void AdvanceQueue(QueueId id);
  void ScheduleTimer(TimePoint time);
  void HandleTimer();

  Context& context_;
  SharedWriteState shared_;
  std::size_t pending_bytes_ = 0;
  std::size_t small_pending_bytes_ = 0;  // The part of it that belongs to small calls.
  TimePoint next_eviction_time_;
  std::map<QueueId, Queue> queues_;  // Only those that are in use.
  std::map<HeldPartId, WritePart> held_parts_;
  std::uint64_t held_part_count_ = 0;
  std::multimap<TimePoint, std::shared_ptr<WriteBatch>> finished_batches_;  // By return time.
  bool has_pinged_seed_ = false;
  std::vector<HeldPartId> parts_awaiting_handshake_;
  // One timer serves all queues. It is not postponed when a request ends, which would cost more
  // than an occasional idle expiry.
  std::unique_ptr<Timer> timer_;
  TimePoint timer_time_ = TimePoint::max();
};

}  // namespace rpstore::client
