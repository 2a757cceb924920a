#include "membership/gossiper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/error.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kNeighborCount = 4;
constexpr Duration kRoundInterval = 1s;
constexpr std::uint64_t kRoundsPerRotation = 30;
constexpr Duration kMinPushDelay = 5ms;
constexpr Duration kPushInterval = 200ms;
// A page bound, which ordinary writes produce, waits at each node for a random time up to these
// limits. Otherwise all nodes would exchange it within 0.1 s. See journal/hot-tail-scans.md.
constexpr Duration kPacedDelayPerNode = 1ms;
constexpr Duration kMaxPacedDelay = 600ms;
constexpr Duration kCallTimeout = 1500ms;
// The first packet to an idle peer can take seconds on a large virtual network.
constexpr Duration kFirstCallTimeout = 5s;
constexpr int kFailuresBeforeSuspicion = 2;
// Bounds the cycle of suspicion and refutation that one broken link causes.
constexpr Duration kRepeatedSuspicionDelay = 30s;
// Root digests differ briefly whenever a change is in transit, so one mismatch means nothing.
constexpr int kIdleMismatchesBeforeReconciliation = 2;
constexpr Duration kMaxDisagreementTime = 15s;
// The probes that one unreachable address receives per round, from the whole cluster.
constexpr double kProbesPerAddress = 4;
constexpr std::size_t kMaxProbesPerRound = 3;
constexpr std::size_t kLoadSamplesPerMessage = 32;
constexpr std::size_t kIdleLoadSamplesPerMessage = 8;
constexpr std::size_t kMaxEntryBytesPerMessage = std::size_t{1} << 20;
constexpr Duration kWarningInterval = 30s;
constexpr Duration kForeignReplyRetention = 10s;

// Returns the approximate encoded size of `entry`.
std::size_t AddEntry(const GossipTable::Entry& entry, wire::GossipMessage& message) {
  ToWire(entry, *message.add_entries());
  return entry.first.size() + entry.second.value.bytes.size() + 16;
}

}  // namespace

Gossiper::Gossiper(Runtime& runtime, Transport& transport, Metrics& metrics, ClusterView& view,
                   const JoinPolicy& join_policy)
    : runtime_(runtime),
      transport_(transport),
      view_(view),
      join_policy_(join_policy),
      sent_messages_(metrics.GetCounter("gossip_sent_messages_total", "Gossip messages sent.")),
      sent_bytes_(metrics.GetCounter("gossip_sent_bytes_total", "Bytes of gossip messages sent.")),
      entry_count_(metrics.GetGauge("gossip_entries", "Entries in the gossip table.")),
      last_push_time_(runtime.Now() - kPushInterval),
      next_warning_time_(runtime.Now() + 2 * kRoundInterval),
      next_refusal_warning_time_(next_warning_time_),
      round_timer_(runtime.ScheduleRepeating(kRoundInterval, [this] { RunRound(); })) {
  for (const std::string& address : join_policy.addresses()) {
    if (address != view_.self().peer.address) seeds_[address] = NodeId{};
  }
  transport_.SetHandler(MessageType::kGossip,
                        [this](const Incoming& incoming) { HandleRequest(incoming); });
  transport_.AddDisconnectListener(guard_.Wrap([this](NodeId node) {
    const auto neighbor = neighbors_.find(node);
    if (neighbor == neighbors_.end() || neighbor->second.failure_count > 0) return;
    neighbor->second.heartbeat_due = true;
    SchedulePush();
  }));
  runtime_.Post(guard_.Wrap([this] { RunRound(); }));
}

Gossiper::~Gossiper() { transport_.SetHandler(MessageType::kGossip, nullptr); }

