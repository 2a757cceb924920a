// Block mutations must have the results of their records' own mutations, whether or not their
// blocks are stored as they are.

#include "format/block_builder.h"
#include "format/block_list.h"
#include "rpstore/key_codec.h"
#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;
using testing::Each;

constexpr SlotMask kLowSlots(0xFFFFFFFF);

// Returns `count` records of about 200 bytes, with the keys "<prefix>00000", "<prefix>00001", ...
Records MakeRecords(std::string_view prefix, int count, char filler = 'x') {
  Records records;
  for (int index = 0; index < count; ++index) {
    records[fmt::format("{}{:05}", prefix, index)] =
        std::to_string(index) + std::string(200, filler);
  }
  return records;
}

Records SelectSlots(Records records, SlotMask slots) {
  std::erase_if(records, [slots](const auto& record) { return !slots.Contains(record.first); });
  return records;
}

std::vector<Entry> ListEntries(const Records& records) {
  std::vector<Entry> entries;
  for (const auto& [key, value] : records) entries.push_back({key, value});
  return entries;
}

class BlockWriteTest : public HandoffFixture {
 protected:
  BlockWriteTest() {
    wire::BucketCommand command;
    command.set_cluster_version(ToInteger(ClusterVersion::kRelease07));
    for (const GroupId group : {kSource, kTarget}) {
      EXPECT_TRUE(Await(StartCall<Status>([&](auto done) {
                    GetLeader(group).leader()->proposer().Propose(command, done);
                  })).ok());
    }
  }

  wire::WriteRequest MakeBlockRequest(const Records& records,
                                      wire::Mutation::Kind kind = wire::Mutation::INSERT_BLOCKS) {
    return MakeRequest({{kind, 0, records.begin()->first, EncodeBlockList(ListEntries(records))}});
  }
  std::vector<StatusCode> WriteAll(GroupId group, const wire::WriteRequest& request) {
    return ListCodes(Await(StartWrite(group, request)));
  }
  void LoadRecords(GroupId group, const Records& records) {
    EXPECT_EQ(WriteAll(group, MakeBlockRequest(records)), std::vector(records.size(), kOk));
    expected_.insert(records.begin(), records.end());
  }
  std::uint64_t GetStoredCount() const { return world_.GetProbeCount("bucket.blocks_stored"); }
};

TEST_F(BlockWriteTest, BlocksAcrossTwoBucketsAreStoredAsTheyAreAndSurviveAPowerLoss) {
  Records records = MakeRecords("lz", 300);
  records.merge(MakeRecords("m", 300));
  LoadRecords(kSource, records);
  EXPECT_TRUE(WasProbeHit("bucket.blocks_stored"));
  EXPECT_FALSE(WasProbeHit("bucket.blocks_applied_by_record"));
  EXPECT_EQ(Write(kSource, MakeInsert("m00007", "other")), kAlreadyExists);
  RestartAll();
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BlockWriteTest, OnlyTheBlockThatOverlapsARecordIsUnpacked) {
  ASSERT_EQ(Write(kSource, MakeInsert("x00003", expected_["x00003"] = "first")), kOk);
  const Records records = MakeRecords("x", 1000);
  std::vector expected_codes(records.size(), kOk);
  expected_codes[3] = kAlreadyExists;
  EXPECT_EQ(WriteAll(kSource, MakeBlockRequest(records)), expected_codes);
  EXPECT_TRUE(WasProbeHit("bucket.blocks_stored"));
  expected_.insert(records.begin(), records.end());
  EXPECT_EQ(VerifyFile(), expected_);

  const Records replacements = MakeRecords("x", 1000, 'y');
  const wire::WriteReply reply =
      Await(StartWrite(kSource, MakeBlockRequest(replacements, wire::Mutation::PUT_BLOCKS)));
  EXPECT_EQ(ListCodes(reply), std::vector(records.size(), kOk));
  EXPECT_TRUE(reply.has_only_unpacked_blocks());
  EXPECT_EQ(ReadOwned(kSource, GetKeysFrom("x")), replacements);
}

TEST_F(BlockWriteTest, UnappliedWritesConflictWithBlocksInBothOrders) {
  const auto earlier = StartWrite(kSource, MakeRequest({MakeInsert("x00003", "first")}));
  const auto overlapping = StartWrite(kSource, MakeBlockRequest(MakeRecords("x", 100)));
  const auto loaded = StartWrite(kSource, MakeBlockRequest(MakeRecords("y", 100)));
  const auto later = StartWrite(kSource, MakeRequest({MakeInsert("y00003", "second")}));
  const auto repeated = StartWrite(kSource, MakeBlockRequest(MakeRecords("y", 100, 'z')));
  EXPECT_EQ(AwaitCode(earlier), kOk);
  EXPECT_EQ(ListCodes(Await(overlapping)).at(3), kAlreadyExists);
  EXPECT_THAT(ListCodes(Await(loaded)), Each(kOk));
  EXPECT_EQ(AwaitCode(later), kAlreadyExists);
  EXPECT_THAT(ListCodes(Await(repeated)), Each(kAlreadyExists));
  EXPECT_TRUE(WasProbeHit("bucket.blocks_stored"));
}

