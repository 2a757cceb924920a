#include "bucket/state/retention_commands.h"

#include <algorithm>

#include "bucket/state/source_commands.h"
#include "bucket/state/stored_regions.h"
#include "membership/cluster_settings.h"

namespace rpstore::bucket {
namespace {

// A version that was logged without its text counts as `none`.
ClusterSettings ParseSetting(const RetentionState& retention) {
  ClusterSettings settings;
  const Status status =
      settings.ApplyEntry("retention", {retention.setting_version, retention.setting_text});
  return status.ok() ? settings : ClusterSettings();
}

// Returns the checked cutoff of the newer setting `retention`, or 0 if the group needs no check.
std::uint64_t GetUncheckedCutoffUs(const GroupState& state, const RetentionState& retention) {
  if (!IsAnyKeyStored(state, KeyRange::All(), SlotMask::All())) return 0;
  const ClusterSettings next = ParseSetting(retention);
  const bool is_shorter = next.retention.value_or(Duration::max()) <
                          ParseSetting(state.retention).retention.value_or(Duration::max());
  return is_shorter || state.retention.IsExpirySuspended() ? next.GetCheckedCutoffUs() : 0;
}

}  // namespace

bool IsCutoffJump(const RetentionState& previous, const RetentionState& next) {
  const bool has_passed_check = previous.setting_version == next.setting_version;
  const std::uint64_t safe_cutoff_us =
      std::max(previous.cutoff_us, has_passed_check ? previous.unchecked_cutoff_us : 0);
  return next.cutoff_us > safe_cutoff_us + kMaxCutoffStep / std::chrono::microseconds(1);
}

void ApplyRetention(ApplyContext& context, const RetentionState& retention) {
  GroupState& state = context.state;
  if (!retention.Supersedes(state.retention)) return;
  RetentionState next = retention;
  if (retention.setting_version != state.retention.setting_version) {
    // Under the old setting, a target may have expired staged records that the new one keeps.
    for (const auto& [attempt, handoff] : state.outgoing) {
      if (handoff.IsDecided()) continue;
      SetHandoffPhase(state, attempt, OutgoingHandoff::Phase::kAborted);
      context.runtime.HitProbe("handoff.aborted_by_retention_change");
    }
    state.source_cutoff_us = 0;
    next.unchecked_cutoff_us = GetUncheckedCutoffUs(state, retention);
    if (next.IsExpirySuspended())
      next.cutoff_us = std::min(next.cutoff_us, state.retention.cutoff_us);
  } else if (state.retention.IsExpirySuspended()) {
    return;
  }
  state.retention = std::move(next);
  state.past_cutoff_us = std::max(state.past_cutoff_us, state.retention.cutoff_us);
  state.store->SetExpiryCutoff(state.retention.GetCutoff());
  context.runtime.HitProbe("bucket.retention_cutoff_applied");
}

void ApplyCheckedRetention(ApplyContext& context, const RetentionState& retention) {
  if (retention.setting_version != context.state.retention.setting_version) return;
  context.state.retention.unchecked_cutoff_us = 0;
  ApplyRetention(context, retention);
}

Status ValidateSourceRetention(const GroupState& state, std::uint64_t setting_version) {
  if (setting_version >= state.retention.setting_version ||
      ParseSetting(state.retention).GetCheckedCutoffUs() == 0) {
    return Status::Ok();
  }
  return {StatusCode::kInvalidArgument,
          "the source has an older retention setting than the target"};
}

Status CheckSourceHasJumped(const GroupState& state, const RetentionState& source) {
  // A source that only lags behind the periodic steps is accepted.
  RetentionState jumped = state.retention;
  jumped.cutoff_us = std::min(jumped.cutoff_us, jumped.max_jump_cutoff_us);
  if (!IsCutoffJump(source, jumped)) return Status::Ok();
  return {StatusCode::kInvalidArgument, "the source has not applied the target's retention cutoff"};
}

void AdoptSourceRetention(ApplyContext& context, const RetentionState& source) {
  // A cutoff advances at a limited rate, so a new group starts at its first source's.
  RetentionState adopted = source;
  if (IsAnyKeyStored(context.state, KeyRange::All(), SlotMask::All())) {
    adopted.cutoff_us = std::min(context.state.retention.cutoff_us, source.cutoff_us);
  }
  ApplyRetention(context, adopted);
}

void EraseExpiredAtSource(GroupState& state, const KeyRegion& region,
                          const RetentionState& source) {
  if (source.cutoff_us <= state.retention.cutoff_us) return;
  state.store->EraseOlderRecords(region, source.GetCutoff());
  state.source_cutoff_us = std::max(state.source_cutoff_us, source.cutoff_us);
}

Timestamp GetHighestCutoff(const GroupState& state) {
  return RetentionState{.cutoff_us = std::max(state.retention.cutoff_us, state.source_cutoff_us)}
      .GetCutoff();
}

}  // namespace rpstore::bucket
