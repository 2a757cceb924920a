#include "bucket/leader/version_logger.h"

#include <absl/algorithm/container.h>

namespace rpstore::bucket {

void VersionLogger::LogVersion() {
  const ClusterVersion version = context_.host.membership.version_gate().version();
  if (is_proposing_ || version <= context_.state.cluster_version ||
      !IsSupportedByMembers(version)) {
    return;
  }
  is_proposing_ = true;
  wire::BucketCommand command;
  command.set_cluster_version(ToInteger(version));
  context_.proposer.Propose(
      command, guard_.Wrap([this](const Status& /*status*/) { is_proposing_ = false; }));
  context_.host.runtime.HitProbe("upgrade.version_proposed");
}

bool VersionLogger::IsSupportedByMembers(ClusterVersion version) const {
  const Membership& membership = context_.host.membership;
  return absl::c_all_of(context_.replica.GetStatus().members, [&](const MemberStatus& member) {
    const auto node = membership.nodes().find(member.peer.id);
    return membership.GetNodeMode(member.peer.id) >= NodeMode::kRemoved ||
           (node != membership.nodes().end() && node->second.supported_version >= version);
  });
}

}  // namespace rpstore::bucket
