#pragma once

#include <nlohmann/json.hpp>

namespace rpstore::admin {

// Derives the "problems" array from the other fields of the result of `status`. Each element has
// "severity" ("critical" before "warning"), "kind" and "message".
nlohmann::json ListProblems(const nlohmann::json& status);

}  // namespace rpstore::admin
