#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace rpstore {

// A spreadsheet evaluates a CSV cell such as "=1+1" unless an apostrophe precedes it. One that
// splits at another delimiter also starts a cell after each semicolon, tab and line break. Text
// that only its own apostrophes protect gets one more, so that unescaping is exact.

// If this is false for the first byte of a cell, only its semicolons, tabs and line breaks can lead
// to an escape.
inline bool MayStartFormula(char byte) {
  return static_cast<unsigned char>(byte) < '0' || byte == '=' || byte == '@';
}

// Both return nullopt if `cell` needs no change.
std::optional<std::string> EscapeFormulas(std::string_view cell);
std::optional<std::string> UnescapeFormulas(std::string_view cell);

}  // namespace rpstore
