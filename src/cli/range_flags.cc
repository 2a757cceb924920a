#include "cli/range_flags.h"

namespace rpstore {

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
