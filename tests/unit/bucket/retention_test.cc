#include "bucket/bucket_state_machine.h"
#include "bucket/state/state_codec.h"
#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "support/publish_setting.h"
#include "unit/bucket/bucket_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;

class RetentionTest : public BucketFixture {
 protected:
  std::string MakeKey(std::string_view route, Duration age, std::string_view id = "id") {
    const WallTime time = world_.machine(nodes_.size() - 1).GetWallTime() - age;
    return EncodeKey(route, std::chrono::floor<std::chrono::microseconds>(time), id).value();
  }

  void DelaySnapshotChunks(Duration delay) {
    world_.network().SetFrameFilter([=](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
      const Frame frame = DecodeFrame(bytes).value();
      wire::HandoffRequest request;
      const bool is_snapshot = frame.header.type == MessageType::kHandoff &&
                               frame.header.kind == FrameKind::kRequest &&
                               request.ParseFromString(std::string(frame.body.view())) &&
                               request.command().chunk().has_snapshot();
      return is_snapshot ? FrameFault{.extra_delay = delay} : FrameFault();
    });
  }

  // Only the members of `group` learn of the setting.
  void PublishRetention(GroupId group, const std::string& period) {
    for (const std::size_t index : ListMembers(group)) {
      PublishSetting(*nodes_[index]->membership, "retention", period,
                     world_.machine(index).GetWallTime());
    }
  }

  // Sets `period` without accepting a loss. Only the members of `group` learn of it.
  void PublishCheckedRetention(GroupId group, const std::string& period,
                               std::uint64_t version = 100) {
    for (BucketNode* node : nodes_) node->transport->SetHandler(MessageType::kGossip, nullptr);
    const WallTime now = world_.machine(0).GetWallTime();
    const SettingEntry entry = SettingEntry::Create(version, period, now, /*check_time=*/now);
    for (const std::size_t index : ListMembers(group)) {
      nodes_[index]->membership->MergeSettings({{"retention", entry}}, nullptr);
    }
    world_.RunFor(1500ms);
  }

  // Moves the keys from "R2" on to kTarget.
  void DivideKeySpace() {
    ASSERT_TRUE(SplitAt(kSource, "R2").ok());
    ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("R2")).ok());
  }

  void ApplyRetention(const std::string& period) {
    SetSetting("retention", period);
    WaitForProbe("bucket.retention_cutoff_applied");
  }

  // Returns the records of kTarget, which has half of the slots and no retention period.
  Records SpreadRecordsAndExpireAtSource() {
    InsertRecords(kSource, MakeKey("R1", 2h), 100);
    EXPECT_TRUE(HandOff(kSource, kTarget, KeyRange::All(), SlotMask(0xFFFFFFFF)).ok());
    Records records = ReadOwned(kTarget);
    EXPECT_FALSE(records.empty());
    PublishRetention(kSource, "1h");
    WaitForProbe("bucket.retention_cutoff_applied");
    return records;
  }
};

TEST_F(RetentionTest, ExpiresOnlyOldCodecKeys) {
  const std::string old_key = MakeKey("R1", 2h);
  // Both sort among the expired keys, but the codec cannot have produced them.
  Records expected = InsertRecords(kSource, old_key.substr(0, old_key.find('Z')), 1);
  expected.merge(InsertRecords(kSource, "R1/2001-02-31T00:00:00.000000Z/", 1));
  InsertRecords(kSource, old_key, 2000);
  InsertRecords(kSource, MakeKey("R1", 3h), 2000);
  expected.merge(InsertRecords(kSource, MakeKey("R1", 50min), 100));
  InsertRecords(kSource, MakeKey("R2", 61min), 10);
  ApplyRetention("1h");
  EXPECT_EQ(VerifyFile(), expected);
  world_.RunFor(60s);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, WriteOlderThanTheCutoffIsRefused) {
  ApplyRetention("1h");
  const std::string old_key = MakeKey("R1", 2h);
  const wire::WriteReply reply = Await(StartWrite(
      kSource, MakeRequest({MakeInsert(old_key, "1"), MakePut(old_key, "1"), MakeErase(old_key),
                            MakeInsert(MakeKey("R1", 59min), "1")})));
  EXPECT_THAT(ListCodes(reply), testing::ElementsAre(kInvalidArgument, kInvalidArgument, kOk, kOk));
  EXPECT_THAT(reply.message(), testing::HasSubstr("retention cutoff"));
}

