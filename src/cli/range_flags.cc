#include "cli/range_flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/error.h"

namespace rpstore {
namespace {

Status DecodeKeyOption(std::string_view name, const std::optional<std::string>& base64,
                       std::optional<std::string>& key) {
  if (!base64) return Status::Ok();
  if (key) {
    return MakeStatus(StatusCode::kInvalidArgument, "{0} and {0}-base64 cannot be combined", name);
  }
  if (absl::Base64Unescape(*base64, &key.emplace())) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "{}-base64 \"{}\" is not base64", name, *base64);
}

}  // namespace

void Base64Bounds::AddTo(Command& command) {
  command.AddOption("--from-base64", &from_, "--from, for any bytes");
  command.AddOption("--to-base64", &to_, "--to, for any bytes");
}

Status Base64Bounds::Decode(std::optional<std::string>& from,
                            std::optional<std::string>& to) const {
  RP_RETURN_IF_ERROR(DecodeKeyOption("--from", from_, from));
  return DecodeKeyOption("--to", to_, to);
}

void SlotMaskOption::AddTo(Command& command) {
  command.AddOption("--slot-mask", &text_,
                    "Only keys in these hash slots, as `salvage` prints them");
}

Result<SlotMask> SlotMaskOption::Decode() const {
  if (!text_) return SlotMask::All();
  std::uint64_t bits = 0;
  if (absl::SimpleHexAtoi(*text_, &bits) && bits != 0) return SlotMask(bits);
  return MakeError(StatusCode::kInvalidArgument,
                   "--slot-mask is \"{}\", not a hexadecimal number of 1 to 64 bits", *text_);
}

Result<GroupId> GroupOption::Decode() const {
  std::uint64_t id = 0;
  if (!text_ || (absl::SimpleHexAtoi(*text_, &id) && id != 0)) return GroupId{id};
  return MakeError(StatusCode::kInvalidArgument, "--group is \"{}\", not a hexadecimal group id",
                   *text_);
}

// An argument cannot contain a null byte, and only printable ASCII survives every terminal and
// shell. A value that starts with '-' may be taken for an option.
std::string FormatKeyOption(std::string_view name, const std::string& key) {
  const bool is_literal = std::all_of(key.begin(), key.end(), [](char byte) {
    return absl::ascii_isprint(byte) && byte != '\'' && byte != '\\';
  });
  return is_literal && !key.starts_with('-')
             ? fmt::format("{} '{}'", name, key)
             : fmt::format("{}-base64 {}", name, absl::Base64Escape(key));
}

std::string FormatRegionOptions(const KeyRegion& region) {
  // The commands refuse an empty bound, and no key precedes a single null byte.
  const std::string low = std::max(region.range.low, std::string(1, '\0'));
  std::string text =
      FormatKeyOption("--from", low) + " " + FormatKeyOption("--to", region.range.high);
  if (!region.slots.IsAll()) text += fmt::format(" --slot-mask {:016x}", region.slots.bits());
  return text;
}

void AddRangeOptions(Command& command, ScanQuery& query) {
  command.AddOption("--from", &query.from, "First key of the range");
  command.AddOption("--to", &query.to, "First key after the range");
  command.AddOption("--prefix", &query.prefix, "Only keys that start with this prefix");
  command.AddRepeatedOption("--route", &query.routes,
                            "Only keys that start with this route and /; repeat it for several");
  command.AddOption("--from-route", &query.from_route, "First route of an interval of routes");
  command.AddOption("--to-route", &query.to_route, "First route after the interval");
  command.AddOption("--since", &query.since,
                    "First time on the routes, such as 06:00, \"yesterday 22:00\" or \"2h ago\"");
  command.AddOption("--until", &query.until, "First time after the range");
  command.AddOption("--time-zone", &query.time_zone, "Zone of times that state none");
  command.AddOption("--time-format", &query.time_format,
                    "auto, dmy, mdy, unix, unix-ms, unix-us or excel");
}

}  // namespace rpstore
