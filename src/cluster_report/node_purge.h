#pragma once

#include <map>
#include <memory>
#include <string>

#include "cluster_report/node_report.pb.h"
#include "node_context/node_context.h"

namespace rpstore {

// One node's part of `rpstore compact`: it purges the range in each replica's store, and then the
// log and the checkpoints. Only the polls of the command advance it. Data from another node may
// have purged values again, so a replica or a handoff that arrives makes it repeat the affected
// steps.
class NodePurge {
 public:
  NodePurge(const NodeContext& context, KeyRange range)
      : context_(context), range_(std::move(range)) {}

  wire::PurgeProgress Advance();

 private:
  struct ReplicaPurge {
    bool is_barrier_running = false;
    // Set once the replica has applied the writes that were acknowledged before the command.
    bool has_passed_barrier = false;
    std::string barrier_error;
    std::shared_ptr<RangePurge> store_purge;
    // Handoffs that began before the store's files were replaced may still send their contents.
    std::optional<std::uint64_t> last_awaited_attempt;
  };
  // What a step waits for, or an empty string.
  using Wait = Result<std::string>;

  Wait AdvanceAllSteps();
  // Waits until the store's files are replaced.
  Wait AdvanceReplica(Replica& replica, ReplicaPurge& purge);
  void StartBarrier(Replica& replica, ReplicaPurge& purge);
  Wait AdvanceLog();
  // Waits until the old files of `group` are deleted, and no handoff sends their contents.
  Wait AwaitDeletion(GroupId group, ReplicaPurge& purge);

  const NodeContext& context_;
  const KeyRange range_;
  std::map<GroupId, ReplicaPurge> replicas_;
  bool has_started_log_purge_ = false;
  std::uint64_t pass_id_ = 0;
  CallbackGuard guard_;
};

// The purges of the commands that have recently polled this node.
class NodePurgeSet {
 public:
  explicit NodePurgeSet(const NodeContext& context) : context_(context) {}

  wire::PurgeProgress Advance(const wire::PurgeRequest& request);

 private:
  struct Entry {
    std::unique_ptr<NodePurge> purge;
    TimePoint poll_time;
  };

  const NodeContext& context_;
  std::map<std::uint64_t, Entry> entries_;  // By the id of the command.
};

}  // namespace rpstore
