// Random faults and membership changes against one group. RPSTORE_GROUP_SEEDS="FIRST COUNT" selects
// the seeds.
#include <absl/algorithm/container.h>

#include <cstdlib>
#include <sstream>

#include "base/error.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

class RandomizedRun : public ToyCluster {
 public:
  using ToyCluster::ToyCluster;

  void Execute() {
    ASSERT_TRUE(FoundGroup().ok());
    if (DrawBelow(2) == 0) {
      world.network().SetConditions({.drop_probability = 0.02,
                                     .duplicate_probability = 0.02,
                                     .delay_probability = 0.05,
                                     .max_extra_delay = DrawBelow(2) == 0 ? 50ms : 2000ms});
    }
    for (int step = 0; step < 1500 && !testing::Test::HasFailure(); ++step) {
      if (DrawBelow(12) == 0) InjectFault(DrawNode());
      if (DrawBelow(12) == 0) ChangeMembers();
      if (DrawBelow(60) == 0) HealFaults();
      IssueOperations();
      world.RunFor(DrawBelow(2) == 0 ? DrawBelow(2000) * 1us : DrawBelow(80'000) * 1us);
    }
    world.network().SetConditions({});
    HealFaults();
    world.RunFor(10s);
    ASSERT_TRUE(WaitUntilConverged()) << DescribeReplicas();
    ASSERT_TRUE(Write("final", "value"));
    for (const auto& [key, value] : observed_values_) {
      EXPECT_GE(WaitForLeader().GetLocalValue(key), value);
    }
  }

 private:
  int DrawBelow(int limit) { return static_cast<int>(world.random()() % limit); }
  ToyNode& DrawNode() { return nodes[DrawBelow(nodes.size())]; }

  // Values increase in log order, so a read must return at least the last value that was observed.
  void IssueOperations() {
    const std::string key = DrawBelow(4) == 0 ? "suspend" : std::to_string(DrawBelow(3));
    const auto observe = [this, key](const std::string& value) {
      observed_values_[key] = std::max(observed_values_[key], value);
    };
    for (ToyNode& node : nodes) {
      if (node.state == nullptr) continue;
      node.state->Read(key, 1s, [observe, minimum = observed_values_[key]](auto value) {
        if (!value) return;
        EXPECT_GE(*value, minimum) << "stale read";
        observe(*value);
      });
      if (!node.FindReplica()->IsLeader()) continue;
      const std::string value = fmt::format(
          "{:06}.{:06}{:900}", ToInteger(node.FindReplica()->GetRoute().term), ++write_count_, "");
      node.state->Write(key, value, [observe, value](const Status& status) {
        if (status.ok()) observe(value);
      });
    }
  }

  void ChangeMembers() {
    if (FindLeader() == nullptr) return;
    Replica& leader = *FindLeader()->FindReplica();
    const NodeId member = leader.GetRoute().members[DrawBelow(3)].id;
    if (DrawBelow(4) == 0) return leader.TransferLeadership(member);
    std::ignore = leader.ReplaceMember(member, DrawNode().peer);
  }

  void InjectFault(ToyNode& node) {
    SimulatedMachine& machine = *node.machine;
    const LinkCutMode mode = DrawBelow(2) == 0 ? LinkCutMode::kDrop : LinkCutMode::kHold;
    switch (DrawBelow(9)) {
      case 0:
        return machine.Crash();
      case 1:
        return machine.CutPower();
      case 2:
        return machine.Pause();
      case 3:
        return world.network().IsolateMachine(machine, mode);
      case 4:
        return world.network().CutOneWayLink(machine, *DrawNode().machine, mode);
      case 5:
        return DrawBelow(2) == 0 ? machine.disk().SetHung(true) : machine.disk().SetFull(true);
      case 6:
        return machine.CutPowerAtFileOperation(1 + DrawBelow(20));
      case 7:
        if (node.FindReplica() == nullptr) return;
        return node.FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
      default:
        return LoseDurableState();
    }
  }

  // The protocol tolerates one replica at a time that loses durable state. It is always `b`.
  void LoseDurableState() {
    SimulatedDisk& disk = b.machine->disk();
    const int choice = DrawBelow(4);
    if (choice == 0) {
      old_image_ = disk.CopyImage();
      return;
    }
    b.machine->Crash();
    if (choice == 1) return disk.RestoreImage(old_image_);
    disk.FlipRandomBit(choice == 2 ? "/wal/" : "/checkpoint");
  }

  void HealFaults() {
    world.network().HealAllLinks();
    for (ToyNode& node : nodes) {
      node.machine->disk().ClearFaults();
      node.machine->CutPowerAtFileOperation(0);
      node.machine->Resume();
      if (!node.machine->IsRunning()) StartNode(node);
    }
  }

  std::map<std::string, std::string> observed_values_;
  int write_count_ = 0;
  DiskImage old_image_;
};

TEST(GroupRandomizedTest, ReadsAreNeverStaleAndTheGroupConverges) {
  const char* selection = std::getenv("RPSTORE_GROUP_SEEDS");
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 0;
  ASSERT_TRUE(std::istringstream(selection ? selection : "1 100") >> first_seed >> seed_count);
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomizedRun(seed).Execute();
  }
}

}  // namespace
}  // namespace rpstore