TEST_F(BlockWriteTest, InsertConflictsWithBlocksOfAnUncommittedEntry) {
  const std::size_t leader_index = GetLeaderIndex(kSource);
  for (const std::size_t index : ListMembers(kSource)) {
    if (index != leader_index) world_.machine(index).disk().SetLatency(100ms, 100ms);
  }
  const auto loaded = StartWrite(kSource, MakeBlockRequest(MakeRecords("y", 100)));
  world_.RunFor(50ms);
  ASSERT_FALSE(loaded->has_value());
  EXPECT_EQ(Write(kSource, MakeInsert("y00003", "second")), kAlreadyExists);
}

TEST_F(BlockWriteTest, RetryInEitherFormRestoresNoErasedRecord) {
  const Records records = MakeRecords("x", 200);
  const wire::WriteRequest request = MakeBlockRequest(records);
  ASSERT_THAT(WriteAll(kSource, request), Each(kOk));
  ASSERT_TRUE(HandOff(kSource, kTarget, right_).ok());
  ASSERT_EQ(Write(kTarget, MakeEraseRange("x", "y")), kOk);
  EXPECT_EQ(WriteAll(kTarget, request), std::vector(records.size(), kOk));
  EXPECT_TRUE(WasProbeHit("bucket.blocks_applied_by_record"));

  wire::WriteRequest single = MakeRequest({MakeInsert("x00199", records.at("x00199"))});
  single.set_client_id(request.client_id());
  single.mutable_mutations(0)->set_sequence(200);
  EXPECT_EQ(Write(kTarget, single), kOk);

  wire::WriteRequest finished = request;
  finished.set_low_water_mark(201);
  EXPECT_THAT(WriteAll(kTarget, finished), Each(kUnavailable));
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BlockWriteTest, RecordsOfOtherOwnersAndSlotsAreMisdirected) {
  ASSERT_TRUE(HandOff(kSource, kTarget, right_, kLowSlots).ok());
  Records records = MakeRecords("lz", 50);
  records.merge(MakeRecords("m", 200));
  const std::vector<StatusCode> codes = WriteAll(kSource, MakeBlockRequest(records));
  auto code = codes.begin();
  for (const auto& record : records) {
    const bool is_owned = !KeyRegion{right_, kLowSlots}.Contains(record.first);
    EXPECT_EQ(*code++, is_owned ? kOk : kMisdirected) << record.first;
    if (is_owned) expected_.insert(record);
  }
  EXPECT_EQ(GetStoredCount(), 0);
  LoadRecords(kTarget, SelectSlots(MakeRecords("x", 400), kLowSlots));
  EXPECT_GT(GetStoredCount(), 0);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BlockWriteTest, HandoffDeltaCarriesTheBlocksOfItsRangeAndSlots) {
  Records straddling = MakeRecords("lz", 300);
  straddling.merge(MakeRecords("m", 300));
  for (const auto& [region, records] :
       {std::pair(KeyRegion{{"", "m"}}, straddling),
        std::pair(KeyRegion{right_, kLowSlots}, MakeRecords("x", 300))}) {
    is_dropped_ = IsSnapshot;
    const Future<Status> handoff = StartHandoff(kSource, kTarget, region.range, region.slots);
    WaitForProbe("handoff.snapshot_chunk_sent");
    const std::uint64_t delta_count = world_.GetProbeCount("handoff.blocks_in_delta");
    LoadRecords(kSource, records);
    EXPECT_GT(world_.GetProbeCount("handoff.blocks_in_delta"), delta_count);
    is_dropped_ = nullptr;
    ASSERT_TRUE(Await(handoff).ok());
    WaitUntilHandoffsSettle();
    EXPECT_EQ(VerifyFile(), expected_);
  }
}

// The target's purge of another range ignores this handoff, so it would miss such a value.
TEST_F(BlockWriteTest, HandoffDeltaHasNoValueFromOutsideItsRange) {
  // Every codec stores random bytes as they are.
  Records records = MakeRecords("lz", 500);
  records.merge(MakeRecords("m", 500));
  for (auto& [key, value] : records) std::ranges::generate(value, std::ref(world_.random()));
  is_dropped_ = IsSnapshot;
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.snapshot_chunk_sent");
  LoadRecords(kSource, records);
  ASSERT_TRUE(WasProbeHit("handoff.blocks_in_delta"));
  is_dropped_ = nullptr;
  ASSERT_TRUE(Await(handoff).ok());
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);

  std::string sent_bytes;
  for (const SentRequest& sent : sent_requests_) sent_bytes += sent.payload.view();
  Records sent_records = records;
  std::erase_if(sent_records, [&](const auto& record) {
    return sent_bytes.find(record.second) == std::string::npos;
  });
  ASSERT_EQ(sent_records.size(), 500);
  EXPECT_EQ(sent_records.begin()->first, "m00000");
}

