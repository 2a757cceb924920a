// A node that was down while its group handed off every key and retired.

#include <gmock/gmock.h>

#include "protocol/frame.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/salvage_helpers.h"

namespace rpstore {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr char kLastValue[] = "the last value";

class RetiredStateTest : public ForcedRecoveryTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ForcedRecoveryTest::SetUp());
    ASSERT_TRUE(client_.Put("key", kLastValue).ok());
    world_.RunFor(1s);
    survivor_ = cluster_.FindReplicaNodes("key").at(1);
    BucketGroup& source = *cluster_.FindLeader("key");
    ASSERT_EQ(FindSourceReplica()->GetAppliedIndex(), source.replica().GetAppliedIndex());
    cluster_.machine(survivor_).Crash();
    StartHandoff(target_);
    WaitForProbe("handoff.finish_applied");
    source.Retire([](const Status& /*status*/) {});
    world_.RunFor(5s);
  }

  const Replica* FindSourceReplica() {
    return cluster_.node(survivor_)->context().groups.FindReplica(source_.group);
  }

  // Returns the survivor's files of `source_` whose names start with `prefix`.
  std::vector<std::string> ListSourceFiles(std::string_view prefix) {
    return cluster_.machine(survivor_).disk().ListFiles(
        fmt::format("/{:016x}/{}", ToInteger(source_.group), prefix));
  }

  // Returns the files of its retained copies of `source_` whose names end with `suffix`.
  std::vector<std::string> ListCopyFiles(std::string_view suffix) {
    std::vector<std::string> paths = cluster_.machine(survivor_).disk().ListFiles(
        fmt::format("/retained/{:016x}-", ToInteger(source_.group)));
    std::erase_if(paths, [&](const std::string& path) { return !path.ends_with(suffix); });
    return paths;
  }

  void StartSurvivor() {
    ASSERT_TRUE(cluster_.StartNode(survivor_).ok());
    world_.RunFor(15s);
    ASSERT_EQ(FindSourceReplica(), nullptr);
  }

  void LoseOtherCopies() {
    lost_nodes_ = target_.members;
    for (const Peer& member : source_.members) {
      if (member.id != cluster_.node_id(survivor_)) lost_nodes_.push_back(member);
    }
    DestroyLostNodes();
    ASSERT_NO_FATAL_FAILURE(StartSurvivor());
    ASSERT_NO_FATAL_FAILURE(RemoveLostNodes());
    world_.RunFor(60s);
  }

  nlohmann::json Repair() {
    return client_.Administer("repair", {{"accept_data_loss", true}}).value();
  }

  std::size_t survivor_ = 0;
};

TEST_F(RetiredStateTest, IsDeletedIfTheNewOwnerIsAvailable) {
  ASSERT_NO_FATAL_FAILURE(StartSurvivor());
  EXPECT_THAT(ListSourceFiles(""), SizeIs(1));  // The tombstone.
  EXPECT_THAT(ListCopyFiles(""), IsEmpty());
}

TEST_F(RetiredStateTest, IsDeletedOnlyOnceTheNewOwnerHasReturned) {
  for (const Peer& member : target_.members) GetMachine(member).Crash();
  ASSERT_NO_FATAL_FAILURE(StartSurvivor());
  EXPECT_THAT(ListCopyFiles("description"), SizeIs(1));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(30s);
  EXPECT_THAT(ListCopyFiles(""), IsEmpty());
  EXPECT_THAT(ListSourceFiles("state-"), IsEmpty());
}

TEST_F(RetiredStateTest, IsDeletedOnlyOnceTheNewOwnerHasNoDamage) {
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kOpenSnapshot};
  });
  world_.RunFor(70s);  // A checkpoint moves the record into a segment file.
  const std::size_t follower = cluster_.FindReplicaNodes("key").at(1);
  SimulatedDisk& disk = cluster_.machine(follower).disk();
  const auto paths = disk.ListFiles(fmt::format("/{:016x}/state-", ToInteger(target_.group)));
  ASSERT_THAT(paths, testing::Not(IsEmpty()));
  for (const std::string& path : paths) {
    disk.OpenFile(path, OpenMode::kReadOnly).value()->Truncate();  // Also for an open descriptor.
    disk.Remove(path);
  }
  Replica& replica = *cluster_.node(follower)->context().groups.FindReplica(target_.group);
  replica.ReportCorruption({StatusCode::kCorruption, "a segment file is missing"});
  ASSERT_NO_FATAL_FAILURE(StartSurvivor());
  ASSERT_EQ(client_.Get("key"), kLastValue);
  EXPECT_THAT(ListCopyFiles("description"), SizeIs(1));
  world_.network().SetFrameFilter(nullptr);
  world_.RunFor(30s);
  EXPECT_THAT(ListCopyFiles(""), IsEmpty());
}

TEST_F(RetiredStateTest, OutlivesTheRepairOfItsRangeAndARestart) {
  ASSERT_NO_FATAL_FAILURE(LoseOtherCopies());
  ASSERT_EQ(Repair()["ok"], true);
  world_.RunFor(15s);
  cluster_.machine(survivor_).CutPower();
  ASSERT_NO_FATAL_FAILURE(StartSurvivor());
  EXPECT_THAT(ListCopyFiles("description"), SizeIs(1));
  EXPECT_EQ(CountOwners(), 1);
}

TEST_F(RetiredStateTest, OutlivesAForcedRecoveryThatGivesEveryKeyAnOwner) {
  lost_nodes_ = {target_.members.at(0), target_.members.at(1)};
  DestroyLostNodes();
  ASSERT_NO_FATAL_FAILURE(StartSurvivor());
  ASSERT_NO_FATAL_FAILURE(RemoveLostNodes());
  ASSERT_EQ(client_.Get("key"), kLastValue);
  world_.RunFor(30s);
  EXPECT_THAT(ListCopyFiles("description"), SizeIs(1));
}

TEST_F(RetiredStateTest, HasTheRecordsThatWereOnlyInTheLog) {
  ASSERT_NO_FATAL_FAILURE(LoseOtherCopies());
  FileSystem& file_system = cluster_.machine(survivor_).runtime().file_system();
  std::string contents;
  for (const std::string& path : ListCopyFiles("")) {
    const std::shared_ptr<File> file = file_system.OpenFile(path, OpenMode::kReadOnly).value();
    contents += file->Read(0, file->GetSize().value()).value().view();
  }
  EXPECT_THAT(contents, testing::HasSubstr(kLastValue));
}

TEST_F(RetiredStateTest, IsRecoveredByTheRunbook) {
  ASSERT_NO_FATAL_FAILURE(LoseOtherCopies());
  const nlohmann::json repair = Repair();
  ASSERT_EQ(client_.Get("key").error().code(), StatusCode::kNotFound);
  const std::string name = fmt::format("{:016x}-retired-", ToInteger(source_.group));
  EXPECT_THAT(repair.at("retained_copies").dump(), testing::HasSubstr(name));
  RestoreRecords(client_, SalvagedDisk(cluster_.machine(survivor_).disk()).ReadRecords(name));
  EXPECT_EQ(cluster_.AddClient().Get("key"), kLastValue);
}

}  // namespace
}  // namespace rpstore
