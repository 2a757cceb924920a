#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "bucket/leader/deadline_clock.h"
#include "bucket/leader/deduplication_floor.h"
#include "bucket/leader/unapplied_keys.h"
#include "bucket/state/write_applier.h"

namespace rpstore::bucket {

// A leader's write requests, from admission to the reply. The requests of one ProposalPacer round
// share a log entry. Mutations that Apply reports as held are kept here, and proposed again after
// the handoff's decision; the other mutations of their request do not wait for them.
//
// Invariant: a mutation gets its position in the order of the log only before its request expires.
class WriteQueue {
 public:
  WriteQueue(LeaderContext& context, DeduplicationFloor& floor)
      : context_(context), floor_(floor) {}
  // Answers every request: kOutcomeUnknown for appended mutations, kNotLeader for the others.
  ~WriteQueue();

  void Write(const wire::WriteRequest& request, Callback<wire::WriteReply&> done);
  void OnEntryApplied(LogPosition position, const Slice& entry,
                      std::span<const MutationOutcome> outcomes);
  // A handoff was decided, so held mutations may be able to continue.
  void OnHandoffDecided();
  const DeadlineClock& deadline_clock() const { return deadline_clock_; }

 private:
  // A mutation's code, with the static text that explains it.
  struct MutationStatus {
    StatusCode code = StatusCode::kOk;
    const char* message = nullptr;
    bool reports_time = false;
    bool is_key_expired = false;
  };

  struct PendingWrite {
    Callback<wire::WriteReply&> done;
    // One for each mutation of the client's request; nullopt while it is undecided.
    absl::InlinedVector<std::optional<StatusCode>, 8> codes;
    const char* message = nullptr;
    std::size_t message_index = 0;
    bool reports_time = false;
    bool has_expired_keys = false;
    bool reports_clock = false;
    bool is_deadline_refused = false;
    TimePoint expiry_time = TimePoint::max();  // See DeadlineClock::GetExpiryTime.
    std::optional<TimePoint> held_since;

    // Returns the first undecided mutation at or after `index`.
    std::size_t FindUndecided(std::size_t index) const;
    void Decide(std::size_t index, const MutationStatus& status);
    void DecideRemaining(const MutationStatus& status);
    void FillReply(wire::WriteReply& reply) const;
  };

  struct ProposedEntry {
    LogPosition position;
    std::vector<PendingWrite> writes;
    TimePoint time;
  };

  struct HeldWrite {
    PendingWrite write;
    RequestStamp stamp;
    std::string mutations;  // The undecided ones, encoded.
  };

  static MutationStatus GetMutationStatus(MutationOutcome outcome);

  std::optional<MutationStatus> AdmitRequest(const RequestStamp& stamp);
  // Refuses the undecided mutations of `write` if it has expired, and returns whether it did.
  bool RefuseIfExpired(PendingWrite& write);
  std::optional<MutationStatus> AdmitMutation(std::uint64_t client_id, const MutationView& mutation,
                                              bool is_routing_key);
  // Returns whether the stored value of `key` is known without a disk read. Otherwise starts one.
  bool TryLoadKey(std::string_view key);
  // The mutations appended between BeginRequest and EndRequest are the undecided ones of `write`.
  void BeginRequest(const RequestStamp& stamp);
  void AppendToOpenEntry(MutationView mutation);
  void EndRequest(PendingWrite write, bool is_closed_loop);
  void FlagAbsentKeys();
  void ProposeOpenEntry();

  void AnswerOrHoldWrites(std::span<PendingWrite> writes, const Slice& entry,
                          std::span<const MutationOutcome> outcomes);
  void HoldWrite(HeldWrite held);
  void ReviewHeldWrites();
  void ReviewHeldWrite(HeldWrite held);
  void SendReply(PendingWrite& write);

  LeaderContext& context_;
  DeduplicationFloor& floor_;
  const DeadlineClock deadline_clock_{context_.host.runtime, context_.replica.group(),
                                      context_.replica.GetRoute().term};
  // New damage closes the state, and thereby destroys this queue.
  bool is_replica_damaged_ = context_.replica.GetStatus().damaged;
  int pending_load_count_ = 0;
  std::string open_entry_;
  std::size_t request_offset_ = 0;  // Of the last request in `open_entry_`.
  std::vector<std::size_t> open_mutation_offsets_;
  std::vector<PendingWrite> open_writes_;
  std::deque<ProposedEntry> proposed_;
  UnappliedKeys unapplied_keys_;
  std::vector<HeldWrite> held_;
  std::size_t held_bytes_ = 0;
  std::unique_ptr<Timer> hold_timer_;  // Set while `held_` is not empty.
  wire::WriteReply reply_;             // Reused, to avoid allocations.
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
