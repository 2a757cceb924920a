#include "client/scan/connection_warmer.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace rpstore::client {
namespace {

constexpr std::uint64_t kMinScanCount = 8;
constexpr int kPingsPerScan = 8;
// A virtual network may forget a path after 30 s of silence.
constexpr Duration kPingInterval = std::chrono::seconds(20);
constexpr Duration kListingInterval = std::chrono::seconds(1);

}  // namespace

void ConnectionWarmer::PingDueNodes() {
  if (++scan_count_ < kMinScanCount) return;
  const TimePoint now = runtime_.Now();
  if (due_nodes_.empty() && now >= next_listing_time_) ListDueNodes(now);
  for (int count = 0; count < kPingsPerScan && !due_nodes_.empty(); ++count) {
    const Peer& node = due_nodes_.back();
    if (transport_.GetStats().open_connections < max_connections_ ||
        transport_.GetHandshakeTime(node)) {
      runtime_.HitProbe("client.node_pinged");
      transport_.Call(node, MessageType::kPing, wire::RequestHeader(), {}, kPingInterval,
                      [](const Result<Incoming>&) {});
    }
    due_nodes_.pop_back();
  }
}

void ConnectionWarmer::ListDueNodes(TimePoint now) {
  next_listing_time_ = now + kListingInterval;
  absl::erase_if(due_times_, [now](const auto& entry) { return entry.second <= now; });
  for (const auto& [group, route] : view_.routes()) {
    for (const Peer& member : route->members) {
      if (due_times_.try_emplace(member.id, now + kPingInterval).second)
        due_nodes_.push_back(member);
    }
  }
  // Sorting makes the order reproducible. Shuffling keeps new clients from all connecting to one
  // node.
  std::ranges::sort(due_nodes_, {}, &Peer::id);
  absl::c_shuffle(due_nodes_, runtime_.random());
}

}  // namespace rpstore::client
