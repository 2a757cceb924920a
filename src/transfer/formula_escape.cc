#include "transfer/formula_escape.h"

#include <algorithm>

namespace rpstore {
namespace {

// Returns the offset at which the next cell may start for some reader, or npos.
std::size_t FindNextCellStart(std::string_view cell, std::size_t offset) {
  const auto* separator = std::find_if(cell.begin() + offset, cell.end(), [](char byte) {
    return byte == ';' || byte == '\t' || byte == '\r' || byte == '\n';
  });
  return separator == cell.end() ? std::string_view::npos : separator - cell.begin() + 1;
}

std::string_view SkipAnyOf(std::string_view text, std::string_view characters) {
  return text.substr(std::min(text.find_first_not_of(characters), text.size()));
}

// UnescapeFormulas still removes a ' before such a number, which exports of 0.7.0 have.
bool IsSignedNumberWithExponent(std::string_view cell) {
  if (!cell.starts_with('-') && !cell.starts_with('+')) return false;
  std::string_view exponent = SkipAnyOf(cell.substr(1), "0123456789.");
  if (exponent.size() + 1 == cell.size() ||
      !(exponent.starts_with('e') || exponent.starts_with('E')))
    return false;
  exponent.remove_prefix(exponent.find_first_of("+-") == 1 ? 2 : 1);
  return !exponent.empty() && SkipAnyOf(exponent, "0123456789").empty();
}

// The result is the same before and after `cell` is escaped.
bool NeedsEscape(std::string_view cell, std::size_t offset) {
  std::string_view text = SkipAnyOf(cell.substr(offset), "'");
  if (offset == 0 && (text.starts_with('\t') || text.starts_with('\r'))) return true;
  // A reader that starts a cell inside this one takes a doubled quote for empty text.
  text = SkipAnyOf(text, offset == 0 ? " " : " \"");
  if (text.starts_with('+') || text.starts_with('-')) {
    return !SkipAnyOf(text.substr(1), "0123456789.").empty();
  }
  return text.starts_with('=') || text.starts_with('@');
}

// Calls `edit(result, offset)` at each offset of `cell` that NeedsEscape, with the text before it
// in `result`. `edit` returns the number of bytes to omit there.
template <typename Editor>
std::optional<std::string> EditFormulas(std::string_view cell, Editor edit) {
  std::string result;
  std::size_t copied_size = 0;
  for (std::size_t offset = 0; offset < cell.size(); offset = FindNextCellStart(cell, offset)) {
    if (!NeedsEscape(cell, offset)) continue;
    result.append(cell.substr(copied_size, offset - copied_size));
    copied_size = offset + edit(result, offset);
  }
  if (result.size() == copied_size) return std::nullopt;
  return result.append(cell.substr(copied_size));
}

}  // namespace

std::optional<std::string> EscapeFormulas(std::string_view cell) {
  if (IsSignedNumberWithExponent(cell)) return std::nullopt;
  return EditFormulas(cell, [](std::string& result, std::size_t /*offset*/) {
    result += '\'';
    return 0;
  });
}

std::optional<std::string> UnescapeFormulas(std::string_view cell) {
  if (cell.find('\'') == std::string_view::npos) return std::nullopt;
  return EditFormulas(cell, [cell](std::string& /*result*/, std::size_t offset) {
    return cell[offset] == '\'' ? 1 : 0;
  });
}

}  // namespace rpstore
