#pragma once

#include <deque>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "raft/raft.h"

namespace rpstore::raft {

inline constexpr NodeId kA{1};
inline constexpr NodeId kB{2};
inline constexpr NodeId kC{3};
inline constexpr NodeId kD{4};
inline constexpr NodeId kE{5};

std::string JoinSlices(const std::vector<Slice>& parts);
std::vector<Peer> MakePeers(const std::vector<NodeId>& nodes);

// Five Raft replicas with model disks and a model network. A, B and C found the group; D and E
// start empty. Every step checks that a term has one leader and an index one committed entry.
class TestGroup {
 public:
  explicit TestGroup(std::uint64_t seed = 1, const Options& options = {});

  Raft& GetRaft(NodeId node) { return *replicas_.at(node).raft; }
  DurableState CopyDisk(NodeId node) const { return replicas_.at(node).disk; }
  // Returns the leader with the highest term, or zero.
  NodeId FindLeader() const;
  bool IsCommitted(LogPosition position) const;
  // Permits the loss of the committed entries at and after `first`.
  void ForgetCommitsFrom(LogIndex first) {
    committed_terms_.erase(committed_terms_.lower_bound(first), committed_terms_.end());
  }
  std::size_t sent_message_count() const { return sent_message_count_; }
  std::size_t installed_snapshot_count() const { return installed_snapshot_count_; }
  std::deque<Message>& messages() { return messages_; }

  // Loses the unsynced writes. With `witness_survives`, a verified replica stays verified.
  void Restart(NodeId node, bool witness_survives);
  // The replica starts verified unless `witness` is empty.
  void RestartWithDisk(NodeId node, DurableState disk, const Verification& witness = {});
  void CutOneWayLink(NodeId from, NodeId to) { cut_links_.emplace(from, to); }
  void Isolate(NodeId node);
  void HealLinks() { cut_links_.clear(); }
  void SetAppliedIndex(NodeId node, LogIndex index) { replicas_.at(node).applied_index = index; }
  void SetDiskStalled(NodeId node, bool stalled) { replicas_.at(node).disk_stalled = stalled; }

  // Single steps.
  void ProcessEffects(NodeId node);
  void DeliverMessage(std::size_t message_index);
  void SyncOneWrite(NodeId node);
  void CompactLog(NodeId node);
  void InstallOneSnapshot(NodeId node);

  // Takes steps, in order and without ticks, until nothing is pending.
  void RunUntilIdle();
  void RunTicks(int tick_count);
  // Makes A the leader and verifies the founding members.
  void ElectFounder();
  // Proposes a command on the leader and returns whether it commits without a tick.
  bool CommitCommand();

 private:
  struct TestReplica {
    std::optional<Raft> raft;
    DurableState disk;
    std::deque<LogWrite> unsynced_writes;
    LogIndex applied_index{};
    bool disk_stalled = false;
    std::deque<LogBase> offered_snapshots;
  };

  void Start(NodeId node, const Verification& witness);
  void ApplyCommittedEntries(TestReplica& replica);
  bool HasPendingWork() const;

  std::mt19937_64 random_;
  Options options_;
  std::map<NodeId, TestReplica> replicas_;
  std::deque<Message> messages_;
  std::set<std::pair<NodeId, NodeId>> cut_links_;
  std::map<Term, ReplicaId> leaders_;
  std::map<LogIndex, Term> committed_terms_;
  std::size_t sent_message_count_ = 0;
  std::size_t installed_snapshot_count_ = 0;
};

}  // namespace rpstore::raft
