// Compatibility with 0.7.0: the checks that its nodes omit when they run a command.
#pragma once

#include <nlohmann/json.hpp>

#include "cli/operator/power_off_flags.h"
#include "rpstore/client.h"

namespace rpstore {

// Returns false if the upgrade is known to be finalized. Each call may reach another node.
bool MayReachOldSeed(Client& client);

// For a forced recovery without `dead_nodes`, which is an array of objects with an `id`.
Status CheckStatementsForOldSeed(Client& client, const PowerOffFlags& flags,
                                 const nlohmann::json& dead_nodes);

// The same for a repair, which declares the replaced nodes dead.
Status CheckRepairForOldSeed(Client& client, const PowerOffFlags& flags);

// Fails if a draining node has a retained copy that no active node has.
Status CheckCopiesForOldSeed(Client& client);

}  // namespace rpstore
