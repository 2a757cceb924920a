// What each kind of fault does.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "simulation/simulator/fault_injector.h"
#include "simulation/simulator/operator_commands.h"
#include "storage/segment/segment_parity.h"
#include "support/publish_setting.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMinActiveNodeCount = 3;
constexpr std::size_t kMaxGrownNodeCount = 10;
constexpr int kMaxOverloadCount = 3;

void PublishNodeMode(const Node& publisher, NodeId node, NodeMode mode) {
  const NodeContext& context = publisher.context();
  context.runtime.Post([&context, node, mode] { context.membership.PublishNodeMode(node, mode); });
}

// Returns a substring of the paths of one file of `disk`, or of all files of one kind. The whole
// data directory is not among them: its absence is an empty disk.
std::string DrawPathSubstring(const SimulatedDisk& disk, RandomSource& random) {
  const std::string kind =
      random.DrawOneOf({"/wal", ".wal", "/groups", "/checkpoint", "/state-", ".seg", "/identity",
                        "/inventory", "/membership", "/init_ballot"});
  const std::vector<std::string> paths = disk.ListFiles(kind);
  return paths.empty() || random.DrawBoolean(0.7) ? kind : paths[random.DrawIndex(paths.size())];
}

}  // namespace

std::vector<FaultInjector::FaultKind> FaultInjector::ListFaultKinds() {
  return {
      {"crash", &FaultInjector::CrashProcess},
      {"shutdown", &FaultInjector::ShutDownProcess},
      {"power_loss", &FaultInjector::CutPower},
      {"power_loss_at_file_operation", &FaultInjector::CutPowerAtFileOperation},
      {"total_power_loss", &FaultInjector::CutAllPower},
      {"pause", &FaultInjector::PauseProcess},
      {"isolation", &FaultInjector::IsolateNode},
      {"partition", &FaultInjector::PartitionMachines},
      {"one_way_cuts", &FaultInjector::CutOneWayLinks},
      {"degraded_network", &FaultInjector::DegradeNetwork},
      {"clock_jump", &FaultInjector::JumpClock},
      {"slow_disk", &FaultInjector::SlowDisk},
      {"hung_disk", &FaultInjector::HangDisk},
      {"full_disk", &FaultInjector::FillDisk},
      {"failed_sync", &FaultInjector::FailSync},
      {"file_errors", &FaultInjector::FailFileOperations},
      {"absent_files", &FaultInjector::HideFiles},
      {"overload", &FaultInjector::OverloadCluster},
      {"setting_change", &FaultInjector::ChangeSetting},
      {"index_page_split", &FaultInjector::SplitIndexPage},
      {.name = "join", .inject = &FaultInjector::AddNode, .changes_members = true},
      {.name = "drain", .inject = &FaultInjector::DrainNode, .changes_members = true},
      {.name = "remove_dead", .inject = &FaultInjector::RemoveDeadNodes, .changes_members = true},
      {"old_disk", &FaultInjector::RollBackDisk, true},
      {"corrupt_disk", &FaultInjector::CorruptDisk, true},
      {"corrupt_segment_during_outages", &FaultInjector::CorruptSegmentDuringOutages, true},
      {"corrupt_segments_of_all_nodes", &FaultInjector::CorruptSegmentsOfAllNodes, true},
      {"empty_disk", &FaultInjector::WipeDisk, true},
      {"lost_machine", &FaultInjector::DestroyMachine, true}};
}

void FaultInjector::CrashProcess(std::size_t node_index) { cluster_.machine(node_index).Crash(); }

void FaultInjector::ShutDownProcess(std::size_t node_index) {
  if (Node* node = cluster_.node(node_index)) {
    node->context().runtime.Post([this, node, node_index] {
      // Not guarded: a node that has prepared its shutdown must not keep running.
      node->controller().PrepareShutdown([this, node_index] {
        CrashProcess(node_index);
        cluster_.world().ScheduleAction(
            100ms, [this, node_index] { std::ignore = cluster_.StartNode(node_index); });
      });
    });
  }
}

void FaultInjector::CutPower(std::size_t node_index) { cluster_.machine(node_index).CutPower(); }

void FaultInjector::CutPowerAtFileOperation(std::size_t node_index) {
  cluster_.machine(node_index).CutPowerAtFileOperation(1 + random_.DrawIndex(60));
}

void FaultInjector::CutAllPower(std::size_t /*node_index*/) {
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) CutPower(index);
}

