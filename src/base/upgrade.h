#pragma once

#include <cstdint>
#include <string_view>

#include "base/cluster_version.h"
#include "rpstore/status.h"

namespace rpstore {

// How far `rpstore upgrade finalize` has durably advanced one data directory. It only rises. The
// numeric values are part of the wire format.
enum class UpgradeStage : std::uint8_t {
  kReversible = 0,  // The previous release can start on the directory.
  kPrepared = 1,    // It cannot, but the node still uses only that release's formats.
  kFinalized = 2,   // The node's VersionGate starts at kLatestClusterVersion.
};

// Returns the oldest release that supports `version`, such as "0.7".
std::string_view GetClusterVersionName(ClusterVersion version);

// Returns ok if `version` is kLatestClusterVersion, and otherwise the kInvalidArgument with which
// `feature`, a singular noun phrase, is refused until the upgrade is finalized.
Status CheckUpgradeFinalized(ClusterVersion version, std::string_view feature);

}  // namespace rpstore
