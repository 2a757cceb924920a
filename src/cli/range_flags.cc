#include "cli/range_flags.h"

#include <absl/strings/escaping.h>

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
