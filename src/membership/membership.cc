#include "membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/error.h"
#include "membership/cluster_view.h"
#include "membership/gossiper.h"
#include "membership/mode_replicator.h"
#include "membership/saved_view_file.h"
#include "membership/state_file.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Node changes are saved at most this often. A small view is saved soonest, since a few missing
// nodes change its majority for restart confirmation. The cluster id, its version and the
// settings are saved at once.
constexpr Duration kSaveIntervalPerNode = 10ms;
constexpr Duration kMaxSaveInterval = 5s;
constexpr Duration kForgetInterval = 2s;
// A removed node stays listed for this long after it went down.
constexpr Duration kRemovedNodeRetention = 60s;

class GossipMembership final : public Membership {
 public:
  GossipMembership(Runtime& runtime, Transport& transport, Metrics& metrics,
                   MembershipOptions options, SeedList seeds)
      : runtime_(runtime),
        transport_(transport),
        version_gate_(std::move(options.version_gate)),
        init_refusal_(std::move(options.init_refusal)),
        join_policy_(std::move(seeds)),
        file_(runtime, metrics, GetSavedViewPath(options.directory), kViewFormatVersion),
        view_(runtime, options.self, *version_gate_,
              [this](MembershipChange change) { RecordChange(change); }),
        gossiper_(runtime, transport, metrics, view_, join_policy_),
        next_save_time_(runtime.Now()),
        forget_timer_(
            runtime.ScheduleRepeating(kForgetInterval, [this] { ForgetDepartedNodes(); })) {}

  Status LoadView() {
    wire::SavedView saved;
    RP_RETURN_IF_ERROR(file_.Read(saved));
    const ClusterId required = join_policy_.required_cluster_id();
    if (required != ClusterId{} && saved.cluster_id() != 0 &&
        ClusterId{saved.cluster_id()} != required) {
      return MakeStatus(StatusCode::kInvalidArgument,
                        "--join names cluster {:016x}, but the data directory belongs to cluster "
                        "{:016x}; correct --join or --data-dir",
                        ToInteger(required), saved.cluster_id());
    }
    view_.Restore(saved);
    return Status::Ok();
  }

  const NodeInfo& self() const override { return view_.self(); }
  ClusterId cluster_id() const override { return view_.cluster_id(); }
  const ClusterSettings& settings() const override { return view_.settings(); }
  const VersionGate& version_gate() const override { return *version_gate_; }
  const std::map<NodeId, NodeInfo>& nodes() const override { return view_.nodes(); }
  const std::map<GroupId, GroupRoute>& groups() const override { return view_.groups(); }
  const std::set<std::string, std::less<>>& page_bounds() const override {
    return view_.page_bounds();
  }
  NodeMode GetNodeMode(NodeId node) const override { return view_.GetNodeMode(node); }
  TimePoint GetModeChangeTime(NodeId node) const override { return view_.GetModeChangeTime(node); }
  bool IsNodeSuspected(NodeId node) const override { return view_.suspects().contains(node); }
  std::vector<NodeInfo> ListForgottenNodes() const override { return view_.ListForgottenNodes(); }
  const std::deque<NodeId>& recent_dead_nodes() const override { return view_.recent_dead_nodes(); }
  RemovalRecordEntry GetRemovalRecord() const override { return view_.GetRemovalRecord(); }
  std::optional<std::uint64_t> FindRetiredGeneration(GroupId group) const override {
    return view_.FindRetiredGeneration(group);
  }
  std::vector<std::string> GetJoinAddresses() const override { return join_policy_.addresses(); }
  Status CheckMayInitialize() const override {
    const auto make_refusal = [](const std::string& address, ClusterId id,
                                 const std::string& advice) {
      return MakeStatus(StatusCode::kAlreadyExists,
                        "{} waits to join cluster {:016x}, which its --join names{}", address,
                        ToInteger(id), advice);
    };
    if (const ClusterId id = join_policy_.required_cluster_id(); id != ClusterId{}) {
      return make_refusal(self().peer.address, id, "");
    }
    if (!init_refusal_.empty()) return {StatusCode::kAlreadyExists, init_refusal_};
    const std::optional<Gossiper::WaitingNode>& node = gossiper_.waiting_node();
    if (!node) return Status::Ok();
    return make_refusal(node->address, node->required_cluster_id,
                        "; if that is no longer so, restart " + self().peer.address);
  }
  bool BelongsToCluster(ClusterId id) const override {
    return id == ClusterId{} || id == cluster_id() || join_policy_.IsProposed(id);
  }
  std::vector<std::string> ListDuplicateAddresses() const override {
    return view_.duplicates().ListConfirmedAddresses();
  }
  std::vector<std::string> ListForeignAddresses() const override {
    return gossiper_.ListForeignAddresses();
  }
  void AddReplicaPeer(const Peer& peer) override { join_policy_.AddReplicaPeer(peer); }
  void AddProposedClusterId(ClusterId id) override { join_policy_.AddProposedClusterId(id); }

