#include "bucket/leader/group_clock.h"

#include <algorithm>

namespace rpstore::bucket {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);

}  // namespace

wire::ClockReading GroupClock::ReadLocal(const HostContext& host) {
  const ClusterSettings& settings = host.membership.settings();
  wire::ClockReading reading;
  reading.set_time_us(host.GetWallTimeUs());
  reading.set_retention_us(ToMicroseconds(settings.retention.value_or(Duration::zero())));
  SettingEntry entry = settings.GetEntry("retention");
  reading.set_retention_version(entry.version);
  reading.set_retention_text(std::move(entry.text));
  reading.set_confirmed_cutoff_us(settings.GetConfirmedCutoffUs());
  return reading;
}

void GroupClock::Read(Callback<Reading> done) {
  HostContext& host = context_.host;
  std::vector<Peer> peers = context_.replica.GetRoute().members;
  std::erase_if(peers, [&](const Peer& peer) { return peer.id == host.membership.self().peer.id; });
  if (peers.empty()) return;
  auto on_reply = [&host, done = std::move(done)](const Result<Incoming>& reply) mutable {
    wire::ClockReading peer;
    if (!reply || !reply->ParseBody(peer)) return;
    done({ReadLocal(host), std::move(peer)});
  };
  host.transport.Call(peers[request_count_++ % peers.size()], MessageType::kReadClock,
                      wire::ClockReading(), {}, kRequestTimeout, guard_.Wrap(std::move(on_reply)));
}

}  // namespace rpstore::bucket