void FaultInjector::PauseProcess(std::size_t node_index) {
  SimulatedMachine& machine = cluster_.machine(node_index);
  machine.Pause();
  if (random_.DrawBoolean(0.3)) node_index % 2 == 0 ? machine.FreezeClocks() : machine.Suspend();
  ScheduleUndo([&machine] {
    machine.UnfreezeClocks();
    machine.Resume();
  });
}

void FaultInjector::CutNodeLinks(std::size_t node_index) {
  SimulatedNetwork& network = cluster_.world().network();
  const LinkCutMode mode = DrawCutMode();
  // Clients still reach the node, so it has the chance to give them stale answers.
  for (std::size_t other = 0; other < cluster_.node_count(); ++other) {
    if (other != node_index)
      network.CutLink(cluster_.machine(node_index), cluster_.machine(other), mode);
  }
}

void FaultInjector::IsolateNode(std::size_t node_index) {
  CutNodeLinks(node_index);
  ScheduleUndo([this] { cluster_.world().network().HealAllLinks(); });
}

void FaultInjector::DisconnectMachine(std::size_t node_index) {
  SimulatedNetwork& network = cluster_.world().network();
  network.IsolateMachine(cluster_.machine(node_index));
  ScheduleUndo([&network] { network.HealAllLinks(); });
}

void FaultInjector::PartitionMachines(std::size_t /*node_index*/) {
  SimulatedWorld& world = cluster_.world();
  std::array<std::vector<SimulatedMachine*>, 2> sides;
  for (std::size_t index = 0; index < world.machine_count(); ++index) {
    sides[random_.DrawIndex(sides.size())].push_back(&world.machine(index));
  }
  const LinkCutMode mode = DrawCutMode();
  for (const SimulatedMachine* first : sides[0]) {
    for (const SimulatedMachine* second : sides[1]) world.network().CutLink(*first, *second, mode);
  }
  ScheduleUndo([&world] { world.network().HealAllLinks(); });
}

void FaultInjector::CutOneWayLinks(std::size_t node_index) {
  SimulatedWorld& world = cluster_.world();
  for (std::size_t index = 0; index < world.machine_count(); ++index) {
    SimulatedMachine* from = &cluster_.machine(node_index);
    SimulatedMachine* to = &world.machine(index);
    if (random_.DrawBoolean()) std::swap(from, to);
    if (from != to && random_.DrawBoolean(0.7))
      world.network().CutOneWayLink(*from, *to, DrawCutMode());
  }
  ScheduleUndo([&world] { world.network().HealAllLinks(); });
}

void FaultInjector::DegradeNetwork(std::size_t /*node_index*/) {
  SimulatedNetwork& network = cluster_.world().network();
  const auto draw_probability = [this] { return random_.DrawOneOf({0.0, 0.01, 0.15}); };
  network.SetConditions({.max_latency = random_.DrawDuration(200us, 50ms),
                         .drop_probability = draw_probability(),
                         .duplicate_probability = draw_probability(),
                         .delay_probability = draw_probability(),
                         .max_extra_delay = random_.DrawDuration(1ms, 5s)});
  network.SetFrameFilter([this, probability = draw_probability() / 5](auto&&...) {
    return FrameFault{.reset_connection = random_.DrawBoolean(probability)};
  });
  if (random_.DrawBoolean(0.3)) return;  // The conditions last until the next change.
  ScheduleUndo([&network] {
    network.SetConditions({});
    network.SetFrameFilter(nullptr);
  });
}

void FaultInjector::JumpClock(std::size_t node_index) {
  SimulatedMachine& machine = cluster_.machine(node_index);
  Duration offset = random_.DrawDuration(100ms, 24h);
  if (random_.DrawBoolean(0.3)) {
    machine.JumpClocksForward(offset);
  } else {
    offset *= random_.DrawOneOf({-1, 1});
    machine.JumpWallClock(offset);
  }
  // If the faults end first, the clock stays wrong throughout the liveness phase.
  ScheduleUndo([&machine, offset] { machine.JumpWallClock(-offset); });
}

void FaultInjector::SlowDisk(std::size_t node_index) {
  SimulatedDisk& disk = cluster_.machine(node_index).disk();
  disk.SetLatency(1ms, random_.DrawDuration(10ms, 800ms));
  ScheduleUndo([&disk] { disk.ClearFaults(); });
}