  void AddListener(Callback<MembershipChange> listener) override {
    listeners_.push_back(std::move(listener));
  }

  void PublishClusterId(ClusterId cluster_id, Callback<Status> done) override {
    view_.AdoptClusterId(cluster_id);
    file_.Write(view_.Save(), std::move(done));
  }

  void PublishClusterVersion(ClusterVersion version) override {
    view_.AdoptClusterVersion(version);
  }

  void MergeSettings(const SettingEntries& entries, Callback<Status> done) override {
    for (const auto& [name, entry] : entries) view_.MergeSetting(name, entry);
    gossiper_.SchedulePush();
    if (done) SaveView(std::move(done));
  }

  void PublishNodeMode(NodeId node, NodeMode mode) override {
    PublishRequestedMode(node, mode, runtime_.Now());
  }

  void PublishRequestedMode(NodeId node, NodeMode mode, TimePoint request_time) override {
    view_.SetNodeMode(node, mode, request_time);
    gossiper_.SchedulePush();
    SaveView(nullptr);
  }

  void SaveNodeModes(const std::set<NodeId>& nodes, NodeMode mode, Callback<Status> done) override {
    for (const NodeId node : nodes) view_.SetNodeMode(node, mode, runtime_.Now());
    gossiper_.SchedulePush();
    SaveView(std::move(done));
  }

  void PublishRemovalRecord(const std::string& bytes) override {
    view_.SetRemovalRecord(bytes);
    gossiper_.SchedulePush();
  }

  void ReplicateNodeModes(const std::set<NodeId>& nodes, const std::set<NodeId>& recipients,
                          Callback<const std::set<HostId>&> done) override {
    mode_replicator_.ReplicateModes(nodes, recipients, std::move(done));
  }

  void PublishLeaseQuorum(const LeaseQuorum& quorum) override {
    if (quorum == self().lease_quorum) return;
    view_.SetLeaseQuorum(quorum);
    gossiper_.SchedulePush();
  }

  void PublishLoad(const NodeLoad& load) override { view_.load_samples().SetOwnLoad(load); }

  void ReportSilence(NodeId node, Duration silence) override {
    gossiper_.ReportSilence(node, silence);
  }
  void SendLoad(const Peer& peer) override {
    wire::GossipMessage message;
    view_.load_samples().AddSamples(0, message);
    transport_.Send(peer, MessageType::kGossip, message, {});
  }

  void PublishGroup(const GroupRoute& route) override {
    const auto is_dead = [this](const Peer& member) {
      return GetNodeMode(member.id) >= NodeMode::kDead;
    };
    if (!route.members.empty() &&
        std::all_of(route.members.begin(), route.members.end(), is_dead)) {
      return;
    }
    view_.SetGroup(route);
    gossiper_.SchedulePush();
  }

  void PublishGroupRetired(GroupId group, std::uint64_t generation) override {
    view_.RetireGroup(group, generation);
    gossiper_.SchedulePush();
  }

  void WithdrawGroup(const GroupRoute& route) override {
    view_.WithdrawGroup(route);
    gossiper_.SchedulePush();
  }

  void PublishPageBound(const std::string& key, bool present) override {
    view_.SetPageBound(key, present);
    gossiper_.SchedulePush();
  }

 private:
  void RecordChange(MembershipChange change) {
    if (change == MembershipChange::kClusterId) transport_.SetClusterId(view_.cluster_id());
    if (!pending_changes_.insert(change).second) return;
    runtime_.Post(guard_.Wrap([this, change] {
      pending_changes_.erase(change);
      if (change == MembershipChange::kClusterId || change == MembershipChange::kSettings ||
          change == MembershipChange::kClusterVersion) {
        SaveView();
      } else if (change == MembershipChange::kNodes || change == MembershipChange::kLeaseQuorums ||
                 (change == MembershipChange::kPageBounds && ArePageBoundsOutdated())) {
        ScheduleSave();
      }
      for (std::size_t index = 0; index < listeners_.size(); ++index) listeners_[index](change);
    }));
  }

