#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <tuple>

#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

constexpr std::uint64_t kSeedCount = 300;
constexpr int kStepsPerSeed = 20000;

// Interleaves single steps and faults at random. TestGroup checks safety after each.
class RandomSchedule : public TestGroup {
 public:
  explicit RandomSchedule(std::uint64_t seed)
      : TestGroup(seed, {.max_append_bytes = 200, .max_in_flight_bytes = 600}), random_(seed) {
    AddProtocolSteps();
    AddFaults();
  }

  // Lets any number of copies of one replica take turns, each with its own disk and witness.
  void AddCopyFaults() {
    AddAction(2, [this](NodeId node) {
      if (!GetRaft(node).verified() || !SelectRolledBackNode(node)) return;
      stopped_runs_[node].push_back({CopyDisk(node), GetRaft(node).verification()});
      RestartWithDisk(node, CopyDisk(node));
      HealLinks();
    });
    AddAction(10, [this](NodeId node) {
      std::vector<StoppedRun>& runs = stopped_runs_[node];
      if (runs.empty() || GetRaft(node).verification().IsEmpty() || !SelectRolledBackNode(node))
        return;
      const StoppedRun run = std::exchange(runs[random_() % runs.size()],
                                           {CopyDisk(node), GetRaft(node).verification()});
      RestartWithDisk(node, run.disk, run.witness);
      // A loss shows only while the other replica that has the entry is cut off.
      HealLinks();
      if (const NodeId leader = FindLeader(); leader != NodeId{}) Isolate(leader);
    });
  }

  void RunSteps(int step_count) {
    std::discrete_distribution<std::size_t> draw_action(weights_.begin(), weights_.end());
    for (int step = 0; step < step_count; ++step) {
      actions_[draw_action(random_)](NodeId{1 + random_() % 5});
    }
  }

 private:
  struct StoppedRun {
    DurableState disk;
    Verification witness;
  };

  // The fault model allows one rolled-back replica at a time.
  bool SelectRolledBackNode(NodeId node) {
    const Verification& current = GetRaft(rolled_back_).verification();
    const bool is_superseded_copy =
        !stopped_runs_.empty() &&
        std::ranges::any_of(std::array{kA, kB, kC, kD, kE}, [&](NodeId holder) {
          return current.IsSupersededBy(GetRaft(holder).log().GetVerificationRecord(rolled_back_));
        });
    if (GetRaft(rolled_back_).verified() && !is_superseded_copy) rolled_back_ = node;
    return node == rolled_back_;
  }

  // Each seed scales each weight differently.
  void AddAction(double weight, std::function<void(NodeId)> action) {
    weights_.push_back(weight * static_cast<double>(1 + random_() % 4));
    actions_.push_back(std::move(action));
  }

  void AddProtocolSteps() {
    AddAction(1000, [this](NodeId node) { ProcessEffects(node); });
    AddAction(500, [this](NodeId node) { SyncOneWrite(node); });
    AddAction(100, [this](NodeId node) { GetRaft(node).Tick(); });
    AddAction(50, [this](NodeId node) { InstallOneSnapshot(node); });
    for (const Urgency urgency : {Urgency::kNormal, Urgency::kNormal, Urgency::kHigh}) {
      AddAction(20, [this, urgency](NodeId node) {
        std::ignore = GetRaft(node).Propose(Slice("x"), urgency);
      });
    }
    AddAction(20, [this](NodeId node) { GetRaft(node).StartLogExchange(); });
    AddAction(10, [this](NodeId node) { CompactLog(node); });
    AddAction(3, [this](NodeId node) { std::ignore = GetRaft(node).TransferLeadership({}); });
    AddAction(500, [this](NodeId) {
      if (!messages().empty())
        DeliverMessage(random_() % 4 == 0 ? random_() % messages().size() : 0);
    });
    AddAction(10, [this](NodeId node) {
      GetRaft(node).AdvanceCommit(GetRaft(NodeId{1 + random_() % 5}).GetCommitPosition());
    });
    AddAction(5, [this](NodeId node) {
      std::vector<Peer> peers = MakePeers({kA, kB, kC, kD, kE});
      std::shuffle(peers.begin(), peers.end(), random_);
      std::ignore = GetRaft(node).ProposeConfiguration({peers[0], peers[1], peers[2]}, {peers[3]});
    });
  }

  void AddFaults() {
    AddAction(1, [this](NodeId node) { Restart(node, random_() % 2 == 0); });
    AddAction(1, [this](NodeId node) { Isolate(node); });
    AddAction(2, [this](NodeId node) { CutOneWayLink(node, NodeId{1 + random_() % 5}); });
    AddAction(2, [this](NodeId) { HealLinks(); });
    AddAction(3,
              [this](NodeId node) { GetRaft(node).OnPeerDisconnected(NodeId{1 + random_() % 5}); });
    AddAction(10, [this](NodeId) {
      if (!messages().empty()) old_messages_.push_back(messages().back());
      if (!old_messages_.empty())
        messages().push_back(old_messages_[random_() % old_messages_.size()]);
    });
    AddAction(3, [this](NodeId node) { old_disks_[node] = CopyDisk(node); });
    AddAction(2, [this](NodeId node) {
      if (SelectRolledBackNode(node)) RestartWithDisk(node, old_disks_[node]);
    });
  }

  std::mt19937_64 random_;
  std::vector<double> weights_;
  std::vector<std::function<void(NodeId)>> actions_;
  std::vector<Message> old_messages_;
  std::map<NodeId, DurableState> old_disks_;
  std::map<NodeId, std::vector<StoppedRun>> stopped_runs_;
  NodeId rolled_back_ = kA;
};

void RunSchedules(bool has_copies) {
  std::size_t snapshot_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomSchedule schedule(seed);
    if (has_copies) schedule.AddCopyFaults();
    schedule.RunSteps(kStepsPerSeed);
    schedule.HealLinks();
    schedule.RunTicks(200);
    EXPECT_TRUE(schedule.CommitCommand());
    snapshot_count += schedule.installed_snapshot_count();
  }
  EXPECT_GT(snapshot_count, kSeedCount);
}

TEST(RandomizedRaftTest, IsSafeUnderFaultsAndLiveAfterThem) { RunSchedules(/*has_copies=*/false); }

TEST(RandomizedRaftTest, IsSafeAndLiveIfCopiesOfAReplicaTakeTurns) {
  RunSchedules(/*has_copies=*/true);
}

}  // namespace
}  // namespace rpstore::raft
