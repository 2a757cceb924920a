#include "rpstore/key_codec.h"

#include <absl/strings/ascii.h>

#include <array>

#include "base/checksum.h"
#include "base/error.h"
#include "base/key_range.h"
#include "format/byte_coding.h"
#include "format/key_time_reader.h"

namespace rpstore {
namespace {

namespace chrono = std::chrono;

// The part of a key between route and id. '0' stands for any digit.
constexpr std::string_view kTimeTemplate = "/0000-00-00T00:00:00.000000Z/";

struct TimeField {
  std::size_t offset;
  std::size_t digit_count;
};
constexpr TimeField kYear{1, 4};
constexpr TimeField kMonth{6, 2};
constexpr TimeField kDay{9, 2};
constexpr TimeField kHour{12, 2};
constexpr TimeField kMinute{15, 2};
constexpr TimeField kSecond{18, 2};
constexpr TimeField kMicrosecond{21, 6};

constexpr Timestamp kMinTime = chrono::sys_days(chrono::year(0) / 1 / 1);
constexpr Timestamp kEndTime = chrono::sys_days(chrono::year(10000) / 1 / 1);

void WriteField(char* text, TimeField field, std::uint32_t value) {
  for (std::size_t index = field.digit_count; index-- > 0; value /= 10) {
    text[field.offset + index] = static_cast<char>('0' + value % 10);
  }
}

// Flushes and compactions decode every key, hence the unrolled loop and MatchesTemplate.
inline int ReadField(std::string_view text, TimeField field) {
  int value = 0;
#pragma GCC unroll 6
  for (std::size_t index = 0; index < field.digit_count; ++index) {
    value = value * 10 + (text[field.offset + index] - '0');
  }
  return value;
}

// Fills in the digits of `text`, a copy of kTimeTemplate.
void WriteTime(char* text, Timestamp time) {
  const auto midnight = chrono::floor<chrono::days>(time);
  const chrono::year_month_day date(midnight);
  const chrono::hh_mm_ss time_of_day(time - midnight);
  WriteField(text, kYear, static_cast<int>(date.year()));
  WriteField(text, kMonth, static_cast<unsigned>(date.month()));
  WriteField(text, kDay, static_cast<unsigned>(date.day()));
  WriteField(text, kHour, time_of_day.hours().count());
  WriteField(text, kMinute, time_of_day.minutes().count());
  WriteField(text, kSecond, time_of_day.seconds().count());
  WriteField(text, kMicrosecond, time_of_day.subseconds().count());
}

// Compares the 16 bytes of `text` from `offset` on with kTimeTemplate.
inline bool MatchesTemplate(std::string_view text, std::size_t offset) {
  using Bytes = std::uint8_t __attribute__((vector_size(16)));
  const auto expected = format::LoadInteger<Bytes>(kTimeTemplate.data() + offset);
  const Bytes differences = format::LoadInteger<Bytes>(text.data() + offset) ^ expected;
  const Bytes allowed = std::bit_cast<Bytes>(expected == '0') & 9;
  const auto mismatches = std::bit_cast<std::array<std::uint64_t, 2>>(differences > allowed);
  return (mismatches[0] | mismatches[1]) == 0;
}

std::optional<Timestamp> ReadTime(std::string_view text) {
  if (text.size() < kTimeTemplate.size() || !MatchesTemplate(text, 0) ||
      !MatchesTemplate(text, kTimeTemplate.size() - 16)) {
    return std::nullopt;
  }
  const chrono::year_month_day date =
      chrono::year(ReadField(text, kYear)) / ReadField(text, kMonth) / ReadField(text, kDay);
  const chrono::hours hour(ReadField(text, kHour));
  const chrono::minutes minute(ReadField(text, kMinute));
  const chrono::seconds second(ReadField(text, kSecond));
  if (!date.ok() || hour.count() > 23 || minute.count() > 59 || second.count() > 59) {
    return std::nullopt;
  }
  return chrono::sys_days(date) + hour + minute + second +
         chrono::microseconds(ReadField(text, kMicrosecond));
}

}  // namespace

Result<std::string> EncodeKey(std::string_view route, Timestamp time, std::string_view id) {
  if (route.empty()) return MakeError(StatusCode::kInvalidArgument, "route is empty");
  if (route.find('/') != std::string_view::npos) {
    return MakeError(StatusCode::kInvalidArgument, "route \"{}\" contains '/'", route);
  }
  if (absl::ascii_isspace(route.front()) || absl::ascii_isspace(route.back())) {
    return MakeError(StatusCode::kInvalidArgument, "route \"{}\" starts or ends with whitespace",
                     route);
  }
  if (time < kMinTime || time >= kEndTime) {
    return MakeError(StatusCode::kInvalidArgument,
                     "time of {} microseconds since 1970 is outside the years 0000 to 9999",
                     time.time_since_epoch().count());
  }
  std::string key;
  key.reserve(route.size() + kTimeTemplate.size() + id.size());
  key.append(route).append(kTimeTemplate).append(id);
  WriteTime(key.data() + route.size(), time);
  if (Status status = ValidateKey(key); !status.ok()) return MakeError(std::move(status));
  return key;
}

std::string ComputeDefaultId(std::string_view value) {
  return fmt::format("{:016x}", ComputeChecksum(value));
}

std::optional<DecodedKey> DecodeKey(std::string_view key) {
  const std::size_t route_size = key.find('/');
  if (route_size == 0 || route_size == std::string_view::npos) return std::nullopt;
  const std::optional<Timestamp> time = ReadTime(key.substr(route_size));
  if (!time) return std::nullopt;
  return DecodedKey{key.substr(0, route_size), *time,
                    key.substr(route_size + kTimeTemplate.size())};
}

Timestamp KeyTimeReader::ReadTime(std::string_view key) {
  if (!hour_prefix_.empty() && key.starts_with(hour_prefix_)) {
    const std::string_view text = key.substr(hour_prefix_.size() - kMinute.offset);
    if (text.size() < kTimeTemplate.size() || !MatchesTemplate(text, kTimeTemplate.size() - 16) ||
        text[kMinute.offset] > '5' || text[kSecond.offset] > '5') {
      return Timestamp::max();
    }
    return hour_ + chrono::minutes(ReadField(text, kMinute)) +
           chrono::seconds(ReadField(text, kSecond)) +
           chrono::microseconds(ReadField(text, kMicrosecond));
  }
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  if (!decoded) return Timestamp::max();
  hour_prefix_ = key.substr(0, decoded->route.size() + kMinute.offset);
  route_size_ = decoded->route.size();
  id_offset_ = route_size_ + kTimeTemplate.size();
  hour_ = chrono::floor<chrono::hours>(decoded->time);
  return decoded->time;
}

}  // namespace rpstore
