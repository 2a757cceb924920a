#include "base/units.h"

#include <array>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "base/error.h"

namespace rpstore {

Result<std::uint64_t> ParseSize(const std::string& text) {
  static const std::map<std::string, double> kFactors = {
      {"", 1},       {"b", 1},        {"k", 0x1p10},   {"kib", 0x1p10}, {"kb", 1e3},
      {"m", 0x1p20}, {"mib", 0x1p20}, {"mb", 1e6},     {"g", 0x1p30},   {"gib", 0x1p30},
      {"gb", 1e9},   {"t", 0x1p40},   {"tib", 0x1p40}, {"tb", 1e12}};
  const std::size_t unit_offset = std::min(text.find_first_not_of("0123456789. "), text.size());
  const auto factor = kFactors.find(absl::AsciiStrToLower(text.substr(unit_offset)));
  double count = 0;
  if (factor == kFactors.end() || !absl::SimpleAtod(text.substr(0, unit_offset), &count) ||
      count * factor->second >= 0x1p63) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"{}\" is not a size; expected a form such as 4096, 64KiB or 2GiB", text);
  }
  return static_cast<std::uint64_t>(count * factor->second);
}

std::string FormatSize(std::uint64_t size_bytes) {
  static constexpr std::array<const char*, 5> kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};
  std::size_t unit_index = 0;
  for (; size_bytes != 0 && size_bytes % 1024 == 0 && unit_index + 1 < kUnits.size();
       ++unit_index) {
    size_bytes /= 1024;
  }
  return fmt::format("{}{}", size_bytes, kUnits[unit_index]);
}

Result<std::chrono::nanoseconds> ParseDuration(const std::string& text) {
  constexpr absl::Duration kMaxDuration = absl::Hours(24 * 365 * 100);
  // Abseil's largest unit is the hour.
  constexpr std::array<std::pair<char, int>, 3> kDaysPerUnit = {{{'y', 365}, {'w', 7}, {'d', 1}}};
  std::string hours_text;
  std::string_view rest = text;
  for (const auto& [unit, day_count] : kDaysPerUnit) {
    const std::size_t unit_offset = rest.find_first_not_of("0123456789.");
    double count = 0;
    if (unit_offset == std::string_view::npos || rest[unit_offset] != unit ||
        !absl::SimpleAtod(std::string(rest.substr(0, unit_offset)), &count)) {
      continue;
    }
    hours_text += fmt::format("{:f}h", count * day_count * 24);
    rest.remove_prefix(unit_offset + 1);
  }
  absl::Duration duration = absl::InfiniteDuration();
  absl::ParseDuration(hours_text.append(rest), &duration);
  if (duration < absl::ZeroDuration() || duration > kMaxDuration) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"{}\" is not a duration of up to 100 years; expected a form such as 250ms, "
                     "5s, 1h30m, 1d12h, 6w or 2y",
                     text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string FormatDuration(std::chrono::nanoseconds duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace rpstore
