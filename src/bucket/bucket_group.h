#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bucket/bucket.pb.h"
#include "bucket/removal.h"
#include "group/replica.h"
#include "protocol/client.pb.h"
#include "routing/descriptor.h"
#include "storage/record_store.h"

namespace rpstore {

// Added to an epoch after a forced recovery, so that the bucket supersedes the lost buckets that
// images and index pages still describe.
inline constexpr std::uint64_t kRecoveryEpochStep = std::uint64_t{1} << 20;

struct BucketStats {
  BucketDescriptor descriptor;
  std::uint64_t size_bytes = 0;
  double writes_per_second = 0;   // Smoothed over about a second.
  Duration time_since_arrival{};  // Since a handoff brought the range to this group.
  bool in_handoff = false;
  double reads_per_second = 0;  // Of this replica only.
  Duration time_since_split = Duration::max();
  double sent_bytes_per_second = 0;  // Of this replica only.
};

struct SampledKey {
  std::string key;
  double writes_per_second = 0;  // Of all the writes that this one stands for.
};

struct GroupCounters {
  std::uint64_t splits = 0;
  std::uint64_t merges = 0;
  std::uint64_t handoffs = 0;  // Committed, as the source.
  std::uint64_t moved_bytes = 0;
  std::uint64_t ingested_bytes = 0;
};

// See state/retention_commands.h.
struct RetentionState {
  std::uint64_t setting_version = 0;
  std::uint64_t cutoff_us = 0;  // Codec keys with an earlier time are expired, unless this is 0.
  std::uint64_t max_jump_cutoff_us = 0;  // Up to this value, the cutoff has no rate limit.
  std::string setting_text;  // See SettingEntry. Empty if the version was logged before 0.6.0.
  // If not 0, expiry is suspended until the group stores no codec key with an earlier time. Each
  // group derives this from its own log, so wire::Retention omits it.
  std::uint64_t unchecked_cutoff_us = 0;

  bool IsExpirySuspended() const { return unchecked_cutoff_us != 0; }
  Timestamp GetCutoff() const {
    return cutoff_us == 0 ? Timestamp::min() : Timestamp(std::chrono::microseconds(cutoff_us));
  }
  bool Supersedes(const RetentionState& other) const {
    return std::pair(setting_version, cutoff_us) >
           std::pair(other.setting_version, other.cutoff_us);
  }
};

// A handoff from or to a group that the group has not finished yet.
struct OpenHandoff {
  GroupId source{};
  std::uint64_t attempt = 0;
  KeyRange range;
  bool prepared = false;  // Set only by the target.
  GroupId target{};       // Set only by the source.
  SlotMask slots;
  bool aborted = false;  // Set only by the source.
};

// An owned interval of a read, made of one or more adjacent buckets with equal slots, pinned after
// the barrier.
struct PinnedInterval {
  KeyRange range;
  std::shared_ptr<RangeSnapshot> snapshot;
  SlotMask slots;  // The snapshot has all records of these slots, and no other.
  // Only from PinWindow. No later change of these keys has an earlier time than `commit_time`.
  CommitTime commit_time = 0;
  std::vector<Removal> removals;
  std::uint64_t past_cutoff_us = 0;  // See GroupState.
};

// One replica's view of an RP* server: the buckets that its group owns. Confined to the event
// loop. Callbacks may run inline; they always run, with an error if the replica goes away, unless
// the whole node is being destroyed. The leader splits full buckets at the median by itself.
class BucketGroup {
 public:
  virtual ~BucketGroup() = default;

  virtual Replica& replica() = 0;
  // These report the applied state, without a barrier.
  // Returns the bucket whose range contains `key`, whatever its slots. A group has at most one.
  virtual const BucketDescriptor* FindBucketAt(std::string_view key) const = 0;
  // Returns that bucket only if it has the slot of `key`.
  const BucketDescriptor* FindBucket(std::string_view key) const {
    const BucketDescriptor* bucket = FindBucketAt(key);
    return bucket != nullptr && bucket->slots.Contains(key) ? bucket : nullptr;
  }
  // Returns the first (last, if `reverse`) `max_count` buckets that overlap `range`, in scan order.
  virtual std::vector<BucketDescriptor> ListBuckets(const KeyRange& range, std::size_t max_count,
                                                    bool reverse) const = 0;
  // The next three ascend. A group may have 100,000 buckets, so periodic work lists only subsets.
  virtual std::vector<BucketStats> ListBucketStats(const KeyRange& range) const = 0;
  // Returns the buckets that lack a slot.
  virtual std::vector<BucketStats> ListSpreadBucketStats() const = 0;
  // Returns the buckets that this replica has written or read in the last seconds.
  virtual std::vector<BucketStats> ListActiveBucketStats() const = 0;
  virtual std::vector<OpenHandoff> ListOpenHandoffs() const = 0;
  virtual std::size_t GetBucketCount() const = 0;
  // Returns the sum of ComputeBucketDigest over the buckets.
  virtual std::uint64_t GetBoundsDigest() const = 0;
  // Returns a bounded sample of recently written keys, oldest first. Leader only.
  virtual std::vector<SampledKey> SampleRecentKeys() const = 0;
  virtual double GetWritesPerSecond() const = 0;
  // Counts the intervals that this replica pins.
  virtual double GetReadsPerSecond() const = 0;
  // Counts bytes that this replica sends to a reader as load of the group, and of the bucket at
  // `key`.
  virtual void RecordSentBytes(std::string_view key, std::uint64_t size_bytes) = 0;
  virtual double GetSentBytesPerSecond() const = 0;
  // Returns approximate uncompressed key and value bytes, those of open handoffs included.
  virtual std::uint64_t EstimateBytes(const KeyRange& range) const = 0;
  // See RecordStore::EstimateOlderRecords. `done` is dropped if the replica goes away.
  virtual void EstimateOlderRecords(Timestamp time, TimePoint deadline,
                                    Callback<Result<std::uint64_t>> done) const = 0;
  virtual RetentionState GetRetention() const = 0;
  virtual ClusterVersion GetClusterVersion() const = 0;  // The logged one.
  virtual CommitTime GetCommitTime() const = 0;          // The logged clock.
  virtual GroupCounters GetCounters() const = 0;
  virtual std::uint64_t GetDiskBytes() const = 0;
  virtual std::uint64_t GetUnflushedBytes() const = 0;  // See RecordStore.
  virtual bool IsRetired() const = 0;
  // Whether a forced recovery has left something for ResolveOwnership to decide.
  virtual bool NeedsConfirmation() const = 0;
  // Returns the buckets that are stored, but not served until ResolveOwnership, ascending by low
  // bound. Those with different slots may overlap.
  virtual std::vector<BucketDescriptor> ListWithheldBuckets() const = 0;
  // Identifies a point in the sequence of handoffs that the group has committed as the source.
  virtual std::uint64_t GetHandoffCursor() const = 0;

