// copies list and copies delete.
#include "cli/operator/copy_commands.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/report_format.h"
#include "group/retained_copy.h"
#include "protocol/json_bytes.h"

namespace rpstore {
namespace {

using nlohmann::json;

Status ListCopies(Client& client, bool as_json) {
  json result;
  RP_RETURN_IF_ERROR(CallAdmin(client, "copies-list", {}, result));
  if (as_json) return WriteStandardOutput(result.dump() + "\n");
  if (result["retained_copies"].empty()) fmt::print("No node reports a retained copy.\n");
  PrintRetainedCopies(result);
  const auto silent_nodes = result.value("silent_nodes", std::vector<std::string>());
  if (!silent_nodes.empty()) {
    PrintDiagnostic(fmt::format("These nodes did not answer: {}", fmt::join(silent_nodes, ", ")));
  }
  return Status::Ok();
}

struct DeleteFlags {
  std::vector<std::string> names;
  std::string reason;
};

Status DeleteCopies(Client& client, const DeleteFlags& flags) {
  if (flags.names.empty() == flags.reason.empty()) {
    return {StatusCode::kInvalidArgument, "give either the names of copies, or --reason"};
  }
  // A node reports a limited number of copies, so each round may uncover more.
  std::size_t deleted_count = 0;
  std::uint64_t unlisted_count = UINT64_MAX;
  for (bool has_progress = true; has_progress && unlisted_count > 0;) {
    json result;
    RP_RETURN_IF_ERROR(CallAdmin(client, "copies-delete",
                                 {{"names", flags.names}, {"reason", flags.reason}}, result));
    deleted_count += result["deleted"].size();
    const std::uint64_t count =
        flags.names.empty() ? result.value("unlisted_count", std::uint64_t{0}) : 0;
    has_progress = !result["deleted"].empty() && count < unlisted_count;
    unlisted_count = count;
  }
  RP_RETURN_IF_ERROR(WriteChangeSummary(fmt::format("Deleted {} copies\n", deleted_count)));
  if (unlisted_count == 0) return Status::Ok();
  return MakeStatus(StatusCode::kUnavailable,
                    "{} copies were not examined, because their nodes have too many of other "
                    "reasons; delete some of those, and repeat the command",
                    unlisted_count);
}

const CommandRegistration kRegistration([](Command& root) {
  Command copies =
      root.AddSubcommand("copies", "Manage the copies that nodes retain for `salvage`");

  Command list = copies.AddSubcommand("list", "List the retained copies with their ranges");
  const auto as_json = std::make_shared<bool>();
  list.AddFlag("--json", as_json.get(), "Print a JSON object");
  SetClientAction(
      list, [as_json](Client& client) { return ListCopies(client, *as_json); },
      kSurveyCommandTimeout);

  Command deletion = copies.AddSubcommand("delete", "Delete retained copies permanently");
  const auto flags = std::make_shared<DeleteFlags>();
  deletion.AddOption("NAME", &flags->names, "The names that `rpstore copies list` shows");
  deletion.AddChoice("--reason", &flags->reason, {kCopyReasonNames.begin(), kCopyReasonNames.end()},
                     "Delete all copies that were retained for this reason");
  SetClientAction(
      deletion, [flags](Client& client) { return DeleteCopies(client, *flags); },
      kSurveyCommandTimeout);
});

}  // namespace

void PrintRetainedCopies(const json& result, std::size_t max_count) {
  const json copies = result.value("retained_copies", json::array());
  if (copies.empty()) return;
  fmt::print("Retained copies, which `rpstore salvage` reads on their nodes:\n");
  const std::size_t printed_count = std::min(copies.size(), max_count);
  for (std::size_t index = 0; index < printed_count; ++index) {
    const json& copy = copies[index];
    fmt::print("  {} on {}: {}, retained at {}\n", absl::CHexEscape(copy.value("name", "")),
               absl::CHexEscape(copy.value("node", "")), FormatRoundedSize(copy.at("size_bytes")),
               copy.value("time", ""));
    for (const json& range : copy.at("ranges")) {
      fmt::print("    {}\n", GetRangeFields(range).value_or(KeyRange()).ToString());
    }
  }
  if (const std::size_t count = result.at("retained_copy_count"); count > printed_count) {
    fmt::print("  and {} more{}\n", count - printed_count,
               max_count == SIZE_MAX ? "" : ", which `rpstore copies list` shows");
  }
  fmt::print("\n");
}

}  // namespace rpstore
