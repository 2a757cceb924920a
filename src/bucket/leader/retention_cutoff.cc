#include "bucket/leader/retention_cutoff.h"

#include <algorithm>

namespace rpstore::bucket {
namespace {

// The cutoff advances in steps of 1% of the retention period, but at least this often.
constexpr Duration kMaxProposalInterval = std::chrono::seconds(10);
constexpr Duration kClockRequestTimeout = std::chrono::seconds(1);

}  // namespace

void RetentionCutoff::Tick() {
  HostContext& host = context_.host;
  if (!host.membership.settings().retention || context_.state.buckets.size() == 0 ||
      host.runtime.Now() < next_proposal_time_) {
    return;
  }
  std::vector<Peer> peers = context_.replica.GetRoute().members;
  std::erase_if(peers, [&](const Peer& peer) { return peer.id == host.membership.self().peer.id; });
  if (peers.empty()) return;
  host.transport.Call(peers[request_count_++ % peers.size()], MessageType::kReadClock,
                      wire::ClockReading(), {}, kClockRequestTimeout,
                      guard_.Wrap([this](const Result<Incoming>& reply) {
                        wire::ClockReading reading;
                        if (reply && reply->ParseBody(reading)) ProposeCutoff(reading.time_us());
                      }));
}

void RetentionCutoff::ProposeCutoff(std::uint64_t peer_time_us) {
  HostContext& host = context_.host;
  const std::optional<Duration> retention = host.membership.settings().retention;
  if (!retention) return;
  next_proposal_time_ = host.runtime.Now() + std::min(*retention / 100, kMaxProposalInterval);
  const std::uint64_t time_us = std::min(peer_time_us, host.GetWallTimeUs());
  if (time_us <= context_.state.retention_cutoff_us + ToMicroseconds(*retention)) return;
  wire::BucketCommand command;
  command.set_retention_cutoff_us(time_us - ToMicroseconds(*retention));
  // The next cutoff supersedes a failed proposal.
  context_.proposer.Propose(command, [](const Status& /*status*/) {});
}

}  // namespace rpstore::bucket