  // Executes a validated request, and fills the reply's codes, message and server_time_us. Requests
  // of one loop iteration share a log entry. Mutations of a frozen or prepared range wait for the
  // handoff's decision. `request` is not used after the call.
  virtual void Write(const wire::WriteRequest& request, Callback<wire::WriteReply&> done) = 0;
  // Sets `accepts_blocks` and, if this replica leads, a sample of the clock of write deadlines.
  virtual void FillCreditReply(wire::CreditReply& reply) = 0;
  // Passes a read barrier, then pins the owned parts of `intervals` (ascending and disjoint).
  virtual void PinIntervals(std::vector<KeyRange> intervals, const BarrierOptions& options,
                            Callback<Result<std::vector<PinnedInterval>>> done) = 0;
  // The same for a change window. Lists the removals from its `min_commit_time` on.
  virtual void PinWindow(std::vector<KeyRange> intervals, const BarrierOptions& options,
                         const wire::WindowRequest& window,
                         Callback<Result<std::vector<PinnedInterval>>> done) = 0;
  virtual void ScrubRange(const KeyRange& range) = 0;
  // See RecordStore::FindDamagedRanges. `done` is dropped if the replica goes away.
  virtual void FindDamagedRanges(Callback<std::vector<KeyRange>> done) = 0;
  virtual std::shared_ptr<RangePurge> StartPurge(const KeyRange& range) = 0;  // See RecordStore.

  // The remaining non-const methods are for the leader. `done` runs when the change is applied.

  // Makes this group the owner of the whole key space. Takes effect at most once per group; the
  // caller ensures that only one group of a cluster receives it.
  virtual void CreateFirstBucket(Callback<Status> done) = 0;
  virtual void SplitAt(std::string key, Callback<Status> done) = 0;
  // Merges the two buckets of this group that meet at `key`, if their slots are equal.
  virtual void MergeAt(std::string key, Callback<Status> done) = 0;
  // Moves those of `slots` that the group holds in `range`, one or more whole adjacent buckets, to
  // `target`, which may hold other slots of the same keys. Several may run at once, but only one
  // per bucket. Buckets that give up different slots move separately, so after an error some may
  // have moved.
  virtual void HandOff(KeyRange range, SlotMask slots, GroupRoute target,
                       Callback<Status> done) = 0;
  void HandOff(KeyRange range, GroupRoute target, Callback<Status> done) {
    HandOff(std::move(range), SlotMask::All(), std::move(target), std::move(done));
  }
  // Logs Retired if the group owns nothing and has no open handoff. It then refuses every offer.
  virtual void Retire(Callback<Status> done) = 0;
  // `highest_clock` is that of the groups whose claims `resolution` reflects.
  virtual void ResolveOwnership(const wire::OwnershipResolution& resolution,
                                CommitTime highest_clock, Callback<Status> done) = 0;
  // Makes this leader refuse the changes of every other round of `rpstore repair`. When `done`
  // receives ok, those that it had accepted are applied.
  virtual void RegisterRepair(std::uint64_t repair_id, Callback<Status> done) = 0;
  // Returns the id whose changes this replica accepts, or zero. A new leader accepts none.
  virtual std::uint64_t GetRepairId() const = 0;

  // Logs an entry at which every replica hashes its buckets and records.
  virtual void StartHash(std::uint64_t hash_id, Callback<Status> done) = 0;
  // Returns this replica's hash for a recent `hash_id`, or nullopt if it is not ready.
  virtual std::optional<Result<std::uint64_t>> GetHash(std::uint64_t hash_id) const = 0;
  // False before this replica applies the entry, and again after a restart or a snapshot past it.
  virtual bool IsHashStarted(std::uint64_t hash_id) const = 0;
};

Status MakeNotLeaderStatus(GroupId group);

}  // namespace rpstore
