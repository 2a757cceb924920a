// Requests for ranges whose groups have no quorum.
#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// All nodes lose their power, and the members of one group stay off.
class UnavailableRangeTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordCount = 600;

  static std::string MakeKey(std::size_t index) { return fmt::format("K{:06}", index); }

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    SimClient& writer = cluster_.AddClient();
    for (std::size_t index = 0; index < kRecordCount; ++index) {
      ASSERT_TRUE(writer.Insert(MakeKey(index), std::string(500, 'v')).ok());
    }
    world_.RunFor(10s);
    const std::vector<std::size_t> stopped_nodes = cluster_.FindReplicaNodes(MakeKey(300));
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      cluster_.machine(node).CutPower();
    }
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      if (std::ranges::count(stopped_nodes, node) > 0) continue;
      ASSERT_TRUE(cluster_.StartNode(node).ok());
    }
    world_.RunFor(20s);
  }

  // Reads 50 random keys a second, and counts the results by whether the key has a leader.
  void ReadRandomKeys(Duration duration) {
    for (const TimePoint end_time = world_.Now() + duration; world_.Now() < end_time;) {
      const std::string key = MakeKey(world_.random()() % kRecordCount);
      ReadCounts& counts = cluster_.FindLeader(key) != nullptr ? available_ : unavailable_;
      reader_.StartGet(key, [&counts](const Result<std::string>& value) {
        ++(value ? counts.success_count : counts.failure_count);
      });
      world_.RunFor(20ms);
    }
    world_.RunFor(3s);
  }

  struct ReadCounts {
    int success_count = 0;
    int failure_count = 0;
  };

  ReadCounts available_;
  ReadCounts unavailable_;
  SimCluster cluster_{
      {.node_count = 24, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& reader_ = cluster_.AddClient({.timeout = 2s});
};

TEST_F(UnavailableRangeTest, ReadsCauseUnderOneBroadcastASecondAndSucceedOnceTheNodesReturn) {
  const std::uint64_t reboot_count = world_.GetProbeCount("index.broadcast");
  ReadRandomKeys(15s);
  // One a second, after a burst of four and the simultaneous first ones.
  EXPECT_LT(world_.GetProbeCount("index.broadcast") - reboot_count, 25);
  available_ = unavailable_ = {};
  const std::uint64_t initial_count = world_.GetProbeCount("index.broadcast");
  ReadRandomKeys(40s);
  EXPECT_LT(world_.GetProbeCount("index.broadcast") - initial_count, 40);
  EXPECT_GT(world_.GetProbeCount("index.broadcast_refused"), 0);
  EXPECT_GT(unavailable_.failure_count, 200);
  EXPECT_GT(available_.success_count, 200);
  EXPECT_EQ(available_.failure_count, 0);

  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(5s);
  available_ = unavailable_ = {};
  ReadRandomKeys(10s);
  EXPECT_EQ(available_.failure_count + unavailable_.failure_count, 0);
  EXPECT_TRUE(cluster_.CheckHistory().ok());
}

TEST_F(UnavailableRangeTest, WritesToThemDoNotDelayAClientsOtherWrites) {
  SimClient& writer = cluster_.AddClient();
  std::vector<Duration> latencies;
  for (int count = 0; count < 6000; ++count) {
    const std::string key = MakeKey(world_.random()() % kRecordCount);
    const bool is_measured = count >= 3000 && cluster_.FindLeader(key) != nullptr;
    writer.StartWrite({{.kind = Mutation::Kind::kPut, .key = key, .value = "value"}},
                      [&, is_measured, start_time = world_.Now()](const auto& statuses) {
                        if (!is_measured) return;
                        EXPECT_EQ(statuses.front().ToString(), "ok");
                        latencies.push_back(world_.Now() - start_time);
                      });
    world_.RunFor(5ms);
  }
  world_.RunFor(6s);
  ASSERT_GT(latencies.size(), 500);
  std::ranges::sort(latencies);
  EXPECT_LT(latencies[latencies.size() * 99 / 100] / 1ms, 100);
}

}  // namespace
}  // namespace rpstore