TEST_F(RetentionTest, ExpiredRecordStaysErasedAfterUnsettingButCanBeWrittenAgain) {
  const std::string old_key = MakeKey("R1", 2h);
  ASSERT_EQ(Write(kSource, MakePut(old_key, "1")), kOk);
  ApplyRetention("1h");
  SetSetting("retention", "none");
  world_.RunFor(3s);
  EXPECT_EQ(VerifyFile(), Records());
  Records expected = InsertRecords(kSource, "plain", 5000);  // Causes checkpoints.
  RestartAll();
  EXPECT_EQ(VerifyFile(), expected);
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  EXPECT_EQ(VerifyFile(), expected);
  EXPECT_EQ(Write(kTarget, MakeInsert(old_key, expected[old_key] = "2")), kOk);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, CutoffOfAnEarlierSettingAtTheTargetDeletesNothing) {
  ApplyRetention("1h");
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  SetSetting("retention", "none");  // kSource has no bucket, and keeps its cutoff.
  world_.RunFor(3s);
  const Records expected = InsertRecords(kTarget, MakeKey("R1", 2h), 100);
  ASSERT_NE(GetLeader(kSource).GetRetention().cutoff_us, 0);
  ASSERT_TRUE(HandOff(kTarget, kSource, KeyRange::All()).ok());
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, CutoffOfTheSourceAppliesToItsOwnRecordsOnly) {
  const Records expected = InsertRecords(kSource, MakeKey("R2", 2h), 100);
  InsertRecords(kSource, MakeKey("R1", 2h), 100);
  ASSERT_TRUE(SplitAt(kSource, "R2").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("R2")).ok());
  PublishRetention(kSource, "1h");
  WaitForProbe("bucket.retention_cutoff_applied");
  ASSERT_TRUE(HandOff(kSource, kTarget, {"", "R2"}).ok());
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, GatherFromASourceWithAnOutdatedSettingKeepsTheSlotsOfTheTarget) {
  const Records expected = SpreadRecordsAndExpireAtSource();
  for (const char* period : {"20d", "30d"}) PublishRetention(kTarget, period);
  world_.RunFor(3s);
  ASSERT_GT(GetLeader(kTarget).GetRetention().setting_version,
            GetLeader(kSource).GetRetention().setting_version);
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, RecordsThatExpireDuringAGatherStayErasedUnderALongerPeriod) {
  SetSetting("retention", "100s");
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All(), SlotMask(0xFFFFFFFF)).ok());
  WaitUntilHandoffsSettle();
  for (const char* period : {"20d", "30d"}) PublishRetention(kTarget, period);
  world_.RunFor(3s);
  const std::string key = MakeKey("R1", 99s);
  std::array<Records, 2> records;  // Of kSource and kTarget.
  for (int index = 0; index < 10; ++index) {
    const std::string indexed_key = key + std::to_string(index);
    const bool is_at_target = SlotMask(0xFFFFFFFF).Contains(indexed_key);
    ASSERT_EQ(Write(is_at_target ? kTarget : kSource, MakePut(indexed_key, "1")), kOk);
    records[is_at_target ? 1 : 0][indexed_key] = "1";
  }
  ASSERT_THAT(records, testing::Each(testing::Not(testing::IsEmpty())));

  DelaySnapshotChunks(2800ms);  // The source's records expire after it has read them.
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  ASSERT_GT(GetLeader(kSource).GetRetention().GetCutoff(), DecodeKey(key)->time);
  WaitUntilHandoffsSettle();
  Records expected = records[1];
  EXPECT_EQ(VerifyFile(), expected);
  SetSetting("retention", "30d");  // A restart publishes the last value again.
  expected.merge(InsertRecords(kTarget, "plain", 5000));  // Causes checkpoints.
  RestartAll();
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, CutoffOfTheSourceOfAGatherAppliesToItsOwnSlotsOnly) {
  const Records expected = SpreadRecordsAndExpireAtSource();
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, CutoffAdvancesAtMostTwiceAsFastAsTimeIfAllClocksAreAhead) {
  SetSetting("retention", "1h");
  world_.RunFor(15s);
  Records expected = InsertRecords(kSource, MakeKey("R1", 58min), 10);
  for (const std::size_t index : ListMembers(kSource)) world_.machine(index).JumpWallClock(8760h);
  world_.RunFor(25s);
  for (const std::size_t index : ListMembers(kSource)) world_.machine(index).JumpWallClock(-8760h);
  world_.RunFor(15s);
  expected.merge(InsertRecords(kSource, MakeKey("R1", 0s), 10));
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, SettingWithAFutureTimeDoesNotLiftTheRateLimit) {
  const auto jump_clocks = [this](Duration offset) {
    for (const std::size_t index : ListMembers(kSource))
      world_.machine(index).JumpWallClock(offset);
  };
  jump_clocks(24h);
  SetSetting("retention", "1h");
  jump_clocks(-24h);
  world_.RunFor(15s);
  const Records expected = InsertRecords(kSource, MakeKey("R1", 50min), 10);
  jump_clocks(24h);
  world_.RunFor(25s);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, JumpOfAllMonotonicClocksDoesNotLiftTheRateLimit) {
  SetSetting("retention", "1h");
  world_.RunFor(15s);
  const Records expected = InsertRecords(kSource, MakeKey("R1", 50min), 10);
  for (const std::size_t index : ListMembers(kSource)) world_.machine(index).JumpClocksForward(24h);
  world_.RunFor(25s);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, FrequentLeaderChangesDoNotDelayExpiry) {
  PublishRetention(kSource, "1h");
  world_.RunFor(3s);
  InsertRecords(kSource, MakeKey("R1", 59min), 10);
  for (int count = 0; count < 10; ++count) {
    world_.RunFor(5s);
    GetLeaderMachine(kSource).Crash();
    HealAll();
  }
  EXPECT_EQ(VerifyFile(), Records());
}