void Gossiper::SchedulePush() {
  if (push_timer_) return;
  const std::size_t candidate_count = view_.nodes().size() - view_.suspects().size() - 1;
  bool is_urgent = neighbors_.size() < std::min(kNeighborCount, candidate_count);
  bool needs_call = false;
  for (const auto& [node, neighbor] : neighbors_) {
    needs_call |= NeedsCall(neighbor);
    is_urgent |= NeedsUrgentCall(neighbor);
  }
  if (is_urgent) return StartPushTimer(push_timer_, kMinPushDelay);
  if (!needs_call || paced_push_timer_) return;
  const Duration max_delay =
      std::min<Duration>(kPacedDelayPerNode * view_.nodes().size(), kMaxPacedDelay);
  StartPushTimer(paced_push_timer_,
                 kMinPushDelay + Duration(runtime_.random()() % max_delay.count()));
}

void Gossiper::StartPushTimer(std::unique_ptr<Timer>& timer, Duration min_delay) {
  const Duration delay = last_push_time_ + kPushInterval - runtime_.Now();
  timer = runtime_.Schedule(std::max(delay, min_delay), [this] {
    push_timer_.reset();
    paced_push_timer_.reset();
    last_push_time_ = runtime_.Now();
    CallNeighbors();
  });
}

void Gossiper::HandleRequest(const Incoming& incoming) {
  wire::GossipMessage request;
  if (!incoming.ParseBody(request) || (!request.shard_digests().empty() &&
                                       request.shard_digests_size() != GossipTable::kShardCount)) {
    return transport_.ReplyError(incoming.reply_token,
                                 {StatusCode::kInvalidArgument, "malformed GossipMessage"});
  }
  if (const Status status = MergeMessage(request, incoming.sender, ""); !status.ok()) {
    return transport_.ReplyError(incoming.reply_token, status);
  }
  SchedulePush();
  if (incoming.reply_token.call_id == 0) return;

  wire::GossipMessage reply;
  const GossipTable& table = view_.table();
  std::size_t entry_bytes = 0;
  for (int index = 0; index < request.shard_digests_size(); ++index) {
    if (request.shard_digests(index) == table.shard_digests()[index]) continue;
    reply.add_listed_shards(index);
    for (const auto& entry : table.shard(index)) entry_bytes += AddEntry(entry, reply);
    if (entry_bytes >= kMaxEntryBytesPerMessage) break;
  }
  if (request.probe()) {
    DescribeSelf(reply);
    view_.AddNodeEntry(incoming.sender, reply);
    // A new node thus saves its predecessors together with the cluster id.
    if (request.cluster_id() == 0 && view_.cluster_id() != ClusterId{}) {
      view_.AddNodeEntriesAt(request.address(), reply);
    }
  }
  if (!request.loads().empty()) {
    view_.load_samples().AddSamples(
        std::min<std::size_t>(request.loads_size(), kLoadSamplesPerMessage), reply);
  }
  reply.set_root_digest(table.root_digest());
  FinishMessage(reply);
  // A new node thus has the revocations before it serves a request.
  if (request.cluster_id() == 0 && reply.omits_revocations()) {
    reply.mutable_entries()->MergeFrom(view_.Save().entries());
    reply.clear_omits_revocations();
  }
  transport_.Reply(incoming.reply_token, reply, {});
}

