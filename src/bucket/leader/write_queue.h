#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bucket/leader/deadline_clock.h"
#include "bucket/leader/deduplication_floor.h"
#include "bucket/leader/key_loader.h"
#include "bucket/leader/write_entry.h"
#include "bucket/state/write_applier.h"

namespace rpstore::bucket {

// A leader's write requests, from admission to the reply. The requests of one ProposalPacer round
// share a log entry. Mutations that Apply reports as held are kept here, and proposed again after
// the handoff's decision; the other mutations of their request do not wait for them.
//
// Invariants:
// - A mutation gets its position in the order of the log only before its request expires.
// - No insert is proposed until this replica has read the stored version of its key. If no replica
//   could read it, the insert would block every later entry.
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
  Status CheckDisk() const { return key_loader_.CheckDisk(); }
  const DeadlineClock& deadline_clock() const { return deadline_clock_; }
  // Until ResumeProposals, writes are admitted and wait in sealed entries.
  void PauseProposals() { is_paused_ = true; }
  void ResumeProposals();

 private:
  // An entry that accepts no more requests. It waits for its own reads and for earlier entries.
  struct SealedEntry {
    WriteEntry entry;
    std::size_t pending_read_count = 0;
  };

  struct ProposedEntry {
    LogPosition position;
    std::vector<PendingWrite> writes;
    TimePoint time;
    Slice bytes;
  };

  struct HeldWrite {
    PendingWrite write;
    RequestStamp stamp;
    std::string mutations;  // The undecided ones, encoded.
  };

  static MutationStatus GetMutationStatus(MutationOutcome outcome);

  std::optional<MutationStatus> AdmitRequest(const RequestStamp& stamp);
  // Continues Write for an admitted `request` that has blocks.
  void WriteBlocks(const wire::WriteRequest& request, const RequestStamp& stamp,
                   PendingWrite write);
  // Returns whether a mutation that is not applied yet may change a record of `range`.
  bool HasPendingWrite(const KeyRange& range) const;
  // Returns whether an insert without a deadline could recreate a key that was erased after its
  // call had returned.
  bool HasRecentErasure() const;
  // Refuses the undecided mutations of `write` if it has expired, and returns whether it did.
  bool RefuseIfExpired(PendingWrite& write);
  std::optional<MutationStatus> AdmitMutation(std::uint64_t client_id, const MutationView& mutation,
                                              bool is_routing_key);
  // Both call the methods of `open_entry_` with these names.
  void BeginRequest(const RequestStamp& stamp);
  void EndRequest(PendingWrite write, bool is_closed_loop);
  void ProposeOpenEntry();
  void SealOpenEntry(std::span<const std::size_t> uncached_indexes);
  void RefuseMisdirectedSealedMutations();
  void ProposeSealedEntries();
  void ProposeEntry(WriteEntry& entry);
  void FlagStoredKeysIfDamaged(WriteEntry& entry);

  void AnswerOrHoldWrites(std::span<PendingWrite> writes, const Slice& entry,
                          std::span<const MutationOutcome> outcomes);
  void HoldWrite(HeldWrite held);
  void ReviewHeldWrites();
  void ReviewHeldWrite(HeldWrite held);
  void SendReply(PendingWrite& write);

  LeaderContext& context_;
  DeduplicationFloor& floor_;
  DeadlineClock deadline_clock_{context_.host.runtime, context_.replica.group(),
                                context_.replica.GetRoute().term};
  WriteEntry open_entry_;
  std::deque<SealedEntry> sealed_;
  std::size_t sealed_bytes_ = 0;
  KeyLoader key_loader_{context_};
  std::deque<ProposedEntry> proposed_;
  UnappliedKeys unapplied_keys_;
  std::vector<HeldWrite> held_;
  std::size_t held_bytes_ = 0;
  std::unique_ptr<Timer> hold_timer_;               // Set while `held_` is not empty.
  wire::WriteReply reply_;                          // Reused, to avoid allocations.
  TimePoint last_erasure_time_ = TimePoint::min();  // Of its admission.
  bool is_paused_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
