#pragma once

#include <map>
#include <optional>
#include <vector>

#include "group/removal_tracker.h"

namespace rpstore::replication {

// What one replica knows about the other members, and about its own membership.
class MemberTracker {
 public:
  MemberTracker(HostContext& context, GroupId group, const raft::Raft& raft,
                LogPosition join_position);

  // If `idle`, the extension of the heartbeat period does not count as silence.
  void RecordContact(NodeId node, bool verified, bool apply_lagging = false, bool idle = false);
  // Call it after RecordContact.
  void RecordSenderState(NodeId node, const SenderState& state);
  // Records how far the current fetch of `node` is. That is progress only beyond its earlier
  // fetches, since one that keeps failing transfers the same bytes again and again.
  void RecordFetchedBytes(NodeId node, std::uint64_t fetched_bytes);
  // Followers do not hear from each other, so a new leader measures silence from its election.
  void ResetSilence() { silence_origin_tick_ = context_.tick_count; }
  void SendProbes(const std::vector<Peer>& peers);
  void HandleProbe(const Peer& sender, const wire::MemberProbe& probe, bool is_damaged);
  void HandleProbeReply(NodeId sender, const wire::MemberProbeReply& reply);
  // See RaftReplica::GetNewestPosition.
  LogPosition GetNewestPosition() const;
  // Asks the members whether this replica is still one of them, while it has no leader or its own
  // log excludes it.
  void Tick(bool is_sending_snapshot);

  // Set once this replica must be deleted.
  const std::optional<Removal>& removal() const { return removal_tracker_.removal(); }
  // Returns the nodes outside the group that have recently shown a replica with the same history.
  std::vector<Peer> ListFormerMembers() const;
  // Leader only. Returns whether `node` is verified and at most a few ticks behind.
  bool IsCaughtUp(NodeId node) const;
  // Records the commit index in an append from the current leader.
  void RecordLeaderCommit(LogIndex index);
  // Returns the index that a follower must have applied to count as caught up: its leader's commit
  // index of a few seconds ago, or the first one since it had no leader.
  LogIndex GetCatchUpIndex() const { return leader_commits_ ? leader_commits_->older : LogIndex{}; }
  bool IsApplyLagging(NodeId node) const;
  // See wire::GroupRaftMessage::impaired.
  bool IsImpaired(NodeId node) const;
  // See Wal::HasSlowSyncs. `node` may be this one.
  bool HasSlowSyncs(NodeId node) const;
  // Leader only. Returns whether a fetch of `node` has made progress in the last ten seconds.
  bool IsFetchAdvancing(NodeId node) const;
  // Leader only. Returns the caught-up voter with the longest log, or zero. Prefers one that is not
  // impaired.
  NodeId FindPreferredSuccessor() const;
  // All voters are a quorum even if unverified, which is safe while only one has lost its state.
  // Returns whether `message`, of a recreated replica, is a vote that would join that of another,
  // outside a forced recovery. `is_recreated` describes this replica.
  bool IsSecondRecreatedVote(const raft::Message& message, bool is_recreated) const;
  // Returns whether two unfenced voters run in one process, as a forced recovery may leave them.
  bool HasColocatedVoters() const;
  std::vector<MemberStatus> ListMembers() const;
  // These two return ReplicaStatus::has_quorum and ReplicaStatus::waiting_for.
  bool HasQuorum() const;
  std::string DescribeMissingQuorum() const;
  // Returns an error unless the voters outside `dead_members` provably hold every committed entry,
  // and know of no damage. It asks them for their state, so a later call may succeed. `is_damaged`
  // describes this replica.
  Status CheckLosslessFence(const std::vector<NodeId>& dead_members, bool is_damaged);

 private:
  struct Contact {
    std::int64_t tick = 0;
    bool verified = false;
    bool apply_lagging = false;
    // Of the latest probe reply, unless that reported damage.
    std::optional<std::int64_t> intact_tick;
    bool recreated = false;
    bool impaired = false;
    bool has_slow_syncs = false;
  };

  // What a leader knows of a follower's progress since it last worked.
  struct Stall {
    LogIndex match_index{};
    std::optional<std::uint64_t> max_fetched_bytes;
    std::optional<std::int64_t> fetch_tick;  // When `max_fetched_bytes` last rose.
    std::int64_t tick_count = 0;             // With contact, since the last progress.
  };

  struct FormerMember {
    Peer peer;
    std::int64_t probe_tick = 0;
  };

  struct CommitSamples {
    LogIndex latest{};
    LogIndex newer{};
    LogIndex older{};
  };

  const Contact* FindRecentContact(NodeId node) const;
  bool IsVerifiedAndIntact(NodeId node) const;
  bool IsCommittedMember(NodeId node) const;
  bool IsCommitStalled() const;
  std::string DescribeCommitStall() const;
  void ProbeKnownMembers();
  void CountStallTicks();
  Duration GetStallTime(NodeId node) const;

  HostContext& context_;
  const GroupId group_;
  const raft::Raft& raft_;
  const LogPosition join_position_;
  std::map<NodeId, Contact> contacts_;
  std::map<NodeId, Stall> stalls_;
  std::int64_t silence_origin_tick_;
  std::int64_t leaderless_ticks_ = 0;
  std::int64_t commit_stall_ticks_ = 0;
  // The commit index at the last two sampling ticks.
  LogIndex newer_commit_sample_{};
  LogIndex older_commit_sample_{};
  std::optional<CommitSamples> leader_commits_;  // Set while this replica follows a leader.
  std::map<NodeId, FormerMember> former_members_;
  RemovalTracker removal_tracker_{context_};
};

}  // namespace rpstore::replication