void FaultInjector::HangDisk(std::size_t node_index) {
  cluster_.machine(node_index).disk().SetHung(true);
  ScheduleUndo([this, node_index] { cluster_.machine(node_index).disk().SetHung(false); });
}

void FaultInjector::FillDisk(std::size_t node_index) {
  cluster_.machine(node_index).disk().SetFull(true);
  ScheduleUndo([this, node_index] { cluster_.machine(node_index).disk().SetFull(false); });
}

void FaultInjector::FailSync(std::size_t node_index) {
  cluster_.machine(node_index).disk().FailNextSync();
  nodes_with_file_faults_.insert(node_index);
}

void FaultInjector::FailFileOperations(std::size_t node_index) {
  FileErrorRule rule{.probability = random_.DrawOneOf({0.02, 0.3, 1.0})};
  if (random_.DrawBoolean(0.7)) {
    rule.path_substring = DrawPathSubstring(cluster_.machine(node_index).disk(), random_);
  }
  if (random_.DrawBoolean(0.7)) {
    const auto any_operation = static_cast<FileOperation>(random_.DrawIndex(kFileOperationCount));
    rule.operation = random_.DrawOneOf({FileOperation::kOpen, FileOperation::kRead, any_operation});
  }
  spdlog::warn("FAULT fails operations on '{}'", rule.path_substring);
  InjectFileFault(
      node_index, [&](SimulatedDisk& disk) { disk.InjectErrors(rule); },
      [](SimulatedDisk& disk) { disk.ClearErrors(); });
}

void FaultInjector::HideFiles(std::size_t node_index) {
  const std::string substring = DrawPathSubstring(cluster_.machine(node_index).disk(), random_);
  const bool damages_inventory = random_.DrawBoolean(0.4);
  spdlog::warn("FAULT hides '{}', damages_inventory={}", substring, damages_inventory);
  const auto hide_files = [&](SimulatedDisk& disk) {
    disk.RestoreHiddenFiles();  // Several kinds together could add up to an empty disk.
    disk.Remove("/data/rebuild-inventory");
    if (damages_inventory) disk.FlipRandomBit("/inventory");
    disk.HideFiles(substring);
  };
  InjectFileFault(node_index, hide_files, RestoreFilesAndConfirm);
}

void FaultInjector::InjectFileFault(std::size_t node_index,
                                    absl::FunctionRef<void(SimulatedDisk&)> inject,
                                    void (*undo)(SimulatedDisk&)) {
  const bool affects_all_nodes = random_.DrawBoolean(0.4);
  const bool restarts = random_.DrawBoolean(0.6);
  const bool reboots = random_.DrawBoolean();
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (index != node_index && !affects_all_nodes) continue;
    SimulatedDisk& disk = cluster_.machine(index).disk();
    if (restarts) reboots ? CutPower(index) : CrashProcess(index);
    inject(disk);
    nodes_with_file_faults_.insert(index);
    ScheduleUndo([&disk, undo] { undo(disk); });
    if (!restarts) continue;
    cluster_.world().ScheduleAction(
        1ms, guard_.Wrap([this, index] { std::ignore = cluster_.StartNode(index); }));
  }
}

void FaultInjector::OverloadCluster(std::size_t /*node_index*/) {
  if (overload_count_++ >= kMaxOverloadCount) return;
  if (random_.DrawBoolean()) {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) SlowDisk(index);
  }
  workload_.IssueOverload();
}

// A larger capacity makes buckets merge, and then index pages.
void FaultInjector::ChangeSetting(std::size_t node_index) {
  const Node* node = cluster_.node(node_index);
  if (node == nullptr) return;
  const auto setting =
      random_.DrawOneOf<std::pair<const char*, const char*>>({{"bucket-capacity", "8KiB"},
                                                              {"bucket-capacity", "32MiB"},
                                                              {"placement", "scatter"},
                                                              {"placement", "balanced"},
                                                              {"addressing", "index"},
                                                              {"addressing", "image"}});
  spdlog::warn("OPERATOR sets {} to {}", setting.first, setting.second);
  node->context().runtime.Post([node, setting] {
    PublishSetting(node->context().membership, setting.first, setting.second);
  });
}

// The new page starts empty, and is usually merged again.
void FaultInjector::SplitIndexPage(std::size_t node_index) {
  const Node* node = cluster_.node(node_index);
  if (node == nullptr) return;
  node->context().runtime.Post([node, bound = workload_.keys().DrawUsedKey()] {
    node->context().membership.PublishPageBound(bound, /*present=*/true);
  });
}