Status Gossiper::MergeMessage(const wire::GossipMessage& message, NodeId sender,
                              const std::string& called_address) {
  const Peer& self = view_.self().peer;
  if (sender == self.id) view_.duplicates().ConfirmDuplicate(message.address());
  if (view_.cluster_id() == ClusterId{}) UpdateWaitingNode(message);
  // Otherwise this node's cluster, or one that init creates later, would place replicas on a node
  // that never joins it.
  if (message.required_cluster_id() != 0 &&
      ClusterId{message.required_cluster_id()} != view_.cluster_id()) {
    return MakeStatus(StatusCode::kUnavailable,
                      "{} is in {}, but the caller's --join names cluster {:016x}", self.address,
                      view_.cluster_id() == ClusterId{}
                          ? "no cluster"
                          : fmt::format("cluster {:016x}", ToInteger(view_.cluster_id())),
                      message.required_cluster_id());
  }
  const bool has_joined = view_.cluster_id() != ClusterId{};
  if (has_joined || join_policy_.AllowsMessage(message, sender, called_address)) {
    if (!has_joined && message.omits_revocations()) {
      if (message.probe()) ProbeAddress(message.address());
      return MakeStatus(StatusCode::kUnavailable,
                        "the new node at {} awaits the revoked certificates", self.address);
    }
    view_.MergeMessage(message, sender);
    return Status::Ok();
  }
  runtime_.HitProbe("membership.join_refused");
  Status refusal = MakeStatus(
      StatusCode::kUnavailable,
      "the new node at {} does not join cluster {:016x}, which calls that address, until "
      "a member of that cluster answers at one of its --join addresses",
      self.address, message.cluster_id());
  if (const ClusterId required = join_policy_.required_cluster_id(); required != ClusterId{}) {
    refusal = MakeStatus(StatusCode::kUnavailable,
                         "the new node at {} does not join cluster {:016x}, because its --join "
                         "names cluster {:016x}",
                         self.address, message.cluster_id(), ToInteger(required));
  }
  if (runtime_.Now() >= next_refusal_warning_time_) {
    next_refusal_warning_time_ = runtime_.Now() + kWarningInterval;
    spdlog::warn("{}", refusal.message());
  }
  return refusal;
}

void Gossiper::UpdateWaitingNode(const wire::GossipMessage& message) {
  if (message.address().empty()) return;  // Only probes and their replies have one.
  if (message.required_cluster_id() != 0) {
    waiting_node_ = {message.address(), ClusterId{message.required_cluster_id()}};
  } else if (waiting_node_ && waiting_node_->address == message.address()) {
    waiting_node_.reset();
  }
}

void Gossiper::RunRound() {
  view_.AdvanceTime();
  const TimePoint cutoff = runtime_.Now() - kRepeatedSuspicionDelay;
  std::erase_if(suspicion_times_, [cutoff](const auto& entry) { return entry.second < cutoff; });
  std::erase_if(foreign_reply_times_, [this](const auto& entry) {
    return runtime_.Now() - entry.second > kForeignReplyRetention;
  });
  CheckSilentNodes();
  RotateNeighbors();
  std::uint64_t turn = round_count_;
  for (auto& [node, neighbor] : neighbors_) {
    const bool has_turn = turn++ % kNeighborCount == 0 || neighbors_.size() < kNeighborCount;
    neighbor.heartbeat_due |= has_turn || node == successor_ || neighbor.failure_count > 0 ||
                              !view_.load_samples().IsClusterIdle();
  }
  CallNeighbors();
  ProbeUnreachableAddresses();
  ProbeDuplicates();
  entry_count_.Set(static_cast<double>(view_.table().size()));
}

// A neighbor drawn when the cluster was much smaller is replaced early. Otherwise the oldest nodes
// would have most of the callers, and the newest only their predecessors.
void Gossiper::RotateNeighbors() {
  if (neighbors_.size() < kNeighborCount) return;
  const auto neighbor = std::next(neighbors_.begin(), runtime_.random()() % kNeighborCount);
  const bool is_due = ++round_count_ % kRoundsPerRotation == 0 ||
                      4 * view_.nodes().size() > 5 * neighbor->second.node_count_when_selected;
  if (is_due && neighbor->first != successor_ && !neighbor->second.call_pending) {
    neighbors_.erase(neighbor);
  }
}

// A suspect stays a neighbor until it is down, so that it hears of the suspicion and can refute it.
void Gossiper::SelectNeighbors() {
  const auto& nodes = view_.nodes();
  const NodeId self = view_.self().peer.id;
  std::erase_if(neighbors_, [&](const auto& entry) {
    return !nodes.contains(entry.first) || !nodes.at(entry.first).up;
  });
  const Neighbor new_neighbor{view_.table().last_sequence(), runtime_.Now(), nodes.size()};

  auto successor = nodes.find(self);
  do {
    if (++successor == nodes.end()) successor = nodes.begin();
  } while (!successor->second.up);
  if (successor->first != self) neighbors_.try_emplace(successor->first, new_neighbor);
  if (neighbors_.size() > kNeighborCount) neighbors_.erase(successor_);
  successor_ = successor->first;
  if (neighbors_.size() >= kNeighborCount) return;

  std::vector<NodeId> candidates;
  for (const auto& [node, info] : nodes) {
    if (node != self && !view_.suspects().contains(node)) candidates.push_back(node);
  }
  std::shuffle(candidates.begin(), candidates.end(), runtime_.random());
  for (const NodeId node : candidates) {
    if (neighbors_.size() < kNeighborCount) neighbors_.try_emplace(node, new_neighbor);
  }
}

