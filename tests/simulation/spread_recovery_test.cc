// The operator commands and forced recovery, while all keys are spread over two groups.

#include <gmock/gmock.h>

#include "cluster_report/cluster_report.h"
#include "simulation/forced_recovery_fixture.h"

namespace rpstore {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr SlotMask kMovedSlots(0xffffffff);
constexpr int kKeyCount = 40;

class SpreadRecoveryTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ForcedRecoveryTest::SetUp());
    for (int index = 0; index < kKeyCount; ++index) keys_.push_back(fmt::format("key{:02}", index));
    WriteKeys();
    world_.RunFor(1s);  // The slower follower receives the writes too.
  }

  void WriteKeys() {
    for (const std::string& key : keys_) ASSERT_EQ(client_.Put(key, "value").ToString(), "ok");
  }

  void SpreadKeys() {
    cluster_.FindLeader("key")->HandOff(KeyRange::All(), kMovedSlots, target_,
                                        [](const Status& /*status*/) {});
    WaitForProbe("handoff.finish_applied");
  }

  void SplitBucket(const GroupRoute& route, const std::string& key) {
    for (const Node* node : cluster_.ListRunningNodes()) {
      BucketGroup* group = node->context().buckets.FindGroup(route.group);
      if (group == nullptr || !group->replica().IsLeader()) continue;
      ASSERT_TRUE(AwaitResult<Status>(world_, [&](auto done) { group->SplitAt(key, done); }).ok());
    }
  }

  void ExpectStoredKeys(const std::vector<std::string>& expected_keys) {
    EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    EXPECT_EQ(client_.Administer("verify").value()["problems"], json::array());
    const ScanResult result = client_.Scan().value();
    std::vector<std::string> keys;
    keys.reserve(result.records.size());
    for (const auto& record : result.records) keys.emplace_back(record.key);
    EXPECT_EQ(keys, expected_keys);
  }

  json Repair() { return client_.Administer("repair", {{"accept_data_loss", true}}).value(); }

  std::vector<std::string> keys_ = {"key"};
};

TEST_F(SpreadRecoveryTest, SiblingsWithDifferentBoundsAreListedOnceAndNeedNoRepair) {
  SpreadKeys();
  SplitBucket(source_, "key10");
  SplitBucket(target_, "key20");
  std::vector<std::string> listed;
  for (json arguments = json::object(); !arguments.is_null();) {
    arguments["limit"] = 1;
    json page = client_.Administer("buckets", arguments).value();
    for (const json& bucket : page["buckets"]) {
      listed.push_back(bucket.value("low", "") + ":" + bucket.value("slots", ""));
    }
    arguments = page["next"];
  }
  EXPECT_THAT(listed,
              testing::UnorderedElementsAre(":0-31", ":32-63", "key10:32-63", "key20:0-31"));
  for (const std::string& key : keys_) {
    const Location location = client_.Locate(key).value();
    const bool has_moved = kMovedSlots.Contains(key);
    EXPECT_EQ(GroupId{location.group}, (has_moved ? target_ : source_).group);
    EXPECT_EQ(SlotMask(location.slots), has_moved ? kMovedSlots : ~kMovedSlots);
  }
  EXPECT_EQ(client_.Administer("status").value()["problems"], json::array());
  EXPECT_EQ(Repair()["changes"], json::array());
  ExpectStoredKeys(keys_);
}

TEST_F(SpreadRecoveryTest, RecoveredGroupKeepsItsSlotsBesideASibling) {
  SpreadKeys();
  world_.RunFor(1s);
  SelectSurvivor(target_);
  DestroyLostNodes();
  RemoveLostNodes();
  ASSERT_EQ(affected_ranges_.size(), 1) << affected_ranges_;
  EXPECT_EQ(affected_ranges_[0]["slots"], "0-31");
  ExpectStoredKeys(keys_);
  EXPECT_GT(world_.GetProbeCount("recovery.range_confirmed"), 0);
  EXPECT_EQ(world_.GetProbeCount("recovery.range_released"), 0);
}

TEST_F(SpreadRecoveryTest, SourceThatLostASpreadReleasesOnlyTheMovedSlots) {
  world_.network().IsolateMachine(GetMachine(SelectSurvivor(source_)));
  SpreadKeys();
  const std::string erased_key =
      *absl::c_find_if(keys_, [](const auto& key) { return kMovedSlots.Contains(key); });
  ASSERT_TRUE(client_.Erase(erased_key).ok());
  std::erase(keys_, erased_key);
  DestroyLostNodes();
  RemoveLostNodes();
  ExpectStoredKeys(keys_);
  EXPECT_GT(world_.GetProbeCount("recovery.range_confirmed"), 0);
  EXPECT_GT(world_.GetProbeCount("recovery.range_released"), 0);
}

TEST_F(SpreadRecoveryTest, RepairRecreatesOnlyTheSlotsOfALostSibling) {
  SpreadKeys();
  lost_nodes_ = target_.members;
  DestroyLostNodes();
  const json ranges = client_.Administer("status").value()["unavailable_ranges"];
  ASSERT_EQ(ranges.size(), 1) << ranges;
  EXPECT_EQ(ranges[0]["slots"], "0-31");
  RemoveLostNodes();
  world_.RunFor(60s);
  EXPECT_THAT(client_.Administer("verify").value().dump(),
              HasSubstr("slots 0-31 has no reachable owner"));
  const json changes = Repair()["changes"];
  ASSERT_EQ(changes.size(), 1) << changes;
  EXPECT_THAT(changes.dump(), testing::ContainsRegex("created an empty bucket .* slots 0-31"));
  std::vector<std::string> kept_keys = keys_;
  std::erase_if(kept_keys, [](const std::string& key) { return kMovedSlots.Contains(key); });
  ExpectStoredKeys(kept_keys);
  WriteKeys();
  ExpectStoredKeys(keys_);
}

}  // namespace
}  // namespace rpstore
