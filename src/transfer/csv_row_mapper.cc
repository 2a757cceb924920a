#include "transfer/csv_row_mapper.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "protocol/json_bytes.h"
#include "transfer/formula_escape.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

// Longer text is not compared with the column names.
constexpr std::size_t kMaxNameBytes = 1024;
constexpr std::size_t kMaxHeaderBytes = 64 * kMaxNameBytes;

// Makes "Scanned At", "scanned_at" and "SCANNED-AT" equal, and "@time" equal to its escaped form.
std::string NormalizeName(std::string_view name) {
  std::string normalized(TrimCell(name));
  normalized = UnescapeFormulas(normalized).value_or(normalized);
  std::erase_if(normalized, [](char byte) { return absl::StrContains(" _-\r\n", byte); });
  absl::AsciiStrToLower(&normalized);
  return normalized;
}

bool HasDigit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

Status DecodeCell(const std::string& name, std::string& cell) {
  Result<std::string> bytes = DecodeBase64Field(name, cell);
  if (!bytes) return bytes.error();
  cell = std::move(*bytes);
  return Status::Ok();
}

}  // namespace

std::vector<std::size_t> FindColumns(const CsvRow& names, const std::string& name) {
  std::vector<std::size_t> exact_matches;
  std::vector<std::size_t> matches;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (names[index] == name) exact_matches.push_back(index);
    if (NormalizeName(names[index]) == NormalizeName(name)) matches.push_back(index);
  }
  if (matches.empty() && (name == "key" || name == "value"))
    return FindColumns(names, name + kBase64Suffix);
  return exact_matches.empty() ? matches : exact_matches;
}

std::size_t CountCellsWithoutBlankTail(const CsvRow& row) {
  std::size_t count = row.size();
  while (count > 0 && TrimCell(row[count - 1]).empty()) --count;
  return count;
}

std::size_t CountFilledCells(const CsvRow& row) {
  return std::ranges::count_if(row,
                               [](const std::string& cell) { return !TrimCell(cell).empty(); });
}

CsvRowMapper::CsvRowMapper(CsvRow names, const ColumnMapping& mapping, const CsvOptions& options)
    : names_(std::move(names)),
      formula_escapes_(options.formula_escapes),
      has_single_header_(options.has_single_header),
      may_be_exported_(MapsExportedRows(mapping)),
      time_options_(mapping.time),
      key_or_route_(*FindColumn(mapping.route_column.value_or(mapping.key_column))),
      date_(FindColumn(mapping.date_column)),
      time_(FindColumn(mapping.time_column)),
      id_(FindColumn(mapping.id_column)),
      value_(FindColumn(mapping.value_column)) {
  if (!value_ && !time_ && names_.size() == 2 && FindColumn("value") != key_or_route_) {
    value_ = FindColumn("value");
  }
  const auto is_base64 = [this](std::size_t index, const std::string& name) {
    return NormalizeName(names_[index]) != NormalizeName(name);
  };
  is_key_base64_ = is_base64(key_or_route_, mapping.route_column.value_or(mapping.key_column));
  is_id_base64_ = id_ && is_base64(*id_, *mapping.id_column);
  is_value_base64_ = value_ && is_base64(*value_, mapping.value_column.value_or("value"));
  std::set<std::string> used_names;
  for (const std::string& column_name : names_) {
    const std::string suffix = fmt::format("_{}", member_prefixes_.size() + 1);
    std::string name = column_name.empty() ? "column" + suffix : column_name;
    if (formula_escapes_ == FormulaEscapes::kRemove) name = UnescapeFormulas(name).value_or(name);
    normalized_names_.push_back(NormalizeName(column_name));
    while (!used_names.insert(name).second) name += suffix;
    std::string prefix = member_prefixes_.empty() ? "{" : ",";
    AppendJsonString(name, prefix);
    member_prefixes_.push_back(prefix + ':');
  }
  for (std::size_t index = 0; index < names_.size(); ++index) {
    if (!IsMappedColumn(index)) unmapped_columns_.push_back(index);
  }
  std::ranges::stable_sort(unmapped_columns_, {}, [this](std::size_t index) -> std::string_view {
    return normalized_names_[index];
  });
}

Status CsvRowMapper::CheckHeader() const {
  if (value_) return Status::Ok();  // No name is stored.
  CsvRow names = names_;
  return ResolveFormulaEscapes(names);
}

