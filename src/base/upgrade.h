#pragma once

#include <cstdint>
#include <string_view>

#include "base/cluster_version.h"
#include "rpstore/status.h"

namespace rpstore {

// How far `rpstore upgrade finalize` has durably advanced one data directory towards one cluster
// version. It only rises. The numeric values are part of the wire format.
enum class UpgradeStage : std::uint8_t {
  kReversible = 0,  // An earlier release can start on the directory.
  kPrepared = 1,    // None can, but the node still uses only earlier formats.
  kFinalized = 2,   // The node's VersionGate starts at that version.
};

// The stages of a data directory for all cluster versions. Invariant: `published` <= `required`.
struct UpgradeState {
  ClusterVersion required = ClusterVersion::kRelease06;   // Of a program that opens the directory.
  ClusterVersion published = ClusterVersion::kRelease06;  // Where the node's VersionGate starts.

  UpgradeStage GetStage(ClusterVersion version) const;
  // Does nothing unless `stage` is later than GetStage(version).
  void RaiseStage(ClusterVersion version, UpgradeStage stage);
  bool operator==(const UpgradeState&) const = default;
};

// Returns the oldest release that supports `version`, such as "0.7".
std::string_view GetClusterVersionName(ClusterVersion version);
// The inverse. Returns kLatestClusterVersion for an unknown `name`, which is of a later release.
ClusterVersion ParseClusterVersionName(std::string_view name);

// Returns ok if `current` is at least `required`, and otherwise the kInvalidArgument with which
// `feature`, a singular noun phrase, is refused until the upgrade is finalized.
Status CheckUpgradeFinalized(ClusterVersion current, ClusterVersion required,
                             std::string_view feature);

}  // namespace rpstore
