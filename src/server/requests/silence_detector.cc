#include "server/requests/silence_detector.h"

#include <absl/algorithm/container.h>

namespace rpstore {
namespace {

constexpr Duration kMinSilence = std::chrono::milliseconds(120);
constexpr int kRoundTripsUntilSilent = 4;
constexpr Duration kPingTimeout = std::chrono::seconds(5);
constexpr Duration kResultLifetime = std::chrono::milliseconds(500);

}  // namespace

void SilenceDetector::ProbeNodes(std::span<const NodeId> nodes) {
  const TimePoint now = context_.runtime.Now();
  absl::erase_if(probes_, [now](const auto& entry) { return entry.second.expiry_time <= now; });
  bool needs_reference = false;
  for (const NodeId id : nodes) {
    const auto node = context_.membership.nodes().find(id);
    if (node == context_.membership.nodes().end()) continue;
    SendPing(node->second.peer);
    const Probe& probe = probes_.at(id);
    needs_reference |= !probe.is_answered && reference_send_time_ < probe.send_time;
  }
  if (!needs_reference || now < next_reference_time_) return;
  next_reference_time_ = now + context_.transport.ScaleDelay(kMinSilence, kRoundTripsUntilSilent);
  SendPing(ChooseReferenceNode(nodes));
}

bool SilenceDetector::IsSilent(NodeId node) const {
  const auto entry = probes_.find(node);
  if (entry == probes_.end()) return false;
  const Probe& probe = entry->second;
  const Duration min_silence = context_.transport.ScaleDelay(
      std::max(kMinSilence, kRoundTripsUntilSilent * reference_latency_), kRoundTripsUntilSilent);
  return !probe.is_answered && reference_send_time_ >= probe.send_time &&
         context_.runtime.Now() >= probe.send_time + min_silence;
}

// Returns this node if no other qualifies.
const Peer& SilenceDetector::ChooseReferenceNode(std::span<const NodeId> excluded_nodes) const {
  const Peer& self = context_.membership.self().peer;
  std::vector<const Peer*> candidates;
  for (const auto& [id, node] : context_.membership.nodes()) {
    if (node.up && id != self.id && !probes_.contains(id) &&
        !absl::c_linear_search(excluded_nodes, id)) {
      candidates.push_back(&node.peer);
    }
  }
  return candidates.empty() ? self : *candidates[context_.runtime.random()() % candidates.size()];
}

void SilenceDetector::SendPing(const Peer& peer) {
  if (!probes_.try_emplace(peer.id, Probe{context_.runtime.Now()}).second) return;
  context_.runtime.HitProbe("forwarder.holder_probed");
  context_.transport.Call(peer, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
                          [this, node = peer.id](const Result<Incoming>& reply) {
                            const TimePoint now = context_.runtime.Now();
                            Probe& probe = probes_.at(node);
                            probe.is_answered = reply.has_value();
                            probe.expiry_time = now + kResultLifetime;
                            if (!reply || probe.send_time < reference_send_time_) return;
                            reference_send_time_ = probe.send_time;
                            reference_latency_ = now - probe.send_time;
                          });
}

}  // namespace rpstore
