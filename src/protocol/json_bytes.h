#pragma once

#include <nlohmann/json_fwd.hpp>

#include <optional>
#include <string>
#include <string_view>

#include "base/key_region.h"
#include "base/utf8.h"
#include "rpstore/status.h"

namespace rpstore {

// JSON carries bytes in the field `name` if they are UTF-8, and in "<name>_base64" otherwise.

inline constexpr char kBase64Suffix[] = "_base64";

// Decodes `text`, the content of the field "<name>_base64", or returns kInvalidArgument.
Result<std::string> DecodeBase64Field(std::string_view name, const std::string& text);
void SetBytesField(nlohmann::json& object, const std::string& name, std::string_view bytes);
// Returns nullopt if both fields are absent or null, and kInvalidArgument if one is malformed.
Result<std::optional<std::string>> GetBytesField(const nlohmann::json& object,
                                                 const std::string& name);

// A range is the fields "low" and "high". A null "high" is the end of the key space.
void SetRangeFields(nlohmann::json& object, const KeyRange& range);
// Also sets "slots": intervals such as "0-15,32", or null for all.
void SetRegionFields(nlohmann::json& object, const KeyRegion& region);
Result<KeyRange> GetRangeFields(const nlohmann::json& object);

}  // namespace rpstore
