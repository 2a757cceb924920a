#include "cli/operator/server_flags.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/units.h"
#include "cli/connection_flags.h"
#include "cli/operator/service_options.h"
#include "http/origin_policy.h"
#include "runtime/address.h"
#include "runtime/cgroup.h"
#include "runtime/seed_list.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMaxThreads = 64;
constexpr std::uint64_t kDefaultMemoryLimitBytes = std::uint64_t{2} << 30;
// What a saturated event loop may use besides its buffers: deduplication tables, compactions,
// messages and the allocator's free lists (journal/memory-limit.md).
constexpr std::uint64_t kOverheadPerThreadBytes = std::uint64_t{128} << 20;
constexpr std::uint64_t kMinBuffersPerThreadBytes = std::uint64_t{16} << 20;

ConfigurableOptions ListOptions(ServerFlags& flags) {
  return {
      "server",
      {{"--data-dir", &flags.data_directory, "Directory of this node's data (required)"},
       {"--listen", &flags.listen_address, "HOST:PORT for clients and other nodes"},
       {"--join", &flags.join_addresses,
        "HOST:PORT,... of any nodes, which may include this one. Once the cluster exists, "
        "ID@HOST:PORT,... as `rpstore status` shows it"},
       {"--advertise", &flags.advertise_address, "HOST:PORT at which others reach this node"},
       {"--zone", &flags.zone, "Failure domain; replicas are placed in different zones"},
       {"--http", &flags.http_address, "HOST:PORT for the HTTP API, metrics and dashboard"},
       {"--public-urls", &flags.public_urls, kPublicUrlsHelp},
       {"--runtime-dir", &flags.runtime_directory, "Directory on tmpfs for the restart witness"},
       {"--memory-limit", &flags.memory_limit,
        "Resident memory of the process: at least 256MiB, plus 128MiB for each further thread; 0 "
        "means 2GiB or, if less, three quarters of the container's limit, but at least that "
        "minimum"},
       {"--buffer-memory", &flags.buffer_memory,
        "Part of --memory-limit for memtables, caches, logs and requests; 0 means as much as the "
        "limit allows"},
       {"--threads", &flags.thread_count, "Event loops; use half of the cores, up to 4"},
       {"--tls-dir", &flags.tls_directory, "Directory from `rpstore cert issue --role node`"},
       {"--cluster-id-file", &flags.cluster_id_path,
        "File outside the data volume that receives the cluster id. While it exists, the node "
        "takes part in no `rpstore init`"},
       {"--pid-file", &flags.pid_path, "File that receives the process id once the node listens"}},
      {{"--insecure", &flags.insecure, "Allow plain TCP on an address other than loopback"},
       // It keeps a minority of the hosts serving. It is off because nodes that were declared dead
       // could then acknowledge writes behind a partition. Use it if half of the hosts can fail at
       // once, as with two zones. See journal/membership-lease.md.
       {"--no-membership-lease", &flags.no_membership_lease,
        "Keep serving in a small minority of hosts, even after a forced recovery elsewhere"}}};
}

Status ValidateAddresses(const ServerFlags& flags) {
  const bool may_be_public = flags.insecure || !flags.tls_directory.empty();
  RP_RETURN_IF_ERROR(ValidateListenAddress("--listen", flags.listen_address, may_be_public));
  if (!flags.http_address.empty()) {
    RP_RETURN_IF_ERROR(ValidateListenAddress("--http", flags.http_address, may_be_public));
  }
  if (const auto urls = ParsePublicUrls(flags.public_urls); !urls) return urls.error();
  const Result<SeedList> seeds = ParseSeedList(flags.join_addresses);
  if (!seeds) return seeds.error().AddContext("--join");
  const Result<NetworkAddress> advertised = ParseAddress(flags.advertise_address);
  if (!advertised) return advertised.error().AddContext("--advertise");
  if (!advertised->IsWildcard() && advertised->loop_index == 0) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "other nodes cannot connect to {}: give --advertise HOST:PORT",
                    flags.advertise_address);
}

