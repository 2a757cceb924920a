#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "membership/duplicate_detector.h"
#include "membership/gossip.pb.h"
#include "membership/gossip_table.h"
#include "membership/load_samples.h"
#include "membership/membership.h"

namespace rpstore {

void ToWire(const GossipTable::Entry& entry, wire::GossipEntry& message);
GossipValue FromWire(const wire::GossipEntry& message);

// The gossip table and its decoded form: nodes, groups, settings and page bounds. Performs no I/O.
//
// Only suspicion is gossiped. Each node marks a suspect as down by its own timer, so suspicions
// that a partitioned node brings back are refuted before any other node acts on them.
class ClusterView {
 public:
  // `on_change` runs inline and must not modify the view.
  ClusterView(Runtime& runtime, const NodeInfo& self, VersionGate& version_gate,
              Callback<MembershipChange> on_change);

  const GossipTable& table() const { return table_; }
  const NodeInfo& self() const { return self_; }
  ClusterId cluster_id() const { return cluster_id_; }
  ClusterVersion cluster_version() const { return version_gate_.version(); }
  const ClusterSettings& settings() const { return settings_; }
  const std::map<NodeId, NodeInfo>& nodes() const { return nodes_; }
  const std::map<GroupId, GroupRoute>& groups() const { return groups_; }
  const std::set<std::string, std::less<>>& page_bounds() const { return page_bounds_; }
  std::uint64_t page_bound_change_count() const { return page_bound_change_count_; }
  // The suspected and down nodes, with the time at which this node learned of the suspicion.
  const std::map<NodeId, TimePoint>& suspects() const { return suspects_; }
  LoadSamples& load_samples() { return load_samples_; }
  DuplicateDetector& duplicates() { return duplicates_; }
  const DuplicateDetector& duplicates() const { return duplicates_; }
  std::optional<std::uint64_t> FindRetiredGeneration(GroupId group) const;
  std::vector<NodeInfo> ListForgottenNodes() const;
  const std::deque<NodeId>& recent_dead_nodes() const { return recent_dead_nodes_; }
  NodeMode GetNodeMode(NodeId node) const;
  TimePoint GetModeChangeTime(NodeId node) const;
  RemovalRecordEntry GetRemovalRecord() const;

  // Merges the cluster id and version, entries and load samples of `message`.
  void MergeMessage(const wire::GossipMessage& message, NodeId sender);
  // These add an entry only if there is one.
  void AddEntry(const std::string& key, wire::GossipMessage& message) const;
  void AddModeEntry(NodeId node, wire::GossipMessage& message) const;
  // Sets `age_us` in the mode entries of `message`, which must be current.
  void AddModeAges(wire::GossipMessage& message) const;
  // Adds the entry that describes `node`, and the mode of its host.
  void AddNodeEntry(NodeId node, wire::GossipMessage& message) const;
  // Adds the entries, including tombstones, of the nodes in the process at `address`.
  void AddNodeEntriesAt(std::string_view address, wire::GossipMessage& message) const;
  // The saved view omits routes, which their groups publish again.
  // Adds the retirements among the latest changes, which gossip may not have spread yet.
  void AddRecentRetirements(wire::GossipMessage& message) const;
  wire::SavedView Save() const;
  void Restore(const wire::SavedView& saved);

  void AdoptClusterId(ClusterId cluster_id);
  // Ignores a version that this node does not support.
  void AdoptClusterVersion(ClusterVersion version);
  void MergeSetting(const std::string& name, const SettingEntry& entry);
  void SetNodeMode(NodeId node, NodeMode mode, TimePoint request_time);
  void SetRemovalRecord(const std::string& bytes);
  void SetLeaseQuorum(const LeaseQuorum& quorum);
  void SetGroup(const GroupRoute& route);
  void RetireGroup(GroupId group, std::uint64_t generation);
  void WithdrawGroup(const GroupRoute& route);
  void SetPageBound(const std::string& key, bool present);
  void ApplySetting(const std::string& name, const GossipValue& value);
  // Returns whether any entry but a page bound has changed after the table's `sequence`.
  bool HasUrgentChange(std::uint64_t sequence) const;
  // A running node refutes both.
  void SuspectNode(NodeId node);
  void ForgetNode(NodeId node);
  // Called every second. Marks the suspects whose timeout has passed as down.
  void AdvanceTime();
  // Returns the factor for every timeout of failure detection. It rises above 1 while suspicions
  // keep being refuted: the cluster is then slow, and each false suspicion would slow it further.
  int GetTimeoutScale() const;

 private:
  void MergeEntry(const std::string& key, const GossipValue& value, NodeId source = {});
  void ApplyNode(NodeId node, const GossipValue& value);
  bool ShouldDeferLeaderChange();
  void RestoreForgottenNode(NodeId node);
  std::optional<NodeMode> FindPublishedMode(NodeId node) const;
  void ApplyModeEntry(NodeId node);
  void MergeModeAge(const wire::GossipEntry& entry);
  void UpdateNodeMode(NodeInfo& node);
  void ApplyGroup(GroupId group);
  // A route's entry has the addresses of its publication, and the node entries have current ones.
  void UpdateMemberAddresses(GroupRoute& route) const;
  void ApplyPageBound(const std::string& key, bool present);
  // Takes over what an earlier run of this node has published.
  void MergeOwnDescription(const GossipValue& value);
  // Returns whether the entry of `node` adds, updates or ends a predecessor.
  bool RecordPredecessor(NodeId node, std::uint64_t version,
                         const wire::NodeDescription& description);
  bool HasRunSince(NodeId node, std::uint64_t version) const;
  // Publishes this node's description, unless the table already holds it as alive. Returns
  // whether it has replaced an entry.
  bool PublishOwnDescription();
  void AnnounceSelf();
  // Turns the entry of `key`, if any, into a tombstone with the same version and value.
  void MarkDeleted(const std::string& key);
  std::uint64_t GetVersion(const std::string& key) const;
  std::uint64_t GetDeletionTime() const;

  Runtime& runtime_;
  VersionGate& version_gate_;
  Callback<MembershipChange> on_change_;
  GossipTable table_;
  ClusterId cluster_id_{};
  ClusterSettings settings_;
  std::map<NodeId, NodeInfo> nodes_;
  NodeInfo& self_;  // In `nodes_`.
  std::map<GroupId, GroupRoute> groups_;
  std::set<std::string, std::less<>> page_bounds_ = {""};
  std::uint64_t page_bound_change_count_ = 0;
  std::map<NodeId, TimePoint> suspects_;  // Its keys are in `nodes_`.
  LoadSamples load_samples_{runtime_, nodes_, self_};
  DuplicateDetector duplicates_{runtime_, self_.peer};
  // A one-hash Bloom filter of the nodes that may not be active, since every Raft message needs a
  // mode.
  std::bitset<1024> mode_filter_;
  std::map<NodeId, TimePoint> mode_change_times_;  // One for each mode entry.
  std::deque<NodeId> recent_dead_nodes_;
  TimePoint removal_record_time_;
  // See wire::NodeDescription.
  std::map<NodeId, std::uint64_t> predecessor_versions_;
  bool has_moved_ = false;
  // Decaying counts, over the whole cluster.
  double recent_refutations_ = 0;
  double recent_leader_changes_ = 0;
};

}  // namespace rpstore
