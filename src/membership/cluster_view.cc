#include "membership/cluster_view.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/error.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;

// The first byte of a key. The rest is a big-endian id, a setting's name or a page's low bound.
enum class EntryKind : char {
  kNode = 'n',           // NodeDescription. The version is a counter and a Liveness.
  kNodeMode = 'm',       // One byte; any that follow are ignored. See SetNodeMode.
  kGroupMembers = 'g',   // Route. The version is the route's, or higher after a withdrawal.
  kGroupLeader = 'l',    // Route. The version is the term.
  kSetting = 's',        // SettingEntry::text.
  kPageBound = 'p',      // No value.
  kRemovalRecord = 'r',  // RemovalRecordEntry::bytes. The key has no rest.
};

// A node entry's version modulo kLivenessCount.
enum Liveness : std::uint64_t { kAlive, kSuspected, kForgotten, kLivenessCount };

constexpr std::uint64_t kFinalModeVersion = std::uint64_t{1} << 62;
constexpr std::size_t kIdKeyBytes = 9;
// Every image adjustment lists them.
constexpr std::size_t kMaxRecentDeadNodes = 16;
// A few refutations are ordinary restarts.
constexpr double kRefutationsPerScaleStep = 4;
constexpr double kMaxRecentRefutations = 32;
constexpr double kRefutationDecayPerSecond = 0.985;
constexpr double kLeaderChangeDecayPerSecond = 0.9;
constexpr double kElectionStormLeaderChanges = 200;
// During a storm, this many groups are published per call of SetGroup on every group.
constexpr std::size_t kStormPublicationCount = 20;
constexpr std::uint64_t kRecentChangeCount = 2048;

std::string MakeKey(EntryKind kind, const std::string& name) { return ToInteger(kind) + name; }

template <typename Id>
std::string MakeKey(EntryKind kind, Id id) {
  std::string key(kIdKeyBytes, ToInteger(kind));
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&key[1]), ToInteger(id));
  return key;
}

// Returns zero for a malformed `key`.
template <typename Id>
Id ParseId(const std::string& key) {
  if (key.size() != kIdKeyBytes) return {};
  return Id{boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]))};
}

std::uint64_t ReplaceLiveness(std::uint64_t version, Liveness liveness) {
  return version - version % kLivenessCount + liveness;
}

// A retirement has the highest version of its generation, in both entries of the group.
std::uint64_t GetRetirementVersion(EntryKind kind, std::uint64_t generation) {
  return kind == EntryKind::kGroupMembers ? raft::GetGenerationEndVersion(generation)
                                          : ToInteger(raft::GetGenerationEndTerm(generation));
}

bool IsRetirement(EntryKind kind, std::uint64_t version) {
  if (kind != EntryKind::kGroupMembers && kind != EntryKind::kGroupLeader) return false;
  const std::uint64_t generation = kind == EntryKind::kGroupMembers
                                       ? raft::GetRouteGeneration(version)
                                       : raft::GetGeneration(Term{version});
  return version == GetRetirementVersion(kind, generation);
}

// A replica that was off during the retirement of its group may return at any time.
// Compatibility with 0.7.0: it drops such entries, so its table would never equal the others.
void KeepRetirements(const VersionGate& version_gate, GossipTable& table) {
  if (!version_gate.IsEnabled(ClusterVersion::kRelease08)) return;
  table.KeepTombstones([](std::string_view key, const GossipValue& value) {
    return EntryKind{key[0]} == EntryKind::kGroupMembers &&
           IsRetirement(EntryKind::kGroupMembers, value.version);
  });
}

NodeId GetFirstLoop(const NodeInfo& node) { return NodeId{ToInteger(node.host)}; }

// Returns whether `node` has changed.
bool UpdatePredecessors(const wire::NodeDescription& description, NodeInfo& node) {
  std::vector<NodeId> predecessors;
  for (const auto& entry : description.predecessors()) predecessors.push_back(NodeId{entry.node()});
  return std::exchange(node.predecessors, predecessors) != predecessors;
}

LeaseQuorum DecodeLeaseQuorum(const wire::NodeDescription& description) {
  LeaseQuorum quorum{.grant_count = description.lease_grant_count()};
  for (const std::uint64_t host : description.lease_hosts()) quorum.hosts.push_back(HostId{host});
  return quorum;
}