bool CsvRowMapper::IsDataRow(const CsvRow& row) const {
  const std::size_t cell_count = CountCellsWithoutBlankTail(row);
  if (has_single_header_) return cell_count > 0;
  return cell_count > 0 &&
         !std::equal(names_.begin(), names_.end(), row.begin(), row.begin() + cell_count,
                     [](const auto& name, const auto& cell) { return name == TrimCell(cell); });
}

bool CsvRowMapper::HasHeaderNames(const CsvRow& row) const {
  return !has_single_header_ &&
         std::equal(normalized_names_.begin(), normalized_names_.end(), row.begin(),
                    row.begin() + CountCellsWithoutBlankTail(row),
                    [](const auto& name, const auto& cell) { return name == NormalizeName(cell); });
}

Result<InputRecord> CsvRowMapper::MapRow(CsvRow row) {
  // A header has no valid time, so a row that has one needs no comparison with the names.
  Result<InputRecord> record;
  if (time_ && (record = MapDataRow(row))) return record;
  if (Status status = CheckIsNoHeader(row); !status.ok()) return MakeError(std::move(status));
  return time_ ? std::move(record) : MapDataRow(row);
}

Result<InputRecord> CsvRowMapper::MapDataRow(CsvRow& row) {
  if (!HasAllCells(row) || CountCellsWithoutBlankTail(row) > names_.size()) {
    return MakeError(StatusCode::kInvalidArgument, "the row has {} cells but the header has {}",
                     row.size(), names_.size());
  }
  if (Status status = ResolveFormulaEscapes(row); !status.ok()) return MakeError(std::move(status));
  std::string value = value_ ? row[*value_] : FormatAsJson(row);
  if (may_be_exported_) exported_row_decoder_.RestoreValue(value);
  Status status = is_value_base64_ ? DecodeCell("value", value) : Status::Ok();
  if (status.ok() && is_key_base64_) status = DecodeCell("key", row[key_or_route_]);
  if (status.ok() && is_id_base64_) status = DecodeCell("id", row[*id_]);
  if (!status.ok()) return MakeError(std::move(status));
  if (!time_) return InputRecord{std::move(row[key_or_route_]), std::move(value)};
  CodecKeyCells cells{TrimCell(row[key_or_route_]), row[*time_]};
  if (id_) {
    cells.id = is_id_base64_ ? row[*id_] : TrimCell(row[*id_]);
  } else {
    for (const std::size_t index : unmapped_columns_)
      AppendUnmappedCell(normalized_names_[index], row[index], cells);
  }
  if (date_) cells.date = row[*date_];
  return MakeCodecRecord(cells, std::move(value), time_options_);
}

bool CsvRowMapper::HasValidTime(const CsvRow& row) const {
  if (!time_ || !HasAllCells(row)) return false;
  CodecKeyCells cells{.time = row[*time_]};
  if (date_) cells.date = row[*date_];
  return ParseTimeCells(cells, time_options_).has_value();
}

bool CsvRowMapper::MayBeRow(const CsvRow& cells) const {
  if (time_) return HasValidTime(cells);
  return HasAllCells(cells) && CountCellsWithoutBlankTail(cells) <= names_.size();
}

bool CsvRowMapper::ResemblesRow(const CsvRow& cells) const {
  const auto is_filled = [&](std::optional<std::size_t> index) {
    return !index || (*index < cells.size() && !TrimCell(cells[*index]).empty());
  };
  if (!is_filled(key_or_route_) || !is_filled(time_) || !is_filled(id_)) return false;
  const std::string_view key = TrimCell(cells[key_or_route_]);
  const bool is_title = CountFilledCells(cells) < std::min<std::size_t>(names_.size(), 2) &&
                        (!HasDigit(key) || key.find(' ') != std::string_view::npos);
  if (is_title) return false;
  return HasAllCells(cells) && (!time_ || HasDigit(cells[*time_]));
}