TEST_F(BlockWriteTest, LoadedBucketIsListedAsActive) {
  world_.RunFor(10min);
  ASSERT_THAT(GetLeader(kSource).ListActiveBucketStats(), testing::IsEmpty());
  LoadRecords(kSource, MakeRecords("x", 300));
  EXPECT_EQ(GetLeader(kSource).ListActiveBucketStats().size(), 1);
}

TEST_F(BlockWriteTest, BlocksThatAreLoggedAfterAFreezeAreHeldAndThenMisdirected) {
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.freeze_proposed");
  EXPECT_EQ(WriteAll(kSource, MakeBlockRequest(MakeRecords("x", 200))),
            std::vector(200, kMisdirected));
  EXPECT_TRUE(WasProbeHit("bucket.blocks_applied_by_record"));
  EXPECT_TRUE(WasProbeHit("handoff.write_held"));
  ASSERT_TRUE(Await(handoff).ok());
  WaitUntilHandoffsSettle();
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BlockWriteTest, ExpiredRecordsInsideABlockAreRefused) {
  SetSetting("retention", "1h");
  WaitForProbe("bucket.retention_cutoff_applied");
  const auto now = std::chrono::floor<std::chrono::microseconds>(world_.machine(0).GetWallTime());
  Records kept = MakeRecords(EncodeKey("x1", now, "").value(), 40);
  kept.merge(MakeRecords(EncodeKey("x3", now, "").value(), 40));
  Records records = MakeRecords(EncodeKey("x2", now - 2h, "").value(), 2);
  records.insert(kept.begin(), kept.end());
  std::vector expected_codes(records.size(), kOk);
  expected_codes[40] = expected_codes[41] = kInvalidArgument;
  const wire::WriteReply reply = Await(StartWrite(kSource, MakeBlockRequest(records)));
  EXPECT_EQ(ListCodes(reply), expected_codes);
  EXPECT_TRUE(reply.has_expired_keys());
  EXPECT_EQ(ReadOwned(kSource, GetKeysFrom("x")), kept);
}

TEST_F(BlockWriteTest, InvalidRequestStoresNothing) {
  const wire::WriteRequest valid = MakeBlockRequest(MakeRecords("x", 400));
  std::vector requests(3, valid);
  requests[0].mutable_mutations(0)->mutable_value()->back() ^= 1;
  requests[1].mutable_mutations(0)->set_key("a");
  requests[2].mutable_mutations(0)->set_sequence(UINT64_MAX - 7);
  requests.push_back(MakeBlockRequest(MakeRecords("x", kMaxBlockListRawBytes / 200)));
  for (const wire::WriteRequest& request : requests) {
    EXPECT_EQ(WriteAll(kSource, request), std::vector{kInvalidArgument});
  }
  EXPECT_EQ(VerifyFile(), expected_);
}

using UnfinalizedBlockWriteTest = HandoffFixture;

TEST_F(UnfinalizedBlockWriteTest, LogsOnlyMutationsThatThePreviousReleaseKnows) {
  ASSERT_EQ(GetLeader(kSource).GetClusterVersion(), ClusterVersion::kRelease06);
  const Records records = MakeRecords("x", 200);
  const std::string list = EncodeBlockList(ListEntries(records));
  EXPECT_EQ(Write(kSource, {wire::Mutation::INSERT_BLOCKS, 0, records.begin()->first, list}), kOk);
  EXPECT_FALSE(WasProbeHit("bucket.blocks_admitted"));
  EXPECT_EQ(ReadOwned(kSource, GetKeysFrom("x")), records);
}

TEST_F(BlockWriteTest, BlocksOfUnusualSizesAreUnpacked) {
  for (const Records& records : {MakeRecords("x", 2), MakeRecords("y", 2000)}) {
    std::string list;
    format::AppendSizedBytes(list, EncodeBlock(ListEntries(records), BlockCodec::kLz4).view());
    EXPECT_EQ(
        WriteAll(kSource,
                 MakeRequest({{wire::Mutation::INSERT_BLOCKS, 0, records.begin()->first, list}})),
        std::vector(records.size(), kOk));
    expected_.insert(records.begin(), records.end());
  }
  EXPECT_EQ(GetStoredCount(), 0);
  EXPECT_EQ(VerifyFile(), expected_);
}

}  // namespace
}  // namespace rpstore::bucket
