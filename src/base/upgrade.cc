#include "base/upgrade.h"

#include "base/error.h"

namespace rpstore {

std::string_view GetClusterVersionName(ClusterVersion version) {
  switch (version) {
    case ClusterVersion::kRelease06:
      return "0.6";
    case ClusterVersion::kRelease07:
      return "0.7";
  }
  return "unknown";
}

Status CheckUpgradeFinalized(ClusterVersion version, std::string_view feature) {
  if (version >= kLatestClusterVersion) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} needs `rpstore upgrade finalize`: the cluster version is {}, not {}",
                    feature, GetClusterVersionName(version),
                    GetClusterVersionName(kLatestClusterVersion));
}

}  // namespace rpstore
