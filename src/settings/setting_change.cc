#include "settings/setting_change.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "settings/retention_check.h"
#include "settings/setting_exchange.h"

namespace rpstore::admin {
namespace {

// Exceeds the sum of the offsets of 31,000 consecutive unconfirmed changes. See setting_change.h.
constexpr std::uint64_t kRetentionVersionStep = std::uint64_t{1} << 35;
constexpr int kRetentionVersionStepCount = 2;
// Reached after 134 million successful changes, and far from an overflow.
constexpr std::uint64_t kMaxRetentionVersion = std::uint64_t{1} << 63;
constexpr Duration kMaxCallerClockOffset = std::chrono::minutes(1);

// Of two retention changes that read the same version, the longer period gets the higher one.
// The offset is at most 1.1 million, and differs for periods that differ by 0.003% or more.
std::uint64_t GetRetentionVersionOffset(std::optional<Duration> period) {
  const double seconds = std::chrono::duration<double>(period.value_or(Duration::max())).count();
  return static_cast<std::uint64_t>(std::ldexp(std::log2(seconds), 15));
}

// Returns the version of the published retention, or nullopt if `period` is shorter than that one
// or than a reserved one, which may be in force somewhere.
std::optional<std::uint64_t> FindLengthenedVersion(const ClusterSettings& current,
                                                   Duration period) {
  const SettingEntry reservation = current.GetEntry(GetReservationName("retention"));
  const std::uint64_t version = current.GetEntry("retention").version;
  ClusterSettings reserved = current;
  if (reservation.version > version && !reserved.ApplyEntry("retention", reservation).ok())
    return std::nullopt;
  const Duration longest = std::max(current.retention.value_or(Duration::max()),
                                    reserved.retention.value_or(Duration::max()));
  return period >= longest ? std::optional(version) : std::nullopt;
}

// Owned by its pending step.
class SettingChange : public std::enable_shared_from_this<SettingChange> {
 public:
  SettingChange(InvocationPointer invocation, SettingValues values, bool accepts_data_loss,
                Callback<Result<std::string>> done)
      : invocation_(std::move(invocation)),
        values_(std::move(values)),
        accepts_data_loss_(accepts_data_loss),
        done_(std::move(done)) {
    for (const auto& [name, value] : values_) RP_CHECK(proposed_.SetValue(name, value).ok());
  }

  void ReadVersions() {
    ExchangeSettings(invocation_, {}, SaveRequirement::kUnlessDiskFull,
                     [self = shared_from_this()](const Result<ExchangeResult>& result) {
                       if (!result) return self->Refuse(result.error());
                       const Status status = self->CheckCallerClock(*result);
                       if (!status.ok()) return self->Refuse(status);
                       self->ChooseVersions(*result);
                       self->CheckRetention(*result);
                     });
  }

 private:
  const ClusterSettings& GetCurrentSettings() const {
    return invocation_->context.membership.settings();
  }

  void Refuse(const Status& status) {
    if (invocation_->has_mutated) return Finish(MakeError(status));
    done_(MakeError(status.code(), "{}; nothing was changed", status.message()));
  }

  // The cutoff jumps to the cluster's time minus the period. If most clocks of the cluster are
  // wrong, only the caller's can reveal that.
  Status CheckCallerClock(const ExchangeResult& result) const {
    if (!proposed_.retention || !invocation_->caller_time) return Status::Ok();
    const Duration elapsed = invocation_->context.runtime.Now() - invocation_->arrival_time;
    const Duration lead = result.earlier_time - (*invocation_->caller_time + elapsed);
    const Duration lag = *invocation_->caller_time - result.later_time;
    if (std::max(lead, lag) <= kMaxCallerClockOffset) return Status::Ok();
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the clocks of most nodes are {} s {} the caller's, and retention needs them "
                      "to agree within {} s; correct the wrong clocks",
                      std::max(lead, lag) / std::chrono::seconds(1),
                      lead > lag ? "ahead of" : "behind",
                      kMaxCallerClockOffset / std::chrono::seconds(1));
  }

  void ChooseVersions(const ExchangeResult& result) {
    for (const auto& [name, value] : values_) {
      std::uint64_t version = GetCurrentSettings().GetHighestVersion(name);
      if (name == "retention") {
        version = std::max(version, result.logged_retention_version) +
                  GetRetentionVersionOffset(proposed_.retention);
      }
      entries_[name] = SettingEntry::Create(version + 1, value, result.earlier_time);
    }
  }

  void CheckRetention(const ExchangeResult& result) {
    if (accepts_data_loss_ || !proposed_.retention) return ReserveVersions();
    const ClusterSettings& current = GetCurrentSettings();
    const auto create_entry = [&](WallTime change_time) {
      return SettingEntry::Create(entries_.at("retention").version, values_.at("retention"),
                                  change_time, /*check_time=*/result.earlier_time);
    };
    entries_["retention"] = create_entry(result.earlier_time);
    // With the time of the earlier change, no cutoff jumps in a range that was not checked.
    const SettingEntry lengthening = create_entry(current.retention_change_time);
    CheckRetentionIsLossless(
        invocation_, *proposed_.retention, result.later_time,
        FindLengthenedVersion(current, *proposed_.retention),
        [self = shared_from_this(), lengthening](const Result<RetentionCheck>& check) {
          if (!check) return self->done_(MakeError(check.error()));
          if (*check == RetentionCheck::kAvailableRanges) self->entries_["retention"] = lengthening;
          self->ReserveVersions();
        });
  }

