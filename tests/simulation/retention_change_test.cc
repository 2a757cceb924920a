// Changes of the retention setting, and wrong clocks, against real nodes in the simulator.

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/harness/sim_cluster.h"
#include "support/known_bug.h"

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

  // Returns a new client whose first command goes to `node`.
  SimClient& AddClientOf(std::size_t node) {
    return cluster_.AddClient({.seeds = {cluster_.machine(node).address()}, .timeout = 20s});
  }

  StatusCode SetSettingAt(std::size_t node, const std::string& name, const std::string& value) {
    const auto result = AddClientOf(node).Administer("config-set", {{name, value}});
    return result ? StatusCode::kOk : result.error().code();
  }

  std::size_t AddDrainedNode() {
    const std::size_t node = cluster_.AddNode();
    cluster_.world().RunFor(2s);
    RP_CHECK(client_.Administer("node-drain", {{"nodes", {cluster_.machine(node).address()}}})
                 .has_value());
    cluster_.world().RunFor(5s);
    return node;
  }

  // Only the frames between nodes are lost.
  void CutOffNode(std::size_t node) {
    for (std::size_t other = 0; other < cluster_.node_count(); ++other) {
      if (other != node)
        cluster_.world().network().CutLink(cluster_.machine(node), cluster_.machine(other));
    }
  }

  // Returns the machine of the caller, whose command is still pending.
  SimulatedMachine& StartChangeAtCutOffNode(const std::string& value,
                                            const std::string& name = "retention") {
    const std::size_t node = AddDrainedNode();
    CutOffNode(node);
    SimClient& caller = AddClientOf(node);
    const nlohmann::json arguments = {{name, value}, {"accept_data_loss", true}};
    caller.core().Administer("config-set", arguments.dump(), [](auto /*result*/) {});
    cluster_.world().RunFor(200ms);
    return caller.machine();
  }

  void CutPowerOfAllNodes() {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node)
      cluster_.machine(node).CutPower();
  }

  void FillAllDisks() {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node)
      cluster_.machine(node).disk().SetFull(true);
  }

  // Leaves a period of 7d that only the logs have.
  void ShortenOnFullDisksAndRestart() {
    FillAllDisks();
    for (const char* period : {"21d", "14d", "7d"}) ASSERT_TRUE(SetRetention(period));
    CutPowerOfAllNodes();
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      cluster_.machine(node).disk().SetFull(false);
      ASSERT_TRUE(cluster_.StartNode(node).ok());
    }
  }

  void HealAndExpectRetention(std::optional<Duration> expected) {
    ASSERT_TRUE(cluster_.HealAll().ok());
    cluster_.world().RunFor(30s);
    for (const Node* node : cluster_.ListRunningNodes()) {
      EXPECT_EQ(node->context().membership.settings().retention, expected);
    }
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

// The range of route R1 is unavailable, and that of `available_route_` is not.
class RetentionOutageTest : public RetentionChangeTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "1h"}}));
    InsertRecords(0s, 1000);
    cluster_.world().RunFor(30s);
    const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes("R1");
    cluster_.machine(replicas.at(0)).CutPower();
    cluster_.machine(replicas.at(1)).CutPower();
    cluster_.world().RunFor(10s);
    for (int index = 0; index < 10; ++index) {
      const std::string route = fmt::format("R{}", index);
      if (cluster_.FindReplicaNodes(route + "/").empty()) continue;
      if (cluster_.AddClient().Put(MakeKey(route, 719h), "value").ok()) available_route_ = route;
    }
    ASSERT_NE(available_route_, "");
  }

  std::string MakeKey(const std::string& route, Duration age) {
    const WallTime time = client_.machine().GetWallTime() - age;
    return EncodeKey(route, std::chrono::floor<Timestamp::duration>(time), "id").value();
  }

  std::string GetRetention() { return client_.Administer("config-get").value()["retention"]; }

  // Sets `value`, which must keep a record that 30d expires, and accept one that 30d refuses.
  void ExpectAvailableRangesFollow(const std::string& value) {
    const std::string key = MakeKey(available_route_, 720h - 20s);
    ASSERT_EQ(client_.Put(key, "value").ToString(), "ok");
    const TimePoint start_time = client_.machine().Now();
    const Result<nlohmann::json> result = SetRetention(value);
    EXPECT_LT(client_.machine().Now() - start_time, 15s);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().ToString(),
                AllOf(HasSubstr("outcome_unknown"), HasSubstr("every available range has applied"),
                      HasSubstr("groups did not answer")));
    EXPECT_EQ(client_.Put(MakeKey(available_route_, 800h), "value").ToString(), "ok");
    cluster_.world().RunFor(1min);
    EXPECT_EQ(client_.Get(key).value_or("failed"), "value");
  }

  std::string available_route_;
};