void FaultInjector::AddNode(std::size_t /*node_index*/) {
  if (cluster_.node_count() < kMaxGrownNodeCount) RestartOnExit(cluster_.AddNode());
}

void FaultInjector::DrainNode(std::size_t node_index) {
  const Node* node = cluster_.node(random_.DrawIndex(cluster_.node_count()));
  if (node == nullptr || cluster_.node_count() - departed_nodes_.size() <= kMinActiveNodeCount)
    return;
  departed_nodes_.insert(node_index);
  PublishNodeMode(*node, cluster_.node_id(node_index), NodeMode::kDraining);
}

// Only the damaged node can have an old disk, so accepting a loss must not cause one.
void FaultInjector::RemoveDeadNodes(std::size_t node_index) {
  const Node* node = cluster_.node(node_index);
  if (node == nullptr) return;
  for (const NodeId lost : lost_nodes_) {
    StartRemoval(*node, {lost}, /*accept_data_loss=*/random_.DrawBoolean());
  }
}

void FaultInjector::ConfirmDisksAfterReboots(std::size_t node_index) {
  if (random_.DrawBoolean()) IsolateNode(node_index);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (index != node_index && random_.DrawBoolean(0.7)) CutPower(index);
  }
  ScheduleUndo([this] {
    const Node* node = cluster_.node(random_.DrawIndex(cluster_.node_count()));
    if (node != nullptr) StartDiskConfirmation(*node);
  });
}

// Copies the disk now and restores the copy later.
void FaultInjector::RollBackDisk(std::size_t node_index) {
  const std::size_t damaged_index = SelectDamagedNode(node_index);
  if (!old_disk_image_) old_disk_image_ = cluster_.machine(damaged_index).disk().CopyImage();
  // Unless another member misses the same writes, the rollback cannot do harm.
  if (random_.DrawBoolean()) IsolateNode(random_.DrawIndex(cluster_.node_count()));
  ScheduleUndo([this] {
    if (!RestoreOldDisk() || random_.DrawBoolean()) return;
    cluster_.world().network().HealAllLinks();
    IsolateNode(random_.DrawIndex(cluster_.node_count()));
  });
}

bool FaultInjector::RestoreOldDisk() {
  if (!old_disk_image_) return false;
  SimulatedMachine& machine = cluster_.machine(*damaged_node_);
  random_.DrawBoolean() ? machine.Crash() : machine.CutPower();
  machine.disk().RestoreImage(*std::exchange(old_disk_image_, {}));
  if (old_witness_) machine.disk().RestoreMappedFiles(*std::exchange(old_witness_, {}));
  last_data_loss_time_ = cluster_.world().Now();
  return true;
}

// The node stops, and a copy of its directory runs without its witness. Later the original returns.
void FaultInjector::RunCopiedDirectory(std::size_t node_index) {
  const auto is_finalized = [](const Node* node) {
    return node->context().membership.version_gate().IsEnabled(ClusterVersion::kRelease07);
  };
  if (old_disk_image_ || cluster_.HasStoppedNode() ||
      !std::ranges::all_of(cluster_.ListRunningNodes(), is_finalized)) {
    return;
  }
  const std::size_t damaged_index = SelectDamagedNode(node_index);
  SimulatedMachine& machine = cluster_.machine(damaged_index);
  machine.Crash();
  old_disk_image_ = machine.disk().CopyImage();
  old_witness_ = machine.disk().TakeMappedFiles();
  std::ignore = cluster_.StartNode(damaged_index);
  // The copy needs every member to become verified, and can do harm only afterwards.
  cluster_.world().ScheduleAction(random_.DrawDuration(10ms, 3s),
                                  guard_.Wrap([this] { ReturnOriginalDirectory(); }));
}

// One peer misses the copy's writes. When the original returns, the other peer is cut off.
void FaultInjector::ReturnOriginalDirectory() {
  if (!old_witness_) return;
  std::vector<std::size_t> peers = cluster_.FindReplicaNodes(workload_.keys().DrawUsedKey());
  if (std::erase(peers, *damaged_node_) == 0 || peers.size() != 2) {
    return RollBackDisk(*damaged_node_);
  }
  CutNodeLinks(peers.back());
  ScheduleUndo([this, current_index = peers.front()] {
    cluster_.world().network().HealAllLinks();
    if (!RestoreOldDisk()) return;
    IsolateNode(current_index);
    std::ignore = cluster_.StartNode(*damaged_node_);
  });
}