bool Gossiper::NeedsCall(const Neighbor& neighbor) const {
  if (neighbor.call_pending) return false;
  if (neighbor.heartbeat_due) return true;
  if (neighbor.failure_count > 0) return neighbor.failure_count < kFailuresBeforeSuspicion;
  return neighbor.reconciliation_due ||
         neighbor.acknowledged_sequence < view_.table().last_sequence();
}

bool Gossiper::NeedsUrgentCall(const Neighbor& neighbor) const {
  return NeedsCall(neighbor) &&
         (neighbor.heartbeat_due || neighbor.reconciliation_due || neighbor.failure_count > 0 ||
          view_.HasUrgentChange(neighbor.acknowledged_sequence));
}

void Gossiper::CallNeighbors() {
  SelectNeighbors();
  for (auto& [node, neighbor] : neighbors_) {
    if (NeedsCall(neighbor)) CallNeighbor(node, neighbor);
  }
}

void Gossiper::CallNeighbor(NodeId node, Neighbor& neighbor) {
  wire::GossipMessage request;
  std::uint64_t sequence = neighbor.acknowledged_sequence;
  // A failing neighbor is sent no entries, which would only pile up in its connection.
  if (neighbor.failure_count == 0) {
    std::size_t entry_bytes = 0;
    view_.table().VisitChanges(sequence, [&](const GossipTable::Entry& entry) {
      if (entry.second.source != node) entry_bytes += AddEntry(entry, request);
      sequence = entry.second.sequence;
      return entry_bytes < kMaxEntryBytesPerMessage;
    });
    if (entry_bytes < kMaxEntryBytesPerMessage) sequence = view_.table().last_sequence();
    if (entry_bytes == 0) neighbor.acknowledged_sequence = sequence;
    if (!NeedsCall(neighbor)) return;
  }
  if (neighbor.reconciliation_due) AddShardDigests(request);
  if (std::exchange(neighbor.heartbeat_due, false)) {
    view_.load_samples().AddSamples(
        view_.load_samples().IsClusterIdle() ? kIdleLoadSamplesPerMessage : kLoadSamplesPerMessage,
        request);
  }
  neighbor.call_pending = true;
  const bool was_idle = request.entries().empty();
  Exchange(view_.nodes().at(node).peer, request,
           neighbor.has_replied ? kCallTimeout : kFirstCallTimeout,
           [this, node, sequence, was_idle](NodeId replier, std::uint64_t root_digest) {
             const auto found = neighbors_.find(node);
             if (found == neighbors_.end()) return;
             Neighbor& called = found->second;
             called.call_pending = false;
             if (replier == NodeId{}) return RecordFailure(node, called);
             suspicion_times_.erase(node);
             called.has_replied = true;
             called.failure_count = 0;
             called.acknowledged_sequence = std::max(called.acknowledged_sequence, sequence);
             CompareRootDigests(called, root_digest, was_idle);
           });
}

void Gossiper::CompareRootDigests(Neighbor& neighbor, std::uint64_t root_digest, bool was_idle) {
  const TimePoint now = runtime_.Now();
  if (std::exchange(neighbor.reconciliation_due, false) ||
      root_digest == view_.table().root_digest()) {
    neighbor.last_agreement_time = now;
    neighbor.idle_mismatch_count = 0;
    return;
  }
  neighbor.idle_mismatch_count = was_idle ? neighbor.idle_mismatch_count + 1 : 0;
  if (neighbor.idle_mismatch_count >= kIdleMismatchesBeforeReconciliation ||
      now - neighbor.last_agreement_time >= view_.GetTimeoutScale() * kMaxDisagreementTime) {
    neighbor.reconciliation_due = true;
    runtime_.HitProbe("membership.digest_mismatch");
  }
}