TEST_F(RetentionOutageTest, ShorterPeriodIsRefusedAndChangesNothing) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Result<nlohmann::json> refused = SetRetention("719h30m");
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().ToString(),
                AllOf(HasSubstr("invalid_argument"), HasSubstr("did not answer")));
  }
  EXPECT_EQ(GetRetention(), "720h");
  HealAndExpectRetention(720h);
}

TEST_F(RetentionOutageTest, LongerPeriodNeedsNoFlag) {
  ExpectAvailableRangesFollow("365d");
  ExpectAvailableRangesFollow("365d");
  ExpectAvailableRangesFollow("730d");
  EXPECT_EQ(SetRetention("365d").error().code(), StatusCode::kInvalidArgument);
  HealAndExpectRetention(17520h);
  EXPECT_TRUE(SetRetention("365d"));
}

TEST_F(RetentionOutageTest, NoneStopsExpiryInTheAvailableRanges) {
  ExpectAvailableRangesFollow("none");
  EXPECT_EQ(SetRetention("365d").error().code(), StatusCode::kInvalidArgument);
  HealAndExpectRetention(std::nullopt);
}

TEST_F(RetentionOutageTest, LongerPeriodIsStillCheckedInTheAvailableRanges) {
  client_.machine().JumpWallClock(8760h);
  for (std::size_t node = 0; node < cluster_.node_count(); ++node)
    cluster_.machine(node).JumpWallClock(8760h);
  const Result<nlohmann::json> refused = SetRetention("60d");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message(), HasSubstr("would permanently delete about"));
  EXPECT_EQ(GetRetention(), "720h");
}

TEST_F(RetentionOutageTest, ShorterPeriodWithTheFlagOverridesALongerOne) {
  ExpectAvailableRangesFollow("365d");
  EXPECT_EQ(SetRetention("10d", /*accepts_data_loss=*/true).error().code(),
            StatusCode::kOutcomeUnknown);
  HealAndExpectRetention(240h);
}

TEST_F(RetentionOutageTest, LongerPeriodWithTheFlagIsPublished) {
  const Result<nlohmann::json> unconfirmed = SetRetention("365d", /*accepts_data_loss=*/true);
  ASSERT_FALSE(unconfirmed);
  EXPECT_THAT(unconfirmed.error().ToString(),
              AllOf(HasSubstr("outcome_unknown"), HasSubstr("groups did not answer")));
  HealAndExpectRetention(8760h);
  EXPECT_TRUE(SetRetention("365d"));
}

TEST_F(RetentionOutageTest, ChangeSucceedsOnceTheAvailableRangesHaveAppliedIt) {
  const Result<nlohmann::json> result = SetRetention("365d");
  ASSERT_EQ(GetRetention(), "8760h");
  EXPECT_KNOWN_BUG("retention-unconfirmed-in-outage", result.has_value());
}

TEST_F(RetentionChangeTest, NodeThatIsCutOffChangesNoSetting) {
  CutOffNode(0);
  cluster_.world().RunFor(5s);
  EXPECT_EQ(SetSettingAt(0, "retention", "none"), StatusCode::kUnavailable);
  EXPECT_EQ(SetSettingAt(0, "replace-after", "1h"), StatusCode::kUnavailable);
  HealAndExpectRetention(720h);
}

TEST_F(RetentionChangeTest, FailedReservationOfAVersionStepReportsThePublishedChange) {
  const ClusterSettings& settings = cluster_.node(0)->context().membership.settings();
  cluster_.world().RunFor(5s);
  std::optional<TimePoint> publication_time;
  cluster_.world().network().SetFrameFilter([&](auto& from, auto& /*to*/, const Slice& bytes) {
    if (&from != &cluster_.machine(0)) return FrameFault();
    if (!settings.retention && !publication_time) publication_time = from.Now();
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kExchangeSettings &&
                              publication_time && from.Now() > *publication_time + 200ms};
  });
  EXPECT_EQ(SetSettingAt(0, "retention", "none"), StatusCode::kOutcomeUnknown);
  cluster_.world().network().SetFrameFilter(nullptr);
  HealAndExpectRetention(std::nullopt);
}

TEST_F(RetentionChangeTest, ShortTimeoutDoesNotSkipTheWaitForTheGroups) {
  cluster_.world().RunFor(5s);
  SimClient& client = cluster_.AddClient({.timeout = 3s});
  ASSERT_TRUE(client.Administer("config-set", {{"retention", "none"}}));
  InsertRecords(8760h, 10);
}

TEST_F(RetentionChangeTest, RestartedNodeWithoutReplicasApprovesNoShorterPeriod) {
  InsertRecords(48h, 20);
  const std::size_t node = AddDrainedNode();
  CutPowerOfAllNodes();
  ASSERT_TRUE(cluster_.StartNode(node).ok());
  EXPECT_NE(SetSettingAt(node, "retention", "18m"), StatusCode::kOk);
  HealAndExpectRetention(720h);
  EXPECT_EQ(CountRecords(), 20);
}

