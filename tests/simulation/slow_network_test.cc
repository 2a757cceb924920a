#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;

TEST(SlowNetworkTest, UniformlySlowRepliesCauseFewExtraMessages) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  int next_key = 0;
  std::uint64_t stored_count = 0;
  const auto insert_records = [&](int count) {
    for (; count > 0; --count) {
      client.StartWrite(
          {{.key = std::to_string(next_key++)}},
          [&](const std::vector<Status>& statuses) { stored_count += statuses[0].ok() ? 1 : 0; });
      cluster.world().RunFor(milliseconds(250));
    }
    cluster.world().RunFor(milliseconds(6000));
  };
  insert_records(10);
  cluster.world().network().SetFrameFilter(
      [&](const SimulatedMachine&, const SimulatedMachine& recipient, const Slice&) {
        return FrameFault{.extra_delay = milliseconds(&recipient == &client.machine() ? 900 : 0)};
      });
  insert_records(20);

  stored_count = 0;
  const std::uint64_t earlier_message_count = client.core().GetStats().messages;
  insert_records(100);
  EXPECT_EQ(stored_count, 100U);
  EXPECT_LE(client.core().GetStats().messages - earlier_message_count, 110U);
}

}  // namespace
}  // namespace rpstore