  // After a restart of all nodes, the index adds a few missing bounds in one round of splits.
  bool ArePageBoundsOutdated() const {
    constexpr std::uint64_t kMinChangeCount = 64;
    constexpr std::uint64_t kBoundsPerChange = 16;
    return view_.page_bound_change_count() - saved_bound_change_count_ >=
           std::max<std::uint64_t>(kMinChangeCount, view_.page_bounds().size() / kBoundsPerChange);
  }

  void ScheduleSave() {
    if (save_timer_) return;
    const Duration delay = std::max(next_save_time_ - runtime_.Now(), Duration::zero());
    save_timer_ = runtime_.Schedule(delay, [this] { SaveView(); });
  }

  void SaveView(Callback<Status> done = nullptr) {
    next_save_time_ = runtime_.Now() +
                      std::min(kMaxSaveInterval, kSaveIntervalPerNode * std::ssize(view_.nodes()));
    saved_bound_change_count_ = view_.page_bound_change_count();
    file_.Write(view_.Save(), [this, done = std::move(done)](const Status& status) mutable {
      if (done) done(status);
      if (status.ok()) return;
      spdlog::warn("cannot save the membership view: {}", status.message());
      next_save_time_ = runtime_.Now() + kMaxSaveInterval;
      ScheduleSave();
    });
    save_timer_.reset();
  }

  // Drops the down nodes that no group names and that were removed or lost their address to
  // another node. Only the up node with the lowest id does so, to publish each tombstone once.
  void ForgetDepartedNodes() {
    const auto is_up = [](const auto& entry) { return entry.second.up; };
    if (view_.suspects().empty() ||
        std::find_if(nodes().begin(), nodes().end(), is_up)->first != self().peer.id ||
        (cluster_id() != ClusterId{} && groups().empty())) {
      return;
    }
    std::set<NodeId> departed;
    for (const auto& [id, suspicion_time] : view_.suspects()) {
      const NodeInfo& node = nodes().at(id);
      const bool has_departed = node.mode >= NodeMode::kRemoved
                                    ? runtime_.Now() - suspicion_time >= kRemovedNodeRetention
                                    : IsNodeSuperseded(nodes(), node);
      if (has_departed) departed.insert(id);
    }
    for (const auto& [group, route] : groups()) {
      for (const Peer& member : route.members) departed.erase(member.id);
    }
    for (const NodeId node : departed) view_.ForgetNode(node);
    gossiper_.SchedulePush();
  }

  Runtime& runtime_;
  Transport& transport_;
  const std::shared_ptr<VersionGate> version_gate_;
  const std::string init_refusal_;
  JoinPolicy join_policy_;
  std::deque<Callback<MembershipChange>> listeners_;
  std::set<MembershipChange> pending_changes_;
  CallbackGuard guard_;
  StateFile file_;
  ClusterView view_;
  Gossiper gossiper_;
  ModeReplicator mode_replicator_{transport_, view_, [this](Callback<Status> done) {
                                    gossiper_.SchedulePush();
                                    SaveView(std::move(done));
                                  }};
  std::uint64_t saved_bound_change_count_ = 0;
  TimePoint next_save_time_;
  std::unique_ptr<Timer> save_timer_;
  std::unique_ptr<Timer> forget_timer_;
};

}  // namespace

bool IsNodeSuperseded(const std::map<NodeId, NodeInfo>& nodes, const NodeInfo& node) {
  return !node.up && std::any_of(nodes.begin(), nodes.end(), [&node](const auto& entry) {
    const NodeInfo& other = entry.second;
    // A process with another data directory may have fewer event loops.
    return other.up && (other.host == node.host ? other.peer.address == node.peer.address
                                                : GetHostAddress(other.peer.address) ==
                                                      GetHostAddress(node.peer.address));
  });
}

Result<std::unique_ptr<Membership>> Membership::Start(Runtime& runtime, Transport& transport,
                                                      Metrics& metrics, MembershipOptions options) {
  Result<SeedList> seeds = ParseSeedList(options.join_addresses);
  if (!seeds) return MakeError(seeds.error().AddContext("--join"));
  Status status = runtime.file_system().CreateDirectories(options.directory);
  if (!status.ok()) return MakeError(std::move(status));
  auto membership = std::make_unique<GossipMembership>(runtime, transport, metrics,
                                                       std::move(options), std::move(*seeds));
  status = membership->LoadView();
  if (!status.ok()) return MakeError(std::move(status));
  return membership;
}

}  // namespace rpstore