TEST_F(RetentionChangeTest, NodeThatIsPausedInItsSurveyDropsTheChange) {
  cluster_.machine(AddDrainedNode()).Pause();  // The survey waits for it.
  cluster_.world().ScheduleAction(200ms, [this] { cluster_.machine(0).Pause(); });
  EXPECT_EQ(SetSettingAt(0, "retention", "1d"), StatusCode::kOutcomeUnknown);
  ASSERT_EQ(SetSettingAt(1, "retention", "730d"), StatusCode::kOk);
  InsertRecords(48h, 20);
  HealAndExpectRetention(17520h);
  EXPECT_EQ(CountRecords(), 20);
}

TEST_F(RetentionChangeTest, ChangeWhoseCallerHasDisconnectedIsDropped) {
  StartChangeAtCutOffNode("1d").Crash();
  ASSERT_EQ(SetSettingAt(1, "retention", "730d"), StatusCode::kOk);
  HealAndExpectRetention(17520h);
}

TEST_F(RetentionChangeTest, ChangeWhoseCallerHasDisconnectedUnnoticedIsDropped) {
  StartChangeAtCutOffNode("1d").CutPower();  // Closes no connection.
  ASSERT_EQ(SetSettingAt(1, "retention", "730d"), StatusCode::kOk);
  InsertRecords(48h, 20);
  ASSERT_EQ(CountRecords(), 20);
  ASSERT_TRUE(cluster_.HealAll().ok());
  cluster_.world().RunFor(2min);
  EXPECT_EQ(CountRecords(), 20);
}

TEST_F(RetentionChangeTest, LongerPeriodWhoseCallerHasDisconnectedUnnoticedIsDropped) {
  for (const char* value : {"730d", "none"}) {
    ASSERT_TRUE(SetRetention("30d"));
    StartChangeAtCutOffNode(value).CutPower();
    const std::size_t seed = cluster_.node_count() - 1;
    cluster_.world().RunFor(3s);  // The command is between two attempts to read the versions.
    cluster_.machine(seed).Pause();
    ASSERT_EQ(SetSettingAt(1, "retention", "10d"), StatusCode::kOk);
    HealAndExpectRetention(240h);
  }
}

TEST_F(RetentionChangeTest, OtherSettingWhoseCallerHasDisconnectedUnnoticedIsDropped) {
  StartChangeAtCutOffNode("1h", "replace-after").CutPower();
  ASSERT_EQ(SetSettingAt(1, "replace-after", "2h"), StatusCode::kOk);
  HealAndExpectRetention(720h);
  EXPECT_EQ(cluster_.node(1)->context().membership.settings().replace_after, 2h);
}

TEST_F(RetentionChangeTest, InterruptedChangeDoesNotOverrideAPeriodThatOnlyTheLogsHave) {
  InsertRecords(48h, 20);
  StartChangeAtCutOffNode("1d").CutPower();
  const std::size_t seed = cluster_.node_count() - 1;
  cluster_.world().RunFor(3s);  // The command is between two attempts to read the versions.
  cluster_.machine(seed).Pause();
  FillAllDisks();
  ASSERT_EQ(SetSettingAt(1, "retention", "20d"), StatusCode::kOk);
  for (std::size_t node = 0; node < seed; ++node) cluster_.machine(node).Crash();
  for (std::size_t node = 0; node < cluster_.node_count(); ++node)
    cluster_.machine(node).disk().SetFull(false);
  for (std::size_t node = 0; node < seed; ++node) ASSERT_TRUE(cluster_.StartNode(node).ok());
  // It continues before a leader has published the period again.
  ASSERT_TRUE(cluster_.world().RunUntil([&] {
    return absl::c_any_of(cluster_.node(0)->context().buckets.groups(), [](const auto* group) {
      return group->GetRetention().setting_text.starts_with("20d");
    });
  }));
  cluster_.world().network().HealAllLinks();
  cluster_.machine(seed).Resume();
  HealAndExpectRetention(480h);
  EXPECT_EQ(CountRecords(), 20);
}

// The period changes from none to 30d without the flag. Records that are 40 days old are inserted
// after its check.
class WriteDuringRetentionCheckTest : public RetentionChangeTest {
 protected:
  void SetUp() override {
    const std::size_t node = AddDrainedNode();
    ASSERT_TRUE(SetRetention("none"));
    InsertRecords(0s, 300);
    AddClientOf(node).core().Administer(
        "config-set", R"({"retention":"30d"})",
        [this](const auto& result) { status_ = result ? Status::Ok() : result.error(); });
    const ClusterSettings& settings = cluster_.node(1)->context().membership.settings();
    // The reservation follows the check.
    ASSERT_TRUE(cluster_.world().RunUntil([&] {
      return settings.GetEntry(GetReservationName("retention")).text.starts_with("30d");
    }));
    cluster_.machine(node).Pause();
    InsertRecords(960h, 20);
    cluster_.machine(node).Resume();
    ASSERT_TRUE(cluster_.world().RunUntil([this] { return status_.has_value(); }));
  }

