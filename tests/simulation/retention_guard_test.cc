// Random changes of retention without --accept-data-loss, during writes of old keys, handoffs and
// node failures.

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include <array>
#include <random>
#include <set>

#include "rpstore/key_codec.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kNodeCount = 6;

// The parameter is the seed.
class RetentionGuardTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void StartChange(const char* period) {
    operator_.core().Administer("config-set", nlohmann::json{{"retention", period}}.dump(),
                                [](const auto& /*result*/) {});
  }

  void StartInsert(Duration age) {
    const auto time =
        std::chrono::floor<Timestamp::duration>(writer_.machine().GetWallTime() - age);
    const std::string key =
        EncodeKey(fmt::format("R{}", random_() % 10), time, std::to_string(random_())).value();
    writer_.StartWrite({{Mutation::Kind::kInsert, key, std::string(200, 'v')}},
                       [this, key](const std::vector<Status>& statuses) {
                         if (statuses.at(0).ok()) acknowledged_keys_.insert(key);
                       });
  }

  // Current records keep the buckets splitting and moving.
  void RunInserts(int count, int old_percentage) {
    for (int index = 0; index < count; ++index) {
      StartInsert(std::cmp_less(random_() % 100, old_percentage) ? 960h : 0h);
      cluster_.world().RunFor(10ms);
    }
  }

  std::size_t CountLostKeys() {
    std::set<std::string> lost_keys = acknowledged_keys_;
    const ScanResult result = operator_.Scan().value();
    for (const auto& record : result.records) lost_keys.erase(std::string(record.key));
    return lost_keys.size();
  }

  std::mt19937_64 random_{GetParam()};
  SimCluster cluster_{{.seed = GetParam(),
                       .node_count = kNodeCount,
                       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}}};
  SimClient& writer_ = cluster_.AddClient();
  SimClient& operator_ = cluster_.AddClient({.timeout = 30s});
  std::set<std::string> acknowledged_keys_;
};

TEST_P(RetentionGuardTest, UnflaggedPeriodsDeleteNoAcknowledgedRecord) {
  ASSERT_TRUE(cluster_.Initialize().ok());
  cluster_.world().RunFor(20s);
  RunInserts(200, /*old_percentage=*/0);
  StartChange("30d");
  RunInserts(static_cast<int>(random_() % 10) + 1, /*old_percentage=*/0);
  for (int round = 0; round < 6; ++round) {
    SimulatedMachine& machine = cluster_.machine(random_() % kNodeCount);
    if (const auto fault = random_() % 3; fault > 0) fault == 1 ? machine.Crash() : machine.Pause();
    RunInserts(150, /*old_percentage=*/5);
    ASSERT_TRUE(cluster_.HealAll().ok());
    StartChange(std::array{"30d", "35d", "50d", "none"}.at(random_() % 4));
    RunInserts(50, /*old_percentage=*/5);
  }
  cluster_.world().RunFor(60s);
  EXPECT_EQ(CountLostKeys(), 0);

  const auto result = operator_.Administer("config-set", {{"retention", "45d"}});
  ASSERT_TRUE(result) << result.error().ToString();
  EXPECT_EQ(CountLostKeys(), 0);
  EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RetentionGuardTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace rpstore
