// init.

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/cluster_file.h"

namespace rpstore {
namespace {

constexpr char kNoClusterFile[] = "none";

struct InitFlags {
  ConnectionFlags connection{.timeout = std::chrono::seconds(60)};
  SettingFlags settings;
  std::string cluster_file;  // Empty for one file per cluster in the working directory.
};

Status CallAdminWithNewClient(const ConnectionFlags& connection, const std::string& command,
                              const nlohmann::json& arguments, nlohmann::json& result) {
  const auto client = connection.OpenClient();
  if (!client) return client.error();
  return CallAdmin(**client, command, arguments, result);
}

// Returns the file of the cluster to which the nodes at `addresses` belong, or have belonged.
Result<std::optional<ClusterFile>> FindClusterFile(const InitFlags& flags,
                                                   std::vector<std::string> addresses) {
  if (flags.cluster_file == kNoClusterFile) return std::nullopt;
  if (!flags.cluster_file.empty()) return ReadClusterFile(flags.cluster_file);
  const Result<std::vector<ClusterFile>> files = ReadDefaultClusterFiles();
  if (!files) return MakeError(files.error());
  if (files->empty()) return std::nullopt;
  nlohmann::json report;
  if (Status status = CallAdminWithNewClient(flags.connection, "status", {}, report); !status.ok())
    return MakeError(std::move(status));
  if (report["initialized"] == true) {
    for (const ClusterFile& file : *files) {
      if (ParseClusterId(report.value("cluster_id", "")) == file.seeds.cluster_id) return file;
    }
  }
  for (const nlohmann::json& node : report["nodes"]) addresses.push_back(node.value("address", ""));
  return FindClusterFileByAddress(*files, addresses);
}

// The file also gets `given_addresses`. They identify a repeated command even if every node has
// a new address by then.
Status SaveSeeds(const std::string& path, const std::string& suggested_seeds,
                 const std::vector<std::string>& given_addresses) {
  Result<SeedList> seeds = ParseSeedList({suggested_seeds});
  if (!seeds) return seeds.error();
  for (const std::string& address : given_addresses) {
    if (!absl::c_linear_search(seeds->addresses, address)) seeds->addresses.push_back(address);
  }
  const ClusterFile file{path.empty() ? GetDefaultClusterFileName(seeds->cluster_id) : path,
                         *seeds};
  Status status = WriteClusterFile(file);
  if (status.ok()) {
    fmt::print("Saved in {}, which keeps init from creating this cluster again.\n", file.path);
    return status;
  }
  status = MakeStatus(
      StatusCode::kIoError,
      "the cluster is initialized, but its cluster file is not saved: {}; to save it, repeat the "
      "command with a writable --cluster-file",
      status.message());
  if (!path.empty()) return status;
  PrintDiagnostic(status.message());  // The working directory need not be writable.
  return Status::Ok();
}

Status InitializeCluster(InitFlags flags) {
  RP_RETURN_IF_ERROR(flags.settings.Validate());
  const Result<SeedList> seeds = ParseSeedList(flags.connection.GetClientOptions().seeds);
  if (!seeds) return seeds.error().AddContext("--seeds");
  const Result<std::optional<ClusterFile>> file = FindClusterFile(flags, seeds->addresses);
  if (!file) return file.error();
  // A client that names its cluster sends no command to nodes without one.
  if (*file && seeds->cluster_id == ClusterId{} && flags.connection.cluster_id.empty()) {
    flags.connection.cluster_id = fmt::format("{:016x}", ToInteger((*file)->seeds.cluster_id));
    PrintDiagnostic(fmt::format(
        "{} names cluster {}, so init waits for that cluster and creates none. To create another "
        "one, delete the file or give another --cluster-file.",
        (*file)->path, flags.connection.cluster_id));
  }
  nlohmann::json result;
  RP_RETURN_IF_ERROR(
      CallAdminWithNewClient(flags.connection, "init", flags.settings.GetArguments(), result));
  fmt::print(
      "Cluster {} {}.\n", result.value("cluster_id", ""),
      result["created"] == true ? "is initialized" : "was already initialized; nothing changed");
  if (!result.contains("seeds")) return Status::Ok();  // The upgrade from 0.6.0 is not finalized.
  const std::string suggested_seeds = result.value("seeds", "");
  fmt::print("Seeds: {}\n", suggested_seeds);
  if (flags.cluster_file == kNoClusterFile) return Status::Ok();
  if (*file) {
    const ClusterId saved_id = (*file)->seeds.cluster_id;
    if (ParseClusterId(result.value("cluster_id", "")) == saved_id) return Status::Ok();
    PrintDiagnostic(fmt::format("{} is unchanged, and names another cluster, {:016x}",
                                (*file)->path, ToInteger(saved_id)));
    if (!flags.cluster_file.empty()) return Status::Ok();
  }
  return SaveSeeds(flags.cluster_file, suggested_seeds, seeds->addresses);
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand("init", "Create the cluster, once three nodes are up");
  auto flags = std::make_shared<InitFlags>();
  flags->settings.AddTo(command);
  command.AddOption("--cluster-file", &flags->cluster_file,
                    "File that receives the seeds with the cluster id, or none. If it exists, init "
                    "creates no cluster. The default is rpstore-ID.cluster, which stops init only "
                    "for the nodes that it names");
  command.SetEnvironmentVariable("--cluster-file", "RPSTORE_CLUSTER_FILE");
  flags->connection.AddTo(command);
  command.SetAction([flags] { return InitializeCluster(*flags); });
});

}  // namespace
}  // namespace rpstore
