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
