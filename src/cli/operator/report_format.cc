#include "cli/operator/report_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

std::string FormatCell(const nlohmann::json& row, const std::string& column) {
  if (const auto cell = row.find(column); cell != row.end() && cell->is_array()) {
    return absl::CHexEscape(absl::StrJoin(cell->get<std::vector<std::string>>(), " "));
  }
  const auto bytes = GetBytesField(row, column);
  if (bytes) return bytes->value_or("").empty() ? "-" : absl::CHexEscape(**bytes);
  return column.ends_with("_bytes") ? FormatRoundedSize(row.at(column)) : row.at(column).dump();
}

}  // namespace

std::string FormatRoundedSize(double size) {
  if (size < 1024) return fmt::format("{} B", size);
  for (const char* unit : {"KiB", "MiB", "GiB"}) {
    if ((size /= 1024) < 1024) return fmt::format("{:.1f} {}", size, unit);
  }
  return fmt::format("{:.1f} TiB", size / 1024);
}

void PrintJsonTable(const nlohmann::json& rows, const std::vector<std::string>& columns) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& column : columns) {
    std::vector<std::string> cells = {absl::AsciiStrToUpper(
        absl::StrReplaceAll(column, {{"_bytes", ""}, {"_per_second", "/s"}}))};
    std::size_t width = cells.front().size();
    for (const nlohmann::json& row : rows) {
      width = std::max(width, cells.emplace_back(FormatCell(row, column)).size());
    }
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += fmt::format("{:{}}  ", cells[index], width);
    }
  }
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

void PrintRangeList(const nlohmann::json& result, const std::string& name,
                    const std::string& heading, std::size_t max_count) {
  const nlohmann::json& entries = result.at(name);
  if (entries.empty()) return;
  fmt::print("\n{}\n", heading);
  for (std::size_t index = 0; index < std::min(entries.size(), max_count); ++index) {
    const nlohmann::json& entry = entries[index];
    fmt::print("  {}{} waits for {}\n", GetRangeFields(entry).value_or(KeyRange()).ToString(),
               entry.at("slots").is_null() ? "" : " slots " + FormatCell(entry, "slots"),
               FormatCell(entry, "waiting_for"));
  }
  if (entries.size() > max_count) {
    fmt::print("  and {} more, which --json lists\n", entries.size() - max_count);
  }
  if (!result.value(name + "_complete", true)) fmt::print("  (later keys were not searched)\n");
}

void PrintRemovalNotes(const nlohmann::json& result) {
  const auto departed = result.value("departed_nodes", std::vector<std::string>());
  if (!departed.empty()) {
    fmt::print(
        "These removed or replaced nodes were declared dead, since their disks may hold old "
        "copies: {}\n",
        fmt::join(departed, ", "));
  }
  if (result.contains("suspended_retention")) {
    fmt::print(
        "`retention` was {} and is now none, because the lost nodes may have had a later period. "
        "Set it again once all ranges are available.\n",
        result.value("suspended_retention", ""));
  }
  if (result.contains("precondition")) fmt::print("{}\n", result.value("precondition", ""));
}

}  // namespace rpstore
