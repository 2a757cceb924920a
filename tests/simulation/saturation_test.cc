// A group whose clients offer several times the writes that its nodes can execute.
#include <gtest/gtest.h>

#include <deque>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

double SumCounter(SimCluster& cluster, const std::string& name) {
  double total = 0;
  for (const Node* node : cluster.ListRunningNodes()) {
    for (const auto& family : node->context().metrics.registry().Collect()) {
      if (family.name == "rpstore_" + name) total += family.metric.at(0).counter.value;
    }
  }
  return total;
}

// Keeps `batch_count` batches of inserts at the tail of one route pending.
class Loader {
 public:
  Loader(SimCluster& cluster, int batch_count, int batch_size)
      : client_(cluster.AddClient()), batch_size_(batch_size) {
    while (batch_count-- > 0) StartBatch();
  }

  std::uint64_t stored_count() const { return stored_count_; }

 private:
  void StartBatch() {
    std::vector<Mutation> mutations(batch_size_);
    for (Mutation& mutation : mutations) {
      mutation.key =
          fmt::format("R/{:020}/{}/{}", client_.machine().world().Now().time_since_epoch().count(),
                      client_.machine().index(), ++started_count_);
      mutation.value.assign(batch_size_ == 1 ? 100 : 1000, 'v');
    }
    client_.core().Write(std::move(mutations),
                         guard_.Wrap([this](const std::vector<Status>& statuses) {
                           for (const Status& status : statuses)
                             stored_count_ += status.ok() ? 1 : 0;
                           StartBatch();
                         }));
  }

  SimClient& client_;
  const int batch_size_;
  std::uint64_t started_count_ = 0;
  std::uint64_t stored_count_ = 0;
  CallbackGuard guard_;
};

struct Overload {
  int client_count = 0;
  int batch_size = 0;
};

class SaturationTest : public testing::TestWithParam<Overload> {};
INSTANTIATE_TEST_SUITE_P(Writes, SaturationTest,
                         testing::Values(Overload{64, 100}, Overload{1000, 1}),
                         [](const auto& info) {
                           return info.param.batch_size == 1 ? "Small" : "Bulk";
                         });

TEST_P(SaturationTest, GroupKeepsItsLeaderForAMinuteAndStillSplitsAndHandsOff) {
  SimCluster cluster(
      {.node_count = 3, .settings = {{"bucket-capacity", "1MiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    cluster.machine(index).cpu().SetCosts({.per_packet = 300us, .per_byte = 250ns});
  }
  const double election_count = SumCounter(cluster, "elections_total");
  std::deque<Loader> loaders;
  for (int index = 0; index < GetParam().client_count; ++index) {
    loaders.emplace_back(cluster, /*batch_count=*/2, GetParam().batch_size);
    cluster.world().RunFor(5ms);
  }
  for (int period = 0; period < 3; ++period) {
    const double split_count = SumCounter(cluster, "bucket_splits_total");
    const double handoff_count = SumCounter(cluster, "handoffs_committed_total");
    cluster.world().RunFor(20s);
    EXPECT_GT(SumCounter(cluster, "bucket_splits_total"), split_count);
    EXPECT_GT(SumCounter(cluster, "handoffs_committed_total"), handoff_count);
  }
  EXPECT_EQ(SumCounter(cluster, "elections_total"), election_count);
  EXPECT_GT(cluster.world().GetProbeCount(GetParam().batch_size == 1 ? "admission.client_paced"
                                                                     : "admission.credit_awaited"),
            1000);
  for (const Loader& loader : loaders) ASSERT_GT(loader.stored_count(), 0);
}

class BusyWriterTest : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Placements, BusyWriterTest, testing::Values("balanced", "scatter"));

TEST_P(BusyWriterTest, SingleInsertsSucceedBesideLoadersAfterAPause) {
  SimCluster cluster({.node_count = 3,
                      .settings = {{"bucket-capacity", "256MiB"}, {"placement", GetParam()}},
                      .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimulatedWorld& world = cluster.world();
  world.RunFor(10s);
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    cluster.machine(index).cpu().SetCosts({.per_packet = 100us, .per_byte = 250ns});
  }
  std::deque<Loader> loaders;
  for (int index = 0; index < 64; ++index) loaders.emplace_back(cluster, /*batch_count=*/2, 100);
  RouteLoad load(cluster, /*inserts_per_second=*/1000, /*route_count=*/1);
  world.RunFor(2s);
  for (std::size_t index = 0; index < cluster.node_count(); ++index) cluster.machine(index).Pause();
  world.RunFor(250ms);
  for (std::size_t index = 0; index < cluster.node_count(); ++index)
    cluster.machine(index).Resume();
  world.RunFor(8s);
  load.Stop();
  EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
  // A handoff holds writes of every class. Under `scatter`, no range of these buckets moves.
  if (GetParam() == "scatter") {
    EXPECT_LT(load.max_latency(), 1s);
    EXPECT_EQ(world.GetProbeCount("handoff.write_held"), 0);
  }
  for (const Loader& loader : loaders) ASSERT_GT(loader.stored_count(), 0);
}

TEST(ClientBurstTest, GroupKeepsItsLeaderWhileItsNodeReceivesTheBurst) {
  constexpr int kClientCount = 2000;
  SimCluster cluster({.node_count = 3, .settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  std::vector<SimClient*> clients;
  for (int index = 0; index < kClientCount; ++index) {
    clients.push_back(&cluster.AddClient());
    ASSERT_TRUE(clients.back()->Put("key", "old").ok());
  }
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    cluster.machine(index).cpu().SetCosts({.per_packet = 300us, .per_byte = 250ns});
  }
  const double election_count = SumCounter(cluster, "elections_total");
  for (int burst = 0; burst < 8; ++burst) {
    for (SimClient* client : clients) {
      client->StartWrite({{Mutation::Kind::kPut, "key", "new"}}, [](const auto& /*statuses*/) {});
    }
    cluster.world().RunFor(5s);
  }
  EXPECT_EQ(SumCounter(cluster, "elections_total"), election_count);
}

}  // namespace
}  // namespace rpstore
