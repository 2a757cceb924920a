#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/cluster_version.h"
#include "base/metrics.h"
#include "group/replica.h"
#include "protocol/transport.h"
#include "runtime/file_inventory.h"
#include "storage/purge.h"

namespace rpstore {

struct GroupLimits {
  std::uint64_t initial_wal_file_bytes = std::uint64_t{4} << 20;
  // Above this much live WAL, the group that pins the oldest file checkpoints. The Raft logs
  // in memory take up to 1.5 times as much.
  std::uint64_t max_wal_bytes = std::uint64_t{256} << 20;
  std::uint64_t snapshot_bytes_per_second = std::uint64_t{64} << 20;
  // Beyond this many groups without a replica, the oldest one's directory is removed, and its
  // tombstone moves to the TombstoneArchive.
  std::size_t max_dormant_slots = 1024;
};

struct GroupHostOptions {
  Peer self;
  std::string data_directory;
  std::string runtime_directory;  // On tmpfs; holds the witness.
  GroupLimits limits;
  std::shared_ptr<FileInventory> inventory;  // Of data_directory.
  std::shared_ptr<const VersionGate> version_gate = std::make_shared<VersionGate>();
  absl::AnyInvocable<std::unique_ptr<StateMachine>(Replica&)> create_state_machine;
  // Returns a node's current address, or nullptr to use the one in the group's configuration.
  absl::AnyInvocable<const Peer*(NodeId)> find_peer;
  // Posted when a replica's leader or configuration changes.
  Callback<GroupId> on_route_changed;
  // Optional. Returns a hint of a group's current route, or nullptr. A replica whose former peers
  // have all left the group learns of its own removal from these members.
  absl::AnyInvocable<const GroupRoute*(GroupId)> find_route;
  // Optional. Returns whether a node, possibly this one, was declared dead. No message from or to a
  // dead node is handled. If it is set, recovered replicas await confirmation.
  absl::AnyInvocable<bool(NodeId)> is_node_dead;
  // Optional. Returns whether a node is draining or removed. A leader abandons such a learner.
  absl::AnyInvocable<bool(NodeId)> is_node_departing;
  // Optional. Returns the process that a node runs in, or zero if that is unknown.
  absl::AnyInvocable<HostId(NodeId)> find_host;
  // Optional. Returns whether another running process has this node's id. Polled at every tick.
  absl::AnyInvocable<bool()> has_duplicate;
  // Optional. Returns whether records are refused for lack of disk space. Polled at every tick.
  absl::AnyInvocable<bool()> is_disk_full;
  // Optional. Returns whether the disk is full or nearly so. Polled at every tick.
  absl::AnyInvocable<bool()> has_disk_pressure;
  // Optional. Returns whether `inventory` is not stored yet. The node then creates no replica,
  // whose unfinished directory the next start could not tell from one that has lost its checkpoint.
  absl::AnyInvocable<bool()> is_migration_pending;
  // Optional. Returns whether the state or the log of a retired group's replica may have records.
  absl::AnyInvocable<bool(const Replica&)> may_store_records;
  // Optional. Checks a file of a received snapshot, on a worker thread, so that damage in the
  // source's copy does not spread. Returns kCorruption if the file is damaged.
  Status (*verify_state_file)(FileSystem& file_system, const std::string& path) = nullptr;
  // Optional. Replaces a damaged file with one of the original bytes, without a peer, on a worker
  // thread. Returns false if the file is intact, and an error if it stays damaged. `open_file` is
  // the result of Checkpoint::find_open_file.
  Result<bool> (*rebuild_state_file)(FileSystem& file_system, const std::string& path,
                                     File* open_file) = nullptr;
};

// The replicas of one node, with their shared WAL and per-peer message batching. Confined to one
// event loop. A learner is created by its leader's first message, and a replica deletes itself once
// it learns of its committed removal. Pointers are valid until control returns to the loop.
class GroupHost {
 public:
  // Recovers the WAL and checkpoints, blocking. State machines are created later, on the loop.
  static Result<std::unique_ptr<GroupHost>> Open(Runtime& runtime, Transport& transport,
                                                 Metrics& metrics, GroupHostOptions options);
  virtual ~GroupHost() = default;

