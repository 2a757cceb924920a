// Writes to a range whose replicas are all lost do not affect the same client's other writes.
#include <gtest/gtest.h>

#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The parameter is the cluster's addressing. The keys from "R17/5" on are lost.
class LostRangeWriteTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(30s);
    const GroupRoute healthy = cluster.FindLeader("R17/1")->replica().GetRoute();
    const auto& groups = cluster.node(0)->context().membership.groups();
    const auto other = std::ranges::find_if(
        groups, [&](const auto& entry) { return CountCommonMembers(healthy, entry.second) == 0; });
    ASSERT_NE(other, groups.end());
    const GroupRoute lost = other->second;
    stale_client = &cluster.AddClient();
    ASSERT_TRUE(stale_client->Put("R17/1", "value").ok());
    ASSERT_TRUE(DivideKeySpace(cluster, "R17/5", healthy, lost).ok());
    // Buckets of this size neither split nor merge.
    for (const char* prefix : {"R17/1", "R17/9"})
      ASSERT_TRUE(
          PutRecords(cluster.AddClient(), {.key_prefix = prefix, .value_bytes = 3000}).ok());
    cluster.world().RunFor(70s);  // After a checkpoint, no log names the range's new owner.
    for (const Peer& member : lost.members) cluster.DestroyNode(*cluster.FindNodeIndex(member.id));
    for (std::size_t index = 0; index < cluster.node_count(); ++index)
      cluster.machine(index).Crash();
    ASSERT_TRUE(cluster.HealAll().ok());
    cluster.world().RunFor(20s);
    ASSERT_EQ(cluster.AddClient().Put("R17/1", "value").ToString(), "ok");
    client = &cluster.AddClient();
  }

  // These writes are missing from the history, which is sound because none can take effect.
  void StartLostWrite(std::size_t record_count, std::size_t value_bytes) {
    const std::string prefix = fmt::format("R17/9-{}-", ++lost_write_count_);
    client->core().Write(MakePuts(cluster.world(), {prefix, record_count, 0, value_bytes}),
                         [](const auto&) {});
  }

  void ExpectHealthyWriteWithin(Duration max_latency) {
    const TimePoint start_time = cluster.world().Now();
    EXPECT_EQ(client->Put("R17/1", "value").ToString(), "ok");
    EXPECT_LT((cluster.world().Now() - start_time) / 1ms, max_latency / 1ms);
  }

  SimCluster cluster{{.node_count = 9,
                      .settings = {{"placement", "scatter"},
                                   {"addressing", GetParam()},
                                   {"bucket-capacity", "4KiB"},
                                   {"replace-after", "1h"}}}};
  SimClient* client = nullptr;
  SimClient* stale_client = nullptr;  // Its image assigns all keys to the healthy group.

 private:
  int lost_write_count_ = 0;
};

TEST_P(LostRangeWriteTest, OneWriteDelaysNoHealthyWrite) {
  StartLostWrite(1, 10);
  cluster.world().RunFor(1s);
  ExpectHealthyWriteWithin(1s);
}

TEST_P(LostRangeWriteTest, SteadyWritesDelayNoHealthyWrite) {
  for (int count = 0; count < 600; ++count) {
    StartLostWrite(1, 10);
    cluster.world().RunFor(5ms);
  }
  ExpectHealthyWriteWithin(1s);
}

TEST_P(LostRangeWriteTest, BurstFailsNoHealthyWrite) {
  for (int count = 0; count < 500; ++count) StartLostWrite(1, 10);
  ExpectHealthyWriteWithin(2500ms);
}

TEST_P(LostRangeWriteTest, LargeBurstFailsNoHealthyWrite) {
  for (int count = 0; count < 4000; ++count) StartLostWrite(1, 10);
  ExpectHealthyWriteWithin(2500ms);
}

TEST_P(LostRangeWriteTest, BatchesThatFillTheClientFailNoHealthyWrite) {
  for (int count = 0; count < 70; ++count) StartLostWrite(100, 10'000);
  cluster.world().RunFor(2500ms);
  ExpectHealthyWriteWithin(1s);
}

TEST_P(LostRangeWriteTest, LargeValuesFailNoHealthyWrite) {
  for (int count = 0; count < 150; ++count) {
    StartLostWrite(1, 1'000'000);
    cluster.world().RunFor(20ms);
    ASSERT_EQ(client->Put("R17/1", "value").ToString(), "ok");
  }
}

TEST_P(LostRangeWriteTest, OutdatedImageEntryFailsNoWriteToTheFormerOwner) {
  client = stale_client;
  for (int count = 0; count < 20; ++count) {
    StartLostWrite(1, 10);
    cluster.world().RunFor(50ms);
  }
  EXPECT_EQ(client->Put("R17/1", "value").ToString(), "ok");
}

INSTANTIATE_TEST_SUITE_P(Addressing, LostRangeWriteTest,
                         testing::Values("index", "image", "broadcast"));

using LostRangeLookupTest = LostRangeWriteTest;
INSTANTIATE_TEST_SUITE_P(Addressing, LostRangeLookupTest, testing::Values("index"));

TEST_P(LostRangeLookupTest, SharedLookupOfALostKeyEndsWithTheBroadcast) {
  for (const Node* node : cluster.ListRunningNodes()) {
    const ClientOptions options{.seeds = {node->context().membership.self().peer.address}};
    client = &cluster.AddClient(options);
    StartLostWrite(1, 10);
    for (int count = 0; count < 20; ++count) {
      cluster.world().RunFor(50ms);
      client = &cluster.AddClient(options);
      ExpectHealthyWriteWithin(1s);
    }
    cluster.world().RunFor(5s);
  }
  EXPECT_GT(cluster.world().GetProbeCount("lookup.shared"), 0);
  // A node that ignores the broadcast's empty result fails about seven look-ups.
  EXPECT_LT(cluster.world().GetProbeCount("lookup.failed"), cluster.ListRunningNodes().size());
}

}  // namespace
}  // namespace rpstore
