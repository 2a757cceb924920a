// local start and local stop: a cluster of background processes on this machine.

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <filesystem>

#include "base/error.h"
#include "base/units.h"
#include "cli/connection_flags.h"
#include "cli/operator/admin_client.h"
#include "cli/operator/local_node.h"
#include "runtime/posix_file_system.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kSeedCount = 3;
constexpr std::uint64_t kMaxNodes = 1000;
constexpr std::uint64_t kMaxPort = 65535;
constexpr std::uint64_t kDefaultHttpPort = kDefaultPort + kMaxNodes;
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::seconds kStopTimeout{15};

struct LocalFlags {
  std::string directory = "rpstore-local";
  std::uint64_t node_count = 3;
  std::uint64_t first_port = kDefaultPort;
  std::optional<std::uint64_t> first_http_port;
  std::uint64_t thread_count = 1;
  ByteSize memory_limit{std::uint64_t{1} << 30};
  std::chrono::nanoseconds timeout = std::chrono::minutes(2);
  SettingFlags settings;

  // Zero disables HTTP.
  std::uint64_t GetHttpPort() const {
    return first_http_port.value_or(first_port == kDefaultPort ? kDefaultHttpPort : 0);
  }
};

std::string MakeLoopbackAddress(std::uint64_t port) { return fmt::format("127.0.0.1:{}", port); }

// The path is canonical, because it also identifies the node's process.
std::string GetNodePath(const std::string& directory, std::size_t index) {
  std::error_code error;
  const std::filesystem::path canonical = std::filesystem::canonical(directory, error);
  return fmt::format("{}/node{}", error ? directory : canonical.string(), index);
}

// A node's data directory, log and process id file may each have been deleted.
std::uint64_t CountExistingNodes(const std::string& directory) {
  for (std::uint64_t count = kMaxNodes; count > 0; --count) {
    const std::string path = GetNodePath(directory, count - 1);
    for (const char* suffix : {"", ".log", ".pid"}) {
      if (std::error_code error; std::filesystem::exists(path + suffix, error)) return count;
    }
  }
  return 0;
}

std::vector<std::string> ListSeeds(const LocalFlags& flags) {
  std::vector<std::string> seeds(kSeedCount);
  for (std::size_t index = 0; index < seeds.size(); ++index) {
    seeds[index] = MakeLoopbackAddress(flags.first_port + index);
  }
  return seeds;
}

Status ValidateFlags(const LocalFlags& flags) {
  if (flags.node_count < kSeedCount || flags.node_count > kMaxNodes) {
    return MakeStatus(StatusCode::kInvalidArgument, "--nodes is {}; the limit is {} to {}",
                      flags.node_count, kSeedCount, kMaxNodes);
  }
  const std::uint64_t max_first_port = kMaxPort + 1 - flags.node_count;
  if (flags.first_port == 0 || std::max(flags.first_port, flags.GetHttpPort()) > max_first_port) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "with {} nodes, --port and --http-port must be from 1 to {}",
                      flags.node_count, max_first_port);
  }
  return flags.settings.Validate();
}

std::vector<std::string> MakeServerArguments(const LocalFlags& flags, std::size_t index) {
  std::vector<std::string> arguments = {"--listen=" + MakeLoopbackAddress(flags.first_port + index),
                                        fmt::format("--join={}", fmt::join(ListSeeds(flags), ",")),
                                        fmt::format("--threads={}", flags.thread_count),
                                        "--memory-limit=" + FormatSize(flags.memory_limit.bytes)};
  if (flags.GetHttpPort() != 0) {
    arguments.push_back("--http=" + MakeLoopbackAddress(flags.GetHttpPort() + index));
  }
  return arguments;
}

// A node would join whatever cluster listens on the port of a seed, and keep that cluster's id.
Status CheckSeedPorts(const LocalFlags& flags) {
  boost::asio::io_context context;
  for (std::size_t index = 0; index < kSeedCount; ++index) {
    if (LocalNode(GetNodePath(flags.directory, index)).SendSignal(0)) continue;
    const auto port = static_cast<std::uint16_t>(flags.first_port + index);
    try {
      const boost::asio::ip::tcp::acceptor acceptor(
          context, {boost::asio::ip::address_v4::loopback(), port});
    } catch (const boost::system::system_error& error) {
      return MakeStatus(StatusCode::kIoError, "cannot listen on {}: {}; choose another --port",
                        MakeLoopbackAddress(port), error.code().message());
    }
  }
  return Status::Ok();
}

Status StartNodes(const LocalFlags& flags, std::vector<LocalNode>& nodes) {
  for (std::size_t index = 0; index < flags.node_count; ++index) {
    LocalNode& node = nodes.emplace_back(GetNodePath(flags.directory, index));
    RP_RETURN_IF_ERROR(node.Start(MakeServerArguments(flags, index)));
  }
  return RetryWhileUnavailable(flags.timeout, kPollInterval, [&] {
    for (LocalNode& node : nodes) RP_RETURN_IF_ERROR(node.CheckListening());
    return Status::Ok();
  });
}

