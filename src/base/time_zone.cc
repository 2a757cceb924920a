#include "base/time_zone.h"

#include <absl/strings/ascii.h>

#include <cstdlib>
#include <filesystem>
#include <string_view>

namespace rpstore {
namespace {

// LoadTimeZone would open any file path, and retains every name that it is given, valid or not.
bool IsZoneName(const std::string& name) {
  constexpr std::size_t kMaxNameBytes = 64;
  if (name == "UTC") return true;  // Needs no file.
  if (name.empty() || name.size() > kMaxNameBytes || !absl::ascii_isalpha(name.front()) ||
      name.find_first_of(std::string_view(".:\0", 3)) != std::string::npos ||
      name.find("//") != std::string::npos) {
    return false;
  }
  const char* const variable = std::getenv("TZDIR");
  const std::filesystem::path directory =
      variable != nullptr && *variable != '\0' ? variable : "/usr/share/zoneinfo";
  std::error_code ignored;
  return std::filesystem::is_regular_file(directory / name, ignored);
}

}  // namespace

std::optional<absl::TimeZone> FindTimeZone(const std::string& name) {
  if (absl::TimeZone zone; IsZoneName(name) && absl::LoadTimeZone(name, &zone)) return zone;
  return std::nullopt;
}

}  // namespace rpstore
