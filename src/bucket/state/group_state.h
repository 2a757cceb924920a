#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "bucket/bucket_host.h"
#include "bucket/state/bucket_table.h"
#include "bucket/state/deduplication_table.h"
#include "bucket/state/log_entry.h"
#include "bucket/state/withheld_buckets.h"

namespace rpstore::bucket {

// A forced recovery advances counters by this much, past every value that lost entries used.
inline constexpr std::uint64_t kRecoveryCounterStep = std::uint64_t{1} << 40;

// A handoff from this group, from Begin until the target has confirmed the decision.
struct OutgoingHandoff {
  // The numeric values are part of the checkpoint format.
  enum class Phase : std::uint8_t { kStreaming = 0, kFrozen = 1, kCommitted = 2, kAborted = 3 };

  KeyRegion region;
  GroupRoute target;
  Phase phase = Phase::kStreaming;
  // Set by Freeze: the buckets as the target will own them.
  std::vector<BucketDescriptor> buckets;
  RetentionState retention;       // Set by Commit.
  CommitTime commit_time = 0;     // Set by Commit.
  CommitTime untracked_time = 0;  // Set by Commit.
  ClockGaps clock_gaps;           // Set by Commit.

  bool IsDecided() const { return phase >= Phase::kCommitted; }
};

// A handoff to this group, from its first chunk until the decision. Its records are staged in the
// group's store, beside any other slots of the same keys.
struct IncomingHandoff {
  KeyRegion region;
  std::uint64_t chunk_count = 0;
  std::uint64_t checksum = 0;
  std::vector<BucketDescriptor> buckets;  // Set by the last chunk.
  std::vector<Removal> removals;          // Set by the last chunk.
  WriterFilter writers;

  bool IsPrepared() const { return !buckets.empty(); }
};

// The attempts of one source group whose offers must not be accepted again.
struct SourceHistory {
  AttemptNumber settled_below = 0;
  std::set<AttemptNumber> seen_attempts;  // At or above `settled_below`.
  // A forced recovery of this group may have lost any step of the attempts below this one.
  AttemptNumber lost_below = 0;
};

enum class WriteAccess : std::uint8_t {
  kAllowed,
  kHeld,  // The keys are frozen or prepared, so a handoff's decision determines their owner.
  kMisdirected,
};

// The state of one group: a function of its applied log entries alone. The code in this directory
// therefore lets no setting, clock or size estimate affect a result; only a leader reads those,
// when it proposes.
struct GroupState {
  GroupId group{};
  std::unique_ptr<RecordStore> store;
  BucketTable buckets;
  WithheldBuckets withheld;  // Stored but not served. See recovery_commands.h.
  DeduplicationTable deduplication;
  std::map<AttemptNumber, OutgoingHandoff> outgoing;
  std::map<std::pair<GroupId, AttemptNumber>, IncomingHandoff> incoming;
  std::map<GroupId, SourceHistory> sources;
  AttemptNumber last_attempt = 0;
  RetentionState retention;
  // The highest cutoff of a handoff's source that has erased records here under the current
  // setting. Only salvage reads it, so it does not matter that 0.7.0 drops it.
  std::uint64_t source_cutoff_us = 0;
  // Entries may use the formats of this version. See leader/version_logger.h.
  ClusterVersion cluster_version = ClusterVersion::kRelease06;
  CommitTime commit_time = 0;  // The group's clock. See change_history.h.
  // The highest cutoff that has applied to the group's keys, under any setting and in any group.
  // Only windows read it, so it does not matter that 0.7.0 drops it.
  std::uint64_t past_cutoff_us = 0;
  bool has_owned_keys = false;
  bool retired = false;
  // From a forced recovery until `lost_below` is set for every source. No offer is accepted.
  bool recovering = false;
  std::uint64_t recovery_count = 0;
  GroupCounters counters;
  // The regions of the last handoffs that this replica saw commit, oldest first. Local.
  std::deque<KeyRegion> recent_handoffs;
  // The newest first-send time in the previous generation of the writer filters. Local, like them.
  std::uint64_t writer_generation_end_us = 0;
  // No reversion of disks has affected the group's keys since this replica was opened, or since
  // this later time of a handoff's source. Local.
  TimePoint history_start_time;

  std::uint64_t GetHistoryAgeMs(TimePoint now) const {
    return (now - history_start_time) / std::chrono::milliseconds(1);
  }
  std::uint64_t GetHandoffCursor() const {
    return recovery_count * kRecoveryCounterStep + counters.handoffs;
  }
  bool NeedsConfirmation() const { return recovering || !withheld.buckets().empty(); }
  void RaiseDeduplicationFloor(std::uint64_t floor_us);
  bool IsAnyKeyPrepared(const KeyRange& range, SlotMask slots = SlotMask::All()) const;
  WriteAccess GetWriteAccess(const MutationView& mutation) const;
};

// What a command needs beside the state.
struct ApplyContext {
  Runtime& runtime;
  GroupState& state;
  // Set by a command that changes the group's buckets.
  std::optional<BucketEvent> event;
  // As they arrived. The buckets of `event` also have the slots that the group owned before.
  std::vector<BucketDescriptor> received_buckets;

  void SetEvent(BucketEvent::Kind kind, std::vector<BucketDescriptor> buckets) {
    event = BucketEvent{.kind = kind, .group = state.group, .buckets = std::move(buckets)};
  }
};

}  // namespace rpstore::bucket
