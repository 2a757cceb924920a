#include "cli/connection_flags.h"

#include "base/error.h"

namespace rpstore {

void ConnectionFlags::AddTo(Command& command) {
  command.AddOption("--seeds", &seeds,
                    "ID@HOST:PORT,... as `rpstore status` shows it, or only the addresses of any "
                    "nodes; the default is the local cluster");
  command.SetEnvironmentVariable("--seeds", "RPSTORE_SEEDS");
  command.AddOption("--cluster-id", &cluster_id,
                    "Use only the cluster with this id, which `rpstore status` shows");
  command.SetEnvironmentVariable("--cluster-id", "RPSTORE_CLUSTER_ID");
  command.AddOption("--timeout", &timeout, "Timeout of each request");
  command.AddOption("--tls-dir", &tls_directory, "Directory with the CA, certificate and key");
  command.SetEnvironmentVariable("--tls-dir", "RPSTORE_TLS_DIR");
}

ClientOptions ConnectionFlags::GetClientOptions() const {
  constexpr int kDefaultSeedCount = 3;
  ClientOptions options{.seeds = seeds,
                        .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout),
                        .cluster_id = cluster_id};
  for (int index = 0; seeds.empty() && index < kDefaultSeedCount; ++index) {
    options.seeds.push_back(fmt::format("127.0.0.1:{}", kDefaultPort + index));
  }
  return options;
}

Result<std::unique_ptr<Client>> ConnectionFlags::OpenClient() const {
  auto io_thread = IoThread::Start({.tls_directory = tls_directory});
  if (!io_thread) return MakeError(io_thread.error());
  return Client::Open(GetClientOptions(), *io_thread);
}

void SetClientAction(Command& command, std::function<Status(Client&)> action,
                     std::chrono::nanoseconds default_timeout) {
  auto flags = std::make_shared<ConnectionFlags>();
  flags->timeout = default_timeout;
  flags->AddTo(command);
  command.SetAction([flags, action = std::move(action)] {
    auto client = flags->OpenClient();
    return client ? action(**client) : client.error();
  });
}

}  // namespace rpstore
