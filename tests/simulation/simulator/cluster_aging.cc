#include "simulation/simulator/cluster_aging.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr int kStepCount = 10;
constexpr Duration kCommandTimeout = 3min;
// Longer than a lease, so that one which cannot be renewed has expired.
constexpr Duration kSettlingTime = 35s;
// More than gossip keeps of its other tombstones.
constexpr int kRetiredGroupCount = 2100;

}  // namespace

Status ClusterAging::Run() {
  world_.RunFor(10s);
  const std::size_t absent_index = cluster_.AddNode();  // No seed, so that others can join.
  world_.RunFor(30s);
  cluster_.machine(absent_index).CutPower();
  RP_RETURN_IF_ERROR(CheckService());
  for (int step = 1; step <= kStepCount; ++step) {
    RP_RETURN_IF_ERROR(RunStep().AddContext(fmt::format("step {}", step)));
    if (step == kStepCount / 2) RetireGroups();
    RP_RETURN_IF_ERROR(CheckService().AddContext(fmt::format("after step {}", step)));
  }
  return Status::Ok();
}

Status ClusterAging::RunStep() {
  const std::size_t kind = random_.DrawIndex(8);
  spdlog::warn("OPERATOR starts a step of kind {}", kind);
  switch (kind) {
    case 0:
      return StopDrainedMachines("node-drain");
    case 1:
      return StopDrainedMachines("node-remove");
    case 2:
      return RestartEachNode();
    case 3:
      return CutAllPower();
    default:
      return LoseMachine(/*declares_dead=*/kind == 4);
  }
}

ClusterAging::NodeIndexes ClusterAging::AddAndDrawMachines(std::size_t count) {
  NodeIndexes indexes = ListRunningIndexes();
  std::ranges::shuffle(indexes, random_.engine());
  indexes.resize(count);
  for (std::size_t added_count = 0; added_count < count; ++added_count) cluster_.AddNode();
  world_.RunFor(10s);
  return indexes;
}

Status ClusterAging::LoseMachine(bool declares_dead) {
  const NodeIndexes lost = AddAndDrawMachines(1);
  cluster_.DestroyNode(lost.front());
  if (!declares_dead) return Status::Ok();
  world_.RunFor(random_.DrawDuration(1s, 10s));
  json arguments = NameNodes(lost);
  arguments["dead"] = true;
  const Result<json> result = AddClient().Administer("node-remove", arguments);
  return result ? Status::Ok() : result.error().AddContext("node remove --dead");
}

Status ClusterAging::StopDrainedMachines(const std::string& command) {
  const NodeIndexes leaving = AddAndDrawMachines(1 + random_.DrawIndex(3));
  RP_RETURN_IF_ERROR(RepeatCommand(command, NameNodes(leaving), "done", true));
  for (const std::size_t index : leaving) cluster_.DestroyNode(index);
  return Status::Ok();
}

Status ClusterAging::RestartEachNode() {
  for (const std::size_t index : ListRunningIndexes()) {
    RP_RETURN_IF_ERROR(RepeatCommand("node-safe-to-stop", NameNodes({index}), "safe", true));
    cluster_.machine(index).Crash();
    RP_RETURN_IF_ERROR(cluster_.StartNode(index));
  }
  return Status::Ok();
}

Status ClusterAging::CutAllPower() {
  const NodeIndexes indexes = ListRunningIndexes();
  for (const std::size_t index : indexes) cluster_.machine(index).CutPower();
  for (const std::size_t index : indexes) RP_RETURN_IF_ERROR(cluster_.StartNode(index));
  return Status::Ok();
}

void ClusterAging::RetireGroups() {
  Membership& membership = cluster_.ListRunningNodes().front()->context().membership;
  for (int count = 0; count < kRetiredGroupCount; ++count) {
    membership.PublishGroupRetired(GroupId{random_.engine()()}, /*generation=*/0);
  }
}

Status ClusterAging::CheckService() {
  world_.RunFor(kSettlingTime);
  RP_RETURN_IF_ERROR(RepeatCommand("status", json::object(), "groups_under_replicated", 0));
  RP_RETURN_IF_ERROR(RepeatCommand("verify", json::object(), "ok", true));
  SimClient& client = AddClient();
  RP_RETURN_IF_ERROR(client.Put("aged", "value").AddContext("put"));
  const Result<json> result = client.Administer("config-set", {{"load-split", "tail"}});
  return result ? Status::Ok() : result.error().AddContext("config set");
}

ClusterAging::NodeIndexes ClusterAging::ListRunningIndexes() const {
  NodeIndexes indexes;
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (cluster_.node(index) != nullptr) indexes.push_back(index);
  }
  return indexes;
}

json ClusterAging::NameNodes(const NodeIndexes& indexes) {
  json arguments;
  for (const std::size_t index : indexes) arguments["nodes"] += cluster_.machine(index).address();
  return arguments;
}

Status ClusterAging::RepeatCommand(const std::string& command, const json& arguments,
                                   const std::string& field, const json& expected) {
  SimClient& client = AddClient();
  for (const TimePoint deadline = world_.Now() + kCommandTimeout;; world_.RunFor(500ms)) {
    const Result<json> result = client.Administer(command, arguments);
    if (result && result->at(field) == expected) return Status::Ok();
    if (world_.Now() < deadline) continue;
    return MakeStatus(
        StatusCode::kUnavailable, "{}: {}", command,
        result ? result->value("problems", *result).dump() : result.error().ToString());
  }
}

SimClient& ClusterAging::AddClient() {
  ClientOptions options{.timeout = 30s};
  for (const std::size_t index : ListRunningIndexes()) {
    options.seeds.push_back(cluster_.machine(index).address());
  }
  return cluster_.AddClient(options);
}

}  // namespace rpstore
