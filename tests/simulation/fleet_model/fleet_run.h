#pragma once

#include "simulation/fleet_model/fleet_options.h"

namespace rpstore::fleet_model {

// Runs one scenario and prints its report. Returns whether every request after the warm-up
// succeeded.
bool RunFleetModel(const FleetOptions& options);

}  // namespace rpstore::fleet_model
