#include "admin/seed_suggestion.h"

#include <absl/algorithm/container.h>
#include <nlohmann/json.hpp>

#include <map>
#include <set>

#include "runtime/address.h"
#include "runtime/seed_list.h"

namespace rpstore::admin {

void AddSuggestedSeeds(const Membership& membership, nlohmann::json& reply) {
  constexpr std::size_t kSeedCount = 3;
  if (membership.cluster_id() == ClusterId{} ||
      !membership.version_gate().IsEnabled(ClusterVersion::kRelease07))
    return;
  // The join addresses come first, since the operator expects those to last.
  const std::vector<std::string> join_addresses = membership.GetJoinAddresses();
  std::map<std::pair<bool, std::string>, std::string> zones;
  for (const auto& [id, node] : membership.nodes()) {
    if (!node.up || membership.GetNodeMode(id) != NodeMode::kActive) continue;
    const std::string address(GetHostAddress(node.peer.address));
    zones[{!absl::c_linear_search(join_addresses, address), address}] = node.zone;
  }
  std::set<std::string> addresses;
  std::set<std::string> used_zones;
  for (const bool needs_new_zone : {true, false}) {
    for (const auto& [key, zone] : zones) {
      if (addresses.size() < kSeedCount && (used_zones.insert(zone).second || !needs_new_zone)) {
        addresses.insert(key.second);
      }
    }
  }
  if (addresses.empty()) return;
  reply["seeds"] =
      SeedList{membership.cluster_id(), {addresses.begin(), addresses.end()}}.ToString();
}

}  // namespace rpstore::admin
