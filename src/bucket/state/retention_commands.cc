#include "bucket/state/retention_commands.h"

#include <algorithm>

#include "bucket/state/source_commands.h"
#include "bucket/state/stored_regions.h"

namespace rpstore::bucket {

void ApplyRetention(ApplyContext& context, const RetentionState& retention) {
  GroupState& state = context.state;
  if (!retention.Supersedes(state.retention)) return;
  if (retention.setting_version != state.retention.setting_version) {
    // Under the old setting, a target may have expired staged records that the new one keeps.
    for (const auto& [attempt, handoff] : state.outgoing) {
      if (handoff.IsDecided()) continue;
      SetHandoffPhase(state, attempt, OutgoingHandoff::Phase::kAborted);
      context.runtime.HitProbe("handoff.aborted_by_retention_change");
    }
  }
  state.retention = retention;
  state.store->SetExpiryCutoff(retention.GetCutoff());
  context.runtime.HitProbe("bucket.retention_cutoff_applied");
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
}

}  // namespace rpstore::bucket
