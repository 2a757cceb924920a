#pragma once

#include <cstdint>

namespace rpstore::replication {

// What a replica knows about the files of its state. Its log and vote are intact in each case.
enum class Damage : std::uint8_t {
  kNone,
  kUnverified,     // Damage was found earlier, and no pass over the files has disproved it.
  kUnreadable,     // A read has failed. Reopening the state may cure that.
  kWrongContents,  // A checksum has failed. Only a snapshot or a rebuild from parity cures that.
  kDiverged,       // The group has discarded entries that this replica committed.
};

// The life cycle of a replica's state machine. It is independent of the damage: an error of the
// environment closes an intact state, and a damaged one is reopened if no peer can repair it.
enum class StatePhase : std::uint8_t {
  kInitial,
  kOpening,
  kOpen,
  kClosing,  // Disabled after a failure, and destroyed once it is off the stack.
  kClosed,
  kReopening,
  kReopened,
};

enum class RepairEvent : std::uint8_t {
  kOpenStarted,
  kOpened,
  kCloseStarted,
  kClosed,
  kReadFailed,
  kWrongContentsFound,
  kVerificationPassed,      // A pass has read every file.
  kVerificationUnreadable,  // Such a pass has failed, but at no checksum.
  kRebuilt,                 // Parity has restored the files.
  kDiverged,
};

// The state machine of one replica's repair. Performs no I/O. A snapshot is no event, because it
// replaces the replica and this object. See docs/internals/replication.md.
class ReplicaRepair {
 public:
  // `was_damaged` is the flag of the checkpoint.
  explicit ReplicaRepair(bool was_damaged)
      : damage_(was_damaged ? Damage::kUnverified : Damage::kNone) {}

  // Returns whether `event` can occur in the current phase.
  bool CanHandle(RepairEvent event) const;
  void Handle(RepairEvent event);

  Damage damage() const { return damage_; }
  StatePhase phase() const { return phase_; }
  bool IsDamaged() const { return damage_ != Damage::kNone; }
  // Whether the replica asks its peers for a snapshot.
  bool NeedsSnapshot() const { return damage_ >= Damage::kUnreadable; }
  bool HasWrongContents() const { return damage_ >= Damage::kWrongContents; }
  bool HasDiverged() const { return damage_ == Damage::kDiverged; }
  bool IsOpen() const { return phase_ == StatePhase::kOpen || phase_ == StatePhase::kReopened; }
  // Whether a failure has closed the state, and it is not open again.
  bool IsInterrupted() const { return phase_ >= StatePhase::kClosing && !IsOpen(); }
  bool NeedsVerification() const { return IsOpen() && IsDamaged() && !HasWrongContents(); }
  bool CanReopen() const { return phase_ == StatePhase::kClosed && !HasDiverged(); }

 private:
  Damage damage_;
  StatePhase phase_ = StatePhase::kInitial;
};

}  // namespace rpstore::replication
