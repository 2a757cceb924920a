#include "simulation/harness/sim_cluster.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cstdlib>

namespace rpstore {
namespace {

constexpr std::size_t kSeedNodeCount = 3;

std::string FormatNodeName(std::size_t node_index) { return fmt::format("node{}", node_index); }

// Runs a named scenario on another schedule.
std::uint64_t ReadSeedOffset() {
  const char* offset = std::getenv("RPSTORE_SEED_OFFSET");
  return offset == nullptr ? 0 : std::stoull(offset);
}

}  // namespace

SimCluster::SimCluster(SimClusterOptions options)
    : options_(std::move(options)), world_(options_.seed + ReadSeedOffset()), logger_(world_) {
  while (nodes_.size() < options_.node_count) {
    AddNode(options_.starts_finalized ? kLatestClusterVersion : options_.previous_version);
  }
}

Status SimCluster::Initialize() {
  const auto created = AwaitResult<Result<bool>>(world_, [&](auto done) {
    node(0)->controller().InitializeCluster(options_.settings, std::chrono::seconds(30), done);
  });
  if (!created) return created.error();
  if (options_.starts_finalized) return Status::Ok();
  const bool is_rolling = options_.previous_version == kPreviousClusterVersion;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (is_rolling || index == 0) RP_RETURN_IF_ERROR(WaitUntilFullyReplicated());
    RP_RETURN_IF_ERROR(RestartWithVersion(index, kLatestClusterVersion));
  }
  return WaitUntilFullyReplicated();
}

Status SimCluster::FinalizeUpgrade() {
  const auto result = AddClient().Administer("upgrade-finalize");
  return result ? Status::Ok() : result.error();
}

Status SimCluster::RestartWithVersion(std::size_t node_index, ClusterVersion version) {
  nodes_.at(node_index).supported_version = version;
  if (machine(node_index).IsRunning()) machine(node_index).Crash();
  return StartNode(node_index);
}

Node* SimCluster::node(std::size_t node_index) const {
  const NodeSlot& slot = nodes_.at(node_index);
  return slot.machine->IsRunning() ? slot.node : nullptr;
}

std::size_t SimCluster::AddNode(ClusterVersion supported_version) {
  const std::size_t node_index = nodes_.size();
  nodes_.push_back({.machine = &world_.AddMachine(FormatNodeName(node_index)),
                    .supported_version = supported_version});
  RP_CHECK(StartNode(node_index).ok());
  return node_index;
}

NodeOptions SimCluster::MakeNodeOptions(std::size_t node_index) const {
  NodeOptions options{.data_directory = "/data",
                      .runtime_directory = "/run",
                      .listen_address = nodes_[node_index].machine->address(),
                      .supported_version = nodes_[node_index].supported_version};
  for (std::size_t seed_index = 0; seed_index < kSeedNodeCount; ++seed_index) {
    options.join_addresses.push_back(FormatNodeName(seed_index) + ":7000");
  }
  // An operator who has lost every seed names the remaining nodes.
  if (nodes_.size() > kSeedNodeCount &&
      std::all_of(nodes_.begin(), nodes_.begin() + kSeedNodeCount,
                  [](const NodeSlot& slot) { return slot.destroyed; })) {
    for (const NodeSlot& slot : nodes_) {
      if (!slot.destroyed) options.join_addresses.push_back(slot.machine->address());
    }
  }
  if (options_.zone_count > 0)
    options.zone = fmt::format("zone{}", node_index % options_.zone_count);
  options.storage.memtable_bytes = 64 << 10;
  options.storage.cache_bytes = 256 << 10;
  options.storage.block_bytes = 1 << 10;
  options.group_limits.initial_wal_file_bytes = 32 << 10;
  options.group_limits.max_wal_bytes = 128 << 10;
  if (options_.configure_node) options_.configure_node(options);
  return options;
}

Status SimCluster::StartNode(std::size_t node_index) {
  NodeSlot& slot = nodes_.at(node_index);
  if (slot.machine->IsRunning() || slot.destroyed) return Status::Ok();
  slot.node = nullptr;
  Result<std::unique_ptr<Node>> started =
      Node::Start(slot.machine->StartProcess(), MakeNodeOptions(node_index));
  if (started) {
    const NodeId previous = std::exchange(slot.id, (*started)->context().membership.self().peer.id);
    if (previous != NodeId{} && previous != slot.id) former_node_ids_.insert(previous);
  }
  if (!slot.machine->IsRunning())
    return {StatusCode::kUnavailable, "a fault interrupted the start"};
  if (!started) {
    slot.machine->Crash(started.error());
    return started.error().AddContext(slot.machine->name());
  }
  slot.node = &slot.machine->Own(std::move(*started));
  spdlog::info("{} runs as node {:016x}", slot.machine->name(), ToInteger(slot.id));
  return Status::Ok();
}

