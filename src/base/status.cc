#include "rpstore/status.h"

#include <array>

#include <fmt/format.h>

namespace rpstore {

std::string_view GetStatusCodeName(StatusCode code) {
  static constexpr std::array<std::string_view, 13> kNames = {
      "ok",         "not_found",  "already_exists",    "invalid_argument", "unavailable",
      "overloaded", "disk_full",  "permission_denied", "outcome_unknown",  "misdirected",
      "not_leader", "corruption", "io_error"};
  const auto index = static_cast<std::size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Status Status::AddContext(std::string_view context) const {
  return ok() ? *this : Status(code_, fmt::format("{}: {}", context, message_), cause_);
}

std::string Status::ToString() const {
  return ok() ? "ok" : fmt::format("{}: {}", GetStatusCodeName(code_), message_);
}

}  // namespace rpstore
