#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/command.h"

namespace rpstore {

// The options of `rpstore server`. A key of the configuration file is an option without its dashes.
struct ServerFlags {
  ServerFlags();

  void AddTo(Command& command);
  // Takes the options that the command line did not give from the configuration file, then checks
  // them all. Fails with kInvalidArgument.
  Status Resolve(const Command& command);

  std::string config_path;
  std::string data_directory;
  std::string runtime_directory;
  std::string listen_address;
  std::string advertise_address;  // Resolve defaults it to `listen_address`.
  std::vector<std::string> join_addresses;
  std::string zone;
  std::string http_address;
  std::vector<std::string> public_urls;
  ByteSize memory_limit{};   // Resolve replaces 0 by the default.
  ByteSize buffer_memory{};  // Likewise.
  std::uint64_t thread_count = 1;
  std::string tls_directory;
  bool insecure = false;
  bool no_membership_lease = false;
  bool rebuild_inventory = false;  // Not a key of the file, where it would confirm later damage.
  std::string pid_path;
  std::string cluster_id_path;
};

}  // namespace rpstore
