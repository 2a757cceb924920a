#include "protocol/json_bytes.h"

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace rpstore {

Result<std::string> DecodeBase64Field(std::string_view name, const std::string& text) {
  // Abseil skips a space, which is what a URL makes of the digit '+'.
  const bool has_space = text.find(' ') != std::string::npos;
  if (std::string bytes; !has_space && absl::Base64Unescape(text, &bytes)) return bytes;
  return MakeError(StatusCode::kInvalidArgument, "\"{}{}\" is not valid base64{}", name,
                   kBase64Suffix, has_space ? ": it has a space; in a URL, write + as %2B" : "");
}

void SetBytesField(nlohmann::json& object, const std::string& name, std::string_view bytes) {
  if (IsValidUtf8(bytes)) {
    object[name] = bytes;
  } else {
    object[name + kBase64Suffix] = absl::Base64Escape({bytes.data(), bytes.size()});
  }
}

Result<std::optional<std::string>> GetBytesField(const nlohmann::json& object,
                                                 const std::string& name) {
  for (const std::string& field_name : {name, name + kBase64Suffix}) {
    const auto field = object.find(field_name);
    if (field == object.end() || field->is_null()) continue;
    if (!field->is_string()) {
      return MakeError(StatusCode::kInvalidArgument, "\"{}\" is not a string", field_name);
    }
    const auto& text = field->get_ref<const std::string&>();
    if (field_name == name) return text;
    return DecodeBase64Field(name, text);
  }
  return std::nullopt;
}

void SetRangeFields(nlohmann::json& object, const KeyRange& range) {
  SetBytesField(object, "low", range.low);
  if (range.high == GetEndKey()) {
    object["high"] = nullptr;
  } else {
    SetBytesField(object, "high", range.high);
  }
}

void SetRegionFields(nlohmann::json& object, const KeyRegion& region) {
  SetRangeFields(object, region.range);
  object["slots"] = nullptr;
  if (!region.slots.IsAll()) object["slots"] = region.slots.ToString();
}

Result<KeyRange> GetRangeFields(const nlohmann::json& object) {
  const auto low = GetBytesField(object, "low");
  const auto high = GetBytesField(object, "high");
  if (!low || !high) return MakeError(low ? high.error() : low.error());
  return KeyRange{low->value_or(""), high->value_or(GetEndKey())};
}

}  // namespace rpstore
