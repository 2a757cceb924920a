#include "bucket/leader/retention_cutoff.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "bucket/state/retention_commands.h"
#include "bucket/state/state_codec.h"

namespace rpstore::bucket {
namespace {

// The cutoff advances in steps of 1% of the retention period, but at least this often.
constexpr Duration kMaxProposalInterval = std::chrono::seconds(10);
// Relative to the leader's monotonic clock. The excess lets a cutoff catch up after downtime.
constexpr std::uint64_t kMaxCutoffRate = 2;
// A longer time between two proposals may be a jump of the monotonic clock.
constexpr Duration kMaxCreditedInterval = kMaxCutoffStep / kMaxCutoffRate;
constexpr Duration kMaxAgreeingClockOffset = std::chrono::seconds(10);
// The cutoff is lowered after this time and as many readings, which reach every member.
constexpr Duration kMinAheadTime = std::chrono::seconds(10);
constexpr int kMinAheadReadingCount = 5;
// From the end of one check to the start of the next. A check may read the whole store.
constexpr Duration kCheckInterval = std::chrono::seconds(10);
// Lets a new setting reach the member whose clock is read.
constexpr Duration kSettingProposalDelay = std::chrono::milliseconds(50);

std::uint64_t SubtractOrZero(std::uint64_t time_us, std::uint64_t period_us) {
  return std::max(time_us, period_us) - period_us;
}

// The time of a change may come from a clock that was ahead. Two clocks that agree correct it, and
// the logged result keeps a later clock error from making the cutoff jump.
std::uint64_t LimitJumpCutoff(std::uint64_t cutoff_us, const GroupClock::Reading& reading) {
  const std::uint64_t offset_us = reading.GetLaterTimeUs() - reading.GetEarlierTimeUs();
  if (offset_us > ToMicroseconds(kMaxAgreeingClockOffset)) return cutoff_us;
  return std::min(cutoff_us,
                  SubtractOrZero(reading.GetLaterTimeUs(), reading.local.retention_us()));
}

}  // namespace

void RetentionCutoff::Tick() {
  Membership& membership = context_.host.membership;
  const RetentionState& current = context_.state.retention;
  const std::uint64_t version = membership.settings().GetEntry("retention").version;
  if (version < current.setting_version && !current.setting_text.empty()) {
    context_.host.runtime.HitProbe("bucket.retention_setting_restored");
    membership.MergeSettings({{"retention", {current.setting_version, current.setting_text}}},
                             nullptr);
  }
  CheckStoredRecords();
  const bool is_due =
      version > current.setting_version || current.IsExpirySuspended() ||
      current.cutoff_us < current.max_jump_cutoff_us ||
      (membership.settings().retention && context_.host.runtime.Now() >= next_proposal_time_);
  if (context_.state.buckets.size() == 0) {
    base_time_ = context_.host.runtime.Now();
  } else if (is_due) {
    clock_.Read([this](const GroupClock::Reading& reading) { ProposeCutoff(reading); });
  }
}

void RetentionCutoff::ScheduleSettingProposal(int attempt_count) {
  if (attempt_count == 0) return;
  setting_timer_ = context_.host.runtime.Schedule(kSettingProposalDelay, [this, attempt_count] {
    const SettingEntry entry = context_.host.membership.settings().GetEntry("retention");
    const RetentionState& current = context_.state.retention;
    if (entry.version <= current.setting_version && !current.IsExpirySuspended()) return;
    Tick();
    ScheduleSettingProposal(attempt_count - 1);
  });
}

bool RetentionCutoff::EnsureSettingIsLogged() {
  const ClusterSettings& settings = context_.host.membership.settings();
  if (!settings.retention ||
      settings.GetEntry("retention").version <= context_.state.retention.setting_version) {
    return true;
  }
  clock_.Read([this](const GroupClock::Reading& reading) { ProposeCutoff(reading); });
  return false;
}

void RetentionCutoff::LogDisabledRetention() {
  const ClusterSettings& settings = context_.host.membership.settings();
  const SettingEntry entry = settings.GetEntry("retention");
  if (settings.retention || entry.version <= context_.state.retention.setting_version) return;
  wire::BucketCommand command;
  *command.mutable_retention() =
      EncodeRetention({.setting_version = entry.version, .setting_text = entry.text});
  context_.proposer.Propose(command, [](const Status& /*status*/) {});
}

bool RetentionCutoff::CheckCutoffIsAhead(const GroupClock::Reading& reading) {
  const RetentionState& current = context_.state.retention;
  const std::uint64_t max_cutoff_us =
      SubtractOrZero(reading.GetLaterTimeUs(), reading.local.retention_us()) +
      ToMicroseconds(kMaxCutoffStep);
  if (reading.local.retention_version() != current.setting_version ||
      current.cutoff_us <= max_cutoff_us) {
    ahead_reading_count_ = 0;
    return false;
  }
  const TimePoint now = context_.host.runtime.Now();
  if (ahead_reading_count_++ == 0) first_ahead_time_ = now;
  if (ahead_reading_count_ < kMinAheadReadingCount || now - first_ahead_time_ < kMinAheadTime) {
    return true;
  }
  spdlog::warn("group {:016x} lowers its retention cutoff, which is ahead of its members' clocks",
               ToInteger(context_.state.group));
  context_.host.runtime.HitProbe("bucket.retention_cutoff_ahead");
  // Every group publishes the same entry. An operator's concurrent change gets a higher version.
  context_.host.membership.MergeSettings(
      {{"retention", {current.setting_version + 1, reading.local.retention_text()}}}, nullptr);
  return true;
}

// The applied state refuses keys below the unchecked cutoff, so a count of 0 stays true.
void RetentionCutoff::CheckStoredRecords() {
  const RetentionState& current = context_.state.retention;
  const std::uint64_t version = current.setting_version;
  const TimePoint now = context_.host.runtime.Now();
  if (!current.IsExpirySuspended() || version == passed_check_version_ ||
      (version == started_check_version_ && now < next_check_time_)) {
    return;
  }
  started_check_version_ = version;
  next_check_time_ = TimePoint::max();
  context_.state.store->EstimateOlderRecords(
      Timestamp(std::chrono::microseconds(current.unchecked_cutoff_us)),
      /*deadline=*/TimePoint::max(),
      guard_.Wrap([this, version](const Result<std::uint64_t>& count) {
        if (version != started_check_version_) return;
        next_check_time_ = context_.host.runtime.Now() + kCheckInterval;
        if (!count || *count > 0) return;
        passed_check_version_ = version;
        clock_.Read([this](const GroupClock::Reading& reading) { ProposeCutoff(reading); });
      }));
}

void RetentionCutoff::ProposeCutoff(const GroupClock::Reading& reading) {
  const std::uint64_t period_us = reading.local.retention_us();
  if (period_us != reading.peer.retention_us()) return;
  const wire::ClockReading& setting =
      reading.peer.retention_version() < reading.local.retention_version() ? reading.peer
                                                                           : reading.local;
  const RetentionState& current = context_.state.retention;
  if (setting.retention_version() < current.setting_version) return;
  const bool is_new = setting.retention_version() > current.setting_version;
  const bool resumes_expiry = !is_new && current.IsExpirySuspended();
  if (resumes_expiry && passed_check_version_ != current.setting_version) return;
  const TimePoint now = context_.host.runtime.Now();
  if (!is_new && context_.host.membership.self().load.lacks_lease) {
    base_time_ = now;
    return;
  }
  const bool is_ahead = period_us > 0 && CheckCutoffIsAhead(reading);
  const Duration elapsed = std::min(now - std::exchange(base_time_, now), kMaxCreditedInterval);
  RetentionState next{.setting_version = setting.retention_version(),
                      .setting_text = setting.retention_text()};
  if (period_us > 0) {
    next.max_jump_cutoff_us = LimitJumpCutoff(
        is_new ? setting.confirmed_cutoff_us() : current.max_jump_cutoff_us, reading);
    const std::uint64_t target_us = SubtractOrZero(reading.GetEarlierTimeUs(), period_us);
    next.cutoff_us = std::min(target_us, std::max(std::min(base_cutoff_us_, current.cutoff_us) +
                                                      kMaxCutoffRate * ToMicroseconds(elapsed),
                                                  next.max_jump_cutoff_us));
    // A cutoff that lags is logged at every tick, so that a change of leader loses no credit.
    const Duration interval = std::chrono::microseconds(period_us) / 100;
    next_proposal_time_ = next.cutoff_us < target_us || is_ahead
                              ? now
                              : now + std::min(interval, kMaxProposalInterval);
  }
  base_cutoff_us_ = std::max(next.cutoff_us, current.cutoff_us);
  if (!resumes_expiry && !next.Supersedes(current)) return;
  wire::BucketCommand command;
  *(resumes_expiry ? command.mutable_checked_retention() : command.mutable_retention()) =
      EncodeRetention(next);
  // The next cutoff supersedes a failed proposal.
  context_.proposer.Propose(
      command, guard_.Wrap([this](const Status& /*status*/) { CheckStoredRecords(); }));
}

}  // namespace rpstore::bucket