  // Creates a group of three `members`, with this node as one of them and as its first leader. The
  // other members are contacted from here. `group` is a new random id that is never passed again.
  // After an error the group may or may not exist; one that can never start is deleted.
  virtual void FoundGroup(GroupId group, std::vector<Peer> members, Callback<Status> done) = 0;
  // Deletes this node's replica of a group that retired in `generation`, unless the replica is of a
  // later one. If it may store records, it has missed their handoffs and may be their last copy, so
  // a copy is retained.
  virtual void DeleteReplica(GroupId group, std::uint64_t generation) = 0;
  // Returns whether this process has retained such a copy, and DiscardRetiredState may delete it.
  virtual bool HasDiscardableState() const = 0;
  virtual void DiscardRetiredState() = 0;
  // Exempts the copies of this node's current and deleted replicas from DiscardRetiredState.
  virtual void KeepRetiredState() = 0;
  virtual std::vector<RetainedCopy> ListRetainedCopies() const = 0;
  // Returns the number of copies that this node has failed to write, and retries until it stops.
  virtual std::size_t GetUnwrittenCopyCount() const = 0;
  // Starts deleting the copy, if this node has it. It is listed again if that fails.
  virtual void DeleteRetainedCopy(const std::string& name) = 0;
  // Returns the groups whose replicas this node deleted because they retired, each with the
  // generation of its retirement.
  virtual std::map<GroupId, std::uint64_t> ListRetiredGroups() const = 0;
  // Returns whether this node deleted its replica, for any reason.
  virtual bool HasTombstone(GroupId group) const = 0;
  // Returns whether this node has no replica of `group`, and is not creating or fetching one.
  virtual bool IsReplicaAbsent(GroupId group) const = 0;
  // Returns every group of which this node may store records: it has a replica in any role or
  // state, is creating or fetching one, or has one with a damaged checkpoint.
  virtual std::vector<GroupId> ListHeldGroups() const = 0;
  // Returns the held groups without a running replica, and those that are between two fetches.
  virtual std::vector<GroupId> ListAwaitedGroups() const = 0;
  // Makes every replica write a new checkpoint, and deletes all present files of the WAL.
  virtual void StartLogPurge() = 0;
  // Advances the latest such purge. It is outdated once a snapshot is installed.
  virtual Result<PurgeState> PollLogPurge() = 0;
  // Returns an error while the files of a former replica or an abandoned fetch cannot be deleted.
  virtual Status CheckRemovals() const = 0;

  // Returns for how long the replicas have been stopped because of a duplicate id, or zero.
  virtual Duration GetSuspensionTime() const = 0;

  // Returns why this node's disk is failing, or has failed in the last minutes without evidence of
  // a recovery. Otherwise returns an empty string.
  virtual std::string DescribeDiskFault() const = 0;
  // Extends the time for which a replica waits for a silent leader, and a leader for its quorum.
  virtual void SetStallAllowance(Duration allowance) = 0;
  // See Wal::HasSlowSyncs.
  virtual bool HasSlowSyncs() const = 0;
  // Returns the nodes that recently made no progress as learners of groups that this node leads.
  virtual std::set<NodeId> ListStalledLearners() const = 0;

  // Whether a replica recovered at the start lacks evidence that this node was not declared dead.
  // It is then unverified, whatever its witness says, and starts no election. Once false, it stays
  // false.
  virtual bool HasUnconfirmedReplica() const = 0;
  // Reports that this node was not declared dead before its start.
  virtual void ConfirmRestart() = 0;
  // Return the sequence of the newest WAL batch that the start has found, and that is synced now.
  virtual std::uint64_t GetRecoveredWalSequence() const = 0;
  virtual std::uint64_t GetSyncedWalSequence() const = 0;
  // Reports that the disk had lost synced batches before this start. Every replica that has not
  // been verified since records that. Call it until it returns true: all records are then durable.
  virtual bool RecordRollback() = 0;
  // Makes `node` restart unverified if it shares this node's runtime directory.
  virtual Status RemoveWitness(NodeId node) = 0;

  virtual Replica* FindReplica(GroupId group) = 0;
  virtual std::vector<Replica*> ListReplicas() = 0;
};

}  // namespace rpstore
