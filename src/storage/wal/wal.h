#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "runtime/file_inventory.h"
#include "runtime/runtime.h"
#include "storage/wal/witness.h"

namespace rpstore {

struct WalOptions {
  std::string directory;
  // The size of new files doubles, up to max_file_bytes, while files fill within seconds.
  std::uint64_t initial_file_bytes = std::uint64_t{4} << 20;
  std::uint64_t max_file_bytes = std::uint64_t{32} << 20;
  // A group is under pressure once the log has grown by this much, or by eight times the size of a
  // new file, since its oldest unreleased record. This bounds disk use and recovery time.
  std::uint64_t pressure_bytes = std::uint64_t{256} << 20;
  // Of a parent of `directory`. It lists every file that may hold a record.
  std::shared_ptr<FileInventory> inventory;
  // Unless it is empty, Open appends this record for each group that may have lost records. It is
  // part of the first batch, which erases the evidence of the loss.
  Slice loss_record;
};

struct WalRecovery {
  // Each group's records after its checkpoint, oldest first.
  std::map<GroupId, std::vector<Slice>> records;
  // Damage other than a torn tail was found. The affected groups' records stop before it, as on an
  // old disk, and their verified bits are cleared, so the replicas need no reset.
  bool damaged = false;
  WalSequence newest_sequence = 0;  // Of the newest batch on the disk.
};

// The write-ahead log that a node's groups share. Records are opaque. Confined to one event loop.
// Destruction drops pending callbacks. docs/reference/wal-format.md describes the files.
//
// A group's checkpoint stores GetLastSequence() as of the instant that its state was captured. A
// new group needs a durable checkpoint before its first Append.
class Wal {
 public:
  // Recovers the log, checks `witness` against it and starts a new incarnation of both. Blocks.
  // `checkpoints` has the sequence in each group's checkpoint; other groups lose their records
  // and their verified bits. If a file cannot be read, it fails and modifies nothing.
  static Result<std::unique_ptr<Wal>> Open(Runtime& runtime, Metrics& metrics, Witness& witness,
                                           const WalOptions& options,
                                           const std::map<GroupId, WalSequence>& checkpoints,
                                           WalRecovery& recovery);
  virtual ~Wal() = default;

  // Appends the concatenation of `parts` as one record. Records of one loop iteration, or appended
  // during one sync, share a sync. The `on_durable` callbacks run in order and never inline. A
  // failed write or sync, or a deleted file, stops the process; on a full disk the record waits for
  // space.
  virtual void Append(GroupId group, std::vector<Slice> parts, Task on_durable) = 0;
  virtual WalSequence GetLastSequence() const = 0;
  virtual WalSequence GetSyncedSequence() const = 0;
  // Declares the records of `group` up to `sequence` obsolete, once the checkpoint that covers
  // them, or the group's deletion, is durable.
  virtual void Release(GroupId group, WalSequence sequence) = 0;

  // Returns the groups that should checkpoint now, the one with the oldest record first. Cheap
  // enough to poll at every tick.
  virtual std::vector<GroupId> GetGroupsUnderPressure() const = 0;
  // Returns whether the log cannot allocate its next file. Refuse client writes meanwhile.
  virtual bool IsDiskFull() const = 0;
  // Returns whether the recent syncs were too slow for a replica to keep up with steady writes. An
  // idle log then writes empty batches, so that the result follows the disk.
  virtual bool HasSlowSyncs() const = 0;
  // While set, the log deletes its free files but one, and asks for every checkpoint that frees
  // one.
  virtual void SetShrinking(bool is_shrinking) = 0;
  // Moves to a new file, puts every group with a record in the present ones under pressure, and
  // deletes those instead of recycling them.
  virtual void StartPurge() = 0;
  // Advances the latest purge, and returns whether it is finished. Call it periodically.
  virtual Result<bool> PollPurge() = 0;
  // Returns the bytes appended but not yet durable.
  virtual std::uint64_t GetPendingBytes() const = 0;
};

}  // namespace rpstore
