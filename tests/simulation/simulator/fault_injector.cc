// When faults start and end.
#include "simulation/simulator/fault_injector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>

namespace rpstore {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(SimCluster& cluster, RandomWorkload& workload, std::uint64_t seed,
                             SimulatorProfile profile)
    : cluster_(cluster),
      workload_(workload),
      profile_(profile),
      random_(seed),
      mean_gap_(random_.DrawDuration(150ms, 3s)),
      max_fault_duration_(random_.DrawOneOf({500ms, 2000ms, 8000ms})),
      probe_fault_probability_(random_.DrawOneOf({0.0, 0.03, 0.15})),
      loses_quorum_(random_.DrawBoolean(profile == SimulatorProfile::kDataLoss ? 0.3 : 0.1)) {
  // The statement of `node confirm-disks` is then true at any time.
  const bool keeps_data = profile == SimulatorProfile::kSitePowerLoss;
  if (profile == SimulatorProfile::kOneFailure || profile == SimulatorProfile::kHotGroup ||
      keeps_data) {
    loses_quorum_ = false;
  }
  loses_quorum_ |= profile == SimulatorProfile::kQuorumLoss;
  // A few kinds at a high rate reach deeper states than all kinds at a low rate (swarm testing).
  const double enabled_fraction = random_.DrawOneOf({0.1, 0.25, 0.5, 1.0}) *
                                  (profile == SimulatorProfile::kQuorumLoss ? 0.2 : 1);
  for (const FaultKind& kind : ListFaultKinds()) {
    if (kind.loses_data && (loses_quorum_ || keeps_data)) continue;
    const bool is_preferred =
        profile == SimulatorProfile::kDataLoss && (kind.loses_data || kind.changes_members);
    if (random_.DrawBoolean(is_preferred ? 0.7 : enabled_fraction)) enabled_kinds_.push_back(kind);
  }
  if (keeps_data) {
    enabled_kinds_.insert(enabled_kinds_.end(), 1 + enabled_kinds_.size() / 3,
                          {"confirm_disks", &FaultInjector::ConfirmDisksAfterReboots});
  }
  // A variant of that kind, so it needs no draw of its own.
  if (std::ranges::count(enabled_kinds_, "old_disk", &FaultKind::name) > 0) {
    enabled_kinds_.push_back({"copied_directory", &FaultInjector::RunCopiedDirectory, true});
  }
}

void FaultInjector::Start() {
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) RestartOnExit(index);
  cluster_.world().SetProbeHook(guard_.Wrap(
      [this](SimulatedMachine& machine, std::string_view name) { OnProbe(machine, name); }));
  if (profile_ == SimulatorProfile::kOneFailure) return ScheduleOneFailure();
  if (!enabled_kinds_.empty()) ScheduleNextFault();
  if (!loses_quorum_) return;
  cluster_.world().ScheduleAction(random_.DrawDuration(100ms, 5s),
                                  guard_.Wrap([this] { StartQuorumLoss(); }));
}

Status FaultInjector::Stop() {
  spdlog::warn("FAULTS END");
  guard_.CancelAll();
  cluster_.world().network().SetFrameFilter(nullptr);
  for (const std::size_t index : nodes_with_file_faults_) {
    RestoreFilesAndConfirm(cluster_.machine(index).disk());
  }
  Status status = cluster_.HealAll();
  while (!status.ok() && DeclareLostFile()) status = cluster_.HealAll();
  // A node exits when it sees the result of a failed file operation, which may be after this.
  cluster_.world().ScheduleAction(1s, [this] {
    for (const std::size_t index : nodes_with_file_faults_) std::ignore = cluster_.StartNode(index);
    while (DeclareLostFile()) std::ignore = cluster_.StartNode(*damaged_node_);
  });
  // An old disk may be from before the node's first start.
  lost_nodes_.insert(cluster_.former_node_ids().begin(), cluster_.former_node_ids().end());
  return status;
}

// A node that rebuilds its inventory cannot tell an old or corrupt disk from a file that was moved
// away. Any other node has all its files, so its refusal to start fails the seed.
bool FaultInjector::DeclareLostFile() {
  if (!damaged_node_ || !nodes_with_file_faults_.contains(*damaged_node_)) return false;
  const Status status = cluster_.StartNode(*damaged_node_);
  const std::regex instruction(R"(create the empty file (/data/\S+), and start)");
  const std::string message = status.ToString();
  std::smatch match;
  if (!std::regex_search(message, match, instruction)) return false;
  SimulatedDisk& disk = cluster_.machine(*damaged_node_).disk();
  const std::string path = match[1];
  if (disk.OpenFile(path, OpenMode::kExisting)) return false;
  spdlog::warn("OPERATOR declares {} of node{} lost", path, *damaged_node_);
  const std::string directory = GetParentDirectory(path);
  disk.CreateDirectories(directory);
  return disk.OpenFile(path, OpenMode::kCreateOrTruncate) && disk.SyncDirectory(directory).ok();
}

void FaultInjector::ScheduleNextFault() {
  const Duration gap(random_.DrawIndex(2 * mean_gap_.count()));
  cluster_.world().ScheduleAction(gap, guard_.Wrap([this] {
    const FaultKind& kind = enabled_kinds_[random_.DrawIndex(enabled_kinds_.size())];
    const std::size_t node_index = random_.DrawIndex(cluster_.node_count());
    spdlog::warn("FAULT {} node{}", kind.name, node_index);
    (this->*kind.inject)(node_index);
    ScheduleNextFault();
  }));
}