TEST_F(RetentionTest, TimeWithoutBucketsDoesNotLetTheCutoffJumpLater) {
  SetSetting("retention", "1h");
  world_.RunFor(300s);
  const Records expected = InsertRecords(kSource, MakeKey("R1", 58min), 10);
  for (const std::size_t index : ListMembers(kTarget)) world_.machine(index).JumpWallClock(8760h);
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  world_.RunFor(25s);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, TargetThatLearnsOfAShorterPeriodFromAHandoffAppliesItAtOnce) {
  SetSetting("retention", "30d");
  InsertRecords(kSource, MakeKey("R2", 2h), 10);
  ASSERT_TRUE(SplitAt(kSource, "R2").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("R2")).ok());
  world_.RunFor(3s);
  // The target cannot read a second clock, so the new version arrives with the offer.
  world_.network().SetFrameFilter([](SimulatedMachine& from, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.drop = from.index() >= ListMembers(kTarget).front() &&
                              DecodeFrame(bytes).value().header.type == MessageType::kReadClock};
  });
  ApplyRetention("1h");
  ASSERT_TRUE(HandOff(kSource, kTarget, {"", "R2"}).ok());
  world_.network().SetFrameFilter(nullptr);
  world_.RunFor(2s);
  EXPECT_EQ(VerifyFile(), Records());
}

TEST_F(RetentionTest, IdleRangeFreesItsDiskSpace) {
  SetSetting("retention", "60s");
  InsertRecords(kSource, MakeKey("R1", 0s), 10000);
  ASSERT_GT(GetLeader(kSource).GetDiskBytes(), 500'000);
  world_.RunFor(120s);
  EXPECT_TRUE(WasProbeHit("storage.expired_tables_dropped"));
  for (const std::size_t index : ListMembers(kSource)) {
    EXPECT_EQ(FindReplica(index, kSource)->GetDiskBytes(), 0);
    EXPECT_EQ(FindReplica(index, kSource)->EstimateBytes(KeyRange::All()), 0);
  }
}

TEST_F(RetentionTest, CheckedPeriodSuspendsExpiryUntilOlderRecordsAreErased) {
  Records expected = InsertRecords(kSource, MakeKey("R1", 2h), 10);
  PublishCheckedRetention(kSource, "1h");
  EXPECT_EQ(Write(kSource, MakePut(MakeKey("R1", 3h), "1")), kInvalidArgument);
  EXPECT_EQ(HandOff(kSource, kTarget, KeyRange::All()).code(), kUnavailable);
  const Records plain = InsertRecords(kSource, "plain", 5000);  // Causes checkpoints.
  expected.insert(plain.begin(), plain.end());
  RestartAll();
  world_.RunFor(30s);
  EXPECT_EQ(VerifyFile(), expected);

  ASSERT_EQ(Write(kSource, MakeEraseRange("R1", "R2")), kOk);
  InsertRecords(kSource, MakeKey("R1", 1h - 20s), 10);
  world_.RunFor(2min);
  EXPECT_EQ(VerifyFile(), plain);
}

TEST_F(RetentionTest, TargetWithACheckedPeriodRefusesASourceWithAnOlderSetting) {
  ASSERT_NO_FATAL_FAILURE(DivideKeySpace());
  const Records expected = InsertRecords(kSource, MakeKey("R1", 2h), 10);
  PublishCheckedRetention(kTarget, "1h");
  ASSERT_NE(GetLeader(kTarget).GetRetention().cutoff_us, 0);
  EXPECT_FALSE(HandOff(kSource, kTarget, {"", "R2"}).ok());
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, TargetThatChecksAPeriodDuringAHandoffRefusesTheRemainingChunks) {
  ASSERT_NO_FATAL_FAILURE(DivideKeySpace());
  Records expected = InsertRecords(kSource, "R1", 1);
  DelaySnapshotChunks(100ms);
  const Future<Status> handoff = StartHandoff(kSource, kTarget, {"", "R2"});
  world_.RunFor(50ms);
  // These are in the delta, and too large to be sent while the range is frozen.
  expected.merge(InsertRecords(kSource, MakeKey("R1", 2h), 10, /*value_bytes=*/10000));
  WaitForProbe("handoff.offer_applied");
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.drop = DecodeFrame(bytes).value().header.type == MessageType::kHandoff};
  });
  PublishCheckedRetention(kTarget, "1h");
  ASSERT_NE(GetLeader(kTarget).GetRetention().cutoff_us, 0);
  world_.network().SetFrameFilter(nullptr);
  EXPECT_THAT(Await(handoff).message(), testing::HasSubstr("older retention setting"));
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, TargetWhoseCutoffHasJumpedRefusesASourceWithoutACutoffCopy) {
  ASSERT_NO_FATAL_FAILURE(DivideKeySpace());
  const Records expected = InsertRecords(kSource, MakeKey("R1", 2h), 10);
  for (BucketNode* node : nodes_) node->transport->SetHandler(MessageType::kGossip, nullptr);
  PublishRetention(kTarget, "1h");
  WaitForProbe("bucket.retention_cutoff_applied");
  EXPECT_THAT(HandOff(kSource, kTarget, {"", "R2"}).message(),
              testing::HasSubstr("has not applied the target's retention cutoff"));
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, LongerCheckedPeriodKeepsExpirySuspended) {
  const Records expected = InsertRecords(kSource, MakeKey("R1", 2h), 10);
  PublishCheckedRetention(kSource, "1h");
  PublishCheckedRetention(kSource, "90m", /*version=*/101);
  world_.RunFor(2min);
  EXPECT_EQ(VerifyFile(), expected);
}

