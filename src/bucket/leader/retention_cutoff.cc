#include "bucket/leader/retention_cutoff.h"

#include <algorithm>

namespace rpstore::bucket {
namespace {

// The cutoff advances in steps of 1% of the retention period, but at least this often.
constexpr Duration kMaxProposalInterval = std::chrono::seconds(10);
// Relative to the leader's monotonic clock. The excess lets a cutoff catch up after downtime.
constexpr std::uint64_t kMaxCutoffRate = 2;

std::uint64_t SubtractOrZero(std::uint64_t time_us, std::uint64_t period_us) {
  return std::max(time_us, period_us) - period_us;
}

}  // namespace

void RetentionCutoff::Tick() {
  const ClusterSettings& settings = context_.host.membership.settings();
  const bool is_due = settings.retention_version > context_.state.retention.setting_version ||
                      context_.state.retention.cutoff_us < settings.GetConfirmedCutoffUs() ||
                      (settings.retention && context_.host.runtime.Now() >= next_proposal_time_);
  if (context_.state.buckets.size() == 0) {
    base_time_ = context_.host.runtime.Now();
  } else if (is_due) {
    clock_.Read([this](const GroupClock::Reading& reading) { ProposeCutoff(reading); });
  }
}

void RetentionCutoff::ProposeCutoff(const GroupClock::Reading& reading) {
  const std::uint64_t period_us = reading.local.retention_us();
  if (period_us != reading.peer.retention_us()) return;
  const ClusterSettings& settings = context_.host.membership.settings();
  const RetentionState& current = context_.state.retention;
  const TimePoint now = context_.host.runtime.Now();
  const Duration elapsed = now - std::exchange(base_time_, now);
  RetentionState next{
      std::min(reading.local.retention_version(), reading.peer.retention_version())};
  if (settings.retention) {
    next_proposal_time_ = now + std::min(*settings.retention / 100, kMaxProposalInterval);
    next.cutoff_us = std::min(SubtractOrZero(reading.GetEarlierTimeUs(), period_us),
                              std::max(std::min(base_cutoff_us_, current.cutoff_us) +
                                           kMaxCutoffRate * ToMicroseconds(elapsed),
                                       settings.GetConfirmedCutoffUs()));
  }
  base_cutoff_us_ = std::max(next.cutoff_us, current.cutoff_us);
  if (!next.Supersedes(current)) return;
  wire::BucketCommand command;
  command.mutable_retention()->set_setting_version(next.setting_version);
  command.mutable_retention()->set_cutoff_us(next.cutoff_us);
  // The next cutoff supersedes a failed proposal.
  context_.proposer.Propose(command, [](const Status& /*status*/) {});
}

}  // namespace rpstore::bucket
