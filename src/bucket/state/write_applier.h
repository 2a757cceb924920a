#pragma once

#include <optional>
#include <span>
#include <vector>

#include "bucket/state/group_state.h"
#include "format/block_list.h"

namespace rpstore::bucket {

enum class MutationOutcome : std::uint8_t {
  kOk,
  kAlreadyExists,
  // The remaining outcomes change nothing.
  kHeld,  // See WriteAccess.
  kMisdirected,
  kBelowLowWaterMark,
  kBelowFloor,
  kExpired,
};

class WriteObserver {
 public:
  virtual ~WriteObserver() = default;
  // `mutation` has changed the records of `bucket`. A range erasure is clipped to the bucket.
  virtual void OnRecordsChanged(OwnedBucket& bucket, const MutationView& mutation) = 0;
  // The `blocks` of `mutation` were stored as they are.
  virtual void OnBlocksStored(const MutationView& mutation,
                              std::span<const ListedBlock> blocks) = 0;
  // The disk read that suspended an entry has ended. After an error the entry cannot be applied.
  virtual void OnKeyLoaded(const Status& status) = 0;
};

// Applies write entries. The loop allocates no memory in the steady state.
class WriteApplier {
 public:
  WriteApplier(Runtime& runtime, GroupState& state, WriteObserver& observer)
      : runtime_(runtime), state_(state), observer_(observer) {}

  // Returns false if an insert waits for a disk read. After WriteObserver::OnKeyLoaded, a call with
  // the same entry continues at that insert.
  [[nodiscard]] bool ApplyEntry(const Slice& entry);
  // One for each mutation, or record in a block, of the last applied entry.
  std::span<const MutationOutcome> outcomes() const { return outcomes_; }

 private:
  // How the stored record compares with the value of an insert.
  enum class Comparison : std::uint8_t { kAbsent, kEqual, kDifferent };

  struct Suspension {
    std::size_t offset = 0;  // Of the insert in its entry.
    RequestStamp stamp;
  };

  void PrefetchClients(format::ByteReader reader);
  bool ApplyRequest(const Slice& entry, const RequestStamp& stamp, format::ByteReader& reader);
  // Returns nullopt, having changed nothing, if the mutation waits for a disk read.
  std::optional<MutationOutcome> ApplyMutation(const RequestStamp& stamp, ClientResults& client,
                                               const MutationView& mutation);
  MutationOutcome ApplyRangeErasure(const RequestStamp& stamp, ClientResults& client,
                                    const MutationView& mutation);
  void ApplyBlocks(const Slice& entry, const RequestStamp& stamp, ClientResults& client,
                   const MutationView& mutation);
  MutationOutcome GetRefusal(const MutationView& mutation);
  void EraseRegion(const KeyRegion& region, std::uint64_t client_id);
  void MarkErasure(OwnedBucket& bucket);
  // Returns nullopt if no key can be expired.
  std::optional<Timestamp> GetCutoff() const;
  bool IsExpired(std::string_view key) const;

  std::optional<Comparison> CompareWithCached(std::string_view key, std::string_view value);
  std::optional<Comparison> CompareWithStored(const MutationView& insert);
  // Starts the disk reads of the later inserts of the entry, so that they overlap.
  void PrefetchInserts(format::ByteReader reader);

  Runtime& runtime_;
  GroupState& state_;
  WriteObserver& observer_;
  std::vector<MutationOutcome> outcomes_;
  std::vector<std::uint64_t> client_ids_;  // Reused by PrefetchClients.
  std::optional<Suspension> suspension_;
  bool has_erased_ = false;  // In the current request.
  // Taken when the read ends, because the cache may evict the block before the entry resumes.
  std::optional<Comparison> loaded_comparison_;
  // The length of the suffix of the current entry that PrefetchInserts has not examined.
  std::size_t unexamined_bytes_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