// Allows for a suspicion to reach the suspect, and for its refutation to return.
Duration GetSuspicionTimeout(std::size_t node_count) {
  return milliseconds(300) * static_cast<int>(std::bit_width(node_count));
}

}  // namespace

void ToWire(const GossipTable::Entry& entry, wire::GossipEntry& message) {
  message.set_key(entry.first);
  message.set_version(entry.second.value.version);
  message.set_value(entry.second.value.bytes);
  message.set_deletion_time_s(entry.second.value.deletion_time_s);
}

GossipValue FromWire(const wire::GossipEntry& message) {
  return {message.version(), message.value(), message.deletion_time_s()};
}

ClusterView::ClusterView(Runtime& runtime, const NodeInfo& self, VersionGate& version_gate,
                         Callback<MembershipChange> on_change)
    : runtime_(runtime),
      version_gate_(version_gate),
      on_change_(std::move(on_change)),
      // The disk of a departed node may return at any time, with a group that no other node knows.
      table_(GossipTable::kDefaultMaxTombstones, {ToInteger(EntryKind::kNode)}),
      self_(nodes_[self.peer.id] = self) {
  KeepRetirements(version_gate_, table_);
  AnnounceSelf();
}

std::optional<std::uint64_t> ClusterView::FindRetiredGeneration(GroupId group) const {
  const std::uint64_t version = GetVersion(MakeKey(EntryKind::kGroupMembers, group));
  if (!IsRetirement(EntryKind::kGroupMembers, version)) return std::nullopt;
  return raft::GetRouteGeneration(version);
}

std::vector<NodeInfo> ClusterView::ListForgottenNodes() const {
  std::vector<NodeInfo> forgotten;
  table_.VisitChanges(0, [&forgotten](const GossipTable::Entry& entry) {
    const GossipValue& value = entry.second.value;
    wire::NodeDescription description;
    if (EntryKind{entry.first[0]} == EntryKind::kNode && value.IsTombstone() &&
        description.ParseFromString(value.bytes)) {
      forgotten.push_back({.peer = {ParseId<NodeId>(entry.first), description.address()},
                           .host = HostId{description.host()},
                           .up = false,
                           .lease_quorum = DecodeLeaseQuorum(description)});
    }
    return true;
  });
  return forgotten;
}

void ClusterView::MergeMessage(const wire::GossipMessage& message, NodeId sender) {
  // A new node thus has the version before it can get a replica.
  if (message.cluster_id() != 0) AdoptClusterVersion(ClusterVersion{message.cluster_version()});
  AdoptClusterId(ClusterId{message.cluster_id()});
  // Until it learns of its removal, a dead node publishes groups that can never serve again.
  const bool ignores_routes = GetNodeMode(sender) >= NodeMode::kDead;
  for (const auto& entry : message.entries()) {
    if (ignores_routes && entry.key().starts_with(ToInteger(EntryKind::kGroupMembers))) continue;
    MergeEntry(entry.key(), FromWire(entry), sender);
    if (entry.age_us() != 0) MergeModeAge(entry);
  }
  load_samples_.MergeSamples(message);
}

void ClusterView::AddEntry(const std::string& key, wire::GossipMessage& message) const {
  if (const GossipValue* value = table_.Find(key)) ToWire({key, {*value}}, *message.add_entries());
}

void ClusterView::AddModeEntry(NodeId node, wire::GossipMessage& message) const {
  AddEntry(MakeKey(EntryKind::kNodeMode, node), message);
}

TimePoint ClusterView::GetModeChangeTime(NodeId node) const {
  const auto time = mode_change_times_.find(node);
  return time == mode_change_times_.end() ? TimePoint::min() : time->second;
}

void ClusterView::AddModeAges(wire::GossipMessage& message) const {
  for (wire::GossipEntry& entry : *message.mutable_entries()) {
    if (!entry.key().starts_with(ToInteger(EntryKind::kNodeMode))) continue;
    const TimePoint time = mode_change_times_.at(ParseId<NodeId>(entry.key()));
    entry.set_age_us((runtime_.Now() - time) / std::chrono::microseconds(1));
  }
}