  void ReserveVersions() {
    if (entries_.contains("retention") && entries_.at("retention").version > kMaxRetentionVersion)
      return Refuse({StatusCode::kInvalidArgument, "the version of retention has reached 2^63"});
    SettingEntries reservations;
    for (const auto& [name, entry] : entries_) reservations[GetReservationName(name)] = entry;
    // A shorter retention is a remedy for full disks.
    ExchangeSettings(invocation_, reservations, SaveRequirement::kUnlessDiskFull,
                     [self = shared_from_this()](const Result<ExchangeResult>& result) {
                       result ? self->PublishEntries() : self->Refuse(result.error());
                     });
  }

  // A concurrent change is published on a majority, and this one is reserved on a majority. So
  // either this function finds that change, or CheckNoHigherVersion fails for that change.
  Status CheckNoUnknownChangeIsOverridden() const {
    const SettingValues current_values = GetCurrentSettings().ListValues();
    const SettingValues proposed_values = proposed_.ListValues();
    for (const auto& [name, entry] : entries_) {
      const std::uint64_t version = GetCurrentSettings().GetEntry(name).version;
      if (version <= initial_settings_.GetEntry(name).version || version > entry.version ||
          current_values.at(name) == proposed_values.at(name)) {
        continue;
      }
      return MakeStatus(StatusCode::kInvalidArgument,
                        "a concurrent change has set {} to {}, so repeat the command", name,
                        current_values.at(name));
    }
    return Status::Ok();
  }

  // The command that holds a higher reservation may still publish another period.
  Status CheckNoHigherVersion() const {
    if (GetCurrentSettings().GetHighestVersion("retention") <= entries_.at("retention").version)
      return Status::Ok();
    return {StatusCode::kUnavailable, "a concurrent change of retention may override it"};
  }

  void PublishEntries() {
    if (const Status status = CheckNoUnknownChangeIsOverridden(); !status.ok())
      return Refuse(status);
    if (const Status status = invocation_->BeginMutation(); !status.ok())
      return done_(MakeError(status));
    invocation_->context.membership.MergeSettings(entries_, nullptr);
    for (const auto& [name, value] : values_) {
      if (step_count_ == 0) spdlog::info("an operator set {} to {}", name, value);
    }
    // The groups' logs make a retention durable.
    const bool has_retention = values_.contains("retention");
    ExchangeSettings(
        invocation_, entries_,
        has_retention && values_.size() == 1 ? SaveRequirement::kUnlessDiskFull
                                             : SaveRequirement::kAlways,
        [self = shared_from_this(), has_retention](const Result<ExchangeResult>& result) {
          if (!result) return self->Finish(MakeError(result.error()));
          if (!has_retention) return self->Finish(std::string());
          self->WaitForGroups();
        });
  }

  void WaitForGroups() {
    const SettingEntry& entry = entries_.at("retention");
    RP_CHECK(proposed_.ApplyEntry("retention", entry).ok());
    const bool is_final = step_count_ == kRetentionVersionStepCount;
    WaitUntilRetentionIsLogged(
        invocation_, {entry.version, is_final ? proposed_.GetConfirmedCutoffUs() : 0},
        [self = shared_from_this(), is_final](const Result<std::string>& cutoff) {
          const Status status = self->CheckNoHigherVersion();
          if (!status.ok()) return self->Finish(MakeError(status));
          is_final || !cutoff ? self->Finish(cutoff) : self->RaiseRetentionVersion();
        });
  }

  // Requires that every range has logged the current version of the entry.
  void RaiseRetentionVersion() {
    if (invocation_->IsAbandoned())
      return Refuse({StatusCode::kUnavailable, "the command timed out"});
    ++step_count_;
    entries_.at("retention").version += kRetentionVersionStep;
    ReserveVersions();
  }

  void Finish(const Result<std::string>& cutoff) {
    const SettingValues actual = GetCurrentSettings().ListValues();
    const SettingValues expected = proposed_.ListValues();
    for (const auto& [name, value] : values_) {
      if (actual.at(name) == expected.at(name)) continue;
      return done_(MakeError(
          StatusCode::kOutcomeUnknown,
          "another change, which set {} to {}, has overridden this one; repeat the command", name,
          actual.at(name)));
    }
    if (cutoff) return done_(cutoff);
    done_(MakeError(StatusCode::kOutcomeUnknown,
                    "the change is published but not confirmed, so repeat the command: {}",
                    cutoff.error().message()));
  }

  const InvocationPointer invocation_;
  const SettingValues values_;
  const bool accepts_data_loss_;
  Callback<Result<std::string>> done_;
  ClusterSettings proposed_;  // The defaults, with `values_`.
  SettingEntries entries_;
  int step_count_ = 0;  // Of RaiseRetentionVersion.
  // As the command found them. Its caller may not have seen a later change.
  const ClusterSettings initial_settings_ = GetCurrentSettings();
};

}  // namespace

void ChangeSettings(const InvocationPointer& invocation, SettingValues values,
                    bool accepts_data_loss, Callback<Result<std::string>> done) {
  std::make_shared<SettingChange>(invocation, std::move(values), accepts_data_loss, std::move(done))
      ->ReadVersions();
}

}  // namespace rpstore::admin
