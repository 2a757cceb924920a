#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>

namespace rpstore {

// Prints the "retained_copies" of `result` with their ranges, if it has any.
void PrintRetainedCopies(const nlohmann::json& result, std::size_t max_count = SIZE_MAX);

}  // namespace rpstore