void ClusterView::MergeModeAge(const wire::GossipEntry& entry) {
  constexpr std::uint64_t kMaxAgeUs = std::chrono::hours(24) / std::chrono::microseconds(1);
  if (!entry.key().starts_with(ToInteger(EntryKind::kNodeMode))) return;
  const auto time = mode_change_times_.find(ParseId<NodeId>(entry.key()));
  if (time == mode_change_times_.end() || GetVersion(entry.key()) != entry.version()) return;
  const Duration age = std::chrono::microseconds(std::min(entry.age_us(), kMaxAgeUs));
  time->second = std::min(time->second, runtime_.Now() - age);
}

// A new event loop thus learns its mode together with the cluster id.
void ClusterView::AddNodeEntry(NodeId node, wire::GossipMessage& message) const {
  AddEntry(MakeKey(EntryKind::kNode, node), message);
  const auto info = nodes_.find(node);
  if (info != nodes_.end()) AddModeEntry(GetFirstLoop(info->second), message);
}

void ClusterView::AddNodeEntriesAt(std::string_view address, wire::GossipMessage& message) const {
  table_.VisitChanges(0, [&](const GossipTable::Entry& entry) {
    wire::NodeDescription description;
    if (EntryKind{entry.first[0]} == EntryKind::kNode &&
        description.ParseFromString(entry.second.value.bytes) &&
        GetHostAddress(description.address()) == GetHostAddress(address)) {
      ToWire(entry, *message.add_entries());
    }
    return true;
  });
}

void ClusterView::AddRecentRetirements(wire::GossipMessage& message) const {
  const std::uint64_t last = table_.last_sequence();
  table_.VisitChanges(last - std::min(last, kRecentChangeCount), [&](const auto& entry) {
    if (IsRetirement(EntryKind{entry.first[0]}, entry.second.value.version)) {
      ToWire(entry, *message.add_entries());
    }
    return true;
  });
}

wire::SavedView ClusterView::Save() const {
  wire::SavedView saved;
  saved.set_cluster_id(ToInteger(cluster_id_));
  saved.set_cluster_version(ToInteger(cluster_version()));
  table_.VisitChanges(0, [&saved](const GossipTable::Entry& entry) {
    const EntryKind kind{entry.first[0]};
    if (kind == EntryKind::kNode || kind == EntryKind::kNodeMode || kind == EntryKind::kSetting ||
        kind == EntryKind::kRemovalRecord || IsRetirement(kind, entry.second.value.version) ||
        (kind == EntryKind::kPageBound && !entry.second.value.IsTombstone())) {
      ToWire(entry, *saved.add_entries());
    }
    return true;
  });
  return saved;
}

void ClusterView::Restore(const wire::SavedView& saved) {
  AdoptClusterVersion(ClusterVersion{saved.cluster_version()});
  AdoptClusterId(ClusterId{saved.cluster_id()});
  // The other entries depend on `has_moved_`.
  const std::string own_key = MakeKey(EntryKind::kNode, self_.peer.id);
  for (const wire::GossipEntry& entry : saved.entries()) {
    if (entry.key() == own_key) MergeOwnDescription(FromWire(entry));
  }
  for (const wire::GossipEntry& entry : saved.entries()) MergeEntry(entry.key(), FromWire(entry));
}

void ClusterView::AdoptClusterId(ClusterId cluster_id) {
  if (cluster_id_ != ClusterId{} || cluster_id == ClusterId{}) return;
  cluster_id_ = cluster_id;
  on_change_(MembershipChange::kClusterId);
}

void ClusterView::AdoptClusterVersion(ClusterVersion version) {
  if (version <= cluster_version() || version > self_.supported_version) return;
  version_gate_.RaiseVersion(version);
  KeepRetirements(version_gate_, table_);
  runtime_.HitProbe("upgrade.gate_raised");
  on_change_(MembershipChange::kClusterVersion);
}

void ClusterView::MergeSetting(const std::string& name, const SettingEntry& entry) {
  MergeEntry(MakeKey(EntryKind::kSetting, name), {entry.version, entry.text});
}

void ClusterView::SetNodeMode(NodeId node, NodeMode mode, TimePoint request_time) {
  const std::string key = MakeKey(EntryKind::kNodeMode, node);
  if (GetVersion(key) >= kFinalModeVersion && mode <= GetNodeMode(node)) return;
  // A final mode wins over any lower one that another node sets concurrently. The wall time of the
  // request orders the others, also against a change that this node has missed.
  const WallTime wall_time = runtime_.GetWallTime() - (runtime_.Now() - request_time);
  const std::uint64_t min_version =
      mode >= NodeMode::kRemoved
          ? kFinalModeVersion + ToInteger(mode)
          : std::max<std::int64_t>(0, wall_time.time_since_epoch() / milliseconds(1));
  MergeEntry(key,
             {std::max(GetVersion(key) + 1, min_version), std::string(1, static_cast<char>(mode))});
}

