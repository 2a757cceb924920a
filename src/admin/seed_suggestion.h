#pragma once

#include <nlohmann/json_fwd.hpp>

#include "membership/membership.h"

namespace rpstore::admin {

// Sets `reply["seeds"]` to "ID@HOST:PORT,..." with up to three running hosts, of different zones if
// possible. Does nothing before init, or while a node may run 0.6.0, which cannot parse that form.
void AddSuggestedSeeds(const Membership& membership, nlohmann::json& reply);

}  // namespace rpstore::admin
