#include "base/upgrade.h"

#include <algorithm>

#include "base/error.h"

namespace rpstore {

UpgradeStage UpgradeState::GetStage(ClusterVersion version) const {
  if (published >= version) return UpgradeStage::kFinalized;
  return required >= version ? UpgradeStage::kPrepared : UpgradeStage::kReversible;
}

void UpgradeState::RaiseStage(ClusterVersion version, UpgradeStage stage) {
  if (stage >= UpgradeStage::kPrepared) required = std::max(required, version);
  if (stage >= UpgradeStage::kFinalized) published = std::max(published, version);
}

std::string_view GetClusterVersionName(ClusterVersion version) {
  switch (version) {
    case ClusterVersion::kRelease06:
      return "0.6";
    case ClusterVersion::kRelease07:
      return "0.7";
    case ClusterVersion::kRelease08:
      return "0.8";
  }
  return "unknown";
}

ClusterVersion ParseClusterVersionName(std::string_view name) {
  for (const ClusterVersion version : {ClusterVersion::kRelease06, ClusterVersion::kRelease07}) {
    if (name == GetClusterVersionName(version)) return version;
  }
  return kLatestClusterVersion;
}

Status CheckUpgradeFinalized(ClusterVersion current, ClusterVersion required,
                             std::string_view feature) {
  if (current >= required) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} needs `rpstore upgrade finalize`: the cluster version is {}, not {}",
                    feature, GetClusterVersionName(current), GetClusterVersionName(required));
}

}  // namespace rpstore