RemovalRecordEntry ClusterView::GetRemovalRecord() const {
  const GossipValue* value = table_.Find(MakeKey(EntryKind::kRemovalRecord, std::string()));
  if (value == nullptr) return {};
  return {value->bytes, runtime_.Now() - removal_record_time_};
}

void ClusterView::SetRemovalRecord(const std::string& bytes) {
  if (bytes == GetRemovalRecord().bytes) return;
  const std::string key = MakeKey(EntryKind::kRemovalRecord, std::string());
  MergeEntry(key, {GetVersion(key) + 1, bytes});
}

void ClusterView::SetLeaseQuorum(const LeaseQuorum& quorum) {
  self_.lease_quorum = quorum;
  PublishOwnDescription();
  on_change_(MembershipChange::kLeaseQuorums);
}

void ClusterView::SetGroup(const GroupRoute& route) {
  const auto known = groups_.find(route.group);
  const bool is_new = known == groups_.end();
  if (is_new && FindRetiredGeneration(route.group) >= raft::GetRouteGeneration(route.version))
    return;
  if (route.leader != NodeId{} &&
      (is_new || (route.term > known->second.term && !ShouldDeferLeaderChange()))) {
    wire::Route message;
    ToWire(GroupRoute{.leader = route.leader, .term = route.term}, message);
    MergeEntry(MakeKey(EntryKind::kGroupLeader, route.group),
               {ToInteger(route.term), message.SerializeAsString()});
  }
  if (!route.members.empty() && (is_new || route.version > known->second.version)) {
    wire::Route message;
    ToWire(GroupRoute{.version = route.version, .members = route.members, .fenced = route.fenced},
           message);
    const std::string key = MakeKey(EntryKind::kGroupMembers, route.group);
    MergeEntry(key, {std::max(route.version, GetVersion(key) + 1), message.SerializeAsString()});
  }
  if (!groups_.contains(route.group)) return;
  for (const Peer& member : groups_.at(route.group).members) {
    if (!nodes_.contains(member.id)) RestoreForgottenNode(member.id);
  }
}

// Every node pays for every published election. If that work is unbounded, an overloaded cluster
// misses more heartbeats and holds more elections.
bool ClusterView::ShouldDeferLeaderChange() {
  return recent_leader_changes_ > kElectionStormLeaderChanges &&
         runtime_.random()() % groups_.size() >= kStormPublicationCount;
}

// A node can be forgotten while the groups that name it are restarting and absent from gossip.
void ClusterView::RestoreForgottenNode(NodeId node) {
  const std::string key = MakeKey(EntryKind::kNode, node);
  const GossipValue* value = table_.Find(key);
  if (value == nullptr || !value->IsTombstone()) return;
  MergeEntry(key, {ReplaceLiveness(value->version + kLivenessCount, kSuspected), value->bytes});
}

void ClusterView::RetireGroup(GroupId group, std::uint64_t generation) {
  if (GetVersion(MakeKey(EntryKind::kGroupMembers, group)) >=
      GetRetirementVersion(EntryKind::kGroupMembers, generation)) {
    return;
  }
  for (const EntryKind kind : {EntryKind::kGroupMembers, EntryKind::kGroupLeader}) {
    MergeEntry(MakeKey(kind, group),
               {GetRetirementVersion(kind, generation), "", GetDeletionTime()});
  }
}

// The leader entry keeps its value, in case the group returns, but becomes subject to eviction.
void ClusterView::WithdrawGroup(const GroupRoute& route) {
  const GroupId group = route.group;
  const auto known = groups_.find(group);
  if (known == groups_.end() || known->second.version > route.version) return;
  spdlog::info("withdrawing the route of group {:016x}, which has no replica", ToInteger(group));
  for (const EntryKind kind : {EntryKind::kGroupMembers, EntryKind::kGroupLeader}) {
    MarkDeleted(MakeKey(kind, group));
  }
}