void Gossiper::RecordFailure(NodeId node, Neighbor& neighbor) {
  neighbor.failure_count = std::min(neighbor.failure_count + 1, kFailuresBeforeSuspicion);
  if (neighbor.failure_count == kFailuresBeforeSuspicion) SuspectNode(node);
}

void Gossiper::ReportSilence(NodeId node, Duration silence) {
  silence_monitor_.RecordSilence(node, silence, runtime_.Now());
}

void Gossiper::CheckSilentNodes() {
  const SilenceMonitor::Round round =
      silence_monitor_.StartRound(view_.GetTimeoutScale() * kFirstCallTimeout, runtime_.Now());
  for (const NodeId node : round.nodes_to_probe) {
    if (!view_.nodes().contains(node)) continue;
    runtime_.HitProbe("membership.silent_member_probed");
    ProbeAddress(view_.nodes().at(node).peer.address);
  }
  for (const NodeId node : round.nodes_to_suspect) {
    if (view_.nodes().contains(node) && !view_.suspects().contains(node)) SuspectNode(node);
  }
}

std::vector<std::string> Gossiper::ListForeignAddresses() const {
  std::vector<std::string> addresses;
  addresses.reserve(foreign_reply_times_.size());
  for (const auto& [address, time] : foreign_reply_times_) addresses.push_back(address);
  return addresses;
}

void Gossiper::SuspectNode(NodeId node) {
  if (!suspicion_times_.try_emplace(node, runtime_.Now()).second) return;
  runtime_.HitProbe("membership.suspected");
  view_.SuspectNode(node);
  if (view_.nodes().contains(node)) ProbeAddress(view_.nodes().at(node).peer.address);
}

void Gossiper::ProbeUnreachableAddresses() {
  std::vector<std::string> addresses;
  for (const auto& [address, node] : seeds_) {
    if (!view_.nodes().contains(node) || view_.suspects().contains(node)) {
      addresses.push_back(address);
    }
  }
  for (const auto& [node, suspicion_time] : view_.suspects()) {
    const NodeInfo& info = view_.nodes().at(node);
    if (info.mode < NodeMode::kRemoved) addresses.push_back(info.peer.address);
  }
  if (view_.cluster_id() == ClusterId{}) {
    for (const auto& [node, address] : join_policy_.replica_peers()) {
      if (!view_.nodes().contains(node)) addresses.push_back(address);
    }
  }
  const bool is_isolated =
      std::none_of(neighbors_.begin(), neighbors_.end(), [](const auto& entry) {
        return entry.second.has_replied && entry.second.failure_count == 0;
      });
  const std::size_t prober_count = is_isolated ? 1 : view_.nodes().size() - view_.suspects().size();
  // Rounds the expected count up or down at random.
  const auto probe_count =
      static_cast<std::size_t>(kProbesPerAddress * addresses.size() / prober_count +
                               std::uniform_real_distribution<>()(runtime_.random()));
  std::vector<std::string> selected;
  std::sample(addresses.begin(), addresses.end(), std::back_inserter(selected),
              std::min(probe_count, kMaxProbesPerRound), runtime_.random());
  for (const std::string& address : selected) ProbeAddress(address);
}

// The probe accepts any node at `address`, so that the seed nodes rejoin the cluster even if all
// their disks were wiped. It exchanges only the entries of the two nodes; the rest follows when
// either is selected as a neighbor.
void Gossiper::ProbeAddress(const std::string& address) {
  wire::GossipMessage request;
  request.set_probe(true);
  DescribeSelf(request);
  for (const auto& [node, suspicion_time] : view_.suspects()) {
    if (view_.nodes().at(node).peer.address == address) view_.AddNodeEntry(node, request);
  }
  Exchange({NodeId{}, address}, request, kFirstCallTimeout,
           [this, address](NodeId replier, std::uint64_t /*root_digest*/) {
             if (seeds_.contains(address)) seeds_[address] = replier;
           });
}

