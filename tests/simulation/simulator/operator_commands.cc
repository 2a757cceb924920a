#include "simulation/simulator/operator_commands.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "protocol/client.pb.h"

namespace rpstore {
namespace {

constexpr std::chrono::milliseconds kCommandTimeout = std::chrono::seconds(30);

void StartCommand(const Node& node, const char* command, const nlohmann::json& arguments) {
  wire::AdminRequest request;
  request.set_command(command);
  request.set_arguments_json(arguments.dump());
  request.set_timeout_ms(kCommandTimeout.count());
  const NodeContext& context = node.context();
  context.runtime.Post([&context, request] {
    context.transport.Call(context.membership.self().peer, MessageType::kAdminister, request, {},
                           kCommandTimeout, [](const Result<Incoming>& /*reply*/) {});
  });
}

}  // namespace

void StartRemoval(const Node& node, const std::set<NodeId>& lost_nodes, bool accept_data_loss) {
  nlohmann::json arguments = {
      {"dead", true}, {"accept_data_loss", accept_data_loss}, {"powered_off", true}};
  for (const NodeId lost : lost_nodes)
    arguments["nodes"] += fmt::format("{:016x}", ToInteger(lost));
  StartCommand(node, "node-remove", arguments);
}

void StartRepair(const Node& node) { StartCommand(node, "repair", {{"accept_data_loss", true}}); }

void StartDiskConfirmation(const Node& node) {
  StartCommand(node, "node-confirm-disks", nlohmann::json::object());
}

void StartFinalization(const Node& node) {
  StartCommand(node, "upgrade-finalize", nlohmann::json::object());
}

}  // namespace rpstore
