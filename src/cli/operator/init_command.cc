// init, and its cluster file.

#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "runtime/posix_file_system.h"
#include "runtime/seed_list.h"

namespace rpstore {
namespace {

constexpr char kDefaultClusterFile[] = "rpstore.cluster";
constexpr char kNoClusterFile[] = "none";
constexpr std::uint64_t kMaxClusterFileBytes = 65536;

struct InitFlags {
  ConnectionFlags connection{.timeout = std::chrono::seconds(60)};
  SettingFlags settings;
  std::string cluster_file = kDefaultClusterFile;
};

// Returns zero if there is no file. An unreadable one is an error, since it may name a cluster.
Result<ClusterId> ReadClusterFile(const std::string& path) {
  if (path == kNoClusterFile) return ClusterId{};
  const auto file = GetPosixFileSystem().OpenFile(path, OpenMode::kReadOnly);
  if (!file && file.error().code() == StatusCode::kNotFound) return ClusterId{};
  if (!file) return MakeError(file.error());
  const Result<Slice> text = (*file)->GetSize().and_then([&](std::uint64_t size_bytes) {
    return (*file)->Read(0, std::min(size_bytes, kMaxClusterFileBytes));
  });
  if (!text) return MakeError(text.error());
  const Result<SeedList> seeds = ParseSeedList({std::string(text->view())});
  if (seeds && seeds->cluster_id != ClusterId{}) return seeds->cluster_id;
  return MakeError(StatusCode::kInvalidArgument,
                   "the cluster file {} does not hold ID@HOST:PORT,...; correct or delete it",
                   path);
}

Status WriteClusterFile(const std::string& path, const std::string& seeds) {
  FileSystem& file_system = GetPosixFileSystem();
  const std::string temporary_path = path + ".tmp";
  const auto file = file_system.OpenFile(temporary_path, OpenMode::kCreateOrTruncate);
  if (!file) return file.error();
  RP_RETURN_IF_ERROR((*file)->Write(0, seeds + '\n'));
  RP_RETURN_IF_ERROR((*file)->Sync());
  RP_RETURN_IF_ERROR(file_system.Rename(temporary_path, path));
  return file_system.SyncDirectory(GetParentDirectory(path));
}

Status SaveSeeds(const std::string& path, const std::string& seeds) {
  Status status = WriteClusterFile(path, seeds);
  if (status.ok()) {
    fmt::print("Saved in {}. While that file exists, init creates no cluster.\n", path);
    return status;
  }
  status = MakeStatus(
      StatusCode::kIoError,
      "the cluster is initialized, but its cluster file is not saved: {}; repeat the command with "
      "another --cluster-file",
      status.message());
  if (path != kDefaultClusterFile) return status;
  PrintDiagnostic(status.message());  // The working directory need not be writable.
  return Status::Ok();
}

Status InitializeCluster(InitFlags flags) {
  RP_RETURN_IF_ERROR(flags.settings.Validate());
  const Result<SeedList> seeds = ParseSeedList(flags.connection.GetClientOptions().seeds);
  if (!seeds) return seeds.error().AddContext("--seeds");
  const Result<ClusterId> saved_id = ReadClusterFile(flags.cluster_file);
  if (!saved_id) return saved_id.error();
  // A client that names its cluster sends no command to nodes without one.
  if (*saved_id != ClusterId{} && seeds->cluster_id == ClusterId{} &&
      flags.connection.cluster_id.empty()) {
    flags.connection.cluster_id = fmt::format("{:016x}", ToInteger(*saved_id));
    PrintDiagnostic(fmt::format(
        "{} names cluster {}, so init waits for that cluster and creates none. To create another "
        "one, delete the file or give another --cluster-file.",
        flags.cluster_file, flags.connection.cluster_id));
  }
  const auto client = flags.connection.OpenClient();
  if (!client) return client.error();
  nlohmann::json result;
  RP_RETURN_IF_ERROR(CallAdmin(**client, "init", flags.settings.GetArguments(), result));
  fmt::print(
      "Cluster {} {}.\n", result.value("cluster_id", ""),
      result["created"] == true ? "is initialized" : "was already initialized; nothing changed");
  if (!result.contains("seeds")) return Status::Ok();  // The upgrade from 0.6.0 is not finalized.
  const std::string suggested_seeds = result.value("seeds", "");
  fmt::print("Seeds: {}\n", suggested_seeds);
  if (*saved_id != ClusterId{} || flags.cluster_file == kNoClusterFile) return Status::Ok();
  return SaveSeeds(flags.cluster_file, suggested_seeds);
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand("init", "Create the cluster, once three nodes are up");
  auto flags = std::make_shared<InitFlags>();
  flags->settings.AddTo(command);
  command.AddOption("--cluster-file", &flags->cluster_file,
                    "File that receives the seeds with the cluster id, or none. If it exists, init "
                    "creates no cluster");
  command.SetEnvironmentVariable("--cluster-file", "RPSTORE_CLUSTER_FILE");
  flags->connection.AddTo(command);
  command.SetAction([flags] { return InitializeCluster(*flags); });
});

}  // namespace
}  // namespace rpstore
