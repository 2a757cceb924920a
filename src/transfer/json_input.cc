#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "transfer/record_input.h"

namespace rpstore {
namespace {

using Json = nlohmann::ordered_json;

// Copying and serializing a document recurse.
constexpr int kMaxDepth = 512;

Result<Json> ParseObject(std::string_view line) {
  if (line.starts_with('[')) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "expected one JSON object per line, found an array; `jq -c '.[]'` converts it");
  }
  try {
    bool is_too_deep = false;
    const Json::parser_callback_t limit_depth = [&](int depth, Json::parse_event_t, Json&) {
      is_too_deep |= depth > kMaxDepth;
      return !is_too_deep;
    };
    Json object = Json::parse(line, line.size() > 2 * kMaxDepth ? limit_depth : nullptr);
    if (is_too_deep) {
      return MakeError(StatusCode::kInvalidArgument, "JSON is nested over {} levels deep",
                       kMaxDepth);
    }
    if (object.is_object()) return object;
    return MakeError(StatusCode::kInvalidArgument,
                     "expected one JSON object per line, found a JSON {}", object.type_name());
  } catch (const Json::parse_error& error) {
    return MakeError(StatusCode::kInvalidArgument,
                     "invalid JSON at byte {}; expected one object per line (or pass --format csv)",
                     error.byte);
  } catch (const Json::out_of_range&) {
    return MakeError(StatusCode::kInvalidArgument, "a JSON number is out of range");
  }
}

enum class MemberRole : std::uint8_t { kKey, kValue };

// Returns the bytes of the member `name` or `name`_base64. Other types than string become JSON
// text.
Result<std::string> GetMember(const Json& object, const std::string& name, MemberRole role) {
  if (const auto member = object.find(name); member != object.end()) {
    if (member->is_string()) return member->get<std::string>();
    if (role == MemberRole::kKey && !member->is_number()) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is a JSON {}, not a string", name,
                       member->type_name());
    }
    return member->dump();
  }
  const auto encoded = object.find(name + "_base64");
  if (encoded == object.end()) {
    return MakeError(
        StatusCode::kInvalidArgument, "the object has no member \"{}\"{}", name,
        name == "key" ? "; pass --key-column, or --route-column and --time-column" : "");
  }
  std::string bytes;
  if (encoded->is_string() && absl::Base64Unescape(encoded->get<std::string>(), &bytes))
    return bytes;
  return MakeError(StatusCode::kInvalidArgument, "\"{}_base64\" is not valid base64", name);
}

Result<std::string> GetValue(const Json& object, std::string_view line,
                             const ColumnMapping& mapping) {
  const bool is_key_value_pair = !mapping.route_column && object.size() == 2 &&
                                 (object.contains("value") || object.contains("value_base64"));
  const bool is_bare_key = !mapping.route_column && object.size() == 1;
  if (!mapping.value_column && !is_key_value_pair && !is_bare_key) return std::string(line);
  return GetMember(object, mapping.value_column.value_or("value"), MemberRole::kValue);
}

Result<InputRecord> ParseRecord(std::string_view line, const ColumnMapping& mapping) {
  const Result<Json> object = ParseObject(line);
  if (!object) return MakeError(object.error());
  Result<std::string> key_or_route =
      GetMember(*object, mapping.route_column.value_or(mapping.key_column), MemberRole::kKey);
  if (!key_or_route) return MakeError(key_or_route.error());
  Result<std::string> value = GetValue(*object, line, mapping);
  if (!value) return MakeError(value.error());
  if (!mapping.route_column) return InputRecord{std::move(*key_or_route), std::move(*value)};

  const Result<std::string> time = GetMember(*object, *mapping.time_column, MemberRole::kKey);
  if (!time) return MakeError(time.error());
  CodecKeyCells cells{*key_or_route, *time};
  Result<std::string> id;
  if (mapping.id_column) {
    id = GetMember(*object, *mapping.id_column, MemberRole::kKey);
    if (!id) return MakeError(id.error());
    cells.id = *id;
  }
  return MakeCodecRecord(cells, std::move(*value), mapping.time);
}

}  // namespace

Status ReadJsonRecords(LineReader& lines, const ColumnMapping& mapping, const RecordSink& sink) {
  while (true) {
    const Result<std::string_view> line = lines.ReadLine();
    if (!line) return line.error();
    if (line->empty()) return Status::Ok();
    if (const std::string_view text = TrimCell(*line); !text.empty()) {
      RP_RETURN_IF_ERROR(sink(lines.line_number(), ParseRecord(text, mapping)));
    }
  }
}

}  // namespace rpstore