  std::string ListProblems() { return client_.Administer("status").value()["problems"].dump(); }

  std::optional<Status> status_;
};

TEST_F(WriteDuringRetentionCheckTest, OldKeysAreKeptAndReported) {
  EXPECT_THAT(status_.value().ToString(),
              AllOf(HasSubstr("outcome_unknown"), HasSubstr("the check did not see")));
  cluster_.AddNode();
  cluster_.AddNode();
  cluster_.world().RunFor(2min);
  CutPowerOfAllNodes();
  HealAndExpectRetention(720h);
  EXPECT_EQ(CountRecords(), 320);
  EXPECT_THAT(ListProblems(), HasSubstr("expiry_suspended"));
  EXPECT_THAT(SetRetention("30d").error().message(), HasSubstr("about 20 records"));
}

TEST_F(WriteDuringRetentionCheckTest, LongerPeriodResumesExpiry) {
  ASSERT_TRUE(SetRetention("50d"));
  EXPECT_EQ(CountRecords(), 320);
  EXPECT_THAT(ListProblems(), testing::Not(HasSubstr("expiry_suspended")));
}

TEST_F(WriteDuringRetentionCheckTest, FlagDeletesTheOldKeys) {
  ASSERT_TRUE(SetRetention("30d", /*accepts_data_loss=*/true));
  EXPECT_EQ(CountRecords(), 300);
  EXPECT_THAT(ListProblems(), testing::Not(HasSubstr("expiry_suspended")));
}

TEST_F(RetentionChangeTest, PausedChangeDoesNotOverrideALongerOneThatMetAnOutage) {
  const std::size_t silent_node = AddDrainedNode();
  InsertRecords(0s, 1000);
  cluster_.world().RunFor(30s);
  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes("R1");
  cluster_.machine(silent_node).Pause();  // The first survey waits for it, after the other reports.
  SimClient& first_client =
      cluster_.AddClient({.seeds = {cluster_.machine(replicas.at(0)).address()}, .timeout = 60s});
  first_client.core().Administer("config-set", R"({"retention":"30d"})", [](auto /*result*/) {});
  cluster_.world().RunFor(100ms);
  cluster_.machine(replicas.at(0)).Pause();
  cluster_.machine(silent_node).Resume();
  ASSERT_EQ(SetSettingAt(replicas.at(1), "retention", "50d"), StatusCode::kOk);
  InsertRecords(960h, 20);
  HealAndExpectRetention(1200h);
  EXPECT_EQ(CountRecords(), 1020);
}

// A change to 50d is paused in its check, and one to 30d completes. A second one to 30d therefore
// takes a higher version than the first change, which has lost to the completed one.
class OverlappingRetentionChangeTest : public RetentionChangeTest {
 protected:
  void SetUp() override {
    longer_node_ = AddDrainedNode();
    shorter_node_ = AddDrainedNode();
    cluster_.machine(shorter_node_).Pause();  // The survey waits for it.
    StartChange(longer_node_, "50d", longer_code_);
    cluster_.world().RunFor(100ms);
    cluster_.machine(longer_node_).Pause();
    cluster_.machine(shorter_node_).Resume();
    ASSERT_EQ(SetSettingAt(0, "retention", "30d"), StatusCode::kOk);
    StartChange(shorter_node_, "30d", shorter_code_);
  }

  void StartChange(std::size_t node, const std::string& value, std::optional<StatusCode>& code) {
    cluster_.AddClient({.seeds = {cluster_.machine(node).address()}, .timeout = 120s})
        .core()
        .Administer(
            "config-set", nlohmann::json{{"retention", value}}.dump(),
            [&code](auto result) { code = result ? StatusCode::kOk : result.error().code(); });
  }

  void FinishLongerChange() {
    cluster_.machine(longer_node_).Resume();
    ASSERT_TRUE(cluster_.world().RunUntil([this] { return longer_code_.has_value(); }));
  }

  std::size_t longer_node_ = 0;
  std::size_t shorter_node_ = 0;
  std::optional<StatusCode> longer_code_;
  std::optional<StatusCode> shorter_code_;
};

