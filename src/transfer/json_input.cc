#include <algorithm>
#include <vector>

#include "base/error.h"
#include "protocol/json_bytes.h"
#include "transfer/exported_row.h"
#include "transfer/json_object_parser.h"
#include "transfer/parallel_parsing.h"
#include "transfer/record_input.h"

namespace rpstore {
namespace {

enum class MemberRole : std::uint8_t { kKey, kValue };

// Returns the bytes of the member `name` or `name`_base64.
Result<std::string> GetMember(const JsonObjectParser& object, const std::string& name,
                              MemberRole role) {
  const JsonMember* member = object.FindMember(name);
  const JsonMember* encoded = member == nullptr ? object.FindMember(name + kBase64Suffix) : nullptr;
  const std::string& used_name = encoded != nullptr ? encoded->name : name;
  if (std::ranges::count(object.GetMembers(), used_name, &JsonMember::name) > 1) {
    return MakeError(StatusCode::kInvalidArgument, "several members are named \"{}\"", used_name);
  }
  if (const JsonMember* used = member != nullptr ? member : encoded;
      used != nullptr && used->has_unpaired_surrogate) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"{}\" has the escape of an unpaired surrogate, which has no UTF-8 form",
                     used_name);
  }
  if (member != nullptr) {
    if (role == MemberRole::kValue || member->type != JsonMember::Type::kOther) return member->text;
    return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a string or a number", name);
  }
  if (encoded == nullptr) {
    return MakeError(
        StatusCode::kInvalidArgument, "the object has no member \"{}\"{}", name,
        name == "key" ? "; pass --key-column, or --route-column and --time-column" : "");
  }
  if (encoded->type == JsonMember::Type::kString) return DecodeBase64Field(name, encoded->text);
  return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a string", encoded->name);
}

Result<std::string> GetValue(const JsonObjectParser& object, std::string_view line,
                             const ColumnMapping& mapping) {
  const bool has_value = mapping.key_column != "value" && mapping.key_column != "value_base64" &&
                         (object.FindMember("value") || object.FindMember("value_base64"));
  const bool has_other_members = object.GetMemberCount() > (has_value ? 2 : 1);
  if (!mapping.value_column && (mapping.route_column || has_other_members))
    return std::string(line);
  return GetMember(object, mapping.value_column.value_or("value"), MemberRole::kValue);
}

// Requires `mapping.value_column`.
void AppendUnmappedMembers(const JsonObjectParser& object, const ColumnMapping& mapping,
                           CodecKeyCells& cells) {
  std::vector<const JsonMember*> members;
  for (const JsonMember& member : object.GetMembers()) members.push_back(&member);
  for (const auto* name :
       {&mapping.route_column, &mapping.time_column, &mapping.date_column, &mapping.value_column}) {
    if (!*name) continue;
    const JsonMember* mapped = object.FindMember(**name);
    std::erase(members, mapped != nullptr ? mapped : object.FindMember(**name + kBase64Suffix));
  }
  std::ranges::stable_sort(members, {}, &JsonMember::name);
  for (const JsonMember* member : members) AppendUnmappedCell(member->name, member->text, cells);
}

Result<InputRecord> ParseRecord(JsonObjectParser& object, std::string_view line,
                                const ColumnMapping& mapping) {
  if (Status status = object.ParseObject(line); !status.ok()) return MakeError(std::move(status));
  Result<std::string> key_or_route =
      GetMember(object, mapping.route_column.value_or(mapping.key_column), MemberRole::kKey);
  if (!key_or_route) return MakeError(key_or_route.error());
  Result<std::string> value = GetValue(object, line, mapping);
  if (!value) return MakeError(value.error());
  if (!mapping.route_column) return InputRecord{std::move(*key_or_route), std::move(*value)};

  const Result<std::string> time = GetMember(object, *mapping.time_column, MemberRole::kKey);
  if (!time) return MakeError(time.error());
  CodecKeyCells cells{TrimCell(*key_or_route), *time};
  Result<std::string> id;
  if (mapping.id_column) {
    id = GetMember(object, *mapping.id_column, MemberRole::kKey);
    if (!id) return MakeError(id.error());
    const bool is_base64 = object.FindMember(*mapping.id_column) == nullptr;
    cells.id = is_base64 ? *id : TrimCell(*id);
  }
  Result<std::string> date;
  if (mapping.date_column) {
    date = GetMember(object, *mapping.date_column, MemberRole::kKey);
    if (!date) return MakeError(date.error());
    cells.date = *date;
  }
  if (!cells.id && mapping.value_column) AppendUnmappedMembers(object, mapping, cells);
  return MakeCodecRecord(cells, std::move(*value), mapping.time);
}

class JsonRecordParser final : public RecordParser {
 public:
  JsonRecordParser(const LineReader& lines, const ColumnMapping& mapping)
      : lines_(lines), mapping_(mapping), may_be_exported_(MapsExportedRows(mapping)) {}

  Status ParseLine(std::uint64_t line_number, std::string_view line,
                   const RecordSink& sink) override {
    if (Status status = lines_.ValidateLine(line); !status.ok()) {
      return sink(line_number, MakeError(std::move(status)));
    }
    const std::string_view text = TrimCell(line);
    if (text.empty()) return Status::Ok();
    Result<InputRecord> record = ParseRecord(object_, text, mapping_);
    if (record && may_be_exported_) exported_row_decoder_.RestoreValue(record->value);
    return sink(line_number, std::move(record));
  }

 private:
  const LineReader& lines_;
  const ColumnMapping& mapping_;
  const bool may_be_exported_;
  JsonObjectParser object_;
  ExportedRowDecoder exported_row_decoder_;
};

}  // namespace

Status ReadJsonRecords(LineReader& lines, const ColumnMapping& mapping, const RecordSink& sink,
                       const IdleHandler& on_idle) {
  return ParseLinesInParallel(
      lines, [&] { return std::make_unique<JsonRecordParser>(lines, mapping); }, sink, on_idle);
}

}  // namespace rpstore
