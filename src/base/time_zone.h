#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

namespace rpstore {

// Returns nullopt unless `name` is "UTC" or an IANA name such as "Europe/Berlin".
std::optional<absl::TimeZone> FindTimeZone(const std::string& name);

}  // namespace rpstore
