#include "unit/wal/wal_fixture.h"

namespace rpstore {
namespace {

class WitnessTest : public testing::Test, public WalFixture {
 protected:
  WitnessTest() { witness->SetVerified(kFirstGroup, true); }

  void OpenWithImage(const DiskImage& image) {
    machine.Crash();
    machine.disk().RestoreImage(image);
    Open();
  }
};

TEST_F(WitnessTest, ProcessCrashKeepsOnlyTheBitsThatWereSet) {
  AppendAndSync(kFirstGroup, "x");
  CrashAndOpen();
  EXPECT_TRUE(witness->IsVerified(kFirstGroup));
  EXPECT_FALSE(witness->IsVerified(kSecondGroup));
}

TEST_F(WitnessTest, OneCallStoresTheBitAndItsVerification) {
  const Verification first{{Term{2}, LogIndex{3}}, Incarnation{4}};
  const Verification second{{Term{5}, LogIndex{6}}, Incarnation{7}};
  witness->SetVerification(kSecondGroup, first, /*checkpoint_sequence=*/8);
  EXPECT_EQ(witness->GetVerification(kSecondGroup), first);
  witness->SetVerification(kSecondGroup, second, /*checkpoint_sequence=*/9);
  EXPECT_EQ(witness->GetVerification(kSecondGroup), second);
  EXPECT_EQ(witness->GetCheckpointSequence(kSecondGroup), 8);
  witness->SetVerification(kSecondGroup, {});
  EXPECT_FALSE(witness->IsVerified(kSecondGroup));
}

// A failed sync ends a start at the same point as a kill during that sync.
TEST_F(WitnessTest, StartsThatEndDuringASyncKeepTheBits) {
  AppendAndSync(kFirstGroup, "x");
  machine.disk().InjectErrors({".wal", FileOperation::kSync, /*probability=*/0.4});
  int failure_count = 0;
  for (int count = 0; count < 50; ++count) {
    machine.Crash();
    failure_count += !TryOpen().ok();
    ASSERT_TRUE(witness->IsVerified(kFirstGroup)) << count;
  }
  EXPECT_GT(failure_count, 10);
}

TEST_F(WitnessTest, StartWithAnotherRuntimeDirectoryDeletesThePreviousWitness) {
  const auto record_directory = [this](const std::string& directory) {
    machine.Crash();
    return Witness::RecordDirectory(machine.StartProcess().file_system(), "/data", directory,
                                    NodeId{1});
  };
  ASSERT_TRUE(record_directory("/run").ok() && record_directory("/run").ok());
  CrashAndOpen();
  EXPECT_TRUE(witness->IsVerified(kFirstGroup));
  ASSERT_TRUE(record_directory("/other").ok());
  CrashAndOpen();
  EXPECT_FALSE(witness->IsVerified(kFirstGroup));
}

TEST_F(WitnessTest, RebootClearsTheBits) {
  machine.CutPower();
  Open();
  EXPECT_FALSE(witness->IsVerified(kFirstGroup));
}

TEST_F(WitnessTest, OldDiskStaysUnverifiedThroughASecondRestart) {
  const DiskImage old_image = machine.disk().CopyImage();
  AppendAndSync(kFirstGroup, "acknowledged");
  OpenWithImage(old_image);
  CrashAndOpen();
  EXPECT_FALSE(witness->IsVerified(kFirstGroup));
}

TEST_F(WitnessTest, CopyFromAnAbandonedHistoryIsUnverifiedDespiteItsHigherSequence) {
  const DiskImage common_image = machine.disk().CopyImage();
  for (int count = 0; count < 3; ++count) CrashAndOpen();
  const DiskImage abandoned_image = machine.disk().CopyImage();
  const WalSequence abandoned_sequence = wal->GetLastSequence();

  OpenWithImage(common_image);
  witness->SetVerified(kFirstGroup, true);
  AppendAndSync(kFirstGroup, "acknowledged");
  ASSERT_LT(wal->GetLastSequence(), abandoned_sequence);
  OpenWithImage(abandoned_image);
  EXPECT_FALSE(witness->IsVerified(kFirstGroup));
}

}  // namespace
}  // namespace rpstore
