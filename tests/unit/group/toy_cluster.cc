#include "unit/group/toy_cluster.h"

#include <absl/algorithm/container.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "protocol/frame.h"

namespace rpstore {

Replica* ToyNode::FindReplica() const {
  return machine->IsRunning() ? host->FindReplica(ToyCluster::kGroup) : nullptr;
}

bool ToyNode::IsVerified() const {
  return FindReplica() != nullptr && FindReplica()->GetStatus().verified;
}

std::string ToyNode::GetLocalValue(const std::string& key) const {
  return state != nullptr && state->records().contains(key) ? state->records().at(key) : "";
}

ToyCluster::ToyCluster(std::uint64_t seed, ClusterVersion version)
    : version_gate(std::make_shared<VersionGate>(version)), world(seed) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  for (ToyNode& node : nodes) {
    node.machine = &world.AddMachine();
    node.peer = {NodeId{node.machine->index() + 1}, node.machine->address()};
    StartNode(node);
  }
}

void ToyCluster::StartNode(ToyNode& node) {
  Runtime& runtime = node.machine->StartProcess();
  Metrics& metrics = node.machine->Own(std::make_unique<Metrics>());
  Transport& transport = node.machine->Own(Transport::Create(runtime, {.self = node.peer.id}));
  ASSERT_TRUE(transport.Listen(node.peer.address).ok());
  GroupHostOptions options{node.peer, "/data", node.runtime_directory, limits};
  options.version_gate = version_gate;
  if (awaits_restart_confirmation) options.is_node_dead = [](NodeId) { return false; };
  options.inventory = FileInventory::Open(runtime.file_system(), "/data").value();
  options.create_state_machine = [this, &runtime, &node](Replica& replica) {
    auto state = std::make_unique<ToyStateMachine>(runtime, replica, applied_commands, &node.state);
    state->set_open_hangs(node.open_hangs);
    return state;
  };
  options.on_route_changed = [this, &node](GroupId group) {
    const GroupRoute route = node.host->FindReplica(group)->GetRoute();
    if (route.version > gossiped_route.version) gossiped_route = route;
  };
  options.find_route = [this](GroupId) { return &gossiped_route; };
  options.find_host = [this](NodeId id) {
    return hosts.contains(id) ? hosts.at(id) : HostId{ToInteger(id)};
  };
  options.verify_state_file = verify_state_file;
  auto host = GroupHost::Open(runtime, transport, metrics, std::move(options));
  ASSERT_TRUE(host) << host.error().ToString();
  node.host = &node.machine->Own(std::move(*host));
}

void ToyCluster::RebootNode(ToyNode& node) {
  node.machine->CutPower();
  StartNode(node);
}

Status ToyCluster::FoundGroup() {
  const auto result = std::make_shared<std::optional<Status>>();
  a.host->FoundGroup(kGroup, {a.peer, b.peer, c.peer},
                     [result](const Status& status) { *result = status; });
  return Await(result);
}

ToyNode* ToyCluster::FindLeader() {
  ToyNode* leader = nullptr;
  Term leader_term{};
  for (ToyNode& node : nodes) {
    const Replica* replica = node.FindReplica();
    if (replica == nullptr || !replica->IsLeader()) continue;
    if (const Term term = replica->GetRoute().term; term > leader_term) {
      leader = &node;
      leader_term = term;
    }
  }
  return leader;
}

ToyNode& ToyCluster::WaitForLeader(const ToyNode* excluded) {
  RP_CHECK(world.RunUntil([&] { return FindLeader() != nullptr && FindLeader() != excluded; }));
  return *FindLeader();
}

ToyCluster::Future<Status> ToyCluster::StartWrite(ToyNode& node, const std::string& key,
                                                  const std::string& value) {
  auto result = std::make_shared<std::optional<Status>>();
  node.state->Write(key, value, [result](const Status& status) { *result = status; });
  return result;
}

bool ToyCluster::Write(const std::string& key, const std::string& value) {
  const auto try_write = [&] {
    if (FindLeader() == nullptr) return false;
    const Future<Status> result = StartWrite(*FindLeader(), key, value);
    return world.RunUntil([&] { return result->has_value(); }, 1s) && (*result)->ok();
  };
  return PollUntil(try_write, 10s);
}

ToyCluster::Future<std::string> ToyCluster::StartRead(ToyNode& node, const std::string& key) {
  auto result = std::make_shared<std::optional<std::string>>();
  if (node.state == nullptr) {
    *result = "error: unavailable";
    return result;
  }
  node.state->Read(key, 3s, [result](const Result<std::string>& value) {
    *result = value ? *value : fmt::format("error: {}", GetStatusCodeName(value.error().code()));
  });
  return result;
}

void ToyCluster::OverflowLog() {
  const std::string value(kLimits.max_wal_bytes / 8, 'x');
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(Write("filler", value));
    world.RunFor(50ms);
  }
}

bool ToyCluster::ReplaceMember(const ToyNode& member, const ToyNode& replacement) {
  const auto try_replace = [&] {
    if (FindLeader() == nullptr) return false;
    Replica& leader = *FindLeader()->FindReplica();
    std::ignore = leader.ReplaceMember(member.peer.id, replacement.peer);
    return !leader.GetStatus().changing_members &&
           absl::c_linear_search(leader.GetRoute().members, replacement.peer);
  };
  return PollUntil(try_replace, 60s);
}

bool ToyCluster::WaitUntilConverged() {
  const auto is_converged = [this] {
    const ToyNode* leader = FindLeader();
    if (leader == nullptr || leader->FindReplica()->GetStatus().changing_members) return false;
    const std::vector<Peer> voters = leader->FindReplica()->GetRoute().members;
    return absl::c_all_of(nodes, [&](const ToyNode& node) {
      if (!absl::c_linear_search(voters, node.peer)) return node.FindReplica() == nullptr;
      return node.IsVerified() && node.state->records() == leader->state->records();
    });
  };
  return PollUntil(is_converged, 60s);
}

std::string ToyCluster::DescribeReplicas() const {
  std::string text;
  for (const ToyNode& node : nodes) {
    if (node.FindReplica() == nullptr) continue;
    const GroupRoute route = node.FindReplica()->GetRoute();
    const ReplicaStatus status = node.FindReplica()->GetStatus();
    text += fmt::format("\nnode {}: term {}, leader {}, verified {}, applied {}/{}, members",
                        ToInteger(node.peer.id), ToInteger(route.term), ToInteger(route.leader),
                        status.verified, ToInteger(status.applied.term),
                        ToInteger(status.applied.index));
    for (const MemberStatus& member : status.members) {
      text += fmt::format(" {}{}", ToInteger(member.peer.id), member.learner ? " (learner)" : "");
    }
  }
  return text;
}

void ToyCluster::SetBatchFilter(BatchFilter filter) {
  world.network().SetFrameFilter([this, filter = std::move(filter)](SimulatedMachine& from,
                                                                    SimulatedMachine& to,
                                                                    const Slice& bytes) mutable {
    const Frame frame = DecodeFrame(bytes).value();
    if (frame.header.type != MessageType::kGroupBatch) return FrameFault{};
    wire::GroupBatch batch;
    EXPECT_TRUE(Incoming{.body = frame.body}.ParseBody(batch));
    return filter(nodes[from.index()], nodes[to.index()], batch);
  });
}

bool ToyCluster::PollUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  for (const TimePoint deadline = world.Now() + timeout; world.Now() < deadline;) {
    if (condition()) return true;
    world.RunFor(10ms);
  }
  return false;
}

}  // namespace rpstore