void ClusterView::MarkDeleted(const std::string& key) {
  if (const GossipValue* value = table_.Find(key)) {
    MergeEntry(key, {value->version, value->bytes, GetDeletionTime()});
  }
}

bool ClusterView::HasUrgentChange(std::uint64_t sequence) const {
  bool is_urgent = false;
  table_.VisitChanges(sequence, [&](const GossipTable::Entry& entry) {
    is_urgent = !entry.first.starts_with(ToInteger(EntryKind::kPageBound));
    return !is_urgent;
  });
  return is_urgent;
}

void ClusterView::SetPageBound(const std::string& key, bool present) {
  if (key.empty() || page_bounds_.contains(key) == present) return;
  const std::string entry_key = MakeKey(EntryKind::kPageBound, key);
  MergeEntry(entry_key, {GetVersion(entry_key) + 1, "", present ? 0 : GetDeletionTime()});
}

void ClusterView::SuspectNode(NodeId node) {
  const std::string key = MakeKey(EntryKind::kNode, node);
  if (const GossipValue* current = table_.Find(key)) {
    MergeEntry(key, {ReplaceLiveness(current->version, kSuspected), current->bytes});
  }
}

void ClusterView::ForgetNode(NodeId node) {
  const std::string key = MakeKey(EntryKind::kNode, node);
  const GossipValue* value = table_.Find(key);
  if (value == nullptr) return;
  MergeEntry(key, {ReplaceLiveness(value->version, kForgotten), value->bytes, GetDeletionTime()});
}

int ClusterView::GetTimeoutScale() const {
  return 1 + static_cast<int>(recent_refutations_ / kRefutationsPerScaleStep);
}

void ClusterView::AdvanceTime() {
  load_samples_.AdvanceTime();
  recent_leader_changes_ *= kLeaderChangeDecayPerSecond;
  recent_refutations_ *= kRefutationDecayPerSecond;
  const TimePoint cutoff = runtime_.Now() - GetTimeoutScale() * GetSuspicionTimeout(nodes_.size());
  for (const auto& [id, suspicion_time] : suspects_) {
    NodeInfo& node = nodes_.at(id);
    if (!node.up || suspicion_time > cutoff) continue;
    node.up = false;
    spdlog::info("node {:016x} at {} is down", ToInteger(id), node.peer.address);
    runtime_.HitProbe("membership.node_down");
    on_change_(MembershipChange::kNodes);
  }
}

// An entry of an unknown kind is stored and relayed, so that a later release can add kinds.
void ClusterView::MergeEntry(const std::string& key, const GossipValue& value, NodeId source) {
  if (key.empty()) return;
  if (EntryKind{key[0]} == EntryKind::kNode && ParseId<NodeId>(key) == self_.peer.id) {
    MergeOwnDescription(value);
    table_.Merge(key, value, source);
    return AnnounceSelf();
  }
  if (!table_.Merge(key, value, source)) return;
  switch (EntryKind{key[0]}) {
    case EntryKind::kNode:
      return ApplyNode(ParseId<NodeId>(key), value);
    case EntryKind::kNodeMode:
      mode_change_times_[ParseId<NodeId>(key)] = runtime_.Now();
      return ApplyModeEntry(ParseId<NodeId>(key));
    case EntryKind::kGroupMembers:
    case EntryKind::kGroupLeader:
      return ApplyGroup(ParseId<GroupId>(key));
    case EntryKind::kPageBound:
      return ApplyPageBound(key.substr(1), !value.IsTombstone());
    case EntryKind::kSetting:
      return ApplySetting(key.substr(1), value);
    case EntryKind::kRemovalRecord:
      removal_record_time_ = runtime_.Now();
      return on_change_(MembershipChange::kNodes);  // The change makes the view be saved.
  }
}

void ClusterView::ApplySetting(const std::string& name, const GossipValue& value) {
  if (const Status status = settings_.ApplyEntry(name, {value.version, value.bytes});
      !status.ok()) {
    return spdlog::warn("ignored a gossiped setting: {}", status.message());
  }
  on_change_(MembershipChange::kSettings);
}

