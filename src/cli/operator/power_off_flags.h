#pragma once

#include <nlohmann/json.hpp>

#include <cstdint>
#include <optional>

#include "cli/command.h"

namespace rpstore {

// The operator's statements about the nodes that `node remove --dead` or `repair` declares dead.
struct PowerOffFlags {
  void AddTo(Command& command);
  Status CheckConsistency(bool accepts_data_loss) const;
  void AddArguments(nlohmann::json& arguments) const;

  bool powered_off = false;
  std::optional<std::uint64_t> remaining_nodes;
};

}  // namespace rpstore
