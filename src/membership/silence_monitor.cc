#include "membership/silence_monitor.h"

namespace rpstore {
namespace {

constexpr Duration kMinSilence = std::chrono::seconds(1);
constexpr int kMinProbeCount = 3;
// A node behind one broken link refutes each suspicion, and repeated refutations would raise the
// timeouts of all nodes. So a silence counts once, until no group has reported it for this long.
constexpr Duration kRetentionTime = std::chrono::seconds(30);

}  // namespace

void SilenceMonitor::RecordSilence(NodeId node, Duration silence, TimePoint now) {
  if (silence < kMinSilence) return;
  silences_.try_emplace(node, Silence{now - silence}).first->second.last_report_time = now;
}

void SilenceMonitor::RecordReply(NodeId node) { silences_.erase(node); }

SilenceMonitor::Round SilenceMonitor::StartRound(Duration timeout, TimePoint now) {
  std::erase_if(silences_, [now](const auto& entry) {
    return entry.second.is_suspected && now - entry.second.last_report_time > kRetentionTime;
  });
  Round round;
  for (auto& [node, silence] : silences_) {
    if (silence.is_suspected) continue;
    silence.is_suspected =
        silence.probe_count++ >= kMinProbeCount && now - silence.start_time >= timeout;
    (silence.is_suspected ? round.nodes_to_suspect : round.nodes_to_probe).push_back(node);
  }
  return round;
}

}  // namespace rpstore
