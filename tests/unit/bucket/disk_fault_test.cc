#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;

class BucketDiskFaultTest : public HandoffFixture {
 protected:
  BucketDiskFaultTest() { expected_.merge(InsertRecords(kSource, "t", 6000)); }

  // Damages a block in the middle of each segment file of the source's leader, whose cache is cold.
  void DamageLeaderBlocks() {
    RestartAll();
    world_.RunFor(10s);
    SimulatedDisk& disk = GetLeaderMachine(kSource).disk();
    for (const std::string& path : disk.ListFiles(".seg")) {
      disk.FlipBit(path, disk.OpenFile(path, OpenMode::kExisting).value()->size() / 2);
    }
  }
};

TEST_F(BucketDiskFaultTest, CorruptBlockAbortsTheHandoffAndIsRepaired) {
  DamageLeaderBlocks();
  EXPECT_FALSE(Await(StartHandoff(kSource, kTarget, right_)).ok());
  EXPECT_TRUE(WasProbeHit("handoff.corrupt_block"));
  world_.RunFor(20s);
  EXPECT_TRUE(HandOff(kSource, kTarget, right_).ok());
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BucketDiskFaultTest, InsertDoesNotTakeACorruptBlockForAnAbsentKey) {
  DamageLeaderBlocks();
  std::vector<MutationView> inserts;
  for (const auto& [key, value] : expected_) inserts.push_back(MakeInsert(key, "other"));
  const wire::WriteRequest request = MakeRequest(inserts);
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, request))), testing::Each(kOutcomeUnknown));
  EXPECT_TRUE(WasProbeHit("bucket.insert_suspended"));
  world_.RunFor(20s);
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, request))), testing::Each(kAlreadyExists));
  EXPECT_EQ(VerifyFile(), expected_);
}

}  // namespace
}  // namespace rpstore::bucket
