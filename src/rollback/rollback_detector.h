#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "group/group_host.h"
#include "membership/membership.h"
#include "membership/state_file.h"
#include "rollback/run_history.h"

namespace rpstore {

class MembershipLease;

// Detects after a reboot that this node's disk is an old copy, so that `node confirm-disks` does
// not authorize its replicas. Each node reports its synced WAL position to a few *observers*, which
// save it. After a start it first compares each observer's value with its own disk, and only then
// replaces it. An idle node sends and writes nothing. Confined to one event loop.
//
// The absence of a detection proves nothing: the observers lag by seconds, and may be down.
class RollbackDetector {
 public:
  // Reads the saved positions in `directory`, blocking. Call it before `groups` has run.
  RollbackDetector(Runtime& runtime, Transport& transport, Metrics& metrics,
                   const Membership& membership, const MembershipLease& lease, GroupHost& groups,
                   const std::string& directory);
  ~RollbackDetector();

  // Returns the observers whose value may yet reveal a rollback that no replica has recorded.
  std::vector<NodeId> ListUncheckedObservers() const;

 private:
  enum class CheckState : std::uint8_t { kUnchecked, kContradicts, kChecked };
  struct Observer {
    CheckState state = CheckState::kUnchecked;
    std::uint64_t acknowledged_sequence = 0;
    std::uint64_t rollback_count = 0;  // Of its contradicting position.
    bool is_call_pending = false;
  };

  RunHistory LoadPositions();
  void SavePositions();
  // The node's successors in id order, one per host, without those that the lease excludes. They do
  // not depend on who is up: a temporary observer would keep a value that no later start replaces.
  std::vector<const NodeInfo*> SelectObservers() const;
  void HandleRequest(const Incoming& incoming);
  // Marks the unverified replicas, and raises `rollback_count_` once those marks are durable.
  void RecordRollback(Observer& observer);
  void RunRound();
  void CallObserver(const Peer& peer, WalPosition position);
  void HandleReply(const Peer& peer, WalPosition saved);

  Runtime& runtime_;
  Transport& transport_;
  const Membership& membership_;
  const MembershipLease& lease_;
  GroupHost& groups_;
  StateFile file_;
  std::map<NodeId, WalPosition> observations_;  // Of the nodes that this one observes.
  std::uint64_t rollback_count_ = 0;
  const RunHistory history_;
  std::map<NodeId, Observer> observers_;
  bool has_unsaved_change_ = true;
  bool is_start_saved_ = false;
  std::unique_ptr<Timer> round_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
