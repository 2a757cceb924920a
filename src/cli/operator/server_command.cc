// Runs one node on each event loop. The nodes share a port and a host id, and nothing else.

#include <linux/magic.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/logger.h"
#include "cli/allocator.h"
#include "cli/operator/server_flags.h"
#include "cli/operator/service_options.h"
#include "http/http_service.h"
#include "http/node_monitor.h"
#include "node/node.h"
#include "runtime/address.h"
#include "runtime/descriptor_budget.h"
#include "runtime/event_loop.h"
#include "runtime/posix_file_system.h"
#include "runtime/usable_cores.h"

// Writes the counters of -fprofile-generate, which _Exit skips. Null in all other builds.
[[gnu::weak]] void DumpProfile() asm("__gcov_dump");

namespace rpstore {
namespace {

// The packaged unit does not restart a node that exits with it.
constexpr int kInvalidArgumentExitStatus = 2;
constexpr std::size_t kMemoryLimitPerHttpBodyByte = 4;

std::string GetLoopDirectory(const ServerFlags& flags, std::size_t index) {
  return index == 0 ? flags.data_directory
                    : fmt::format("{}/thread-{}", flags.data_directory, index);
}

// A new event loop has an empty directory, and the --join addresses may by now belong to another
// cluster.
Status JoinClusterOfFirstLoop(const NodeContext& first, const NodeContext& loop) {
  const ClusterId expected = first.membership.cluster_id();
  const ClusterId saved = loop.membership.cluster_id();
  if (expected == ClusterId{}) return Status::Ok();
  if (saved != ClusterId{} && saved != expected) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "{} belongs to cluster {:016x}, but {} to cluster {:016x}: remove the node "
                      "from both with --dead, then start it with an empty directory",
                      loop.data_directory, ToInteger(saved), first.data_directory,
                      ToInteger(expected));
  }
  loop.membership.PublishClusterVersion(first.membership.version_gate().version());
  // Every start repeats this until the view is saved.
  if (saved != expected)
    loop.membership.PublishClusterId(expected, [](const Status& /*status*/) {});
  return Status::Ok();
}

// Seeds that have all lost their volumes would otherwise look like a first installation.
std::string DescribeEarlierCluster(const ServerFlags& flags) {
  if (flags.cluster_id_path.empty()) return "";
  const auto file = GetPosixFileSystem().OpenFile(flags.cluster_id_path, OpenMode::kExisting);
  if (!file && file.error().code() == StatusCode::kNotFound) return "";
  return fmt::format(
      "{} has belonged to the cluster that {} names. To create a new cluster, delete that file and "
      "restart the node",
      flags.advertise_address, flags.cluster_id_path);
}

void SaveClusterId(const std::string& path, ClusterId cluster_id) {
  if (path.empty() || cluster_id == ClusterId{}) return;
  FileSystem& file_system = GetPosixFileSystem();
  const auto file = file_system.OpenFile(path, OpenMode::kCreateOrTruncate);
  Status status =
      file ? (*file)->Write(0, fmt::format("{:016x}\n", ToInteger(cluster_id))) : file.error();
  if (status.ok()) status = file_system.SyncDirectory(GetParentDirectory(path));
  if (!status.ok()) spdlog::warn("cannot write --cluster-id-file: {}", status.message());
}

// A container's writable layer is an overlay file system, and its volumes are not. `path` need not
// exist.
bool IsOnOverlayFileSystem(const std::filesystem::path& path) {
  struct statfs information {};
  if (statfs(path.empty() ? "." : path.c_str(), &information) == 0) {
    return information.f_type == OVERLAYFS_SUPER_MAGIC;
  }
  return path.has_relative_path() && IsOnOverlayFileSystem(path.parent_path());
}

NodeOptions MakeNodeOptions(const ServerFlags& flags, std::size_t index, HostId host) {
  const std::string suffix = index == 0 ? "" : fmt::format("/{}", index);
  NodeOptions options{.data_directory = GetLoopDirectory(flags, index),
                      .runtime_directory = flags.runtime_directory,
                      .listen_address = flags.listen_address + suffix,
                      .advertise_address = flags.advertise_address + suffix,
                      .join_addresses = flags.join_addresses,
                      .init_refusal = DescribeEarlierCluster(flags),
                      .zone = flags.zone,
                      .http_address = flags.http_address,
                      .host = host};
  if (index > 0) options.join_addresses.push_back(flags.advertise_address);
  options.uses_membership_lease = !flags.no_membership_lease;
  options.has_ephemeral_directory = IsOnOverlayFileSystem(flags.data_directory);
  options.confirms_inventory_rebuild = flags.rebuild_inventory;
  options.SetBufferMemory(flags.buffer_memory.bytes / flags.thread_count);
  options.is_memory_short = [limit_bytes = flags.memory_limit.bytes] {
    return ReadResidentBytes() > limit_bytes / 5 * 4;
  };
  options.storage.max_open_files =
      std::max<std::size_t>(GetDescriptorBudget().max_segment_files / flags.thread_count, 1);
  return options;
}

