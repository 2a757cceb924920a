#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/held_write_checker.h"
#include "simulation/simulator/random_workload.h"

namespace rpstore {

// Injects a random subset of the fault kinds, within the fault model: any number of transient
// faults, but loss of durable data (an empty, old or corrupt disk, or a lost machine) on only one
// node, the damaged node, until the cluster has repaired it. Some seeds instead go beyond the model
// once or twice, and lose two machines of one group.
class FaultInjector {
 public:
  FaultInjector(SimCluster& cluster, RandomWorkload& workload, std::uint64_t seed,
                SimulatorProfile profile);

  void Start();
  // Ends all transient faults and starts every node whose machine was not destroyed.
  Status Stop();
  // The ids that will never return, which an operator would declare dead.
  const std::set<NodeId>& lost_nodes() const { return lost_nodes_; }
  // When a group lost its quorum for good, at most twice.
  const std::vector<TimePoint>& quorum_loss_times() const { return quorum_loss_times_; }
  // Whether three machines were lost before the groups had rebuilt their replicas.
  bool may_have_lost_group() const { return may_have_lost_group_; }
  // See HeldWriteChecker::CheckRecords. `has_recreated_ranges` refers to the final `repair`.
  Status CheckHeldWrites(const ScanResult& records, const ExpiryTracker& expiry,
                         bool has_recreated_ranges) const;

 private:
  struct FaultKind {
    std::string_view name;
    void (FaultInjector::*inject)(std::size_t node_index);
    bool loses_data = false;
    bool changes_members = false;
  };

  // Creates the empty file that the damaged node requires to start. Returns false if there is none.
  bool DeclareLostFile();
  void ScheduleNextFault();
  // Does nothing after its first call.
  void FailOneNode(std::size_t node_index);
  void ScheduleOneFailure();
  void ScheduleFault(FaultKind kind, std::size_t node_index, Duration delay);
  void OnProbe(SimulatedMachine& machine, std::string_view name);
  // Runs `task` once, `delay` after the next hit of the probe `name`.
  void ScheduleAfterProbe(std::string_view name, Duration delay, Task task);
  // Runs `undo` after a random delay, unless Stop comes first.
  void ScheduleUndo(Task undo);
  void RestartOnExit(std::size_t node_index);
  LinkCutMode DrawCutMode();
  // Makes `node_index` the damaged node if the previous one is repaired. Returns the damaged node.
  std::size_t SelectDamagedNode(std::size_t node_index);

  // fault_kinds.cc
  static std::vector<FaultKind> ListFaultKinds();
  void CrashProcess(std::size_t node_index);
  void ShutDownProcess(std::size_t node_index);
  void CutPower(std::size_t node_index);
  void CutPowerAtFileOperation(std::size_t node_index);
  void CutAllPower(std::size_t node_index);
  void PauseProcess(std::size_t node_index);
  // Cuts the links to the other nodes, and schedules no undo.
  void CutNodeLinks(std::size_t node_index);
  void IsolateNode(std::size_t node_index);
  void DisconnectMachine(std::size_t node_index);
  void PartitionMachines(std::size_t node_index);
  void CutOneWayLinks(std::size_t node_index);
  void DegradeNetwork(std::size_t node_index);
  void JumpClock(std::size_t node_index);
  void SlowDisk(std::size_t node_index);
  void HangDisk(std::size_t node_index);
  void FillDisk(std::size_t node_index);
  void FailSync(std::size_t node_index);
  void FailFileOperations(std::size_t node_index);
  void HideFiles(std::size_t node_index);
  // Applies a temporary fault to the disk of `node_index` or to all disks, often across a restart.
  void InjectFileFault(std::size_t node_index, absl::FunctionRef<void(SimulatedDisk&)> inject,
                       void (*undo)(SimulatedDisk&));
  void OverloadCluster(std::size_t node_index);
  void ChangeSetting(std::size_t node_index);
  void SplitIndexPage(std::size_t node_index);
  void AddNode(std::size_t node_index);
  void DrainNode(std::size_t node_index);
  void RemoveDeadNodes(std::size_t node_index);
  // Reboots most nodes while one is cut off, and runs the command.
  void ConfirmDisksAfterReboots(std::size_t node_index);
  void RollBackDisk(std::size_t node_index);
  // Stops the damaged node and restores old_disk_image_. Returns false if there is none.
  bool RestoreOldDisk();
  void RunCopiedDirectory(std::size_t node_index);
  void ReturnOriginalDirectory();
  void CorruptDisk(std::size_t node_index);
  void CorruptSegmentDuringOutages(std::size_t node_index);
  void CorruptSegmentsOfAllNodes(std::size_t node_index);
  void WipeDisk(std::size_t node_index);
  void DestroyMachine(std::size_t node_index);

  // quorum_loss.cc
  // Cuts one replica of a group off, and a moment later destroys the machines of the other two.
  void StartQuorumLoss();
  // Starts to replace the last of `members`, the voters of the group of `key`, if possible.
  void ReplaceSurvivor(const std::string& key, std::vector<std::size_t> members);
  // Isolates the last of `members`, and then destroys the others.
  void IsolateSurvivor(std::vector<std::size_t> members);
  void DestroyQuorum(const std::vector<std::size_t>& node_indexes);
  // Runs the runbook's commands, with faults between them.
  void ScheduleRecoveryStep(std::size_t survivor_index, int remaining_step_count);
  void RunRecoveryStep(std::size_t survivor_index);

  SimCluster& cluster_;
  RandomWorkload& workload_;
  const SimulatorProfile profile_;
  RandomSource random_;
  std::vector<FaultKind> enabled_kinds_;
  Duration mean_gap_;
  Duration max_fault_duration_;
  double probe_fault_probability_;
  bool loses_quorum_;
  std::vector<TimePoint> quorum_loss_times_;
  std::deque<HeldWriteChecker> held_write_checkers_;
  bool may_have_lost_group_ = false;
  bool has_started_repair_ = false;
  std::string_view awaited_probe_;
  Task on_awaited_probe_;
  int overload_count_ = 0;
  bool has_overlapping_outages_ = false;
  bool has_failed_one_node_ = false;

  std::optional<std::size_t> damaged_node_;
  std::optional<DiskImage> old_disk_image_;
  std::optional<MappedImage> old_witness_;  // It returns with old_disk_image_.
  TimePoint last_data_loss_time_;
  // A flipped bit may stay undetected, so the damaged node never changes after one.
  bool has_corrupted_disk_ = false;
  std::set<NodeId> lost_nodes_;
  // Nodes that are draining or destroyed.
  std::set<std::size_t> departed_nodes_;
  std::set<std::size_t> nodes_with_file_faults_;
  CallbackGuard guard_;
};

}  // namespace rpstore
