#include "base/key_range.h"

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "rpstore/limits.h"

namespace rpstore {
namespace {

std::string FormatBound(const std::string& bound) {
  return bound == GetEndKey() ? "end" : fmt::format("\"{}\"", absl::CHexEscape(bound));
}

}  // namespace

const std::string& GetEndKey() {
  static const auto* const end_key = new std::string(kMaxKeyBytes + 1, '\xff');
  return *end_key;
}

std::string KeyRange::ToString() const {
  return fmt::format("[{}, {})", FormatBound(low), FormatBound(high));
}

Status ValidateKey(std::string_view key) {
  if (!key.empty() && key.size() <= kMaxKeyBytes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "key has {} bytes; the limit is 1 to {} bytes (1 KiB)", key.size(),
                    kMaxKeyBytes);
}

Status ValidateValue(std::string_view value) {
  if (value.size() <= kMaxValueBytes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "value has {} bytes; the limit is {} bytes (1 MiB)", value.size(),
                    kMaxValueBytes);
}

}  // namespace rpstore