bool CsvRowMapper::MayEncloseRows(const CsvRow& row, char delimiter) const {
  const auto end = row.begin() + std::min(row.size(), names_.size());
  for (auto cell = row.begin(); cell != end; ++cell) {
    const std::size_t first_end = cell->find_first_of("\r\n");
    if (first_end == std::string::npos) continue;
    const std::size_t last_start = cell->find_last_of("\r\n") + 1;
    CsvRow first = absl::StrSplit(cell->substr(0, first_end), delimiter);
    first.insert(first.begin(), row.begin(), cell);
    CsvRow last = absl::StrSplit(cell->substr(last_start), delimiter);
    last.insert(last.end(), std::next(cell), row.end());
    if (!HasAllCells(first) || !HasAllCells(last)) continue;
    int valid_count = (MayBeRow(first) ? 1 : 0) + (MayBeRow(last) ? 1 : 0);
    for (const absl::string_view line :
         absl::StrSplit(cell->substr(first_end, last_start - first_end), absl::ByAnyChar("\r\n"),
                        absl::SkipEmpty())) {
      if (MayBeRow(absl::StrSplit(line, delimiter))) ++valid_count;
    }
    if (valid_count >= 2) return true;
  }
  return false;
}

Status CsvRowMapper::CheckIsNoHeader(const CsvRow& row) const {
  if (has_single_header_) return Status::Ok();
  CsvRow names;
  for (const std::string& cell : row) {
    if (HasAllCells(row)) {
      names.push_back(cell.size() <= kMaxNameBytes ? NormalizeName(cell) : "");
      continue;
    }
    for (const absl::string_view part :
         absl::StrSplit(absl::string_view(cell).substr(0, kMaxHeaderBytes),
                        absl::ByAnyChar(std::string(kCsvDelimiters)))) {
      names.push_back(NormalizeName({part.data(), part.size()}));
    }
  }
  if (HasHeaderNames(row)) {
    return {StatusCode::kInvalidArgument,
            "the row repeats the header in another spelling; remove it, or pass --single-header if "
            "it is data"};
  }
  const absl::flat_hash_set<std::string> name_set(names.begin(), names.end());
  const auto has_name = [&](std::optional<std::size_t> index) {
    return !index ||
           (!normalized_names_[*index].empty() && name_set.contains(normalized_names_[*index]));
  };
  std::size_t name_count = 0;
  for (std::size_t index = 0; index < names_.size(); ++index) name_count += has_name(index) ? 1 : 0;
  const bool has_key_names =
      has_name(key_or_route_) && has_name(date_) && has_name(time_) && has_name(id_);
  // Names can be data, as in `P1,parcel` below `parcel,kind`, or `P1,damaged,lost` below
  // `parcel,damaged,lost`. A key usually has a digit.
  const bool has_key = key_or_route_ < row.size() && HasDigit(row[key_or_route_]) &&
                       !absl::c_linear_search(normalized_names_, NormalizeName(row[key_or_route_]));
  const bool has_many_names = name_count >= 2 && 2 * name_count >= names_.size();
  const bool is_header =
      has_key ? has_key_names && name_count >= 2 : has_key_names || has_many_names;
  if (!is_header) return Status::Ok();
  return MakeAmbiguityStatus(
      "the row is a header that differs from the first; import the rows from here on separately, "
      "or pass --single-header if it is data");
}

bool CsvRowMapper::IsMappedColumn(std::size_t index) const {
  return !value_ || index == value_ || index == key_or_route_ || index == id_ || index == time_ ||
         index == date_;
}

Status CsvRowMapper::ResolveFormulaEscapes(CsvRow& row) const {
  if (formula_escapes_ == FormulaEscapes::kKeep) return Status::Ok();
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (!IsMappedColumn(index)) continue;
    std::optional<std::string> unescaped = UnescapeFormulas(row[index]);
    if (!unescaped) continue;
    if (formula_escapes_ == FormulaEscapes::kRefuse) {
      return MakeAmbiguityStatus(fmt::format(
          "column {} has a ' before a formula, as a CSV export adds it; pass --formula-escapes "
          "remove for an export, or --formula-escapes keep if the ' is data",
          index + 1));
    }
    row[index] = std::move(*unescaped);
  }
  return Status::Ok();
}

std::optional<std::size_t> CsvRowMapper::FindColumn(const std::optional<std::string>& name) const {
  if (!name) return std::nullopt;
  const std::vector<std::size_t> indexes = FindColumns(names_, *name);
  return indexes.empty() ? std::nullopt : std::optional(indexes.front());
}

const std::string& CsvRowMapper::FormatAsJson(const CsvRow& row) {
  json_buffer_.clear();
  for (std::size_t index = 0; index < names_.size(); ++index) {
    json_buffer_ += member_prefixes_[index];
    AppendJsonString(row[index], json_buffer_);
  }
  return json_buffer_ += '}';
}

}  // namespace rpstore
