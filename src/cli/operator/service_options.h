#pragma once

#include <string>
#include <vector>

#include "cli/command.h"

// What the commands `server` and `gateway` share.
namespace rpstore {

// The options that a TOML file may also set. A key of the file is a name without its dashes.
struct ConfigurableOptions {
  template <typename Target>
  struct Definition {
    std::string name;
    Target target;
    std::string help;
  };

  // Also adds --config, which sets `config_path`.
  void AddTo(Command& command, std::string* config_path) const;
  // Checks every key of the file `path`, and sets the options that `command` was not given. Fails
  // with kInvalidArgument.
  Status ReadFile(const std::string& path, const Command& command) const;

  std::string command_name;
  std::vector<Definition<Command::Target>> options;
  std::vector<Definition<bool*>> flags;
};

inline constexpr char kPublicUrlsHelp[] =
    "URL,... of the dashboard behind a reverse proxy or under another host name, such as "
    "https://example.com/scans/";

// Refuses a malformed `address`, and one that other machines can reach unless `may_be_public`.
Status ValidateListenAddress(const char* option, const std::string& address, bool may_be_public);

// Keeps the process running through SIGPIPE, SIGHUP and a stalled reader of its log.
void ConfigureServiceProcess();
// Flushes the log and returns `error`, for the command to print. If standard error is blocked, the
// process exits 2 s later with the error's exit status, so that its supervisor sees the failure.
Status EndFailedService(Status error);

}  // namespace rpstore