void SimCluster::DestroyNode(std::size_t node_index) {
  nodes_.at(node_index).destroyed = true;
  machine(node_index).CutPower();
}

SimClient& SimCluster::AddClient(ClientOptions options) {
  if (options.seeds.empty()) {
    for (const NodeSlot& slot : nodes_) options.seeds.push_back(slot.machine->address());
  }
  return clients_.emplace_back(world_.AddMachine(fmt::format("client{}", clients_.size())),
                               std::move(options), history_);
}

void RestoreFilesAndConfirm(SimulatedDisk& disk) {
  disk.RestoreHiddenFiles();
  // Both calls fail on a wiped disk, which needs no confirmation.
  std::ignore = disk.OpenFile("/data/rebuild-inventory", OpenMode::kCreateOrTruncate);
  std::ignore = disk.SyncDirectory("/data");
}

Status SimCluster::HealAll() {
  world_.network().HealAllLinks();
  world_.network().SetConditions({});
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    machine(index).CutPowerAtFileOperation(0);
    machine(index).disk().ClearFaults();
    machine(index).UnfreezeClocks();
    machine(index).Resume();
    RP_RETURN_IF_ERROR(StartNode(index));
  }
  return Status::Ok();
}

std::optional<std::size_t> SimCluster::FindNodeIndex(NodeId id) const {
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].id == id) return index;
  }
  return std::nullopt;
}

BucketGroup* SimCluster::FindLeader(std::string_view key) const {
  // A paused or isolated node may still consider itself the leader or the owner.
  BucketGroup* leader = nullptr;
  std::pair<Epoch, Term> newest;
  for (const Node* running : ListRunningNodes()) {
    for (BucketGroup* group : running->context().buckets.groups()) {
      const BucketDescriptor* bucket = group->FindBucket(key);
      if (bucket == nullptr || !group->replica().IsLeader()) continue;
      const std::pair<Epoch, Term> version(bucket->epoch, group->replica().GetRoute().term);
      if (version <= newest) continue;
      newest = version;
      leader = group;
    }
  }
  return leader;
}

std::vector<std::size_t> SimCluster::FindReplicaNodes(std::string_view key) const {
  std::vector<std::size_t> indexes;
  BucketGroup* leader = FindLeader(key);
  if (leader == nullptr) return indexes;
  const GroupRoute route = leader->replica().GetRoute();
  for (const Peer& member : route.members) {
    if (const std::optional<std::size_t> index = FindNodeIndex(member.id)) {
      indexes.insert(member.id == route.leader ? indexes.begin() : indexes.end(), *index);
    }
  }
  return indexes;
}

Status SimCluster::MoveBucket(std::string_view key, const GroupRoute& target) {
  constexpr int kMaxAttempts = 200;
  Status status{StatusCode::kUnavailable, "the key's group has no leader"};
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (BucketGroup* owner = FindLeader(key)) {
      const BucketDescriptor bucket = *owner->FindBucket(key);
      if (bucket.group == target.group) return Status::Ok();
      status = AwaitResult<Status>(world_,
                                   [&](auto done) { owner->HandOff(bucket.range, target, done); });
    }
    world_.RunFor(std::chrono::milliseconds(10));
  }
  return status;
}

bool SimCluster::HasStoppedNode() const {
  return std::any_of(nodes_.begin(), nodes_.end(), [](const NodeSlot& slot) {
    return !slot.destroyed && !slot.machine->IsRunning();
  });
}

std::vector<Node*> SimCluster::ListRunningNodes() const {
  std::vector<Node*> running;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    if (node(index) != nullptr) running.push_back(node(index));
  }
  return running;
}

history::Operation SimCluster::AllowForFrozenClocks(history::Operation operation) const {
  if (operation.status != StatusCode::kOutcomeUnknown || operation.end_ns == history::kNeverNs) {
    return operation;
  }
  Duration max_frozen_time{};
  for (const NodeSlot& slot : nodes_) {
    max_frozen_time = std::max(max_frozen_time, slot.machine->total_frozen_time());
  }
  operation.end_ns += max_frozen_time.count();
  return operation;
}

history::CheckReport SimCluster::CheckHistory() const {
  history::Checker checker({.enforces_deadlines = true});
  for (const history::Operation& operation : history_) {
    checker.AddOperation(AllowForFrozenClocks(operation));
  }
  return checker.Finish();
}

}  // namespace rpstore
