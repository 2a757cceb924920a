#include "bucket/proposal_pacer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "protocol/message_type.h"

namespace rpstore::bucket {
namespace {

// The interval of a fully busy node, in round latencies.
constexpr double kLatenciesPerInterval = 12;
constexpr int kAveragedSamples = 8;
// Short rounds add about 12 points to the busy fraction, so the gap between these prevents
// oscillation. Above the second, they delay scans.
constexpr double kMaxBusyFractionToShorten = 0.45;
constexpr double kMinBusyFractionToLengthen = 0.6;
// About 24 per short round. With fewer, the rounds would cause most of the node's packets and
// syncs.
constexpr double kMinRequestRateToShorten = 3000;

}  // namespace

void ProposalPacer::ScheduleProposal(bool is_concurrent, Task propose) {
  proposals_.push_back(std::move(propose));
  if (round_deferred_ || timer_) return;
  const TimePoint now = runtime_.Now();
  // The second condition detects an unanswered write of another group.
  if (is_concurrent || now - last_round_time_ < round_latency_)
    pacing_end_time_ = now + kMaxInterval;
  ScheduleRound();
}

void ProposalPacer::ScheduleRound() {
  if (runtime_.Now() >= pacing_end_time_) return DeferRound();
  const Duration interval = ComputeInterval();
  const Duration wall_time = runtime_.GetWallTime().time_since_epoch();
  if (wall_time / interval != last_round_wall_time_ / interval) return DeferRound();
  runtime_.HitProbe("bucket.proposal_paced");
  timer_ = runtime_.Schedule(interval - wall_time % interval, [this] { DeferRound(); });
}

Duration ProposalPacer::ComputeInterval() {
  const LoadSignal load = runtime_.GetLoad();
  if (closed_loop_fraction_ > 0.5 || has_large_request_) {
    // These writers wait only as long as that leaves no replica idle: while two rounds are in
    // flight, or further requests are queued.
    const Duration slack = std::min(round_latency_ / 2 + load.queue_delay, kMaxInterval / 2);
    return std::bit_floor(static_cast<unsigned>(1 + slack / kMinInterval)) * kMinInterval;
  }
  if (load.busy_fraction < kMaxBusyFractionToShorten) has_spare_cpu_ = true;
  if (load.busy_fraction > kMinBusyFractionToLengthen) has_spare_cpu_ = false;
  const auto step_count = static_cast<unsigned>(kLatenciesPerInterval * load.busy_fraction *
                                                round_latency_ / kMinInterval);
  const bool is_short =
      has_spare_cpu_ && request_rate_.GetRatePerSecond(runtime_.Now()) >= kMinRequestRateToShorten;
  return std::min(is_short ? kMaxShortInterval : kMaxInterval,
                  std::bit_ceil(step_count) * kMinInterval);
}

void ProposalPacer::CountRequest(std::size_t size_bytes, bool is_closed_loop) {
  ++request_count_;
  closed_loop_fraction_ += ((is_closed_loop ? 1 : 0) - closed_loop_fraction_) / kAveragedSamples;
  if (size_bytes <= kMaxUncreditedWriteBytes || std::exchange(has_large_request_, true)) return;
  if (timer_) ScheduleRound();
}

void ProposalPacer::RecordRoundLatency(Duration latency) {
  round_latency_ += (std::min(latency, kMaxInterval) - round_latency_) / kAveragedSamples;
  last_round_time_ = {};  // A later write does not overlap with this round.
}

void ProposalPacer::DeferRound() {
  timer_.reset();
  if (!std::exchange(round_deferred_, true)) runtime_.Defer(guard_.Wrap([this] { RunRound(); }));
}

void ProposalPacer::RunRound() {
  last_round_time_ = runtime_.Now();
  last_round_wall_time_ = runtime_.GetWallTime().time_since_epoch();
  if (request_count_ > 1) pacing_end_time_ = last_round_time_ + kMaxInterval;
  request_rate_.AddEvent(last_round_time_, static_cast<double>(request_count_));
  request_count_ = 0;
  has_large_request_ = false;
  round_deferred_ = false;
  for (Task& propose : std::exchange(proposals_, {})) propose();
}

}  // namespace rpstore::bucket
