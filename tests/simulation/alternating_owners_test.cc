// Scans of a range whose many small buckets alternate between groups.

#include <gtest/gtest.h>

#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Every node holds every group, so it refuses no part of a new client's first request.
TEST(AlternatingOwnersTest, NewClientOfThreeNodesReadsManyBucketsPerRequest) {
  constexpr int kRecordCount = 3000;
  SimCluster cluster({.settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(30s);
  SimClient& writer = cluster.AddClient({.timeout = 1min});
  for (int round = 0; round < 30; ++round) {
    std::vector<Mutation> batch(kRecordCount / 30, {Mutation::Kind::kPut});
    for (Mutation& mutation : batch) {
      mutation.key = fmt::format("{:016x}", cluster.world().random()());
      mutation.value.resize(1000);
      for (char& byte : mutation.value) byte = static_cast<char>(cluster.world().random()());
    }
    for (const Status& status : writer.Write(std::move(batch))) ASSERT_EQ(status.ToString(), "ok");
    cluster.world().RunFor(1s);
  }
  cluster.world().RunFor(20s);
  for (const bool reverse : {false, true}) {
    const Result<ScanResult> result = cluster.AddClient().Scan({.reverse = reverse});
    ASSERT_TRUE(result) << result.error().ToString();
    EXPECT_EQ(result->records.size(), kRecordCount);
    ASSERT_GT(result->stats.groups, 1);
    EXPECT_LT(result->stats.requests, result->stats.buckets / 10);
  }
}

}  // namespace
}  // namespace rpstore
