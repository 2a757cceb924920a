// The command salvage.

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "cli/command.h"
#include "cli/console.h"
#include "cli/range_flags.h"
#include "raft/generation.h"
#include "salvage/salvage.h"

namespace rpstore {
namespace {

struct SalvageArguments {
  SalvageOptions options;
  GroupOption group;
};

std::string DescribeCopy(const SalvagedCopy& copy) {
  if (!copy.summary) {
    return fmt::format("{}: UNREADABLE: {}\n", copy.name, copy.summary.error().message());
  }
  const SalvageOrigin& origin = *copy.summary->salvage_origin;
  std::string text =
      fmt::format("{}: generation {}, term {}, index {}, {}\n", copy.name,
                  raft::GetGeneration(origin.position.term), ToInteger(origin.position.term),
                  ToInteger(origin.position.index),
                  origin.regions.empty() ? "no range, so no backup"
                                         : fmt::format("{} records", copy.summary->record_count));
  for (const KeyRegion& region : origin.regions) text += fmt::format("  {}\n", region.ToString());
  for (const KeyRegion& region : origin.unreadable_regions) {
    text += fmt::format("  UNREADABLE {}\n    --group {:016x} {}\n", region.ToString(),
                        ToInteger(origin.group), FormatRegionOptions(region));
  }
  if (copy.older_count > 0) {
    text += fmt::format("  {}/{}: {} records that a damaged block may have replaced or erased\n",
                        copy.name, kOlderDirectoryName, copy.older_count);
  }
  if (copy.unverified_count > 0) {
    text += fmt::format("  {}/{}: {} inserts of unreadable keys, which may have been refused\n",
                        copy.name, kUnverifiedDirectoryName, copy.unverified_count);
  }
  if (copy.staged_count > 0) {
    text += fmt::format("  {}/{}: {} entries of ranges that a handoff had copied in part\n",
                        copy.name, kStagedDirectoryName, copy.staged_count);
  }
  if (!copy.log_status.ok()) {
    text += fmt::format("  LATER WRITES MAY BE MISSING: {}\n", copy.log_status.message());
  }
  return text;
}

Status RunSalvage(SalvageArguments arguments) {
  SalvageOptions& options = arguments.options;
  const Result<GroupId> group = arguments.group.Decode();
  if (!group) return group.error();
  options.group = *group;
  // Replaying a log would repeat the messages of the node that applied it.
  spdlog::set_level(std::max(spdlog::get_level(), spdlog::level::err));
  options.report_running_node = [] {
    PrintDiagnostic(
        "A node runs on this directory, so only its retained copies are read. Stop it to read its "
        "replicas too.");
  };
  std::size_t copy_count = 0;
  std::size_t incomplete_count = 0;
  Status output_status;
  options.report_copy = [&](const SalvagedCopy& copy) {
    ++copy_count;
    incomplete_count += copy.IsComplete() ? 0 : 1;
    if (output_status.ok()) output_status = WriteStandardOutput(DescribeCopy(copy));
  };
  RP_RETURN_IF_ERROR(SalvageDirectory(options));
  RP_RETURN_IF_ERROR(output_status);
  if (copy_count == 0) {
    return MakeStatus(StatusCode::kNotFound, "{} has no such copy", options.data_directory);
  }
  if (incomplete_count == 0) return Status::Ok();
  return MakeStatus(StatusCode::kCorruption,
                    "{} of {} copies were not read completely; the backups in {} have the rest",
                    incomplete_count, copy_count, options.output_directory);
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand(
      "salvage", "Write each copy of a replica in a data directory as a backup, without a cluster");
  const auto arguments = std::make_shared<SalvageArguments>();
  command.AddRequiredOption("DATA_DIRECTORY", &arguments->options.data_directory,
                            "The data directory of a node. It is not modified");
  command.AddRequiredOption("--output", &arguments->options.output_directory,
                            "A new directory, which receives one backup per copy");
  arguments->group.AddTo(command, "Read only the copies of the group with this id");
  command.SetAction([arguments] { return RunSalvage(*arguments); });
});

}  // namespace
}  // namespace rpstore
