#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "rpstore/status.h"

// The quoting of the names and values in a condition, and of the names in a list of columns.
namespace rpstore::query {

inline constexpr std::string_view kOperatorBytes = "=!<>";

// Errors are kInvalidArgument, and their message is a clause that follows the quoted input.

// Consumes a JSON string, or else the text before the first of `delimiters`, and the whitespace
// around it. Refuses unquoted text that is empty, is in other quotes or has one of `refused_bytes`.
Result<std::string> ConsumeOperand(std::string_view& text, std::string_view delimiters,
                                   std::string_view refused_bytes = "");
// Parses one or more operands with commas between them.
Result<std::vector<std::string>> ParseOperandList(std::string_view text,
                                                  std::string_view refused_bytes = "");
// The inverse of ConsumeOperand, for an operand in UTF-8.
std::string FormatOperand(std::string_view operand);

}  // namespace rpstore::query
