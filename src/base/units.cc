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
  absl::Duration duration = absl::InfiniteDuration();
  double day_count = 0;
  if (text.ends_with('d') && absl::SimpleAtod(text.substr(0, text.size() - 1), &day_count)) {
    duration = absl::Hours(24) * day_count;
  } else {
    absl::ParseDuration(text, &duration);
  }
  if (duration < absl::ZeroDuration() || duration > kMaxDuration) {
    return MakeError(StatusCode::kInvalidArgument,
                     "\"{}\" is not a duration of up to 100 years; expected a form such as 250ms, "
                     "5s, 1h30m or 7d",
                     text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string FormatDuration(std::chrono::nanoseconds duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace rpstore
