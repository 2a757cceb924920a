#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/ids.h"
#include "base/key_range.h"
#include "base/slice.h"
#include "rpstore/status.h"
#include "runtime/runtime.h"
#include "storage/checkpoint.h"

namespace rpstore {

// The replicated state of one replica, driven by that replica on the event loop. Installing a
// snapshot or repairing damage destroys the object and opens a new one in a new directory; that
// never happens inside a call from the state machine. Callbacks may run inline.
class StateMachine {
 public:
  enum class ApplyResult : std::uint8_t { kApplied, kSuspended };

  virtual ~StateMachine() = default;

  // The first call. `manifest` is from CreateCheckpoint on any replica, or empty for the initial
  // state; its files are in `directory`. `done` receives the same checkpoint, pinned.
  virtual void Open(const std::string& directory, const std::string& manifest,
                    Callback<Result<Checkpoint>> done) = 0;
  // Captures the state as of this call. Not called while an entry is suspended.
  virtual void CreateCheckpoint(Callback<Result<Checkpoint>> done) = 0;
  // Returns whether the disk space that the current checkpoint pins justifies a new one. Polled at
  // every tick.
  virtual bool NeedsCheckpoint(Duration /*checkpoint_age*/) const { return false; }
  // A new checkpoint is durable, and the previous one's pin is released.
  virtual void OnCheckpointReplaced() {}
  // Returns an error while background work on the state's files fails or hangs. Polled at every
  // tick.
  virtual Status CheckDisk() const { return Status::Ok(); }
  // Returns ascending, disjoint ranges that contain every stored record.
  virtual std::vector<KeyRange> ListStoredRanges() const { return {KeyRange::All()}; }

  // Applies a committed command. After kSuspended the state machine calls Replica::ResumeApply, and
  // receives the same entry again.
  virtual ApplyResult Apply(LogPosition position, const Slice& command) = 0;
  // Applies the entry that marks a forced recovery: commands that were committed may be missing
  // before it, and the last ones before it may never have been committed.
  virtual void ApplyForcedRecovery() {}
  // Returns whether `command` may change a record in `ranges`, or any ownership.
  virtual bool IsAffecting(const Slice& command, std::span<const KeyRange> ranges) const = 0;

  // Called with true once this replica leads and has applied every entry that this object did not
  // propose, and with false when it stops leading. The outcome of its unapplied proposals is then
  // unknown.
  virtual void OnLeadershipChanged(bool is_leader) = 0;
};

}  // namespace rpstore
