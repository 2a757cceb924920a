#include "transfer/exported_row.h"

#include <algorithm>
#include <span>

#include "query/naming.h"
#include "query/table_query.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

constexpr std::size_t kKeyPartCount = 3;

bool IsEmptyCell(const query::JsonMember& cell) { return cell.value.text.empty(); }

// Six decimals and an offset, as in "2027-01-08T06:00:00.000000+01:00".
bool HasExportedTimeForm(std::string_view time) {
  return time.size() == 32 && time[10] == 'T' && time[19] == '.' &&
         (time[26] == '+' || time[26] == '-');
}

// Returns the member that an export shows in the column `name`.
std::string GetShownMember(std::string_view name) {
  std::string member = query::ResolveColumnName(name).member;
  return query::GetMemberColumnName(member) == name ? member : std::string(name);
}

}  // namespace

bool MapsExportedRows(const ColumnMapping& mapping) {
  return mapping.route_column == "route" && mapping.time_column == "time" &&
         mapping.id_column == "id" && !mapping.date_column && !mapping.value_column;
}

void ExportedRowDecoder::RestoreValue(std::string& row) {
  if (row.find(R"(,"value)") == std::string::npos || !row_reader_.ReadObject(row)) return;
  const std::span<const query::JsonMember> cells = row_reader_.members();
  if (cells.size() <= kKeyPartCount || cells[0].name != "route" || cells[1].name != "time" ||
      cells[2].name != "id" || !HasExportedTimeForm(cells[1].value.text)) {
    return;
  }
  std::span<const query::JsonMember> members = cells.subspan(kKeyPartCount);
  const query::JsonMember& last = members.back();
  const bool has_value = last.name == "value" && last.value.type == query::JsonType::kString;
  // A result that streams has the columns key and value for the records that may follow.
  const bool is_streamed =
      has_value && members.size() > 2 && members[0].name == "key" && IsEmptyCell(members[0]);
  if (is_streamed) members = members.subspan(1, members.size() - 2);
  const bool may_overflow = is_streamed || members.size() > query::kMaxDiscoveredMembers;
  if (has_value && may_overflow && !IsEmptyCell(last) &&
      ((is_streamed && std::ranges::all_of(members, IsEmptyCell)) || DoesValueRepeatCells())) {
    row = std::string(last.value.text);
    return;
  }
  if (is_streamed && !IsEmptyCell(last)) return;
  const auto is_renamed = [](const query::JsonMember& cell) {
    return GetShownMember(cell.name) != cell.name;
  };
  if (!is_streamed && std::ranges::none_of(members, is_renamed)) return;

  std::string value;
  const auto append_member = [&](const query::JsonMember& cell) {
    value += value.empty() ? '{' : ',';
    AppendJsonString(GetShownMember(cell.name), value);
    (value += ':') += cell.source.substr(cell.value_offset);
  };
  const auto is_replaced = [&](const query::JsonMember& cell) {
    return row_reader_.FindMember(query::GetMemberColumnName(cell.name)) != nullptr;
  };
  for (const query::JsonMember& key_part : cells.first(kKeyPartCount)) {
    if (!is_replaced(key_part)) append_member(key_part);  // The key keeps a replaced one.
  }
  for (const query::JsonMember& cell : members) {
    // Both would become one member.
    if ((cell.name == "key" || cell.name == "value") && is_replaced(cell)) return;
    append_member(cell);
  }
  row = value + '}';
}

bool ExportedRowDecoder::DoesValueRepeatCells() {
  const std::span<const query::JsonMember> cells = row_reader_.members();
  if (!value_reader_.ReadObject(cells.back().value.text)) return false;
  bool has_repeated_cell = false;
  for (const query::JsonMember& cell :
       cells.subspan(kKeyPartCount, cells.size() - kKeyPartCount - 1)) {
    if (IsEmptyCell(cell)) continue;
    const query::JsonMember* member = value_reader_.FindMember(GetShownMember(cell.name));
    if (member == nullptr || member->value.text != cell.value.text) return false;
    has_repeated_cell = true;
  }
  return has_repeated_cell;
}

}  // namespace rpstore
