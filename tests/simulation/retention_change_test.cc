// Changes of the retention setting, and wrong clocks, against real nodes in the simulator.

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "rpstore/key_codec.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

class RetentionChangeTest : public testing::Test {
 protected:
  RetentionChangeTest() { RP_CHECK(cluster_.Initialize().ok()); }

  Result<nlohmann::json> SetRetention(const std::string& value, bool accepts_data_loss = false) {
    nlohmann::json arguments = {{"retention", value}};
    if (accepts_data_loss) arguments["accept_data_loss"] = true;
    return client_.Administer("config-set", arguments);
  }

  // Inserts `count` records, on ten routes.
  void InsertRecords(Duration age, int count) {
    const auto time =
        std::chrono::floor<Timestamp::duration>(client_.machine().GetWallTime() - age);
    for (int index = 0; index < count; ++index) {
      const std::string key =
          EncodeKey(fmt::format("R{}", index % 10), time, std::to_string(index)).value();
      ASSERT_EQ(client_.Insert(key, std::string(50, 'v')).ToString(), "ok");
    }
  }

  std::size_t CountRecords() { return client_.Scan().value().records.size(); }

  SimCluster cluster_{
      {.node_count = 5,
       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}, {"retention", "30d"}}}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
};

TEST_F(RetentionChangeTest, EarlierShortPeriodNeitherRefusesNorDeletesLaterRecords) {
  ASSERT_TRUE(SetRetention("30m"));
  cluster_.world().RunFor(15s);
  ASSERT_TRUE(SetRetention("none"));
  InsertRecords(48h, 500);
  cluster_.AddNode();
  cluster_.AddNode();
  cluster_.world().RunFor(90s);
  EXPECT_EQ(CountRecords(), 500);
  EXPECT_EQ(client_.Administer("status").value()["retention_cutoff"], "none");
}

TEST_F(RetentionChangeTest, ChangeThatExpiresRecordsCountsThemAndNeedsConfirmation) {
  InsertRecords(48h, 300);
  InsertRecords(0s, 200);
  cluster_.world().RunFor(30s);
  EXPECT_TRUE(SetRetention("1w"));
  const Result<nlohmann::json> refused = SetRetention("18m");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message(),
              AllOf(HasSubstr("18 minutes"), HasSubstr("about 300 records"),
                    HasSubstr("--accept-data-loss")));
  cluster_.world().RunFor(30s);
  EXPECT_EQ(CountRecords(), 500);

  const std::string previous_cutoff = client_.Administer("config-get").value()["retention-cutoff"];
  ASSERT_TRUE(SetRetention("18m", /*accepts_data_loss=*/true));
  EXPECT_EQ(CountRecords(), 200);
  EXPECT_GT(client_.Administer("status").value()["retention_cutoff"], previous_cutoff);
}

TEST_F(RetentionChangeTest, ShorterPeriodNeedsConfirmationWhileAGroupIsUnavailable) {
  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes("R1");
  cluster_.machine(replicas.at(0)).CutPower();
  cluster_.machine(replicas.at(1)).CutPower();
  cluster_.world().RunFor(10s);
  const Result<nlohmann::json> refused = SetRetention("1d");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message(), HasSubstr("did not answer"));
  EXPECT_TRUE(SetRetention("1y"));
}

TEST_F(RetentionChangeTest, TwoClocksThatAreAYearAheadDeleteNothing) {
  InsertRecords(48h, 500);
  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes("R5");
  for (const Duration jump : {8760h, -8760h}) {
    cluster_.machine(replicas.at(0)).JumpWallClock(jump);
    cluster_.machine(replicas.at(1)).JumpWallClock(jump);
    cluster_.world().RunFor(25s);
  }
  InsertRecords(0s, 100);
  EXPECT_EQ(CountRecords(), 600);
}

}  // namespace
}  // namespace rpstore