void Gossiper::ProbeDuplicates() {
  for (const std::string& address : view_.duplicates().ListAddressesToProbe()) {
    wire::GossipMessage request;
    request.set_probe(true);
    DescribeSelf(request);
    Exchange({view_.self().peer.id, address}, request, kFirstCallTimeout,
             [](NodeId /*replier*/, std::uint64_t /*root_digest*/) {});
  }
}

void Gossiper::DescribeSelf(wire::GossipMessage& probe) const {
  view_.AddNodeEntry(view_.self().peer.id, probe);
  probe.set_address(view_.self().peer.address);
  probe.set_join_digest(join_policy_.digest());
}

void Gossiper::Exchange(const Peer& peer, wire::GossipMessage& request, Duration timeout,
                        Callback<NodeId, std::uint64_t> done) {
  FinishMessage(request);
  auto handle_reply = [this, peer, done = std::move(done)](Result<Incoming> incoming) mutable {
    wire::GossipMessage reply;
    if (incoming && incoming->ParseBody(reply) &&
        MergeMessage(reply, incoming->sender, peer.address).ok()) {
      silence_monitor_.RecordReply(incoming->sender);
      SendMissingEntries(peer, reply);
      done(incoming->sender, reply.root_digest());
    } else {
      if (!incoming && incoming.error().cause() == kForeignClusterCause) {
        foreign_reply_times_[peer.address] = runtime_.Now();
      }
      if (!incoming && seeds_.contains(peer.address) && runtime_.Now() >= next_warning_time_) {
        next_warning_time_ = runtime_.Now() + kWarningInterval;
        spdlog::warn("cannot reach seed {}: {}", peer.address, incoming.error().message());
      }
      done(NodeId{}, 0);
    }
    SchedulePush();
  };
  transport_.Call(peer, MessageType::kGossip, request, {}, view_.GetTimeoutScale() * timeout,
                  guard_.Wrap(std::move(handle_reply)));
}

void Gossiper::SendMissingEntries(const Peer& peer, const wire::GossipMessage& reply) {
  std::map<std::string_view, const wire::GossipEntry*> peer_entries;
  for (const wire::GossipEntry& entry : reply.entries()) peer_entries[entry.key()] = &entry;
  wire::GossipMessage message;
  std::size_t entry_bytes = 0;
  for (const std::uint32_t index : reply.listed_shards()) {
    if (index >= GossipTable::kShardCount || entry_bytes >= kMaxEntryBytesPerMessage) break;
    for (const GossipTable::Entry& entry : view_.table().shard(index)) {
      const auto found = peer_entries.find(entry.first);
      if (found == peer_entries.end() || FromWire(*found->second) != entry.second.value) {
        entry_bytes += AddEntry(entry, message);
      }
    }
  }
  if (message.entries().empty()) return;
  FinishMessage(message);
  transport_.Send(peer, MessageType::kGossip, message, {});
}

void Gossiper::AddShardDigests(wire::GossipMessage& request) const {
  const auto& digests = view_.table().shard_digests();
  request.mutable_shard_digests()->Add(digests.begin(), digests.end());
}

void Gossiper::FinishMessage(wire::GossipMessage& message) {
  message.set_cluster_id(ToInteger(view_.cluster_id()));
  if (view_.cluster_id() == ClusterId{}) {
    message.set_required_cluster_id(ToInteger(join_policy_.required_cluster_id()));
  }
  message.set_cluster_version(ToInteger(view_.cluster_version()));
  message.set_omits_revocations(view_.cluster_id() != ClusterId{} &&
                                !view_.settings().revocations.empty());
  sent_messages_.Increment();
  sent_bytes_.Increment(static_cast<double>(message.ByteSizeLong()));
}

}  // namespace rpstore