void ClusterView::ApplyNode(NodeId node, const GossipValue& value) {
  wire::NodeDescription description;
  if (node == NodeId{} || !description.ParseFromString(value.bytes)) return;
  if (RecordPredecessor(node, value.version, description)) AnnounceSelf();
  if (value.IsTombstone()) {
    suspects_.erase(node);
    load_samples_.ForgetNode(node);
    if (nodes_.erase(node) > 0) on_change_(MembershipChange::kNodes);
    return;
  }
  NodeInfo& info = nodes_[node];
  bool changed = info.peer.address != description.address();
  info.peer = {node, description.address()};
  if (changed) {
    for (auto& [group, route] : groups_) UpdateMemberAddress(route, info.peer);
  }
  info.host = HostId{description.host()};
  changed |= UpdatePredecessors(description, info);
  info.supported_version = ClusterVersion{description.supported_cluster_version()};
  changed |= std::exchange(info.has_ephemeral_directory, description.has_ephemeral_directory()) !=
             description.has_ephemeral_directory();
  info.zone = description.zone();
  info.http_address = description.http_address();
  if (LeaseQuorum quorum = DecodeLeaseQuorum(description); quorum != info.lease_quorum) {
    info.lease_quorum = std::move(quorum);
    on_change_(MembershipChange::kLeaseQuorums);
  }
  if (info.peer.address == self_.peer.address) {
    // An earlier node at this address is certainly not there any more.
    suspects_[node] = runtime_.Now();
    changed |= std::exchange(info.up, false);
  } else if (value.version % kLivenessCount == kAlive) {
    recent_refutations_ =
        std::min(recent_refutations_ + suspects_.erase(node), kMaxRecentRefutations);
    if (!info.up) spdlog::info("node {:016x} at {} is up", ToInteger(node), info.peer.address);
    changed |= !std::exchange(info.up, true);
  } else {
    suspects_[node] = runtime_.Now();
  }
  UpdateNodeMode(info);
  if (changed) on_change_(MembershipChange::kNodes);
}

NodeMode ClusterView::GetNodeMode(NodeId node) const {
  if (!mode_filter_[ToInteger(node) % mode_filter_.size()]) return NodeMode::kActive;
  const auto info = nodes_.find(node);
  if (info != nodes_.end()) return info->second.mode;
  return FindPublishedMode(node).value_or(NodeMode::kActive);
}

std::optional<NodeMode> ClusterView::FindPublishedMode(NodeId node) const {
  const GossipValue* value = table_.Find(MakeKey(EntryKind::kNodeMode, node));
  if (value == nullptr || value->bytes.empty()) return std::nullopt;
  const auto mode = static_cast<NodeMode>(value->bytes[0]);
  return mode <= NodeMode::kDeadAcceptingDataLoss ? mode : NodeMode::kActive;
}

void ClusterView::ApplyModeEntry(NodeId node) {
  mode_filter_.set(ToInteger(node) % mode_filter_.size());
  for (auto& [id, info] : nodes_) {
    if (id == node || GetFirstLoop(info) == node) UpdateNodeMode(info);
  }
  if (GetNodeMode(node) < NodeMode::kDead) return;
  recent_dead_nodes_.push_back(node);
  if (recent_dead_nodes_.size() > kMaxRecentDeadNodes) recent_dead_nodes_.pop_front();
  // The change makes the view be saved.
  if (!nodes_.contains(node)) on_change_(MembershipChange::kNodes);
}

// A restart with more threads adds event loops that no command has named.
void ClusterView::UpdateNodeMode(NodeInfo& node) {
  NodeMode mode = FindPublishedMode(node.peer.id).value_or(NodeMode::kActive);
  const std::optional<NodeMode> host_mode = FindPublishedMode(GetFirstLoop(node));
  if (mode < NodeMode::kRemoved && host_mode) mode = std::min(*host_mode, NodeMode::kRemoved);
  if (std::exchange(node.mode, mode) == mode) return;
  mode_filter_.set(ToInteger(node.peer.id) % mode_filter_.size());
  on_change_(MembershipChange::kNodes);
}

void ClusterView::ApplyGroup(GroupId group) {
  const GossipValue* members = table_.Find(MakeKey(EntryKind::kGroupMembers, group));
  if (members == nullptr || members->IsTombstone()) {
    if (groups_.erase(group) > 0) on_change_(MembershipChange::kGroups);
    return;
  }
  // The two entries hold disjoint fields of one message.
  const GossipValue* leader = table_.Find(MakeKey(EntryKind::kGroupLeader, group));
  wire::Route route;
  if (!route.ParseFromString(members->bytes + (leader ? leader->bytes : ""))) return;
  route.set_group(ToInteger(group));
  const GroupRoute previous = std::exchange(groups_[group], FromWire(route));
  UpdateMemberAddresses(groups_[group]);
  if (previous.term != Term{} && previous.term != Term{route.term()}) ++recent_leader_changes_;
  on_change_(MembershipChange::kGroups);
}

