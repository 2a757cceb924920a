#include "rollback/rollback_detector.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.h"
#include "lease/membership_lease.h"
#include "rollback/rollback.pb.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFileFormatVersion = 1;
// With one of three zones down, all of them are down for one node in 6,561.
constexpr std::size_t kObserverCount = 8;
// A position is durable on an observer within two rounds.
constexpr Duration kRoundInterval = 3s;
constexpr Duration kRoundIntervalWhileUnchecked = 500ms;
constexpr Duration kCallTimeout = 5s;

wire::WalPosition ToWire(WalPosition position) {
  wire::WalPosition message;
  message.set_run(ToInteger(position.run));
  message.set_sequence(position.sequence);
  message.set_rollback_count(position.rollback_count);
  return message;
}

WalPosition FromWire(const wire::WalPosition& message) {
  return {Incarnation{message.run()}, message.sequence(), message.rollback_count()};
}

}  // namespace

RollbackDetector::RollbackDetector(Runtime& runtime, Transport& transport, Metrics& metrics,
                                   const Membership& membership, const MembershipLease& lease,
                                   GroupHost& groups, const std::string& directory)
    : runtime_(runtime),
      transport_(transport),
      membership_(membership),
      lease_(lease),
      groups_(groups),
      file_(runtime, metrics, directory + "/wal_positions", kFileFormatVersion),
      history_(LoadPositions()),
      round_timer_(runtime.Schedule(Duration::zero(), [this] { RunRound(); })) {
  transport_.SetHandler(MessageType::kExchangeWalPosition,
                        [this](const Incoming& incoming) { HandleRequest(incoming); });
}

RollbackDetector::~RollbackDetector() {
  transport_.SetHandler(MessageType::kExchangeWalPosition, nullptr);
}

RunHistory RollbackDetector::LoadPositions() {
  wire::SavedWalPositions saved;
  if (const Status status = file_.Read(saved); !status.ok()) {
    spdlog::warn("cannot read the saved log positions: {}", status.message());
  }
  for (const auto& observation : saved.observations()) {
    observations_[NodeId{observation.node()}] = FromWire(observation.position());
  }
  rollback_count_ = saved.rollback_count();
  std::vector<WalPosition> starts;
  for (const wire::WalPosition& start : saved.starts()) starts.push_back(FromWire(start));
  return {std::move(starts),
          {Incarnation{runtime_.random()() | 1}, groups_.GetRecoveredWalSequence()}};
}

void RollbackDetector::SavePositions() {
  std::erase_if(observations_, [this](const auto& entry) {
    return membership_.GetNodeMode(entry.first) >= NodeMode::kRemoved;
  });
  wire::SavedWalPositions saved;
  saved.set_rollback_count(rollback_count_);
  for (const WalPosition start : history_.starts()) *saved.add_starts() = ToWire(start);
  for (const auto& [node, position] : observations_) {
    wire::SavedWalPositions::Observation& observation = *saved.add_observations();
    observation.set_node(ToInteger(node));
    *observation.mutable_position() = ToWire(position);
  }
  file_.Write(saved, [this](const Status& status) {
    is_start_saved_ |= status.ok();
    has_unsaved_change_ |= !status.ok();
  });
}

std::vector<const NodeInfo*> RollbackDetector::SelectObservers() const {
  std::vector<const NodeInfo*> selected;
  const auto& nodes = membership_.nodes();
  const NodeInfo& self = membership_.self();
  auto next = nodes.find(self.peer.id);
  for (std::size_t count = 1; count < nodes.size() && selected.size() < kObserverCount; ++count) {
    if (++next == nodes.end()) next = nodes.begin();
    const NodeInfo& node = next->second;
    const auto shares_host = [&node](const NodeInfo* other) { return other->host == node.host; };
    if (node.mode < NodeMode::kRemoved && !shares_host(&self) &&
        !lease_.GetExcludedHosts().contains(node.host) && absl::c_none_of(selected, shares_host)) {
      selected.push_back(&node);
    }
  }
  return selected;
}

