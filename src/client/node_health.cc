#include "client/node_health.h"

#include <algorithm>

#include "runtime/address.h"

namespace rpstore::client {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(1);
constexpr Duration kMaxAnswerAge = std::chrono::milliseconds(750);  // One attempt of a write.
constexpr std::size_t kMaxSuspects = 256;
constexpr int kMaxLateAnswerCount = 6;
constexpr int kMaxListedNodes = 8;

}  // namespace

void NodeHealth::SuspectNode(const Peer& peer, Suspicion suspicion) {
  if (IsWrongNode(peer)) return;
  RemoveExpiredSuspects();
  if (suspects_.size() == kMaxSuspects) suspects_.erase(suspects_.begin());
  Suspect& suspect = suspects_[peer.address];
  if (peer.id != NodeId{}) suspect.id = peer.id;
  suspect.suspicion = std::max(suspect.suspicion, suspicion);
  suspect.expiry_time = runtime_.Now() + kAvoidanceTime;
  if (suspicion != Suspicion::kUnreachable) return;
  if (next_probe_times_.size() == kMaxSuspects) next_probe_times_.erase(next_probe_times_.begin());
  next_probe_times_[peer.address] = runtime_.Now() + kProbeInterval;
}

void NodeHealth::RecordWrongNode(const Peer& peer) {
  if (wrong_node_expiry_times_.size() == kMaxSuspects) wrong_node_expiry_times_.clear();
  wrong_node_expiry_times_[{peer.id, peer.address}] = runtime_.Now() + kAvoidanceTime;
}

bool NodeHealth::IsWrongNode(const Peer& peer) const {
  if (wrong_node_expiry_times_.empty()) return false;
  const auto entry = wrong_node_expiry_times_.find({peer.id, peer.address});
  return entry != wrong_node_expiry_times_.end() && runtime_.Now() < entry->second;
}

TimePoint NodeHealth::GetNextProbeTime(const Peer& peer) const {
  const auto entry = next_probe_times_.find(peer.address);
  return entry == next_probe_times_.end() ? TimePoint::min() : entry->second;
}

bool NodeHealth::TryStartProbe(const Peer& peer) {
  if (!NeedsProbe(peer)) return false;
  TimePoint& next_probe_time = next_probe_times_.at(peer.address);
  if (runtime_.Now() < next_probe_time) return false;
  next_probe_time = runtime_.Now() + kProbeInterval;
  return true;
}

void NodeHealth::ClearSuspicion(const Peer& peer, Suspicion min_suspicion) {
  next_probe_times_.erase(peer.address);
  if (GetSuspicion(peer) >= min_suspicion) suspects_.erase(peer.address);
  if (suspects_.empty() && wrong_node_expiry_times_.empty()) return;
  if (answer_times_.size() == kMaxSuspects) answer_times_.clear();
  answer_times_[peer.address] = runtime_.Now();
}

void NodeHealth::RecordLateAnswer(const Peer& peer, TimePoint send_time) {
  const TimePoint now = runtime_.Now();
  if (late_answers_.size() == kMaxSuspects) late_answers_.clear();
  LateAnswers& late = late_answers_[peer.address];
  if (late.count == 0 || send_time >= late.last_answer_time) {
    late.count = std::min(late.count + 1, kMaxLateAnswerCount);
    late.last_answer_time = now;
    const int factor = late.count == 1 ? 0 : 1 << 2 * (late.count - 1);
    late.avoidance_end_time = now + std::min<Duration>(factor * (now - send_time), kAvoidanceTime);
  }
  ClearSuspicion(peer, Suspicion::kSlow);
  if (late.avoidance_end_time > now && suspects_.size() < kMaxSuspects)
    suspects_[peer.address] = {peer.id, Suspicion::kSlow, late.avoidance_end_time};
}

void NodeHealth::RecordPromptAnswer(const Peer& peer) {
  late_answers_.erase(peer.address);
  ClearSuspicion(peer, Suspicion::kSlow);
}

bool NodeHealth::HasJustAnswered(const Peer& peer) const {
  const auto entry = answer_times_.find(peer.address);
  return entry != answer_times_.end() && runtime_.Now() < entry->second + kMaxAnswerAge;
}

Suspicion NodeHealth::GetSuspicion(const Peer& peer) const {
  if (IsWrongNode(peer)) return Suspicion::kUnreachable;
  const auto entry = suspects_.find(peer.address);
  const bool is_suspected = entry != suspects_.end() && runtime_.Now() < entry->second.expiry_time;
  return is_suspected ? entry->second.suspicion : Suspicion::kNone;
}

bool NodeHealth::HasSilentSibling(const Peer& peer) const {
  if (suspects_.empty()) return false;
  const std::string host(GetHostAddress(peer.address));
  for (auto entry = suspects_.lower_bound(host);
       entry != suspects_.end() && entry->first.starts_with(host); ++entry) {
    const Suspect& suspect = entry->second;
    if (suspect.suspicion >= Suspicion::kSilent && runtime_.Now() < suspect.expiry_time &&
        entry->first != peer.address && GetHostAddress(entry->first) == host) {
      return true;
    }
  }
  return false;
}

void NodeHealth::ListUnresponsiveNodes(Suspicion min_suspicion, wire::RequestHeader& header) {
  RemoveExpiredSuspects();
  for (const auto& [address, suspect] : suspects_) {
    if (header.unresponsive_nodes_size() == kMaxListedNodes) return;
    if (suspect.suspicion < min_suspicion) continue;
    if (suspect.id == NodeId{}) {
      header.set_has_unresponsive_seed(true);
    } else {
      header.add_unresponsive_nodes(ToInteger(suspect.id));
    }
  }
}

void NodeHealth::RemoveExpiredSuspects() {
  if (suspects_.empty() && wrong_node_expiry_times_.empty()) return;
  const TimePoint now = runtime_.Now();
  std::erase_if(wrong_node_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  std::erase_if(suspects_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
}

}  // namespace rpstore::client
