#include <algorithm>
#include <array>

#include "base/error.h"
#include "protocol/json_bytes.h"
#include "transfer/json_object_parser.h"
#include "transfer/parallel_parsing.h"
#include "transfer/record_input.h"

namespace rpstore {
namespace {

enum class MemberRole : std::uint8_t { kKey, kValue };

// Returns the bytes of the member `name` or `name`_base64.
Result<std::string> GetMember(const JsonObjectParser& object, const std::string& name,
                              MemberRole role) {
  if (const JsonMember* member = object.FindMember(name)) {
    if (role == MemberRole::kValue || member->type != JsonMember::Type::kOther) return member->text;
    return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a string or a number", name);
  }
  const JsonMember* encoded = object.FindMember(name + kBase64Suffix);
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

const JsonMember* FindMemberOrBase64(const JsonObjectParser& object, const std::string& name) {
  const JsonMember* member = object.FindMember(name);
  return member != nullptr ? member : object.FindMember(name + kBase64Suffix);
}

// Returns whether `object` has a member that is in neither the codec key nor the value.
bool HasUnmappedMember(const JsonObjectParser& object, const ColumnMapping& mapping) {
  if (!mapping.value_column) return false;
  const std::array names = {&mapping.route_column, &mapping.time_column, &mapping.date_column,
                            &mapping.value_column};
  return std::ranges::any_of(object.GetMembers(), [&](const JsonMember& member) {
    return std::ranges::none_of(names, [&](const std::optional<std::string>* name) {
      return *name && &member == FindMemberOrBase64(object, **name);
    });
  });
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
  if (!cells.id && HasUnmappedMember(object, mapping)) cells.row = line;
  return MakeCodecRecord(cells, std::move(*value), mapping.time);
}

class JsonRecordParser final : public RecordParser {
 public:
  JsonRecordParser(const LineReader& lines, const ColumnMapping& mapping)
      : lines_(lines), mapping_(mapping) {}

  Status ParseLine(std::uint64_t line_number, std::string_view line,
                   const RecordSink& sink) override {
    if (Status status = lines_.ValidateLine(line); !status.ok()) {
      return sink(line_number, MakeError(std::move(status)));
    }
    const std::string_view text = TrimCell(line);
    return text.empty() ? Status::Ok() : sink(line_number, ParseRecord(object_, text, mapping_));
  }

 private:
  const LineReader& lines_;
  const ColumnMapping& mapping_;
  JsonObjectParser object_;
};

}  // namespace

Status ReadJsonRecords(LineReader& lines, const ColumnMapping& mapping, const RecordSink& sink,
                       const IdleHandler& on_idle) {
  return ParseLinesInParallel(
      lines, [&] { return std::make_unique<JsonRecordParser>(lines, mapping); }, sink, on_idle);
}

}  // namespace rpstore
