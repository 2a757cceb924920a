#include "base/error.h"
#include "cli/command.h"
#include "workload/history/file_checker.h"

namespace rpstore {
namespace {

struct CheckFlags {
  std::vector<std::string> paths;
  std::chrono::nanoseconds clock_error = std::chrono::milliseconds(1);
  ByteSize memory_limit{history::FileCheckOptions().memory_limit_bytes};
  std::uint64_t thread_count = 2;
  std::string shard = "0/1";
  bool allows_late_writes = false;
};

Status CheckFiles(const CheckFlags& flags) {
  const Result<workload::Shard> shard = workload::ParseShard(flags.shard);
  if (!shard) return shard.error();
  const Result<history::CheckReport> report = history::CheckHistoryFiles(
      flags.paths, {flags.clock_error, flags.memory_limit.bytes, flags.thread_count, *shard,
                    !flags.allows_late_writes});
  if (!report) return report.error();
  fmt::print("{}\n", report->ToString());
  if (report->ok()) return Status::Ok();
  return MakeStatus(StatusCode::kCorruption, "the history has {} violations",
                    report->violation_count);
}

void AddCheckCommand(Command& root) {
  Command command =
      root.AddSubcommand("check", "Check recorded client histories against the guarantees");
  auto flags = std::make_shared<CheckFlags>();
  command.AddRequiredOption("HISTORY", &flags->paths,
                            "The files of all shards of a `bench mixed` run");
  command.AddOption("--clock-error", &flags->clock_error,
                    "Largest difference between the clocks of two files");
  command.AddOption("--memory-limit", &flags->memory_limit,
                    "Approximate memory to use; less means more passes");
  command.AddOption("--threads", &flags->thread_count, "Key ranges to check in parallel");
  command.AddOption("--shard", &flags->shard,
                    "I/N: check only part I of N of the keys, counting from 0");
  command.AddFlag("--allow-late-writes", &flags->allows_late_writes,
                  "Let a write that timed out overwrite later ones, as with 0.6.0");
  command.SetAction([flags] { return CheckFiles(*flags); });
}

const CommandRegistration kRegistration(AddCheckCommand);

}  // namespace
}  // namespace rpstore
