#pragma once

#include <absl/functional/function_ref.h>
#include <nlohmann/json.hpp>

#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "cli/command.h"
#include "rpstore/client.h"

namespace rpstore {

// The default timeout of a command that asks every node, and so may wait for silent ones.
inline constexpr std::chrono::seconds kSurveyCommandTimeout{15};

// Runs an operator command on any node, and stores its reply in `result`.
Status CallAdmin(Client& client, const std::string& command, const nlohmann::json& arguments,
                 nlohmann::json& result);

// Calls `attempt` every `interval` while it returns kUnavailable, until `timeout` has passed.
// Returns its last status.
Status RetryWhileUnavailable(std::chrono::nanoseconds timeout, std::chrono::nanoseconds interval,
                             absl::FunctionRef<Status()> attempt);

// The cluster settings as options of `init` and `local start`.
class SettingFlags {
 public:
  void AddTo(Command& command);
  Status Validate() const;
  // Returns the given settings as the arguments of "init".
  nlohmann::json GetArguments() const;

 private:
  std::map<std::string, std::optional<std::string>> values_;
};

}  // namespace rpstore
