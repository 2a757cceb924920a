// Where a scan's time went, and what the nodes learn about it.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;

class ScanTimeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    world.RunFor(seconds(20));
    std::vector<Mutation> mutations(101);
    for (std::size_t index = 0; index < mutations.size(); ++index)
      mutations[index].key = fmt::format("key{:03}", index);
    for (const Status& status : cluster.AddClient().Write(mutations)) ASSERT_TRUE(status.ok());
  }

  // Sums a counter, or a histogram's sample count, over the nodes.
  double SumMetric(const std::string& name, const std::string& size_class) {
    double sum = 0;
    for (Node* node : cluster.ListRunningNodes()) {
      for (const auto& family : node->context().metrics.registry().Collect()) {
        for (const auto& metric : family.metric) {
          if (family.name == name && metric.label.front().value == size_class)
            sum += metric.counter.value + static_cast<double>(metric.histogram.sample_count);
        }
      }
    }
    return sum;
  }

  SimCluster cluster{{.seed = 3, .node_count = 3, .settings = {}}};
  SimulatedWorld& world = cluster.world();
  SimClient& reader = cluster.AddClient({.timeout = seconds(2)});
};

TEST_F(ScanTimeTest, PhasesAddUpAndOnlyTheFirstScanWaitsForAConnection) {
  for (int round = 0; round < 3; ++round) {
    const TimePoint start_time = world.Now();
    const ScanStats stats = reader.Scan().value().stats;
    microseconds sum{};
    for (const auto& [name, time] : stats.phases.ListByName()) sum += time;
    EXPECT_EQ(sum, stats.elapsed);
    EXPECT_LT(std::chrono::abs(world.Now() - start_time - stats.elapsed), microseconds(200));
    if (round != 1) {
      EXPECT_EQ(stats.phases.connection.count() > 0, round == 0);
    }
  }
}

TEST_F(ScanTimeTest, DelayedRepliesCountAsTransferAndDelayedPeersAsBarrier) {
  for (int round = 0; round < 2; ++round) ASSERT_TRUE(reader.Scan());
  world.network().SetFrameFilter([&](auto& /*from*/, auto& to, const Slice& /*bytes*/) {
    return FrameFault{.extra_delay = milliseconds(&to == &reader.machine() ? 5 : 0)};
  });
  EXPECT_GE(reader.Scan().value().stats.phases.transfer, milliseconds(5));

  SimClient& new_reader = cluster.AddClient();
  world.network().SetFrameFilter([&](auto& from, auto& to, const Slice& /*bytes*/) {
    const bool is_between_nodes = &from != &new_reader.machine() && &to != &new_reader.machine();
    return FrameFault{.extra_delay = milliseconds(is_between_nodes ? 5 : 0)};
  });
  EXPECT_GE(new_reader.Scan().value().stats.phases.barrier, milliseconds(10));
}

TEST_F(ScanTimeTest, FailedScanNamesAPausedNodeAndIsCounted) {
  ASSERT_TRUE(reader.Scan());
  for (const int index : {1, 2}) cluster.machine(index).Pause();
  const std::string message = reader.Scan().error().message();
  EXPECT_THAT(message, HasSubstr(" retry="));
  EXPECT_THAT(message, testing::AnyOf(HasSubstr("slowest node " + cluster.machine(1).address()),
                                      HasSubstr("slowest node " + cluster.machine(2).address())));
  ASSERT_TRUE(cluster.HealAll().ok());
  world.RunFor(seconds(2));
  EXPECT_EQ(SumMetric("rpstore_scan_errors_total", "0-100"), 1);
  EXPECT_EQ(world.GetProbeCount("scan.slow_scan_logged"), 1);
}

TEST_F(ScanTimeTest, NodesCountScansButNotGetsBySizeClass) {
  for (int round = 0; round < 5; ++round) ASSERT_TRUE(reader.Scan());
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(reader.Scan({.limit = 100}));
  ASSERT_TRUE(reader.Get("key000"));
  world.RunFor(seconds(2));
  EXPECT_EQ(SumMetric("rpstore_scan_duration_seconds", "0-100"), 3);
  EXPECT_EQ(SumMetric("rpstore_scan_duration_seconds", "101-10000"), 5);
  EXPECT_EQ(world.GetProbeCount("scan.slow_scan_logged"), 0);
}

}  // namespace
}  // namespace rpstore