Status ValidateTls(const ServerFlags& flags) {
  if (flags.tls_directory.empty()) return Status::Ok();
  if (flags.insecure) return {StatusCode::kInvalidArgument, "--tls-dir excludes --insecure"};
  const auto tls = TlsContext::Load(flags.tls_directory);
  // A service manager must keep trying, since a mount, the clock or a renewal may be late.
  if (!tls) return {StatusCode::kUnavailable, tls.error().message()};
  if ((*tls)->role() == Role::kNode) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the certificate in {} has the role {}, but a server needs the role node",
                    flags.tls_directory, GetRoleName((*tls)->role()));
}

Status ResolveMemorySizes(ServerFlags& flags) {
  const std::uint64_t overhead_bytes = flags.thread_count * kOverheadPerThreadBytes;
  const std::uint64_t min_limit_bytes = overhead_bytes + kOverheadPerThreadBytes;
  std::uint64_t& limit_bytes = flags.memory_limit.bytes;
  const std::uint64_t container_bytes = ReadCgroupMemoryLimit().value_or(UINT64_MAX);
  if (limit_bytes == 0) {
    // The container is also charged for the page cache and socket buffers. A higher limit does not
    // raise the default, since other processes may share it.
    limit_bytes =
        std::max(std::min(kDefaultMemoryLimitBytes, container_bytes / 4 * 3), min_limit_bytes);
  }
  if (limit_bytes > container_bytes) {
    spdlog::warn(
        "--memory-limit is {}, but the container's limit is {}; the kernel may kill the node",
        FormatSize(limit_bytes), FormatSize(container_bytes));
  }
  if (limit_bytes < min_limit_bytes) {
    return MakeStatus(
        StatusCode::kInvalidArgument,
        "--memory-limit is {}; the minimum is {} with --threads {}, because a saturated "
        "node needs that much. To reduce its usual memory, lower --buffer-memory",
        FormatSize(limit_bytes), FormatSize(min_limit_bytes), flags.thread_count);
  }
  const std::uint64_t min_buffer_bytes = flags.thread_count * kMinBuffersPerThreadBytes;
  const std::uint64_t max_buffer_bytes = std::max(limit_bytes / 2, limit_bytes - overhead_bytes);
  std::uint64_t& buffer_bytes = flags.buffer_memory.bytes;
  if (buffer_bytes == 0) buffer_bytes = max_buffer_bytes;
  if (min_buffer_bytes <= buffer_bytes && buffer_bytes <= max_buffer_bytes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "--buffer-memory is {}; --memory-limit {} and --threads {} allow {} to {}",
                    FormatSize(buffer_bytes), FormatSize(limit_bytes), flags.thread_count,
                    FormatSize(min_buffer_bytes), FormatSize(max_buffer_bytes));
}

}  // namespace

ServerFlags::ServerFlags()
    : runtime_directory(fmt::format("/dev/shm/rpstore-{}", geteuid())),
      listen_address(fmt::format("127.0.0.1:{}", kDefaultPort)) {}

void ServerFlags::AddTo(Command& command) {
  ListOptions(*this).AddTo(command, &config_path);
  command.AddFlag(
      "--rebuild-inventory", &rebuild_inventory,
      "Confirm that no file of --data-dir was moved; only for a start that asks for it");
}

Status ServerFlags::Resolve(const Command& command) {
  if (!config_path.empty()) RP_RETURN_IF_ERROR(ListOptions(*this).ReadFile(config_path, command));
  if (advertise_address.empty()) advertise_address = listen_address;
  if (data_directory.empty()) return {StatusCode::kInvalidArgument, "--data-dir is required"};
  if (thread_count < 1 || thread_count > kMaxThreads) {
    return MakeStatus(StatusCode::kInvalidArgument, "--threads is {}; the limit is 1 to {}",
                      thread_count, kMaxThreads);
  }
  RP_RETURN_IF_ERROR(ResolveMemorySizes(*this));
  RP_RETURN_IF_ERROR(ValidateTls(*this));
  return ValidateAddresses(*this);
}

}  // namespace rpstore