std::vector<NodeId> RollbackDetector::ListUncheckedObservers() const {
  std::vector<NodeId> unchecked;
  for (const NodeInfo* node : SelectObservers()) {
    const auto observer = observers_.find(node->peer.id);
    if (observer == observers_.end() || observer->second.state != CheckState::kChecked) {
      unchecked.push_back(node->peer.id);
    }
  }
  return unchecked;
}

void RollbackDetector::HandleRequest(const Incoming& incoming) {
  wire::WalPosition request;
  if (!incoming.ParseBody(request) || incoming.sender == NodeId{}) {
    return transport_.ReplyError(incoming.reply_token,
                                 {StatusCode::kInvalidArgument, "malformed WalPosition"});
  }
  const auto saved = observations_.find(incoming.sender);
  transport_.Reply(incoming.reply_token,
                   ToWire(saved == observations_.end() ? WalPosition() : saved->second), {});
  if (request.run() == 0) return;
  observations_[incoming.sender] = FromWire(request);
  has_unsaved_change_ = true;
}

void RollbackDetector::RecordRollback(Observer& observer) {
  observer.state = groups_.RecordRollback() ? CheckState::kChecked : CheckState::kContradicts;
  // Compatibility with 0.7.0: as an observer it drops the count, so its evidence would be ignored.
  if (observer.state == CheckState::kChecked && observer.rollback_count >= rollback_count_ &&
      membership_.version_gate().IsEnabled(ClusterVersion::kRelease08)) {
    rollback_count_ = observer.rollback_count + 1;
    SavePositions();
  }
}

void RollbackDetector::RunRound() {
  if (std::exchange(has_unsaved_change_, false)) SavePositions();
  Duration interval = kRoundInterval;
  // Compatibility with 0.6.0: it does not know the message.
  const bool is_finalized = membership_.version_gate().IsEnabled(ClusterVersion::kRelease07);
  const std::uint64_t sequence = groups_.GetSyncedWalSequence();
  for (const NodeInfo* node : is_finalized ? SelectObservers() : std::vector<const NodeInfo*>()) {
    Observer& observer = observers_[node->peer.id];
    if (observer.state == CheckState::kContradicts) RecordRollback(observer);
    if (!node->up) continue;
    if (observer.state != CheckState::kChecked) interval = kRoundIntervalWhileUnchecked;
    if (observer.state == CheckState::kUnchecked) {
      CallObserver(node->peer, {});
    } else if (observer.state == CheckState::kChecked && is_start_saved_ &&
               observer.acknowledged_sequence != sequence) {
      CallObserver(node->peer, {history_.GetCurrentRun(), sequence, rollback_count_});
    }
  }
  round_timer_ = runtime_.Schedule(interval, [this] { RunRound(); });
}

void RollbackDetector::CallObserver(const Peer& peer, WalPosition position) {
  if (std::exchange(observers_.at(peer.id).is_call_pending, true)) return;
  transport_.Call(peer, MessageType::kExchangeWalPosition, ToWire(position), {}, kCallTimeout,
                  guard_.Wrap([this, peer, position](const Result<Incoming>& incoming) {
                    Observer& observer = observers_.at(peer.id);
                    observer.is_call_pending = false;
                    wire::WalPosition reply;
                    if (!incoming || !incoming->ParseBody(reply)) return;
                    observer.acknowledged_sequence = position.sequence;
                    if (observer.state == CheckState::kUnchecked)
                      HandleReply(peer, FromWire(reply));
                  }));
}

void RollbackDetector::HandleReply(const Peer& peer, WalPosition saved) {
  Observer& observer = observers_.at(peer.id);
  if (saved.rollback_count < rollback_count_ || !history_.IsContradictedBy(saved)) {
    observer.state = CheckState::kChecked;
    return;
  }
  spdlog::error(
      "the data directory is an old copy, or its log has lost its end: {} has seen the log at "
      "sequence {}, which it lacks; the replicas catch up before they count in a majority",
      peer.address, saved.sequence);
  runtime_.HitProbe("rollback.detected");
  observer.rollback_count = saved.rollback_count;
  RecordRollback(observer);
}

}  // namespace rpstore
