#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <vector>

#include "cli/command.h"
#include "rpstore/client.h"

namespace rpstore {

// The default port of a server, and of the first node of a local cluster.
inline constexpr std::uint16_t kDefaultPort = 7400;

// The options that every client command takes.
struct ConnectionFlags {
  std::vector<std::string> seeds;
  std::chrono::nanoseconds timeout = std::chrono::seconds(5);
  std::string tls_directory;
  std::string cluster_id;

  void AddTo(Command& command);
  ClientOptions GetClientOptions() const;
  Result<std::unique_ptr<Client>> OpenClient() const;
};

// Adds the connection options to `command`, and sets an action that receives an open client.
void SetClientAction(Command& command, std::function<Status(Client&)> action,
                     std::chrono::nanoseconds default_timeout = std::chrono::seconds(5));

}  // namespace rpstore
