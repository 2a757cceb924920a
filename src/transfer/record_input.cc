#include "transfer/record_input.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/error.h"
#include "base/key_range.h"

namespace rpstore {

Status ColumnMapping::Validate() const {
  if (route_column.has_value() != time_column.has_value()) {
    return {StatusCode::kInvalidArgument, "--route-column and --time-column require each other"};
  }
  if ((id_column || date_column) && !route_column) {
    return MakeStatus(StatusCode::kInvalidArgument, "{} requires --route-column and --time-column",
                      id_column ? "--id-column" : "--date-column");
  }
  if (route_column && key_column != ColumnMapping().key_column) {
    return {StatusCode::kInvalidArgument, "--key-column and --route-column cannot be combined"};
  }
  return Status::Ok();
}

Status MakeAmbiguityStatus(std::string message) {
  return {StatusCode::kInvalidArgument, std::move(message), kAmbiguousInputCause};
}

Status ValidateRecord(const Result<InputRecord>& record) {
  if (!record) return record.error();
  RP_RETURN_IF_ERROR(ValidateKey(record->key));
  return ValidateValue(record->value);
}

std::string_view TrimCell(std::string_view cell) {
  constexpr std::string_view kSpaces[] = {" ", "\t", "\r", "\n", "\u00a0", "\u200b", "\ufeff"};
  if (cell.empty() || (absl::ascii_isgraph(cell.front()) && absl::ascii_isgraph(cell.back()))) {
    return cell;
  }
  for (std::size_t previous_size = 0; previous_size != cell.size();) {
    previous_size = cell.size();
    for (const std::string_view space : kSpaces) {
      if (cell.starts_with(space)) cell.remove_prefix(space.size());
      if (cell.ends_with(space)) cell.remove_suffix(space.size());
    }
  }
  return cell;
}

Result<std::string> ParseRoute(std::string_view text) {
  std::string route(absl::StripAsciiWhitespace({text.data(), text.size()}));
  if (TrimCell(route).size() == route.size()) return route;
  return MakeError(StatusCode::kInvalidArgument,
                   "route \"{}\" starts or ends with a no-break or zero-width space; remove it, or "
                   "select such records by key or prefix",
                   absl::CHexEscape(route));
}

// Stored keys depend on this format.
void AppendUnmappedCell(std::string_view name, std::string_view text, CodecKeyCells& cells) {
  fmt::format_to(std::back_inserter(cells.unmapped_cells), "{}:{}{}:{}", name.size(), name,
                 text.size(), text);
}

Result<Timestamp> ParseTimeCells(const CodecKeyCells& cells, const TimeParsingOptions& options) {
  return cells.date ? ParseDateAndTime(TrimCell(*cells.date), TrimCell(cells.time), options)
                    : ParseTimestamp(TrimCell(cells.time), options);
}

Result<InputRecord> MakeCodecRecord(const CodecKeyCells& cells, std::string value,
                                    const TimeParsingOptions& options) {
  const Result<Timestamp> time = ParseTimeCells(cells, options);
  if (!time) return MakeError(time.error());
  const std::string id =
      cells.id ? std::string(*cells.id) : ComputeDefaultId(cells.unmapped_cells + value);
  if (id.empty()) return MakeError(StatusCode::kInvalidArgument, "the id is empty");
  const Result<std::string> route = ParseRoute(cells.route);
  if (!route) return MakeError(route.error());
  Result<std::string> key = EncodeKey(*route, *time, id);
  if (!key) return MakeError(key.error());
  return InputRecord{std::move(*key), std::move(value)};
}

}  // namespace rpstore
