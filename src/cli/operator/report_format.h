#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <string>
#include <vector>

namespace rpstore {

// Returns a number of bytes with a unit, such as "1.5 MiB".
std::string FormatRoundedSize(double size);

// Prints the fields `columns` of the objects `rows` as an aligned table. Sizes (fields ending in
// "_bytes") get a unit, and control characters are escaped.
void PrintJsonTable(const nlohmann::json& rows, const std::vector<std::string>& columns);

// Prints the array `name` of `result`, whose elements are ranges, below `heading` unless it is
// empty.
void PrintRangeList(const nlohmann::json& result, const std::string& name,
                    const std::string& heading, std::size_t max_count = SIZE_MAX);

// Prints the "departed_nodes", "suspended_retention" and "precondition" of `result`, if it has
// them.
void PrintRemovalNotes(const nlohmann::json& result);

}  // namespace rpstore