Status CheckDirectories(const ServerFlags& flags) {
  FileSystem& file_system = GetPosixFileSystem();
  const std::string surplus_directory = GetLoopDirectory(flags, flags.thread_count);
  if (file_system.ListDirectory(surplus_directory)) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "--threads {} would abandon the replicas in {}; to use fewer threads, remove "
                      "the node and start it with an empty directory",
                      flags.thread_count, surplus_directory);
  }
  // The witness marks the disk as current, so no other user may control its directory.
  RP_RETURN_IF_ERROR(file_system.CreateDirectories(flags.runtime_directory));
  struct stat attributes {};
  if (lstat(flags.runtime_directory.c_str(), &attributes) != 0 ||
      (attributes.st_uid != geteuid() && attributes.st_uid != 0)) {
    return MakeStatus(StatusCode::kInvalidArgument, "--runtime-dir {} belongs to another user",
                      flags.runtime_directory);
  }
  return Status::Ok();
}

Status WritePidFile(const std::string& path) {
  const auto file = GetPosixFileSystem().OpenFile(path, OpenMode::kCreateOrTruncate);
  return file ? (*file)->Write(0, fmt::format("{}\n", getpid())) : file.error();
}

// Fencing binds only the survivors. Two removed members of a group could still elect each other,
// serve stale records and acknowledge writes that the survivors never see.
void ExitIfRemovedAsDead(const NodeContext& context) {
  const NodeId id = context.membership.self().peer.id;
  if (context.membership.GetNodeMode(id) < NodeMode::kDead) return;
  spdlog::critical(
      "node {:016x} was removed with --dead. {} may hold the only copy of acknowledged writes, "
      "which "
      "`rpstore salvage` reads; move the directory away to start this machine as a new node",
      ToInteger(id), context.data_directory);
  std::_Exit(kInvalidArgumentExitStatus);
}

// A node without replicas that stayed up would attract every rebuild and complete none. The delay
// lets the other process notice the duplicate too.
void ExitIfSuspended(const NodeContext& context) {
  if (context.groups.GetSuspensionTime() < std::chrono::seconds(30)) return;
  spdlog::critical(
      "another process has run with the id {:016x} of {}; empty the directory that is a copy, and "
      "then start the original again",
      ToInteger(context.membership.self().peer.id), context.data_directory);
  std::_Exit(kInvalidArgumentExitStatus);
}

// A worker may still be writing a state file there, and each file that it creates or renames can
// fail one attempt. It starts no further write, since its loop does not run.
void RemoveUnusedLoopDirectory(const std::string& path) {
  constexpr int kMaxAttempts = 10;
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (GetPosixFileSystem().Remove(path).ok()) return;
  }
}

class ServerProcess {
 public:
  explicit ServerProcess(std::uint64_t memory_limit_bytes)
      : retention_policy_(memory_limit_bytes) {}

  Status Start(const ServerFlags& flags) {
    if (Status status = StartServices(flags); !status.ok()) {
      // No loop has run, so they hold no replica. They would forbid the previous --threads.
      for (const std::string& path : new_loop_directories_) RemoveUnusedLoopDirectory(path);
      return status;
    }
    for (std::size_t index = 1; index < nodes_.size(); ++index) {
      RP_RETURN_IF_ERROR(nodes_.front()->AddLoopDirectory(GetLoopDirectory(flags, index)));
    }
    return Status::Ok();
  }

  // Returns after SIGTERM or SIGINT, once every leadership has been handed over.
  void Run() {
    std::vector<std::jthread> threads;
    for (std::size_t index = 1; index < loops_.size(); ++index) {
      threads.emplace_back([this, index] {
        pthread_setname_np(pthread_self(), fmt::format("rpstore-loop{}", index).c_str());
        loops_[index]->Run();
      });
    }
    loops_.front()->Run();
  }

 private:
  Status StartServices(const ServerFlags& flags) {
    auto loops = EventLoop::CreateGroup(
        {.tls_directory = flags.tls_directory,
         .offload_replies = CountUsableCores() >= 2 * flags.thread_count,
         .max_incomplete_frame_bytes = std::max<std::size_t>(
             kMaxFrameBytes, flags.memory_limit.bytes / flags.thread_count / 8)},
        flags.thread_count);
    if (!loops) return loops.error();
    loops_ = std::move(*loops);
    HostId host{};
    for (std::size_t index = 0; index < loops_.size(); ++index) {
      if (index > 0) RecordIfAbsent(GetLoopDirectory(flags, index));
      NodeOptions options = MakeNodeOptions(flags, index, host);
      if (index > 0) options.disk_reservations = nodes_.front()->context().disk_reservations;
      auto node = Node::Start(*loops_[index], std::move(options));
      if (!node) return node.error();
      const NodeContext& context = nodes_.emplace_back(std::move(*node))->context();
      host = context.membership.self().host;
      RP_RETURN_IF_ERROR(JoinClusterOfFirstLoop(nodes_.front()->context(), context));
      StartActivityReports(context);
      suspension_timers_.push_back(context.runtime.ScheduleRepeating(
          std::chrono::seconds(1), [&context] { ExitIfSuspended(context); }));
      ExitIfRemovedAsDead(context);
      context.membership.AddListener(
          [&context](MembershipChange /*change*/) { ExitIfRemovedAsDead(context); });
    }
    Membership& membership = nodes_.front()->context().membership;
    SaveClusterId(flags.cluster_id_path, membership.cluster_id());
    membership.AddListener([&membership, path = flags.cluster_id_path](MembershipChange change) {
      if (change == MembershipChange::kClusterId) SaveClusterId(path, membership.cluster_id());
    });
    loops_.front()->SetTerminationHandler([this] { BeginShutdown(); });
    return flags.http_address.empty() ? Status::Ok() : StartHttp(flags);
  }

