#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/slice.h"
#include "base/verification.h"
#include "raft/configuration.h"
#include "raft/term_history.h"
#include "rpstore/status.h"

namespace rpstore::raft {

// The base of a new group's log.
inline constexpr LogPosition kFoundingPosition{Term{1}, LogIndex{1}};

// One run of one replica.
struct ReplicaId {
  NodeId node{};
  Incarnation incarnation{};
  bool operator==(const ReplicaId&) const = default;
};

// The numeric values are part of the wire and disk formats.
enum class EntryType : std::uint8_t {
  kCommand = 0,        // The payload belongs to the state machine.
  kNoOp = 1,           // The first entry of a term.
  kConfiguration = 2,  // Takes effect in Raft when appended. See Log::GetConfigurationAt.
  kVerification = 3,   // The payload is a VerificationEntry.
};

struct VerificationEntry {
  // It becomes verified when it has synced and applied the entry.
  ReplicaId replica;
  // Whether the entry updates the member's record, which takes effect when it is appended.
  bool is_recorded = false;
  // If set, the entry verifies no replica. It only records a Verification with this position.
  std::optional<LogPosition> earlier_position;
  bool operator==(const VerificationEntry&) const = default;
};

// The latest Verification of each member.
using VerificationRecords = std::map<NodeId, Verification>;

struct Entry {
  LogPosition position;
  EntryType type = EntryType::kCommand;
  Slice payload;

  // Whether this entry starts the term of a leader whose log may lack committed entries.
  bool IsForcedRecovery() const { return type == EntryType::kNoOp && !payload.empty(); }
};

// Covers the entries of one term up to a position, or is 0 if unknown. Two logs differ at an equal
// position only if a leader has forgotten entries of its term, as after a memory snapshot.
using TermChecksum = std::uint64_t;

struct HardState {
  Term term{};
  ReplicaId vote;
  // Nodes declared permanently lost. See Raft::FenceNode.
  std::vector<NodeId> fenced;
  // The nodes of `fenced` whose fence is FenceKind::kProvisional.
  std::vector<NodeId> provisionally_fenced;
  // There is evidence that the replica lacks entries or votes that it has acknowledged, so it
  // refuses an Authorization. Cleared when it is verified.
  bool may_have_lost_entries = false;
  // The nodes of `fenced` whose fence is FenceKind::kCommitted. Version 0.7.0 drops this field,
  // which only makes an election a forced one.
  std::vector<NodeId> committed_fences;
  bool operator==(const HardState&) const = default;
};

// Describes a committed log prefix that a checkpoint or a snapshot replaces.
struct LogBase {
  LogPosition position;
  Configuration configuration;
  // The entry that introduced `configuration`. It increases with every membership change.
  LogIndex configuration_index{};
  VerificationRecords verification_records;  // Of the members of `configuration`.
  TermHistory term_history;                  // Up to `position`. Version 0.6.0 has none.
  TermChecksum checksum = 0;                 // At `position`. Version 0.7.0 has none.
};

// One WAL record. `entries` replace every stored entry at or after the index of their first.
struct LogWrite {
  std::uint64_t id = 0;  // The argument of Raft::OnPersisted. It is not stored.
  std::optional<HardState> hard_state;
  std::vector<Entry> entries;
  LogIndex commit_index{};  // See Raft::GetKnownCommitPosition.
  // Sets HardState::may_have_lost_entries, for a writer that does not know the other fields.
  bool marks_possible_loss = false;
};

// Everything that Raft keeps in a checkpoint. The default value is an empty replica (a new learner
// or a damaged replica after its reset), which the leader always fills with a snapshot.
struct DurableState {
  HardState hard_state;
  LogBase base;
  std::vector<Entry> entries;  // Consecutive, from base.position.index + 1.
  LogIndex commit_index{};     // The entries up to it are committed. Later ones may be, too.

  // Returns the state of a founding member, with the base at (term 1, index 1). The other founding
  // members may start with the same state or empty.
  static DurableState ForNewGroup(Configuration configuration);

  // Applies a WAL record written after the checkpoint. Returns kCorruption if it leaves a gap.
  Status Replay(LogWrite write);
};

}  // namespace rpstore::raft
