// Serves the HTTP API and the dashboard as a client of the cluster.

#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "base/logger.h"
#include "base/units.h"
#include "cli/allocator.h"
#include "cli/connection_flags.h"
#include "cli/operator/service_options.h"
#include "http/gateway_monitor.h"
#include "http/http_service.h"
#include "runtime/cgroup.h"
#include "runtime/usable_cores.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMinMemoryLimitBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kDefaultMemoryLimitBytes = std::uint64_t{1} << 30;
// The rest is for replies, connections and the allocator's free lists.
constexpr std::uint64_t kMemoryLimitPerBodyByte = 3;
// Twice the timeout of a request.
constexpr std::chrono::seconds kDrainTimeout{10};

struct GatewayFlags {
  ConfigurableOptions ListOptions() {
    return {"gateway",
            {{"--http", &http_address, "HOST:PORT for the HTTP API, metrics and dashboard"},
             {"--seeds", &connection.seeds,
              "ID@HOST:PORT,... as `rpstore status` shows it; the default is the local cluster"},
             {"--cluster-id", &connection.cluster_id, "Use only the cluster with this id"},
             {"--tls-dir", &connection.tls_directory,
              "Directory from `rpstore cert issue --gateway`. A request needs its role both in "
              "that certificate and in the caller's"},
             {"--public-urls", &public_urls, kPublicUrlsHelp},
             {"--memory-limit", &memory_limit,
              "Resident memory of the process, at least 256MiB; 0 means 1GiB or, if less, three "
              "quarters of the container's limit"}},
            {{"--insecure", &insecure, "Allow plain HTTP on an address other than loopback"}}};
  }

  std::string config_path;
  std::string http_address = "127.0.0.1:8300";
  ConnectionFlags connection;
  std::vector<std::string> public_urls;
  ByteSize memory_limit{};
  bool insecure = false;
};

Result<std::uint64_t> ResolveMemoryLimit(std::uint64_t limit_bytes) {
  if (limit_bytes == 0) {
    return std::clamp(ReadCgroupMemoryLimit().value_or(UINT64_MAX) / 4 * 3, kMinMemoryLimitBytes,
                      kDefaultMemoryLimitBytes);
  }
  if (limit_bytes >= kMinMemoryLimitBytes) return limit_bytes;
  return MakeError(StatusCode::kInvalidArgument, "--memory-limit is {}; the minimum is {}",
                   FormatSize(limit_bytes), FormatSize(kMinMemoryLimitBytes));
}

// Returns null without TLS. The same directory secures both sides, so the gateway cannot lend its
// role to a caller that has no certificate.
Result<std::shared_ptr<const TlsContext>> LoadTls(const GatewayFlags& flags) {
  const std::string& directory = flags.connection.tls_directory;
  if (directory.empty()) return nullptr;
  if (flags.insecure)
    return MakeError(StatusCode::kInvalidArgument, "--tls-dir excludes --insecure");
  auto tls = TlsContext::Load(directory);
  // A service manager must keep trying, since a mount, the clock or a renewal may be late.
  if (!tls) return MakeError(Status(StatusCode::kUnavailable, tls.error().message()));
  const std::shared_ptr<SSL_CTX> handle = (*tls)->AcquireNativeHandle();
  if (X509_check_purpose(SSL_CTX_get0_certificate(handle.get()), X509_PURPOSE_SSL_SERVER, 0) == 1)
    return tls;
  return MakeError(StatusCode::kInvalidArgument,
                   "the certificate in {} cannot serve HTTPS; issue one with --gateway and --hosts",
                   directory);
}

Result<std::unique_ptr<HttpServer>> StartGateway(const GatewayFlags& flags,
                                                 std::uint64_t memory_limit_bytes) {
  const std::string& tls_directory = flags.connection.tls_directory;
  const Status status =
      ValidateListenAddress("--http", flags.http_address, flags.insecure || !tls_directory.empty());
  if (!status.ok()) return MakeError(status);
  const auto public_urls = ParsePublicUrls(flags.public_urls);
  if (!public_urls) return MakeError(public_urls.error());
  const auto tls = LoadTls(flags);
  if (!tls) return MakeError(tls.error());
  return StartHttpService(
      {.server = {.listen_address = flags.http_address,
                  .public_urls = *public_urls,
                  .tls_directory = tls_directory,
                  .compression_core_count = CountUsableCores(),
                  .revocations = *tls ? (*tls)->revocations() : nullptr},
       .client = flags.connection.GetClientOptions(),
       .body_memory_bytes = memory_limit_bytes / kMemoryLimitPerBodyByte},
      [&](Client& client) { return std::make_unique<GatewayMonitor>(client, *tls); });
}

// Returns once one of the blocked `signals` has arrived.
void LimitMemoryRetention(std::uint64_t memory_limit_bytes, const sigset_t& signals) {
  constexpr timespec kPeriod{.tv_nsec = 100'000'000};
  MemoryRetentionPolicy policy(memory_limit_bytes);
  while (sigtimedwait(&signals, nullptr, &kPeriod) < 0)
    policy.ReportActivity(std::chrono::steady_clock::now(), /*has_requests=*/true);
}

Status RunGateway(const GatewayFlags& flags) {
  sigset_t signals{};
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // Before any thread starts.
  ConfigureServiceProcess();
  const Result<std::uint64_t> limit_bytes = ResolveMemoryLimit(flags.memory_limit.bytes);
  if (!limit_bytes) return limit_bytes.error();
  const auto server = StartGateway(flags, *limit_bytes);
  if (!server) return server.error();
  spdlog::info("listening on {}://{}/", flags.connection.tls_directory.empty() ? "http" : "https",
               flags.http_address);
  LimitMemoryRetention(*limit_bytes, signals);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  spdlog::info("shutting down: finishing the running requests; a second signal stops at once");
  (*server)->Drain(kDrainTimeout);
  spdlog::info("stopped");
  GetLogger().flush();
  std::_Exit(EXIT_SUCCESS);  // Destructors would wait for requests that no caller awaits.
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand(
      "gateway", "Serve the HTTP API and the dashboard from a process that stores nothing");
  auto flags = std::make_shared<GatewayFlags>();
  flags->ListOptions().AddTo(command, &flags->config_path);
  command.SetEnvironmentVariable("--seeds", "RPSTORE_SEEDS");
  command.SetEnvironmentVariable("--cluster-id", "RPSTORE_CLUSTER_ID");
  command.SetEnvironmentVariable("--tls-dir", "RPSTORE_TLS_DIR");
  command.SetAction([flags, command] {
    const Status status = flags->config_path.empty()
                              ? Status::Ok()
                              : flags->ListOptions().ReadFile(flags->config_path, command);
    return EndFailedService(status.ok() ? RunGateway(*flags) : status);
  });
});

}  // namespace
}  // namespace rpstore
