#pragma once

#include <optional>
#include <set>
#include <string>

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/random_source.h"

namespace rpstore {

// A reboot of all nodes after which one machine or zone stays off, or of one node while a zone is
// off, followed by `node confirm-disks`. One rebooted disk may be an old copy or have a damaged
// log, and then lacks a write that only an absent machine has.
class SiteOutage {
 public:
  // Roughly how long Run takes.
  static constexpr Duration kDuration = std::chrono::seconds(25);

  SiteOutage(SimCluster& cluster, std::uint64_t seed, std::size_t zone_count);

  // Selects the machines by the group of `key`, and leaves the absent ones off. Fails unless the
  // command restores every group with two intact replicas. The history shows any stale answer.
  Status Run(const std::string& key);

 private:
  enum class Damage : std::uint8_t { kNone, kOldDisk, kDamagedLog };

  Status SelectNodes(const std::string& key);
  Status PutWithRetries(const std::string& key, const std::string& value);
  // Ends with the victim's power loss.
  Status DamageVictim(const std::string& key);
  Status RebootNodes(bool reboots_all);
  Status CheckWaitingGroups(const nlohmann::json& result);

  SimCluster& cluster_;
  RandomSource random_;
  const std::size_t zone_count_;
  const Damage damage_;
  SimClient& client_;
  // The three voters of the selected group.
  std::size_t absent_index_ = 0;
  std::size_t victim_index_ = 0;
  std::size_t lagging_index_ = 0;
  std::set<std::size_t> absent_indexes_;
};

}  // namespace rpstore