TEST_F(OverlappingRetentionChangeTest, ChangeThatWasPausedInItsCheckDoesNotOverrideALongerOne) {
  cluster_.world().RunFor(100ms);
  cluster_.machine(shorter_node_).Pause();
  FinishLongerChange();
  EXPECT_EQ(longer_code_, StatusCode::kOutcomeUnknown);
  EXPECT_EQ(cluster_.node(0)->context().membership.settings().retention, 720h);
  ASSERT_EQ(SetSettingAt(0, "retention", "50d"), StatusCode::kOk);
  InsertRecords(960h, 20);
  HealAndExpectRetention(1200h);
  EXPECT_EQ(shorter_code_, StatusCode::kOutcomeUnknown);
  EXPECT_EQ(CountRecords(), 20);
}

TEST_F(OverlappingRetentionChangeTest, ChangeBelowTheReservationOfAPausedOneIsNotAcknowledged) {
  const ClusterSettings& settings = cluster_.node(0)->context().membership.settings();
  ASSERT_TRUE(cluster_.world().RunUntil([&] {
    return settings.GetEntry(GetReservationName("retention")).version >
           settings.GetEntry("retention").version;
  }));
  cluster_.machine(shorter_node_).Pause();
  FinishLongerChange();
  EXPECT_EQ(longer_code_, StatusCode::kOutcomeUnknown);
  ASSERT_EQ(SetSettingAt(0, "retention", "50d"), StatusCode::kOk);
  InsertRecords(960h, 20);
  HealAndExpectRetention(1200h);
  EXPECT_EQ(CountRecords(), 20);
}

// The first change is published on one node only, whose clock is ahead.
class DelayedRetentionChangeTest : public RetentionChangeTest {
 protected:
  void PublishOnlyAtFirstNode(const std::string& value) {
    cluster_.machine(0).JumpWallClock(1h);
    const ClusterSettings& settings = cluster_.node(0)->context().membership.settings();
    cluster_.world().network().SetFrameFilter(
        [&](SimulatedMachine& from, auto& /*to*/, auto& /*bytes*/) {
          return FrameFault{.drop = &from == &cluster_.machine(0) && settings.retention != 720h};
        });
    ASSERT_EQ(SetSettingAt(0, "retention", value), StatusCode::kOutcomeUnknown);
    ASSERT_NE(settings.retention, 720h);
    CutOffNode(0);
    cluster_.world().network().SetFrameFilter(nullptr);
  }
};

TEST_F(DelayedRetentionChangeTest, ShorterPeriodDoesNotOverrideALaterOne) {
  PublishOnlyAtFirstNode("5h");
  ASSERT_EQ(SetSettingAt(1, "retention", "400d"), StatusCode::kOk);
  InsertRecords(48h, 20);
  HealAndExpectRetention(9600h);
  EXPECT_EQ(CountRecords(), 20);
}

TEST_F(DelayedRetentionChangeTest, LongerPeriodDoesNotOverrideALaterOneAfterARestart) {
  PublishOnlyAtFirstNode("none");
  for (std::size_t node = 1; node < cluster_.node_count(); ++node) {
    cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  }
  cluster_.world().RunFor(15s);
  ASSERT_EQ(SetSettingAt(1, "retention", "2h"), StatusCode::kOk);
  HealAndExpectRetention(2h);
}

TEST_F(RetentionChangeTest, PeriodThatIsSetOnFullDisksSurvivesARestart) {
  InsertRecords(48h, 10);
  FillAllDisks();
  EXPECT_EQ(SetSettingAt(0, "replace-after", "1h"), StatusCode::kOutcomeUnknown);
  ASSERT_TRUE(SetRetention("1d", /*accepts_data_loss=*/true));
  EXPECT_EQ(CountRecords(), 0);
  ASSERT_TRUE(SetRetention("400d"));
  CutPowerOfAllNodes();
  HealAndExpectRetention(9600h);
}

TEST_F(RetentionChangeTest, ChangeThatLosesToOneThatOnlyTheLogsHaveIsNotAcknowledged) {
  ASSERT_NO_FATAL_FAILURE(ShortenOnFullDisksAndRestart());
  const auto overridden =
      AddClientOf(0).Administer("config-set", {{"retention", "30d"}, {"accept_data_loss", true}});
  ASSERT_FALSE(overridden);
  ASSERT_EQ(overridden.error().code(), StatusCode::kOutcomeUnknown);
  ASSERT_EQ(SetSettingAt(0, "retention", "30d"), StatusCode::kOk);
  HealAndExpectRetention(720h);
}