// Sets `seeds` to the list that the cluster suggests, if it does.
Status InitializeAndWait(const LocalFlags& flags, std::string& seeds) {
  const auto client = ConnectionFlags{ListSeeds(flags), flags.timeout}.OpenClient();
  if (!client) return client.error();
  nlohmann::json result;
  RP_RETURN_IF_ERROR(CallAdmin(**client, "init", flags.settings.GetArguments(), result));
  if (result["created"] != true && !flags.settings.GetArguments().empty()) {
    fmt::print("The existing cluster keeps its settings; `rpstore config set` changes them.\n");
  }
  const auto interval = kPollInterval + std::chrono::milliseconds(flags.node_count);
  return RetryWhileUnavailable(flags.timeout, interval, [&] {
    RP_RETURN_IF_ERROR(CallAdmin(**client, "status", {}, result));
    if (result["nodes_up"] >= flags.node_count && result["groups_unavailable"] == 0) {
      seeds = result.value("seeds", seeds);
      return Status::Ok();
    }
    return MakeStatus(StatusCode::kUnavailable, "{} of {} nodes joined; unavailable groups: {}",
                      result["nodes_up"].dump(), flags.node_count,
                      result["groups_unavailable"].dump());
  });
}

// Returns the number of nodes that were running.
std::size_t SignalNodes(const std::vector<LocalNode>& nodes, int signal_number) {
  return std::count_if(nodes.begin(), nodes.end(),
                       [&](const LocalNode& node) { return node.SendSignal(signal_number); });
}

Status StopNodes(const std::vector<LocalNode>& nodes) {
  const auto stop_with = [&](int signal_number) {
    SignalNodes(nodes, signal_number);
    SignalNodes(nodes, SIGCONT);
    return RetryWhileUnavailable(kStopTimeout, kPollInterval, [&] {
      const std::size_t running_count = SignalNodes(nodes, 0);
      if (running_count == 0) return Status::Ok();
      return MakeStatus(StatusCode::kUnavailable, "{} nodes are still running", running_count);
    });
  };
  return stop_with(SIGTERM).ok() ? Status::Ok() : stop_with(SIGKILL);
}

Status StartCluster(const LocalFlags& flags) {
  RP_RETURN_IF_ERROR(ValidateFlags(flags));
  RP_RETURN_IF_ERROR(CheckSeedPorts(flags));
  RP_RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectories(flags.directory));
  std::vector<LocalNode> nodes;
  Status status = StartNodes(flags, nodes);
  std::string seeds = fmt::format("{}", fmt::join(ListSeeds(flags), ","));
  if (status.ok()) status = InitializeAndWait(flags, seeds);
  if (!status.ok()) {
    std::erase_if(nodes, [](const LocalNode& node) { return !node.WasStartedHere(); });
    std::ignore = StopNodes(nodes);
    return status;
  }
  fmt::print("{} nodes are running, with data and logs in {}\n", flags.node_count, flags.directory);
  fmt::print("Seeds: {}\n", seeds);
  if (flags.GetHttpPort() != 0) {
    fmt::print("Dashboard: http://{}/\n", MakeLoopbackAddress(flags.GetHttpPort()));
  }
  return Status::Ok();
}

Status StopCluster(const std::string& directory) {
  std::vector<LocalNode> nodes;
  for (std::size_t index = CountExistingNodes(directory); index > 0; --index) {
    nodes.emplace_back(GetNodePath(directory, index - 1));
  }
  if (nodes.empty()) return MakeStatus(StatusCode::kNotFound, "no local cluster in {}", directory);
  const std::size_t running_count = SignalNodes(nodes, 0);
  RP_RETURN_IF_ERROR(StopNodes(nodes));
  fmt::print("Stopped {} nodes. Their data stays in {}\n", running_count, directory);
  return Status::Ok();
}

const CommandRegistration kRegistration([](Command& root) {
  Command local = root.AddSubcommand("local", "Run a cluster on this machine");
  auto flags = std::make_shared<LocalFlags>();

  Command start = local.AddSubcommand("start", "Start the nodes that are not running, then init");
  start.AddOption("--dir", &flags->directory, "Directory for data, logs and process ids");
  start.AddOption("--nodes", &flags->node_count, "Number of nodes; a restart keeps the last count");
  start.AddOption("--port", &flags->first_port, "Port of the first node; the others follow it");
  start.AddOption("--http-port", &flags->first_http_port,
                  "HTTP port of the first node, or 0 for none. Default: 8400, or 0 with --port");
  start.AddOption("--threads", &flags->thread_count, "Event loops of each node");
  start.AddOption("--memory-limit", &flags->memory_limit, "Memory budget of each node");
  start.AddOption("--timeout", &flags->timeout, "Timeout of each step of the start");
  flags->settings.AddTo(start);
  start.SetAction([flags, start] {
    if (!start.HasOption("--nodes")) {
      flags->node_count = std::max(flags->node_count, CountExistingNodes(flags->directory));
    }
    return StartCluster(*flags);
  });

  Command stop = local.AddSubcommand("stop", "Stop the nodes and keep their data");
  stop.AddOption("--dir", &flags->directory, "The directory given to `local start`");
  stop.SetAction([flags] { return StopCluster(flags->directory); });
});

}  // namespace
}  // namespace rpstore
