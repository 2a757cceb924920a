#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "base/corruption_metrics.h"
#include "group/disk_health.h"
#include "group/group_host.h"
#include "group/peer_batcher.h"
#include "group/retained_copy_set.h"
#include "group/tick_timer.h"
#include "raft/raft.h"
#include "storage/wal/wal.h"

namespace rpstore::replication {

// Timeouts count ticks, so that a pause of this process is not mistaken for silence of its peers.
constexpr std::int64_t ToTicks(Duration duration) { return duration / raft::kTickPeriod; }

struct ReplicationMetrics {
  Metrics& registry;
  prometheus::Counter& elections =
      registry.GetCounter("elections_total", "Elections won in a group that had no leader.");
  prometheus::Counter& transfers =
      registry.GetCounter("leadership_transfers_total", "Leaderships handed to this node.");
  prometheus::Counter& checkpoints =
      registry.GetCounter("checkpoints_total", "Group checkpoints written.");
  prometheus::Counter& snapshots_installed =
      registry.GetCounter("snapshots_installed_total", "Snapshots fetched and installed.");
  prometheus::Counter& snapshot_sent_bytes =
      registry.GetCounter("snapshot_sent_bytes_total", "Snapshot bytes sent to other nodes.");
  CorruptionMetrics corruptions{registry};
  prometheus::Counter& replacements = registry.GetCounter(
      "member_replacements_total", "Group members replaced under this node's leadership.");
  prometheus::Gauge& log_bytes =
      registry.GetGauge("raft_log_bytes", "Memory held by the Raft logs of all groups.");
  prometheus::Histogram& barrier_latency =
      registry.GetLatencyHistogram("read_barrier_seconds", "Duration of successful read barriers.");
};

// What the replicas of one node share. It outlives them.
struct HostContext {
  Runtime& runtime;
  Transport& transport;
  ReplicationMetrics metrics;
  GroupHostOptions options;
  // Makes the host process its changed replicas and flush `batcher` in this loop iteration.
  Task schedule_flush;
  PeerBatcher batcher{transport, options};
  RetainedCopySet retained_copies{runtime, metrics.registry, options.data_directory};
  std::unique_ptr<Witness> witness;
  std::unique_ptr<Wal> wal;
  WalSequence recovered_wal_sequence = 0;
  // The recovered groups in which this node may have been replaced by force while it was down.
  // Their replicas do not use their witness bits, and start no election.
  std::set<GroupId> unconfirmed_groups;
  std::int64_t tick_count = 0;
  TickTimer ticks{runtime, tick_count};
  Duration stall_allowance{};  // See raft::InputDelay.
  // Checkpoints lag so far behind that the node accepts no entries, as a leader or as a follower.
  bool log_memory_exhausted = false;
  // Another process has run with this node's id. No replica runs until the next start.
  bool is_suspended = false;
  // The rate limit's earliest time for the next snapshot chunk of any group.
  TimePoint next_snapshot_chunk_time;
  DiskHealth disk_health;
  // When a group that this node leads last abandoned each node as a learner, for lack of progress.
  std::map<NodeId, std::int64_t> stalled_learner_ticks;

  NodeId self() const { return options.self.id; }

  bool IsMigrationPending() {
    return options.is_migration_pending && options.is_migration_pending();
  }

  void CountCorruption() { metrics.corruptions.CountCorruption(runtime.GetWallTime()); }

  // Returns an empty message to fill. It is sent in this loop iteration.
  wire::GroupControlMessage& AddControlMessage(GroupId group, NodeId recipient) {
    schedule_flush();
    return batcher.AddControlMessage(group, recipient);
  }
  wire::GroupControlMessage& AddControlMessage(GroupId group, const Peer& recipient) {
    batcher.SuggestAddress(recipient);
    return AddControlMessage(group, recipient.id);
  }
  // For a message that the recipient must drop if the replica `sender` is superseded.
  template <typename Recipient>
  wire::GroupControlMessage& AddControlMessage(GroupId group, const Recipient& recipient,
                                               const raft::Raft& sender) {
    wire::GroupControlMessage& message = AddControlMessage(group, recipient);
    EncodeVerification(sender.verification(), message);
    return message;
  }
};

}  // namespace rpstore::replication