void FaultInjector::CorruptDisk(std::size_t node_index) {
  const std::size_t damaged_index = SelectDamagedNode(node_index);
  const std::optional<std::string> path =
      cluster_.machine(damaged_index).disk().FlipRandomBit(random_.DrawOneOf({".wal", "/groups/"}));
  if (!path) return;
  spdlog::warn("FAULT flipped a bit in {}", *path);
  has_corrupted_disk_ = true;
  if (random_.DrawBoolean()) CrashProcess(damaged_index);
}

// One peer falls behind until it needs a snapshot. When it returns, the other peer is down, so only
// the damaged replica can supply one.
void FaultInjector::CorruptSegmentDuringOutages(std::size_t node_index) {
  if (std::exchange(has_overlapping_outages_, true)) return;
  const std::size_t damaged_index = SelectDamagedNode(node_index);
  const std::size_t lagging_index = (damaged_index + 1) % cluster_.node_count();
  const std::size_t intact_index = (damaged_index + 2) % cluster_.node_count();
  SimulatedWorld& world = cluster_.world();
  cluster_.machine(lagging_index).Pause();
  const auto issue_writes = [this, &world] {
    for (int count = 0; count < 4; ++count) {
      world.ScheduleAction(1s + count * 200ms, guard_.Wrap([this] { workload_.IssueOverload(); }));
    }
  };
  issue_writes();
  world.ScheduleAction(2500ms, guard_.Wrap([=, this, &world] {
    if (damaged_node_ == damaged_index) {
      SimulatedDisk& disk = cluster_.machine(damaged_index).disk();
      // A compaction that reads a damaged block closes the replica. The largest file is read last.
      std::map<std::string, std::pair<std::uint64_t, std::string>> largest_files;
      for (const std::string& path : disk.ListFiles(".seg")) {
        const auto file = disk.OpenFile(path, OpenMode::kExisting);
        auto& largest = largest_files[GetParentDirectory(path)];
        if (file) largest = std::max(largest, {(*file)->size(), path});
      }
      for (const auto& [directory, file] : largest_files) {
        if (file.first > 0) has_corrupted_disk_ |= disk.FlipRandomBit(file.second).has_value();
      }
    }
    CrashProcess(lagging_index);
    SimulatedMachine& intact_peer = cluster_.machine(intact_index);
    intact_peer.Pause();
    if (random_.DrawBoolean()) world.ScheduleAction(8s, guard_.Wrap(issue_writes));
    world.ScheduleAction(random_.DrawDuration(12s, 30s),
                         guard_.Wrap([&intact_peer] { intact_peer.Resume(); }));
  }));
}

// No peer can repair another, so each file gets only damage that its parity corrects.
void FaultInjector::CorruptSegmentsOfAllNodes(std::size_t node_index) {
  SelectDamagedNode(node_index);
  has_corrupted_disk_ = true;
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    SimulatedDisk& disk = cluster_.machine(index).disk();
    for (const std::string& path : disk.ListFiles("/state-")) {
      const auto inode = disk.OpenFile(path, OpenMode::kReadOnly).value();
      const std::string bytes = inode->Read(0, inode->size());
      std::string corrected = bytes;
      if (storage::CorrectSegmentBytes(corrected) && corrected == bytes) {
        disk.FlipBit(path, random_.DrawIndex(bytes.size()));
      }
    }
  }
}

void FaultInjector::WipeDisk(std::size_t node_index) {
  const std::size_t damaged_index = SelectDamagedNode(node_index);
  CrashProcess(damaged_index);
  cluster_.machine(damaged_index).disk().Wipe();
  old_disk_image_.reset();
  lost_nodes_.insert(cluster_.node_id(damaged_index));
}

void FaultInjector::DestroyMachine(std::size_t node_index) {
  if (cluster_.node_count() - departed_nodes_.size() <= kMinActiveNodeCount) return;
  const std::size_t damaged_index = SelectDamagedNode(node_index);
  departed_nodes_.insert(damaged_index);
  lost_nodes_.insert(cluster_.node_id(damaged_index));
  cluster_.DestroyNode(damaged_index);
}

}  // namespace rpstore
