// The memory that a start needs for the log of the previous run.

#include <gtest/gtest.h>

#include "group/host_context.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

TEST(ReplayMemoryTest, FirstStartWithLessMemoryStaysWithinIt) {
  std::uint64_t buffer_bytes = 1 << 30;
  SimCluster cluster({.settings = {}, .configure_node = [&buffer_bytes](NodeOptions& options) {
                        UseDefaultLimits(options);
                        options.SetBufferMemory(buffer_bytes);
                      }});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_TRUE(PutRecords(client, {.record_count = 128, .value_bytes = 64 << 10}).ok());
  cluster.world().RunFor(1s);

  cluster.machine(0).Crash();
  buffer_bytes = 4 << 20;
  ASSERT_TRUE(cluster.StartNode(0).ok());
  const prometheus::Gauge& log_bytes =
      replication::ReplicationMetrics{cluster.node(0)->context().metrics}.log_bytes;
  ASSERT_TRUE(cluster.world().RunUntil([&] { return log_bytes.Value() > 0; }));
  EXPECT_KNOWN_BUG("replay-exceeds-memory-limit", log_bytes.Value() <= buffer_bytes);
}

}  // namespace
}  // namespace rpstore