// A leader proposes the result of a check before it has applied a newer setting in its log.
TEST_F(RetentionTest, CheckOfAnEarlierSettingDoesNotResumeExpiry) {
  const Records expected = InsertRecords(kSource, MakeKey("R1", 2h), 10);
  PublishCheckedRetention(kSource, "3h");
  wire::BucketCommand command;
  *command.mutable_checked_retention() = EncodeRetention(GetLeader(kSource).GetRetention());
  PublishCheckedRetention(kSource, "1h", /*version=*/101);
  ASSERT_TRUE(GetLeader(kSource).GetRetention().IsExpirySuspended());
  Leader* leader = dynamic_cast<BucketStateMachine&>(GetLeader(kSource)).leader();
  bool is_applied = false;
  leader->proposer().Propose(command, [&](const Status& status) { is_applied = status.ok(); });
  world_.RunFor(30s);
  ASSERT_TRUE(is_applied);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, CheckedPeriodThatIsProposedTwiceStaysSuspended) {
  const Records expected = InsertRecords(kSource, MakeKey("R1", 2h), 10);
  for (const std::size_t index : ListMembers(kSource))
    world_.machine(index).disk().SetLatency(1200ms, 1200ms);
  PublishCheckedRetention(kSource, "1h");
  world_.RunFor(10s);
  for (const std::size_t index : ListMembers(kSource))
    world_.machine(index).disk().SetLatency(1ms, 1ms);
  world_.RunFor(10s);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, TargetThatAdoptsACheckedPeriodWithAnOfferKeepsItsOlderRecords) {
  ASSERT_NO_FATAL_FAILURE(DivideKeySpace());
  const Records expected = InsertRecords(kTarget, MakeKey("R2", 2h), 10);
  ASSERT_TRUE(SplitAt(kSource, "R1").ok());
  PublishCheckedRetention(kSource, "1h");
  ASSERT_TRUE(HandOff(kSource, kTarget, {"R1", "R2"}).ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, {"", "R1"}).ok());
  PublishCheckedRetention(kTarget, "1h");
  world_.RunFor(30s);
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, LeaderWithAClockFarAheadExpiresNothingEarly) {
  const Records expected = InsertRecords(kSource, MakeKey("R1", 0s), 10);
  GetLeaderMachine(kSource).JumpWallClock(24h);
  SetSetting("retention", "1h");
  world_.RunFor(30s);
  ASSERT_TRUE(WasProbeHit("bucket.retention_cutoff_applied"));
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(RetentionTest, LeaderWithAnOutdatedSettingExpiresNothing) {
  const Records expected = InsertRecords(kSource, MakeKey("R1", 0s), 10);
  for (BucketNode* node : nodes_) node->transport->SetHandler(MessageType::kGossip, nullptr);
  Membership& membership = *nodes_[GetLeaderMachine(kSource).index()]->membership;
  PublishSetting(membership, "retention", "10s", GetLeaderMachine(kSource).GetWallTime());
  world_.RunFor(30s);
  EXPECT_EQ(VerifyFile(), expected);
  SetSetting("retention", "10s");
  world_.RunFor(5s);
  EXPECT_EQ(VerifyFile(), Records());
}

}  // namespace
}  // namespace rpstore::bucket
