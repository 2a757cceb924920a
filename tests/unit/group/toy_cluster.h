#pragma once

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <optional>

#include "group/group.pb.h"
#include "group/group_host.h"
#include "simulated_runtime/world.h"
#include "unit/group/toy_state_machine.h"

namespace rpstore {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

struct ToyNode {
  SimulatedMachine* machine = nullptr;
  Peer peer;
  std::string runtime_directory = "/run";
  GroupHost* host = nullptr;
  ToyStateMachine* state = nullptr;
  bool open_hangs = false;  // Applies to the state machines that are created later.

  Replica* FindReplica() const;
  bool IsVerified() const;
  // Returns the applied value, without a read barrier.
  std::string GetLocalValue(const std::string& key) const;
};

// Six simulated nodes, and one group of ToyStateMachine that `a` founded with `b` and `c`. Methods
// that return a result run the world until it is known.
class ToyCluster {
 public:
  static constexpr GroupId kGroup{7};
  static constexpr GroupLimits kLimits{.initial_wal_file_bytes = 16 << 10,
                                       .max_wal_bytes = 64 << 10,
                                       .snapshot_bytes_per_second = 256 << 10};
  using BatchFilter = absl::AnyInvocable<FrameFault(const ToyNode& from, const ToyNode& to,
                                                    const wire::GroupBatch& batch)>;
  template <typename T>
  using Future = std::shared_ptr<std::optional<T>>;

  explicit ToyCluster(std::uint64_t seed = 1, ClusterVersion version = kLatestClusterVersion);

  void StartNode(ToyNode& node);
  void RebootNode(ToyNode& node);
  Status FoundGroup();
  // Returns the leader with the highest term, or null.
  ToyNode* FindLeader();
  // Returns a leader other than `excluded`.
  ToyNode& WaitForLeader(const ToyNode* excluded = nullptr);
  Future<Status> StartWrite(ToyNode& node, const std::string& key, const std::string& value);
  // Retries at the current leader for ten seconds.
  [[nodiscard]] bool Write(const std::string& key, const std::string& value);
  // A failed read yields "error: <status code>".
  Future<std::string> StartRead(ToyNode& node, const std::string& key);
  std::string Read(ToyNode& node, const std::string& key) { return Await(StartRead(node, key)); }
  // Writes until the running replicas have checkpointed, and freed, all earlier entries.
  void OverflowLog();
  // Retries until the swap is committed.
  [[nodiscard]] bool ReplaceMember(const ToyNode& member, const ToyNode& replacement);
  // Waits until exactly the three voters have a replica, all verified and with equal records.
  [[nodiscard]] bool WaitUntilConverged();
  std::string DescribeReplicas() const;
  void SetBatchFilter(BatchFilter filter);
  void IsolateNode(const ToyNode& node) { world.network().IsolateMachine(*node.machine); }

  template <typename T>
  T Await(const Future<T>& future) {
    EXPECT_TRUE(world.RunUntil([&] { return future->has_value(); }));
    return future->value();
  }

  // Options of the nodes that start later.
  GroupLimits limits = kLimits;
  bool awaits_restart_confirmation = false;
  const std::shared_ptr<VersionGate> version_gate;  // Of all nodes.
  std::map<NodeId, HostId> hosts;  // Any other node has a host of its own. Applies at once.
  Status (*verify_state_file)(FileSystem&, const std::string&) = ToyStateMachine::VerifyFile;

  AppliedCommands applied_commands;
  GroupRoute gossiped_route;
  std::array<ToyNode, 6> nodes;
  ToyNode &a = nodes[0], &b = nodes[1], &c = nodes[2], &d = nodes[3], &e = nodes[4], &f = nodes[5];
  SimulatedWorld world;

 private:
  // Like SimulatedWorld::RunUntil, but evaluates `condition` only every 10 ms.
  bool PollUntil(absl::FunctionRef<bool()> condition, Duration timeout);
};

// A founded group in which "key" is "old" on every replica.
class GroupFixture : public ToyCluster, public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(FoundGroup().ok());
    ASSERT_TRUE(Write("key", "old"));
    ASSERT_TRUE(WaitUntilConverged());
  }
};

}  // namespace rpstore
