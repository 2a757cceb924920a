#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "bucket/bucket_group.h"
#include "bucket/bucket_memory.h"
#include "membership/membership.h"

namespace rpstore {

// A change of ownership, reported on each replica that applies it.
struct BucketEvent {
  enum class Kind : std::uint8_t { kCreated, kSplit, kMerged, kReceived, kHandedOff };
  Kind kind = Kind::kCreated;
  GroupId group{};
  bool is_leader = false;
  // The resulting buckets, ascending. For kHandedOff they name the target and its new epochs;
  // the slots that stay keep their epoch.
  std::vector<BucketDescriptor> buckets;
  GroupId source{};  // Not zero if the buckets were received by a handoff.
};

// The bucket state machines of one node, and the handoff messages between groups. Confined to one
// event loop. Pointers are valid until control returns to the loop. Outlives the GroupHost.
class BucketHost {
 public:
  // A group refuses inserts and puts with kDiskFull while `data_directory`, or that of another
  // running member, is nearly full. The metadata of all buckets stays within about
  // `max_bucket_bytes`.
  static std::unique_ptr<BucketHost> Create(Runtime& runtime, Transport& transport,
                                            Membership& membership, StorageEngine& storage,
                                            Metrics& metrics, std::string data_directory,
                                            std::uint64_t max_bucket_bytes);
  virtual ~BucketHost() = default;

  virtual std::unique_ptr<StateMachine> CreateStateMachine(Replica& replica) = 0;

  // These return only state machines that have finished opening.
  virtual BucketGroup* FindGroup(GroupId group) = 0;
  virtual const std::vector<BucketGroup*>& groups() const = 0;
  // Returns the local group that owns any of `slots` at `key` with the highest epoch, or that holds
  // one prepared.
  virtual BucketGroup* FindOwner(std::string_view key, SlotMask slots) = 0;
  BucketGroup* FindOwner(std::string_view key) { return FindOwner(key, SlotMask::ForKey(key)); }
  // Returns the local groups that own, or hold prepared, some part of `range` in any slot.
  virtual std::vector<BucketGroup*> FindOwners(const KeyRange& range) = 0;

  virtual DiskPressure GetDiskPressure() const = 0;
  // Returns how many bytes can be written before there is disk pressure.
  virtual std::uint64_t GetDiskHeadroom() const = 0;
  // Returns how many bytes new replicas may take. That leaves a margin above the reserve.
  virtual std::uint64_t GetUsableDiskBytes() const = 0;
  virtual const bucket::BucketMemory& GetBucketMemory() const = 0;

  // `listener` runs outside Apply.
  virtual void AddListener(Callback<const BucketEvent&> listener) = 0;
};

}  // namespace rpstore
