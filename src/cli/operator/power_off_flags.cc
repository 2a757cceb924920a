#include "cli/operator/power_off_flags.h"

namespace rpstore {

void PowerOffFlags::AddTo(Command& command) {
  command.AddFlag(
      "--powered-off", &powered_off,
      "With --accept-data-loss: the dead nodes cannot run again, so no lease has to stop them");
  command.AddOption("--remaining-nodes", &remaining_nodes,
                    "With --powered-off: the number of all other nodes, running or not");
}

Status PowerOffFlags::CheckConsistency(bool accepts_data_loss) const {
  if ((powered_off || remaining_nodes) && !accepts_data_loss) {
    return {StatusCode::kInvalidArgument,
            "--powered-off and --remaining-nodes need --accept-data-loss"};
  }
  if (!powered_off || remaining_nodes) return Status::Ok();
  return {StatusCode::kInvalidArgument,
          "--powered-off needs --remaining-nodes N, where N counts all other nodes of the cluster, "
          "also stopped ones"};
}

void PowerOffFlags::AddArguments(nlohmann::json& arguments) const {
  arguments["powered_off"] = powered_off;
  if (remaining_nodes) arguments["remaining_nodes"] = *remaining_nodes;
}

}  // namespace rpstore
