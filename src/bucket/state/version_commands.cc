#include "bucket/state/version_commands.h"

#include "bucket/state/source_commands.h"

namespace rpstore::bucket {

void ApplyClusterVersion(ApplyContext& context, ClusterVersion version) {
  GroupState& state = context.state;
  if (version <= state.cluster_version) return;
  state.cluster_version = version;
  for (const auto& [attempt, handoff] : state.outgoing) {
    if (handoff.IsDecided()) continue;
    SetHandoffPhase(state, attempt, OutgoingHandoff::Phase::kAborted);
    context.runtime.HitProbe("upgrade.handoff_aborted");
  }
  context.runtime.HitProbe("upgrade.version_applied");
}

}  // namespace rpstore::bucket
