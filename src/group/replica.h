#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/verification.h"
#include "group/retained_copy.h"
#include "group/state_machine.h"
#include "raft/authorization.h"
#include "raft/nomination.h"
#include "raft/urgency.h"
#include "routing/descriptor.h"
#include "runtime/runtime.h"

namespace rpstore {

struct MemberStatus {
  Peer peer;
  bool learner = false;
  bool caught_up = false;  // Verified, and has applied nearly all entries. Known on the leader.
  Duration silence{};      // Time since this replica last heard from the member.
  // For how long it has answered, but neither worked nor made progress toward that. Known on the
  // leader, and zero for the first seconds.
  Duration stall_time{};
};

struct ReplicaStatus {
  bool verified = false;
  // The witness bit is set, but the node may have been declared dead while it was down.
  bool awaits_confirmation = false;
  // It starts no election, because the node may have been declared dead while it was down.
  bool is_campaign_suspended = false;
  bool may_have_lost_entries = false;  // See raft::HardState.
  bool damaged = false;    // Its state files await a repair from a peer. The log is intact.
  bool is_behind = false;  // A follower that lacks entries which were committed seconds ago.
  bool changing_members = false;
  bool has_had_leader = false;    // False while the founding of the group may still fail.
  bool is_recovery_node = false;  // An operator has nominated it for a forced recovery.
  Incarnation incarnation{};
  LogPosition applied;
  LogPosition last_entry;
  // The last forced recovery that its log, or the source of its snapshot, has an entry of.
  std::uint64_t generation = 0;
  LogIndex compacted_index{};  // The log has only the entries after it.
  std::vector<MemberStatus> members;
  raft::Configuration joint_configuration;  // Empty unless the log ends with a joint one.
  bool has_quorum = false;  // It has a leader that hears from a quorum and can commit.
  std::string waiting_for;  // For display. Unless `has_quorum`, names the nodes that it waits for.
};

// The statement that `follower`, at some time after a read began, was verified and had seen no
// term after `term`.
struct TermClaim {
  NodeId follower{};
  Term term{};
  NodeId alternate{};  // If set, the statement may hold for this follower instead.
};

struct BarrierOptions {
  Duration timeout{};
  // If set, the read is linearizable only if the reader confirms the claim with the follower.
  std::optional<TermClaim> claim;
  // Asks the other peers only from the next tick on. That halves the messages, and delays the read
  // if the one peer is slow.
  bool asks_one_peer_first = false;
  // From FindRequiredPosition on any replica, for an earlier barrier of the same read.
  std::optional<LogPosition> read_position;
  // The reader has just waited in vain for this node.
  NodeId silent_node{};
};

// This node's member of one group. Confined to the event loop. No method calls into the state
// machine, or runs a callback, inline.
class Replica {
 public:
  virtual ~Replica() = default;

  virtual GroupId group() const = 0;
  // The latest value passed to StateMachine::OnLeadershipChanged.
  virtual bool IsLeader() const = 0;
  virtual GroupRoute GetRoute() const = 0;
  virtual ReplicaStatus GetStatus() const = 0;

  // Appends `command`, which succeeds if an entry is applied at exactly the returned position. An
  // error (kNotLeader, kUnavailable, kOverloaded, kDiskFull) means that nothing was appended.
  virtual Result<LogPosition> Propose(Slice command, Urgency urgency) = 0;
  virtual void ResumeApply() = 0;
  // Runs `done` with ok once the state machine reflects every entry affecting `ranges` or ownership
  // that was committed before this call, or with kUnavailable or kOverloaded. It never runs with
  // ok while an entry is suspended.
  virtual void StartReadBarrier(std::vector<KeyRange> ranges, const BarrierOptions& options,
                                Callback<Status> done) = 0;
  // Returns whether a TermClaim with `term` holds for this replica, for a read served by `leader`.
  virtual bool ConfirmTerm(NodeId leader, Term term) const = 0;
  // A confirmed claim of this position's term holds only if the leader had applied the position.
  virtual LogPosition GetExchangedPosition() const = 0;
  // It also holds only if the leader's record of the follower does not supersede the follower's
  // Verification.
  virtual Verification GetVerification() const = 0;
  virtual Verification GetVerificationRecord(NodeId member) const = 0;
  virtual LogIndex GetAppliedIndex() const = 0;
  virtual LogPosition GetAppliedPosition() const = 0;
  // Returns a position up to the committed `last` after which no entry up to `last` affects
  // `ranges`.
  virtual LogPosition FindRequiredPosition(std::span<const KeyRange> ranges,
                                           LogPosition last) const = 0;
  // The state machine cannot read its files. The replica stops serving until it is repaired from
  // peers (for kCorruption) or reopened. An entry whose Apply calls this counts as not applied.
  virtual void ReportCorruption(const Status& cause) = 0;
  // Like ReportCorruption, for damage that failed only a read or background work. A replica that
  // already serves its damaged copy continues to.
  virtual void ReportDamagedFile(const Status& cause) = 0;
  // Called inside Apply, for an entry that discards records. Retains a copy of the state before the
  // entry. No checkpoint covers the entry until the copy is durable, so a restart repeats the call.
  virtual void RetainAppliedState(CopyReason reason) = 0;

  // Leader only. Adds `replacement` as a learner, then swaps it for `member` by joint consensus.
  // An attempt that stalls or loses its leader is abandoned, and the learner removed.
  virtual Status ReplaceMember(NodeId member, const Peer& replacement) = 0;
  // Like ReplaceMember, but also abandons a learner whose copy is damaged, since the files of
  // `member` may then be the only readable copy of some records.
  virtual Status ReplaceStalledMember(NodeId member, const Peer& replacement) = 0;
  // Like ReplaceMember, for a move that the group does not need. It also abandons a learner with
  // slow log syncs, unless `member` has them too.
  virtual Status ReplaceHealthyMember(NodeId member, const Peer& replacement) = 0;
  // Leader only. A zero `target` selects the most up-to-date voter.
  virtual void TransferLeadership(NodeId target) = 0;
  // Declares `dead_members` permanently lost. Called repeatedly on every survivor; idempotent.
  // Refused unless two survivors remain and all are known to be verified and intact.
  virtual Status FenceMembers(const std::vector<NodeId>& dead_members) = 0;
  // See Raft::Nominate. Refused unless this is the run `incarnation` of the replica, and it knows
  // of no generation after that of `nomination.highest_term`. Also fails, but stays nominated, if
  // the election needs an absent voter.
  virtual Status Nominate(Incarnation incarnation, raft::Nomination nomination) = 0;
  virtual void CancelNomination() = 0;
  // See Raft::Authorize.
  virtual Status Authorize(raft::Authorization authorization) = 0;
};

}  // namespace rpstore