  // Requires the lock of the first loop's directory, so that no other process can create `path`.
  void RecordIfAbsent(const std::string& path) {
    const auto names = GetPosixFileSystem().ListDirectory(path);
    if (!names && names.error().code() == StatusCode::kNotFound)
      new_loop_directories_.push_back(path);
  }

  Status StartHttp(const ServerFlags& flags) {
    std::vector<const NodeContext*> contexts;
    contexts.reserve(nodes_.size());
    for (const auto& node : nodes_) contexts.push_back(&node->context());
    const std::string& node_address = contexts.front()->membership.self().peer.address;
    // ServerFlags::Resolve has checked both the address and the URLs.
    auto server = StartHttpService(
        {.server = {.listen_address = flags.http_address,
                    .server_name = ParseAddress(node_address).value().host,
                    .public_urls = ParsePublicUrls(flags.public_urls).value(),
                    .tls_directory = flags.tls_directory,
                    // The other half is for the event loops.
                    .compression_core_count = CountUsableCores() / 2,
                    .revocations = contexts.front()->runtime.network().GetRevocationList(),
                    // The round trip to a proxy says nothing about the links of its callers.
                    .avoids_gzip_nearby = flags.public_urls.empty()},
         .client = {.seeds = {node_address}},
         .body_memory_bytes = flags.memory_limit.bytes / kMemoryLimitPerHttpBodyByte},
        [&](Client&) { return std::make_unique<NodeMonitor>(contexts); });
    if (!server) return server.error();
    http_server_ = std::move(*server);
    return Status::Ok();
  }

  void StartActivityReports(const NodeContext& context) {
    const auto report_activity = [this, &context] {
      const NodeLoad& load = context.membership.self().load;
      retention_policy_.ReportActivity(context.runtime.Now(),
                                       load.reads_per_second + load.writes_per_second > 0);
    };
    report_activity();
    activity_timers_.push_back(
        context.runtime.ScheduleRepeating(std::chrono::seconds(1), report_activity));
  }

  void BeginShutdown() {
    if (std::exchange(shutting_down_, true)) return StopLoops();
    spdlog::info("shutting down: handing leaderships over; a second signal stops at once");
    for (std::size_t index = 0; index < loops_.size(); ++index) {
      loops_[index]->Post([this, index] {
        nodes_[index]->controller().PrepareShutdown([this] {
          if (++prepared_count_ == loops_.size()) StopLoops();
        });
      });
    }
  }

  void StopLoops() {
    for (const auto& loop : loops_) loop->Stop();
  }

  std::vector<std::unique_ptr<EventLoop>> loops_;
  std::vector<std::unique_ptr<Node>> nodes_;  // By loop index.
  bool shutting_down_ = false;                // Confined to the first loop.
  std::vector<std::string> new_loop_directories_;
  std::atomic<std::size_t> prepared_count_ = 0;
  std::unique_ptr<HttpServer> http_server_;
  MemoryRetentionPolicy retention_policy_;
  std::vector<std::unique_ptr<Timer>> activity_timers_;
  std::vector<std::unique_ptr<Timer>> suspension_timers_;
};

Status RunServer(const ServerFlags& flags) {
  RP_RETURN_IF_ERROR(CheckDirectories(flags));
  ConfigureServiceProcess();
  ServerProcess server(flags.memory_limit.bytes);
  RP_RETURN_IF_ERROR(server.Start(flags));
  if (!flags.pid_path.empty()) RP_RETURN_IF_ERROR(WritePidFile(flags.pid_path));
  server.Run();
  if (!flags.pid_path.empty()) unlink(flags.pid_path.c_str());
  spdlog::info("stopped");
  GetLogger().flush();
  // Destructors would release the directory lock while a worker may still write, and would wait
  // for a hung disk. Every acknowledged write is already durable.
  if (DumpProfile != nullptr) DumpProfile();
  std::_Exit(EXIT_SUCCESS);
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand("server", "Run a node");
  auto flags = std::make_shared<ServerFlags>();
  flags->AddTo(command);
  command.SetAction([flags, command] {
    const Status status = flags->Resolve(command);
    return EndFailedService(status.ok() ? RunServer(*flags) : status);
  });
});

}  // namespace
}  // namespace rpstore
