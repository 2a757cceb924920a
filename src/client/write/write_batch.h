#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "client/cluster_view.h"
#include "client/rpc/leader_clocks.h"
#include "client/write/sequence_tracker.h"

namespace rpstore::client {

// Erases [key, value). Only EraseRange creates mutations of this kind.
inline constexpr auto kEraseRangeKind = static_cast<Mutation::Kind>(wire::Mutation::ERASE_RANGE);

using MutationIndexes = absl::InlinedVector<std::uint32_t, 4>;

// What all earlier attempts of some mutations have in common.
struct WriteHistory {
  // Sets `unanswered`, and increments `doubtful_attempt_count`.
  void RecordUnansweredAttempt();

  // An attempt may have taken effect, so no refusal proves that nothing was stored. From then on
  // the sequence numbers and the first-send time, by which servers deduplicate, must not change.
  bool unanswered = false;
  // The group no longer deduplicates the first-send time, so it refuses every further retry.
  bool is_below_floor = false;
  bool has_missed_image = false;
  bool has_lost_owner = false;  // Its image entry was invalidated while it was queued.
  bool has_failed_lookup = false;
  bool needs_own_request = false;
  bool needs_deadline = false;  // A leader has refused an attempt for lack of one.
  bool is_bulk_miss = false;    // Was cut from a large part without a known owner.
  std::uint64_t first_send_time_us = 0;
  TimePoint attempt_expiry_time;  // From then on, no leader admits any of the attempts.
  // Of the leader that last refused the deadline. The image may not name its group.
  ClockSample refusing_clock;
  std::shared_ptr<const SequenceLease> lease;  // Set while in flight or `unanswered`.
  // Set if `unanswered`: such attempts, less those whose connection was rejected later. Copies
  // share it, so it may also count the attempts of other mutations.
  std::shared_ptr<std::size_t> doubtful_attempt_count;
  Status last_error;
  RetryState misdirections;
  RetryState miss_failures;  // Of the attempts after which the owner was still unknown.
};

// The region of a kEraseRangeKind mutation besides its bounds, and its state between calls.
struct RangeErasure {
  SlotMask slots;
  OwnerHint owner;
  WriteHistory history;
};

// One call of ClientCore::Write.
struct WriteBatch {
  // The tags and lengths of a mutation, its kind, and a sequence number below 2^42.
  static constexpr std::size_t kMaxFramingBytes = 20;

  // Records the status of invalid mutations, and returns the first valid mutation of each key, in
  // key order.
  MutationIndexes Prepare();
  // Records the final status of a mutation, and appends the next one of its key to `released`.
  // Frees the mutation's value, and subtracts its size from `memory_bytes`.
  void FinishMutation(std::uint32_t index, Status status, MutationIndexes& released);
  // Returns at least the size of a mutation in a request.
  std::size_t GetWireBytes(std::uint32_t index) const;
  // Returns the time from which no leader may admit a mutation. A suspension makes it earlier.
  // Requires that `boot_time` was read after `now`.
  TimePoint GetExpiryTime(TimePoint now, BootTime boot_time) const;

  std::vector<Mutation> mutations;
  Callback<std::vector<Status>> done;  // Null once the call has returned.
  TimePoint deadline;
  BootTime caller_deadline = BootTime::max();  // See ClientCore::Write.
  RangeErasure* erasure = nullptr;             // Set if the only mutation is of kEraseRangeKind.
  std::size_t memory_bytes = 0;
  bool is_small = false;  // The whole call fits a request without a credit.
  // Some mutation could overwrite a later write, so every leader must enforce the deadline.
  bool needs_deadline = false;
  TimePoint earliest_return_time;  // An unanswered attempt can be admitted until then.

  std::vector<Status> statuses;
  absl::InlinedVector<std::uint64_t, 1> sequences;  // Valid while the mutation's part has a lease.
  // The next mutation of the same key, or 0. Empty if all keys differ. It is sent only after its
  // predecessor has finished, so that no retry can reorder the two.
  std::vector<std::uint32_t> successors;
  std::size_t unfinished_count = 0;
};

}  // namespace rpstore::client