// A success would not outrank the unconfirmed changes that followed the logged one.
TEST_F(RetentionChangeTest, ChangeBelowALoggedOneWithTheSamePeriodIsNotAcknowledged) {
  ASSERT_NO_FATAL_FAILURE(ShortenOnFullDisksAndRestart());
  const auto overridden =
      AddClientOf(0).Administer("config-set", {{"retention", "7d"}, {"accept_data_loss", true}});
  ASSERT_FALSE(overridden);
  EXPECT_EQ(overridden.error().code(), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(SetSettingAt(0, "retention", "7d"), StatusCode::kOk);
}

TEST_F(RetentionChangeTest, UnflaggedChangeThatLosesToALoggedOneIsNotAcknowledged) {
  ASSERT_NO_FATAL_FAILURE(ShortenOnFullDisksAndRestart());
  // The versions are read before the groups have applied their logs, and the estimates afterwards.
  cluster_.world().network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    const bool is_report = frame && frame->header.type == MessageType::kNodeReport;
    return FrameFault{.extra_delay = is_report ? 700ms : 0ms};
  });
  const auto overridden = AddClientOf(0).Administer("config-set", {{"retention", "31d"}});
  cluster_.world().network().SetFrameFilter(nullptr);
  ASSERT_FALSE(overridden);
  EXPECT_THAT(overridden.error().ToString(),
              AllOf(HasSubstr("outcome_unknown"), HasSubstr("set retention to 168h")));
  ASSERT_EQ(SetSettingAt(0, "retention", "31d"), StatusCode::kOk);
  HealAndExpectRetention(744h);
}

TEST_F(RetentionChangeTest, SlowClockOfTheContactedNodeHidesNoExpiringRecord) {
  InsertRecords(48h, 20);
  cluster_.machine(0).JumpWallClock(-240h);
  EXPECT_EQ(SetSettingAt(0, "retention", "1d"), StatusCode::kInvalidArgument);
}

TEST_F(RetentionChangeTest, FastClockOfTheContactedNodeDoesNotLiftTheRateLimit) {
  cluster_.machine(0).JumpWallClock(24h);
  ASSERT_EQ(SetSettingAt(0, "retention", "1h"), StatusCode::kOk);
  InsertRecords(50min, 20);
  for (std::size_t node = 1; node < cluster_.node_count(); ++node)
    cluster_.machine(node).JumpWallClock(24h);
  cluster_.world().RunFor(25s);
  EXPECT_EQ(CountRecords(), 20);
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

TEST_F(RetentionChangeTest, PeriodIsRefusedIfAllClocksDifferFromTheCallers) {
  InsertRecords(0s, 20);
  for (const Duration offset : {Duration(2h), Duration(-2h)}) {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node)
      cluster_.machine(node).JumpWallClock(offset);
    const auto refused = SetRetention("1h", /*accepts_data_loss=*/true);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().ToString(),
                AllOf(HasSubstr(offset > 0s ? "ahead of the caller's" : "behind the caller's"),
                      HasSubstr("nothing was changed")));
    EXPECT_TRUE(SetRetention("none"));
    for (std::size_t node = 0; node < cluster_.node_count(); ++node)
      cluster_.machine(node).JumpWallClock(-offset);
  }
  cluster_.world().RunFor(30s);
  EXPECT_EQ(CountRecords(), 20);
}

TEST(InitialRetentionTest, ExpiredKeyIsRefusedFromTheStart) {
  SimCluster cluster({.node_count = 3, .settings = {{"retention", "1h"}}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime() - 2h);
  ASSERT_TRUE(cluster.Initialize().ok());
  EXPECT_TRUE(client.Insert(EncodeKey("R1", time, "id").value(), "value").IsKeyExpired());
}

TEST_F(RetentionChangeTest, CutoffReturnsIfTheCallersClockWasAheadToo) {
  const auto jump_clocks = [this](Duration offset) {
    client_.machine().JumpWallClock(offset);
    for (std::size_t node = 0; node < cluster_.node_count(); ++node)
      cluster_.machine(node).JumpWallClock(offset);
  };
  jump_clocks(2h);
  ASSERT_TRUE(SetRetention("1h"));
  jump_clocks(-2h);
  cluster_.world().RunFor(30s);
  const auto time = std::chrono::floor<Timestamp::duration>(client_.machine().GetWallTime());
  const std::string key = EncodeKey("R1", time, "id").value();
  EXPECT_EQ(client_.Insert(key, "value").ToString(), "ok");
}

TEST_F(RetentionChangeTest, OutdatedSavedPeriodApprovesNoShorterOneThanTheLogsHave) {
  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes("R1");
  FillAllDisks();
  ASSERT_TRUE(SetRetention("400d"));
  CutPowerOfAllNodes();
  // The replicas apply their logs, but lose their quorum before a leader restores the setting.
  const auto has_logged_period = [this](std::size_t node) {
    const auto& groups = cluster_.node(node)->context().buckets.groups();
    return std::ranges::any_of(groups, [](const BucketGroup* group) {
      return group->GetRetention().setting_text.starts_with("400d");
    });
  };
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    cluster_.machine(node).disk().SetFull(false);
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  }
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return has_logged_period(replicas.at(2)); }));
  cluster_.machine(replicas.at(0)).CutPower();
  cluster_.machine(replicas.at(1)).CutPower();
  ASSERT_EQ(cluster_.node(replicas.at(2))->context().membership.settings().retention, 720h);
  EXPECT_EQ(SetSettingAt(replicas.at(2), "retention", "30d"), StatusCode::kInvalidArgument);
  HealAndExpectRetention(9600h);
}