void ClusterView::UpdateMemberAddresses(GroupRoute& route) const {
  for (Peer& member : route.members) {
    if (const auto node = nodes_.find(member.id); node != nodes_.end()) member = node->second.peer;
  }
}

void ClusterView::ApplyPageBound(const std::string& key, bool present) {
  if (key.empty()) return;
  const bool changed = present ? page_bounds_.insert(key).second : page_bounds_.erase(key) > 0;
  if (!changed) return;
  ++page_bound_change_count_;
  on_change_(MembershipChange::kPageBounds);
}

void ClusterView::MergeOwnDescription(const GossipValue& value) {
  wire::NodeDescription description;
  if (!description.ParseFromString(value.bytes)) return;
  duplicates_.AddCandidate(description.address());
  has_moved_ |= description.has_moved() || description.address() != self_.peer.address;
  for (const auto& predecessor : description.predecessors()) {
    std::uint64_t& version = predecessor_versions_[NodeId{predecessor.node()}];
    version = std::max(version, predecessor.version());
  }
}

// A directory that has moved was not created in place of the nodes at its later addresses.
bool ClusterView::RecordPredecessor(NodeId node, std::uint64_t version,
                                    const wire::NodeDescription& description) {
  if (!has_moved_ && ToInteger(node) == description.host() && node != GetFirstLoop(self_) &&
      GetHostAddress(description.address()) == GetHostAddress(self_.peer.address)) {
    predecessor_versions_[node] = version;
  }
  return predecessor_versions_.contains(node);
}

bool ClusterView::HasRunSince(NodeId node, std::uint64_t version) const {
  const std::uint64_t latest_version = GetVersion(MakeKey(EntryKind::kNode, node));
  return latest_version > version && latest_version % kLivenessCount == kAlive;
}

void ClusterView::AnnounceSelf() {
  if (PublishOwnDescription()) runtime_.HitProbe("membership.refuted");
}

bool ClusterView::PublishOwnDescription() {
  std::erase_if(predecessor_versions_, [this](const auto& entry) {
    return GetNodeMode(entry.first) >= NodeMode::kRemoved || HasRunSince(entry.first, entry.second);
  });
  wire::NodeDescription description;
  for (const auto& [node, version] : predecessor_versions_) {
    wire::NodeDescription::Predecessor& predecessor = *description.add_predecessors();
    predecessor.set_node(ToInteger(node));
    predecessor.set_version(version);
  }
  description.set_has_moved(has_moved_);
  if (UpdatePredecessors(description, self_)) on_change_(MembershipChange::kNodes);
  description.set_address(self_.peer.address);
  description.set_host(ToInteger(self_.host));
  description.set_supported_cluster_version(ToInteger(self_.supported_version));
  description.set_has_ephemeral_directory(self_.has_ephemeral_directory);
  description.set_zone(self_.zone);
  description.set_http_address(self_.http_address);
  description.set_lease_grant_count(self_.lease_quorum.grant_count);
  for (const HostId host : self_.lease_quorum.hosts) description.add_lease_hosts(ToInteger(host));
  const std::string key = MakeKey(EntryKind::kNode, self_.peer.id);
  GossipValue value{ReplaceLiveness(GetVersion(key), kAlive), description.SerializeAsString()};
  const GossipValue* current = table_.Find(key);
  const bool has_entry = current != nullptr;
  if (has_entry && *current == value) return false;
  if (has_entry) value.version += kLivenessCount;
  table_.Merge(key, value, NodeId{});
  return has_entry;
}

std::uint64_t ClusterView::GetVersion(const std::string& key) const {
  const GossipValue* value = table_.Find(key);
  return value == nullptr ? 0 : value->version;
}

std::uint64_t ClusterView::GetDeletionTime() const {
  return std::max<std::int64_t>(
      1, runtime_.GetWallTime().time_since_epoch() / std::chrono::seconds(1));
}

}  // namespace rpstore