void FaultInjector::ScheduleOneFailure() {
  cluster_.world().ScheduleAction(random_.DrawDuration(200ms, 2s), guard_.Wrap([this] {
    const auto members = cluster_.FindReplicaNodes(workload_.keys().DrawUsedKey());
    FailOneNode(members.empty() || random_.DrawBoolean() ? random_.DrawIndex(cluster_.node_count())
                                                         : members.front());
  }));
}

void FaultInjector::FailOneNode(std::size_t node_index) {
  if (std::exchange(has_failed_one_node_, true)) return;
  const FaultKind kind =
      random_.DrawOneOf<FaultKind>({{"crash", &FaultInjector::CrashProcess},
                                    {"shutdown", &FaultInjector::ShutDownProcess},
                                    {"power_loss", &FaultInjector::CutPower},
                                    {"pause", &FaultInjector::PauseProcess},
                                    {"isolation", &FaultInjector::IsolateNode},
                                    {"disconnection", &FaultInjector::DisconnectMachine},
                                    {"one_way_cuts", &FaultInjector::CutOneWayLinks},
                                    {"hung_disk", &FaultInjector::HangDisk},
                                    {"failed_sync", &FaultInjector::FailSync},
                                    {"empty_disk", &FaultInjector::WipeDisk},
                                    {"lost_machine", &FaultInjector::DestroyMachine}});
  ScheduleFault(kind, node_index, 0s);
}

void FaultInjector::ScheduleFault(FaultKind kind, std::size_t node_index, Duration delay) {
  cluster_.world().ScheduleAction(delay, guard_.Wrap([this, kind, node_index] {
    spdlog::warn("FAULT {} node{}", kind.name, node_index);
    (this->*kind.inject)(node_index);
  }));
}

void FaultInjector::OnProbe(SimulatedMachine& machine, std::string_view name) {
  spdlog::trace("probe {}", name);
  if (name == awaited_probe_) {
    awaited_probe_ = {};
    on_awaited_probe_();
  }
  // The probability falls with each hit, so rare steps get as many faults as frequent ones.
  const auto hit_count = static_cast<double>(cluster_.world().GetProbeCount(name));
  if (!random_.DrawBoolean(probe_fault_probability_ / (hit_count + 1))) return;
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (&cluster_.machine(index) != &machine) continue;
    if (profile_ == SimulatorProfile::kOneFailure) return FailOneNode(index);
    if (profile_ == SimulatorProfile::kDataLoss && !loses_quorum_ && random_.DrawBoolean(0.4)) {
      // The delay lets some of the step's messages leave the node.
      const Duration delay = random_.DrawDuration(10us, 50ms);
      return ScheduleFault(
          random_.DrawOneOf<FaultKind>({{"empty_disk", &FaultInjector::WipeDisk},
                                        {"old_disk", &FaultInjector::RollBackDisk},
                                        {"lost_machine", &FaultInjector::DestroyMachine}}),
          index, delay);
    }
    const FaultKind kind =
        random_.DrawOneOf<FaultKind>({{"crash", &FaultInjector::CrashProcess},
                                      {"power_loss", &FaultInjector::CutPower},
                                      {"pause", &FaultInjector::PauseProcess},
                                      {"isolation", &FaultInjector::IsolateNode}});
    spdlog::warn("FAULT {} node{} at probe {}", kind.name, index, name);
    (this->*kind.inject)(index);
  }
}

void FaultInjector::ScheduleAfterProbe(std::string_view name, Duration delay, Task task) {
  awaited_probe_ = name;
  on_awaited_probe_ = [this, delay, task = std::move(task)]() mutable {
    cluster_.world().ScheduleAction(delay, guard_.Wrap(std::move(task)));
  };
}

void FaultInjector::ScheduleUndo(Task undo) {
  // A failure that ends before the clients' timeout would hide a missing failover.
  const Duration delay = profile_ == SimulatorProfile::kOneFailure
                             ? random_.DrawDuration(1s, 100s)
                             : random_.DrawDuration(20ms, max_fault_duration_);
  spdlog::info("FAULT lasts {} ms", delay / 1ms);
  cluster_.world().ScheduleAction(delay, guard_.Wrap(std::move(undo)));
}

void FaultInjector::RestartOnExit(std::size_t node_index) {
  cluster_.machine(node_index).SetExitHandler(guard_.Wrap([this, node_index](const Status& reason) {
    spdlog::warn("node{} exited: {}", node_index, reason.ToString());
    // A failed start is another exit, so it is retried. In Stop it fails the seed.
    ScheduleUndo([this, node_index] { std::ignore = cluster_.StartNode(node_index); });
  }));
}

LinkCutMode FaultInjector::DrawCutMode() {
  return random_.DrawOneOf({LinkCutMode::kDrop, LinkCutMode::kHold});
}

std::size_t FaultInjector::SelectDamagedNode(std::size_t node_index) {
  // The leaders need a moment to notice a loss before their view of the members means anything.
  const bool is_repaired = !has_corrupted_disk_ && !old_disk_image_ &&
                           cluster_.world().Now() - last_data_loss_time_ > 2s &&
                           !cluster_.HasStoppedNode() && cluster_.CheckFullyReplicated().ok();
  if (!damaged_node_ || is_repaired) damaged_node_ = node_index;
  last_data_loss_time_ = cluster_.world().Now();
  spdlog::warn("FAULT damages node{}", *damaged_node_);
  return *damaged_node_;
}

}  // namespace rpstore