TEST(SettingChangeTest, ReplicasWithoutALeaseExpireNothing) {
  SimCluster cluster({.node_count = 7, .settings = {{"retention", "5m"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(60s);
  SimClient& client = cluster.AddClient({.timeout = 20s});
  const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime());
  const std::string key = EncodeKey("R1", time, "id").value();
  ASSERT_TRUE(client.Insert(key, "value").ok());
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes(key);
  std::vector<std::string> seeds;
  for (std::size_t node = 0; node < cluster.node_count(); ++node) {
    if (std::ranges::count(replicas, node) > 0) continue;
    seeds.push_back(cluster.machine(node).address());
    for (const std::size_t replica : replicas) {
      cluster.world().network().CutLink(cluster.machine(node), cluster.machine(replica));
    }
  }
  ASSERT_EQ(cluster.AddClient({.seeds = seeds, .timeout = 20s})
                .Administer("config-set", {{"retention", "none"}})
                .error()
                .code(),
            StatusCode::kOutcomeUnknown);
  cluster.world().RunFor(6min);
  cluster.world().network().HealAllLinks();
  EXPECT_EQ(client.Get(key), "value");
}

TEST(SettingChangeTest, RepeatedCommandDoesNotOutrankAPeriodThatOnlyUnavailableGroupsHave) {
  SimCluster cluster({.settings = {{"retention", "20d"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient({.timeout = 20s});
  const auto time =
      std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime() - 480h + 1min);
  ASSERT_TRUE(client.Insert(EncodeKey("R1", time, "id").value(), "value").ok());
  for (std::size_t node = 0; node < 3; ++node) cluster.machine(node).disk().SetFull(true);
  ASSERT_TRUE(client.Administer("config-set", {{"retention", "30d"}}));
  cluster.world().RunFor(2min);
  for (std::size_t node = 0; node < 3; ++node) {
    cluster.machine(node).CutPower();
    cluster.machine(node).disk().SetFull(false);
  }
  // Two rebooted replicas have no quorum, so they apply no log and know only the saved period.
  for (std::size_t node = 0; node < 2; ++node) ASSERT_TRUE(cluster.StartNode(node).ok());
  cluster.world().RunFor(3s);
  for (const char* period : {"20d", "20d", "20d1m", "20d1m", "20d2m", "29d", "29d"}) {
    const auto result = client.Administer("config-set", {{"retention", period}});
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message(), HasSubstr("nothing was changed"));
  }
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(2min);
  EXPECT_EQ(client.Scan().value().records.size(), 1);
  EXPECT_EQ(client.Administer("config-get").value()["retention"], "720h");
}

// `source_` owns route R1, and `target_` owns route R2.
class AlternatingOutageTest : public ForcedRecoveryTest {
 protected:
  void CutPowerOfGroup(const GroupRoute& route) {
    for (const Peer& member : route.members) GetMachine(member).CutPower();
  }

  Result<nlohmann::json> SetRetention(const std::string& value) {
    return cluster_.AddClient({.timeout = 30s}).Administer("config-set", {{"retention", value}});
  }
};

TEST_F(AlternatingOutageTest, UnflaggedPeriodsDoNotOverrideAnUnconfirmedOneThatFullDisksLost) {
  ASSERT_TRUE(client_.Administer("config-set", {{"retention", "30d"}, {"replace-after", "1h"}}));
  const auto make_key = [this](const char* route, Duration age) {
    const WallTime time = client_.machine().GetWallTime() - age;
    return EncodeKey(route, std::chrono::floor<Timestamp::duration>(time), "id").value();
  };
  cluster_.FindLeader("R2")->SplitAt("R2", [](const Status& /*status*/) {});
  world_.RunFor(100ms);
  cluster_.FindLeader("R2")->HandOff({"R2", GetEndKey()}, target_, [](const Status& /*status*/) {});
  WaitForProbe("handoff.finish_applied");
  CutPowerOfGroup(target_);
  for (std::size_t node = 0; node < cluster_.node_count(); ++node)
    cluster_.machine(node).disk().SetFull(true);
  ASSERT_EQ(SetRetention("400d").error().code(), StatusCode::kOutcomeUnknown);
  for (const Peer& member : source_.members) GetMachine(member).disk().SetFull(false);
  world_.RunFor(10s);
  const std::string key = make_key("R1", 300 * 24h);
  ASSERT_EQ(client_.Put(key, "value").ToString(), "ok");

  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    cluster_.machine(node).CutPower();
    cluster_.machine(node).disk().SetFull(false);
  }
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    if (absl::c_none_of(source_.members, [&](const Peer& member) {
          return member.address == cluster_.machine(node).address();
        })) {
      ASSERT_TRUE(cluster_.StartNode(node).ok());
    }
  }
  world_.RunFor(15s);
  for (int attempt = 0; attempt < 2; ++attempt) ASSERT_FALSE(SetRetention("250d"));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(60s);
  EXPECT_EQ(client_.Scan().value().records.size(), 2);
}

TEST(SettingChangeTest, OneSlowClockDuringInitDelaysNoExpiry) {
  for (std::size_t slow_node = 0; slow_node < 3; ++slow_node) {
    SimCluster cluster({.settings = {{"retention", "1h"}}});
    cluster.machine(slow_node).JumpWallClock(-720h);
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.machine(slow_node).JumpWallClock(720h);
    cluster.world().RunFor(30s);
    SimClient& client = cluster.AddClient();
    const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime() - 2h);
    EXPECT_TRUE(client.Put(EncodeKey("R1", time, "id").value(), "v").IsKeyExpired()) << slow_node;
  }
}

TEST(SettingChangeTest, SamePeriodAdvancesALaggingCutoff) {
  SimCluster cluster({.settings = {{"retention", "1h"}}});
  for (std::size_t node = 0; node < 3; ++node) cluster.machine(node).JumpWallClock(-720h);
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(5s);
  for (std::size_t node = 0; node < 3; ++node) cluster.machine(node).JumpWallClock(720h);
  cluster.world().RunFor(30s);
  SimClient& client = cluster.AddClient();
  const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime() - 2h);
  const std::string key = EncodeKey("R1", time, "id").value();
  ASSERT_EQ(client.Put(key, "value").ToString(), "ok");
  ASSERT_TRUE(client.Administer("config-set", {{"retention", "1h"}, {"accept_data_loss", true}}));
  EXPECT_TRUE(client.Put(key, "value").IsKeyExpired());
}

TEST(SettingChangeTest, OneFastClockDuringInitExpiresNoRecord) {
  for (std::size_t fast_node = 0; fast_node < 3; ++fast_node) {
    SimCluster cluster({.settings = {{"retention", "1h"}}});
    cluster.machine(fast_node).JumpWallClock(720h);
    ASSERT_TRUE(cluster.Initialize().ok());
    SimClient& client = cluster.AddClient();
    const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime());
    ASSERT_TRUE(client.Put(EncodeKey("R1", time, "id").value(), "value").ok());
    cluster.world().RunFor(2min);
    EXPECT_EQ(client.Scan().value().records.size(), 1) << fast_node;
  }
}

