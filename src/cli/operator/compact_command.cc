// The compact command.

#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/operator/admin_client.h"
#include "cli/range_flags.h"
#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

using nlohmann::json;

struct CompactArguments {
  ScanQuery query;
  Base64Bounds base64_bounds;
  bool selects_all = false;
};

// Returns the smallest range that has the selected keys.
Result<KeyRange> ResolveRange(CompactArguments arguments) {
  ScanQuery& query = arguments.query;
  if (Status status = arguments.base64_bounds.Decode(query.from, query.to); !status.ok()) {
    return MakeError(std::move(status));
  }
  const Result<ResolvedScanQuery> resolved = ResolveScanQuery(
      query, std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now()));
  if (!resolved) return MakeError(resolved.error());
  KeyRange range{resolved->options.from, resolved->options.to.value_or(GetEndKey())};
  if ((range == KeyRange::All()) != arguments.selects_all) {
    return MakeError(StatusCode::kInvalidArgument,
                     "select either a range, with --route, --prefix, --from or --to, or --all");
  }
  return range;
}

Status RunCompact(Client& client, const CompactArguments& arguments) {
  const Result<KeyRange> range = ResolveRange(arguments);
  if (!range) return range.error();
  json request;
  SetRangeFields(request, *range);
  json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "compact", request, result));
  if (result.contains("failure")) {
    return MakeStatus(StatusCode::kUnavailable,
                      "erased values may remain on disk, so repeat the command: {}:\n  {}",
                      result.value("failure", ""),
                      fmt::join(result.value("problems", std::vector<std::string>()), "\n  "));
  }
  fmt::print("No file of the {} nodes has an erased or overwritten value of the range.\n",
             result.value("nodes", 0));
  return Status::Ok();
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand(
      "compact", "Remove the erased and overwritten values of a range from every node's files");
  const auto arguments = std::make_shared<CompactArguments>();
  AddRangeOptions(command, arguments->query);
  arguments->base64_bounds.AddTo(command);
  command.AddFlag("--all", &arguments->selects_all, "Select all keys, which rewrites all data");
  SetClientAction(
      command, [arguments](Client& client) { return RunCompact(client, *arguments); },
      std::chrono::hours(6));
});

}  // namespace
}  // namespace rpstore
