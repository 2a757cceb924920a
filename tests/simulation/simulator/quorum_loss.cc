// The loss of two machines of one group, and the operator's steps after it.
#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "simulation/simulator/fault_injector.h"
#include "simulation/simulator/operator_commands.h"

namespace rpstore {

using namespace std::chrono_literals;

void FaultInjector::StartQuorumLoss() {
  const std::string key = workload_.keys().DrawUsedKey();
  std::vector<std::size_t> members = cluster_.FindReplicaNodes(key);
  // A group that is being founded or changed may have only two copies, and would lose both.
  if (members.size() != 3 || !cluster_.CheckFullyReplicated().ok()) {
    return cluster_.world().ScheduleAction(200ms, guard_.Wrap([this] { StartQuorumLoss(); }));
  }
  for (HeldWriteChecker& checker : held_write_checkers_) checker.StopSampling();
  held_write_checkers_.emplace_back(cluster_, static_cast<int>(quorum_loss_times_.size()));
  std::shuffle(members.begin(), members.end(), random_.engine());
  if (random_.DrawBoolean()) return ReplaceSurvivor(key, members);
  // This member misses some writes. If it is replaced, the new member has the newer log.
  CutNodeLinks(members.back());
  workload_.IssueOverload();
  cluster_.world().ScheduleAction(random_.DrawDuration(100ms, 1s),
                                  guard_.Wrap([=, this] { ReplaceSurvivor(key, members); }));
}

void FaultInjector::ReplaceSurvivor(const std::string& key, std::vector<std::size_t> members) {
  const std::size_t new_member = random_.DrawIndex(cluster_.node_count());
  const Node* node = cluster_.node(new_member);
  BucketGroup* leader = cluster_.FindLeader(key);
  if (node == nullptr || leader == nullptr || absl::c_linear_search(members, new_member) ||
      !leader->replica()
           .ReplaceMember(cluster_.node_id(members.back()), node->context().membership.self().peer)
           .ok()) {
    return IsolateSurvivor(members);
  }
  // The new member is cut off at some step of joining the group.
  members.back() = new_member;
  ScheduleAfterProbe("group.replica_created", random_.DrawDuration(3ms, 300ms),
                     [this, members] { IsolateSurvivor(members); });
}

void FaultInjector::IsolateSurvivor(std::vector<std::size_t> members) {
  const std::size_t survivor_index = members.back();
  spdlog::warn("FAULT quorum_loss, which node{} survives", survivor_index);
  CutNodeLinks(survivor_index);
  members.pop_back();
  cluster_.world().ScheduleAction(random_.DrawDuration(5ms, 900ms), guard_.Wrap([=, this] {
    held_write_checkers_.back().RecordQuorumLoss();
    DestroyQuorum(members);
    ScheduleUndo([this] { cluster_.world().network().HealAllLinks(); });
    ScheduleRecoveryStep(survivor_index, random_.DrawOneOf({1, 3, 8}));
    if (quorum_loss_times_.size() > 1 || random_.DrawBoolean(0.6)) return;
    if (random_.DrawBoolean()) return StartQuorumLoss();
    // The survivor is lost too, while it rebuilds the first replica.
    ScheduleAfterProbe("recovery.buckets_withheld", 0s, [=, this] {
      ScheduleAfterProbe("group.checkpoint_replaced", random_.DrawDuration(1us, 20ms), [=, this] {
        held_write_checkers_.clear();
        may_have_lost_group_ = true;
        DestroyQuorum({survivor_index});
      });
    });
  }));
}

void FaultInjector::DestroyQuorum(const std::vector<std::size_t>& node_indexes) {
  quorum_loss_times_.push_back(cluster_.world().Now());
  workload_.keys().ReplaceKeys();
  for (const std::size_t index : node_indexes) {
    spdlog::warn("FAULT destroys node{}", index);
    departed_nodes_.insert(index);
    lost_nodes_.insert(cluster_.node_id(index));
    cluster_.DestroyNode(index);
  }
  for (std::size_t count = node_indexes.size(); count > 0; --count)
    RestartOnExit(cluster_.AddNode());
}

void FaultInjector::ScheduleRecoveryStep(std::size_t survivor_index, int remaining_step_count) {
  if (remaining_step_count == 0) return;
  cluster_.world().ScheduleAction(random_.DrawDuration(20ms, 2s), guard_.Wrap([=, this] {
    RunRecoveryStep(survivor_index);
    ScheduleRecoveryStep(survivor_index, remaining_step_count - 1);
  }));
}

void FaultInjector::RunRecoveryStep(std::size_t survivor_index) {
  enum class Step : std::uint8_t { kRemove, kRepair, kRestartAll, kRestartSurvivor, kCloseState };
  const Step step =
      random_.DrawOneOf({Step::kRemove, Step::kRemove, Step::kRemove, Step::kRemove, Step::kRepair,
                         Step::kRestartAll, Step::kRestartSurvivor, Step::kCloseState});
  const std::size_t node_index = random_.DrawIndex(cluster_.node_count());
  const Node* node = cluster_.node(node_index);
  switch (step) {
    case Step::kRestartAll:
      spdlog::warn("FAULT crashes all nodes");
      for (std::size_t index = 0; index < cluster_.node_count(); ++index) CrashProcess(index);
      return;
    case Step::kRestartSurvivor:
      spdlog::warn("FAULT crash node{}", survivor_index);
      return CrashProcess(survivor_index);
    case Step::kCloseState:
      spdlog::warn("FAULT fails operations on the state of node{}", survivor_index);
      return InjectFileFault(
          survivor_index,
          [](SimulatedDisk& disk) { disk.InjectErrors({.path_substring = "/state-"}); },
          [](SimulatedDisk& disk) { disk.ClearErrors(); });
    case Step::kRemove:
    case Step::kRepair:
      if (node == nullptr) return ScheduleRecoveryStep(survivor_index, 1);
      spdlog::warn("OPERATOR runs {} on node{}", step == Step::kRepair ? "repair" : "node-remove",
                   node_index);
      has_started_repair_ |= step == Step::kRepair;
      step == Step::kRepair ? StartRepair(*node)
                            : StartRemoval(*node, lost_nodes_, /*accept_data_loss=*/true);
      if (random_.DrawBoolean(0.7)) return;
      ScheduleFault({"pause", &FaultInjector::PauseProcess}, node_index,
                    random_.DrawDuration(100us, 3s));
  }
}

Status FaultInjector::CheckHeldWrites(const ScanResult& records, const ExpiryTracker& expiry,
                                      bool has_recreated_ranges) const {
  has_recreated_ranges |= has_started_repair_;
  for (std::size_t index = 0; index < held_write_checkers_.size(); ++index) {
    // A later loss may have left any range without a copy.
    if (has_recreated_ranges && index + 1 < quorum_loss_times_.size()) continue;
    RP_RETURN_IF_ERROR(held_write_checkers_[index].CheckRecords(records, expiry));
  }
  return Status::Ok();
}

}  // namespace rpstore