TEST(SettingChangeTest, LeaderChangeDuringTheCheckRefusesNoPeriod) {
  SimCluster cluster({});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("key");
  SimClient& client =
      cluster.AddClient({.seeds = {cluster.machine(replicas.at(1)).address()}, .timeout = 15s});
  cluster.machine(replicas.at(0)).Pause();
  const auto result = client.Administer("config-set", {{"retention", "1h"}});
  EXPECT_TRUE(result) << result.error().ToString();
}

TEST(SettingChangeTest, ResumedLeaderApprovesNoPeriodThatExpiresRecordsOfItsSuccessor) {
  SimCluster cluster({.node_count = 5, .settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);  // The balancer has finished and moves no leadership.
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("R1");
  SimulatedMachine& leader = cluster.machine(replicas.at(0));
  SimClient& client = cluster.AddClient({.timeout = 30s});
  leader.Pause();
  cluster.world().network().IsolateMachine(leader);
  const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime() - 48h);
  ASSERT_TRUE(client.Put(EncodeKey("R1", time, "id").value(), "value").ok());
  cluster.machine(replicas.at(1)).Crash();
  cluster.machine(replicas.at(2)).Crash();
  cluster.world().network().HealAllLinks();
  leader.Resume();
  const auto result = cluster.AddClient({.seeds = {leader.address()}, .timeout = 30s})
                          .Administer("config-set", {{"retention", "1d"}});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message(), HasSubstr("nothing was changed"));
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(1min);
  EXPECT_EQ(client.Scan().value().records.size(), 1);
}

TEST(SettingChangeTest, OnePausedNodeOfThreeDelaysNoChange) {
  for (const char* name : {"replace-after", "retention"}) {
    SimCluster cluster({});
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(10s);
    cluster.machine(2).Pause();
    cluster.world().RunFor(5s);  // Until then, each survey would wait 2 s for it.
    const auto result = cluster.AddClient().Administer("config-set", {{name, "1h"}});
    EXPECT_TRUE(result) << name << ": " << result.error().ToString();
  }
}

}  // namespace
}  // namespace rpstore
