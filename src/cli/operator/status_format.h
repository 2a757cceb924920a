#pragma once

#include <nlohmann/json_fwd.hpp>

namespace rpstore {

// Prints the result of the command "status" as text, problems first.
void PrintStatus(nlohmann::json status);

}  // namespace rpstore
