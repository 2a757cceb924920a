#include "transfer/record_columns.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/error.h"
#include "transfer/record_input.h"
#include "transfer/record_output.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

// A value with a member beyond these limits also appears whole, in the column value.
constexpr std::size_t kMaxMemberColumns = 256;
constexpr std::size_t kMaxNameBytes = 256;
constexpr std::string_view kMemberPrefix = "value.";

// For a key that has no such part, a selected column shows the member with that name.
bool IsKeyPartColumn(std::string_view name) {
  return name == "route" || name == "time" || name == "id";
}

bool IsBuiltInColumn(std::string_view name) {
  return IsKeyPartColumn(name) || name == "key" || name == "value";
}

}  // namespace

Result<std::unique_ptr<RecordColumns>> RecordColumns::Create(const std::string& selection,
                                                             const std::string& time_zone) {
  const Result<absl::TimeZone> zone = ParseTimeZone(time_zone);
  if (!zone) return MakeError(zone.error());
  std::unique_ptr<RecordColumns> columns(new RecordColumns(*zone));
  columns->selects_all_ = selection == "all";
  if (columns->selects_all_) return columns;
  for (const std::string& text : std::vector<std::string>(absl::StrSplit(selection, ','))) {
    const std::string name(TrimCell(text));
    if (name.empty() || columns->indexes_.contains(name)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "columns \"{}\" has an empty or repeated name; expected all, or names such "
                       "as time,id,depot",
                       selection);
    }
    columns->AddColumn(name);
  }
  return columns;
}

template <typename Visitor>
bool RecordColumns::VisitMembers(const Record& record, Visitor visit) {
  const std::string_view value =
      record.value.substr(std::min(record.value.find_first_not_of(" \t\r\n"), record.value.size()));
  if (!value.starts_with('{') || !parser_.ParseObject(value).ok()) return false;
  const std::optional<DecodedKey> key = DecodeKey(record.key);
  for (const auto& [name, type, text] : parser_.GetMembers()) {
    if (!IsBuiltInColumn(name) && !name.starts_with(kMemberPrefix)) {
      visit(name, text);
      continue;
    }
    const std::string column_name = std::string(kMemberPrefix) + name;
    const bool repeats_key =
        key ? (name == "route" && text == key->route) || (name == "id" && text == key->id)
            : name == "key" && text == record.key;
    if (!repeats_key || indexes_.contains(column_name)) visit(column_name, text);
  }
  return parser_.GetMemberCount() > 0;
}

void RecordColumns::DiscoverColumns(const Record& record) {
  (DecodeKey(record.key) ? has_codec_key_ : has_other_key_) = true;
  const bool has_members = VisitMembers(record, [this](const std::string& name, std::string_view) {
    if (member_name_set_.contains(name)) return;
    if (indexes_.contains(name) ||
        (member_names_.size() < kMaxMemberColumns && name.size() <= kMaxNameBytes)) {
      member_name_set_.insert(member_names_.emplace_back(name));
    } else {
      has_other_value_ = true;
    }
  });
  if (!has_members) has_other_value_ = true;
}

Status RecordColumns::FinishDiscovery(bool has_more_records) {
  if (selects_all_) {
    if (has_codec_key_ || !has_other_key_) {
      for (const char* name : {"route", "time", "id"}) AddColumn(name);
    }
    if (has_other_key_ || has_more_records) AddColumn("key");
    for (const std::string& name : member_names_) AddColumn(name);
    if (has_other_value_ || has_more_records) AddColumn("value");
    return Status::Ok();
  }
  return has_more_records ? Status::Ok() : CheckSelectedColumns();
}

Status RecordColumns::CheckSelectedColumns() const {
  if (allows_absent_columns_ || (!has_codec_key_ && !has_other_key_)) return Status::Ok();
  for (const std::string& name : names_) {
    const bool is_discovered =
        IsKeyPartColumn(name)
            ? has_codec_key_ || member_name_set_.contains(std::string(kMemberPrefix) + name)
            : IsBuiltInColumn(name) || member_name_set_.contains(name);
    if (is_discovered || is_filled_[indexes_.at(name)]) continue;
    std::string known_names = has_codec_key_ ? "route, time, id, key, value" : "key, value";
    for (const std::string& member_name : member_names_)
      AppendPrintable(", " + member_name, known_names);
    return MakeStatus(StatusCode::kInvalidArgument,
                      "no record has the column \"{}\"; the columns are {}", name, known_names);
  }
  return Status::Ok();
}

std::span<const std::string_view> RecordColumns::GetNames() {
  cells_.assign(names_.begin(), names_.end());
  return cells_;
}

std::span<const std::string_view> RecordColumns::GetCells(const Record& record) {
  cells_.assign(names_.size(), {});
  const std::optional<DecodedKey> key = DecodeKey(record.key);
  const bool is_key_split = key && SetCell("route", key->route);
  if (key) {
    SetCell("time", time_text_ = FormatTimestamp(key->time, zone_));
    SetCell("id", key->id);
  }
  if (!is_key_split || !selects_all_) SetCell("key", record.key);
  bool has_every_column = true;
  const bool has_members =
      VisitMembers(record, [&](const std::string& name, std::string_view text) {
        if (!SetCell(name, text)) has_every_column = false;
        if (!key && !selects_all_ && name.starts_with(kMemberPrefix)) {
          const std::string member_name = name.substr(kMemberPrefix.size());
          if (IsKeyPartColumn(member_name)) SetCell(member_name, text);
        }
      });
  if (!has_members || !has_every_column || !selects_all_) SetCell("value", record.value);
  return cells_;
}

void RecordColumns::AddColumn(const std::string& name) {
  indexes_.emplace(name, names_.size());
  names_.push_back(name);
  is_filled_.push_back(false);
}

bool RecordColumns::SetCell(const std::string& name, std::string_view text) {
  const auto entry = indexes_.find(name);
  if (entry == indexes_.end()) return false;
  cells_[entry->second] = text;
  is_filled_[entry->second] = true;
  return true;
}

}  // namespace rpstore
