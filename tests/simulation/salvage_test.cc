// Retained copies, and `rpstore salvage` on the disks of simulated nodes.

#include <gmock/gmock.h>

#include "bucket/bucket_state_machine.h"
#include "rpstore/key_codec.h"
#include "simulation/harness/segment_damage.h"
#include "simulation/salvage_helpers.h"
#include "simulation/survivor_fixture.h"
#include "transfer/later_erasures.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::IsEmpty;
using testing::SizeIs;

std::vector<RetainedCopy> ListCopies(SimCluster& cluster, std::size_t node) {
  return cluster.node(node)->context().groups.ListRetainedCopies();
}

// Three nodes, whose groups receive random writes and hand off buckets meanwhile. The parameter is
// the seed.
class ReplayTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    for (int count = 0; count < 1500; ++count) ASSERT_NO_FATAL_FAILURE(WriteRandomly());
    cluster_.world().RunFor(3s);
    cluster_.machine(0).Crash();
  }

  std::string DrawKey() { return fmt::format("key{:03}", random_() % 400); }

  void WriteRandomly() {
    const std::string key = DrawKey();
    const std::string value = fmt::format("{:x}{:x}", random_(), random_());
    const std::uint64_t kind = random_() % 100;
    if (kind < 45) {
      ASSERT_TRUE(client_.Put(key, value).ok());
      expected_records_[key] = value;
    } else if (kind < 85) {
      ASSERT_EQ(client_.Insert(key, value).ok(), expected_records_.emplace(key, value).second);
    } else if (kind < 99) {
      ASSERT_TRUE(client_.Erase(key).ok());
      expected_records_.erase(key);
    } else {
      const KeyRange range{key.substr(0, 5), key.substr(0, 5) + "~"};
      ASSERT_TRUE(client_.EraseRange(range).ok());
      std::erase_if(expected_records_,
                    [&](const auto& entry) { return range.Contains(entry.first); });
    }
  }

  SimulatedDisk& GetDisk() { return cluster_.machine(0).disk(); }

  std::mt19937_64 random_{GetParam()};
  SimCluster cluster_{{.seed = GetParam(), .settings = {}}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  RecordMap expected_records_ = {{"key", "old"}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, ReplayTest, testing::Range<std::uint64_t>(1, 7));

TEST_P(ReplayTest, YieldsExactlyTheAcknowledgedRecords) {
  const SalvagedDisk salvaged(GetDisk());
  for (const SalvagedCopy& copy : salvaged.copies()) EXPECT_TRUE(copy.IsComplete()) << copy.name;
  EXPECT_EQ(salvaged.ReadAllRecords(), expected_records_);
}

TEST_P(ReplayTest, ReportsEveryKeyThatDamageMayHaveChanged) {
  for (const std::string& path : GetDisk().ListFiles(".seg")) {
    if (GetParam() % 2 == 0) GetDisk().Remove(path);
    for (int count = 0; count < 10; ++count) GetDisk().FlipRandomBit(path);
  }
  const SalvagedDisk salvaged(GetDisk());
  std::vector<KeyRegion> unreadable;
  for (const SalvagedCopy& copy : salvaged.copies()) {
    absl::c_copy(copy.summary.value().salvage_origin->unreadable_regions,
                 std::back_inserter(unreadable));
  }
  ASSERT_THAT(unreadable, testing::Not(IsEmpty()));
  RecordMap records = salvaged.ReadAllRecords();
  EXPECT_THAT(records, testing::Not(IsEmpty()));  // The log is intact.
  const auto is_unreadable = [&](const auto& entry) {
    return absl::c_any_of(unreadable,
                          [&](const auto& region) { return region.Contains(entry.first); });
  };
  // Such as an insert that the cluster has refused.
  for (const auto& [key, value] : records) EXPECT_EQ(value, expected_records_[key]) << key;
  std::erase_if(records, is_unreadable);
  std::erase_if(expected_records_, is_unreadable);
  EXPECT_EQ(records, expected_records_);
}

TEST_P(ReplayTest, ReportsAMissingFileOfTheWal) {
  GetDisk().Remove(GetDisk().ListFiles(".wal").back());
  EXPECT_FALSE(SalvagedDisk(GetDisk()).copies().at(0).log_status.ok());
}

TEST_P(ReplayTest, ReportsAMissingGroupDirectory) {
  const std::string path = GetParentDirectory(GetDisk().ListFiles("/checkpoint").at(0));
  GetDisk().Remove(path);
  const SalvagedDisk salvaged(GetDisk());
  EXPECT_FALSE(salvaged.GetCopy(path.substr(path.rfind('/') + 1)).IsComplete());
}

TEST(DamagedCommitTimesTest, RangeIsReportedAndKeepsItsRecords) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  for (int count = 0; count < 20; ++count) {
    dynamic_cast<bucket::BucketStateMachine&>(*cluster.FindLeader("key"))
        .AdvanceClock(
            [](const Result<CommitTime>& time) { EXPECT_TRUE(time) << time.error().ToString(); });
    cluster.world().RunFor(100ms + count * count * 1ms);
    ASSERT_TRUE(client.Put(fmt::format("key{}", count), "value").ok());
  }
  cluster.world().RunFor(3min);  // A checkpoint moves the records into segment files.
  cluster.machine(0).Crash();
  SimulatedDisk& disk = cluster.machine(0).disk();
  const std::string path = std::ranges::max(disk.ListFiles(".seg"), {}, [&](const auto& file) {
    return disk.OpenFile(file, OpenMode::kReadOnly).value()->size();
  });
  const DiskImage intact_image = disk.CopyImage();
  // The blocks come first, and damage in one loses records.
  for (std::uint64_t offset = 0;; offset += 8) {
    disk.RestoreImage(intact_image);
    FlipBitAndItsParity(disk, path, offset);
    const SalvagedDisk salvaged(disk);
    ASSERT_FALSE(salvaged.GetCopy("-live").IsComplete()) << offset;
    if (salvaged.ReadAllRecords().size() == 21) break;
  }
}

// The successor has replaced the survivor while that was down, and acknowledged writes. A forced
// recovery has then started from the survivor, with the successor declared dead or out of reach.
class MissedSuccessorTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t kSurvivor = 2;
  static constexpr std::size_t kSuccessor = 3;

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    for (const char* key : {"erased-before", "erased-after"})
      ASSERT_TRUE(client_.Put(key, "old").ok());
    world_.RunFor(1s);
    cluster_.machine(kSurvivor).Crash();
    cluster_.AddNode();
    world_.RunFor(60s);
    for (const char* key : {"key", "inserted"}) ASSERT_TRUE(client_.Put(key, "new").ok());
    ASSERT_TRUE(client_.Erase("erased-before").ok());
    world_.RunFor(1s);
    for (const std::size_t node : {0, 1}) cluster_.DestroyNode(node);
    cluster_.machine(kSuccessor).Crash();
    ASSERT_TRUE(cluster_.StartNode(kSurvivor).ok());
    world_.RunFor(30s);
    RemoveLostNodes();
  }

  void RemoveLostNodes() {
    ASSERT_TRUE(
        AddSurvivorClient().Administer("node-remove", {{"nodes", {"node0:7000", "node1:7000"}},
                                                       {"dead", true},
                                                       {"accept_data_loss", true},
                                                       {"powered_off", true}}));
  }

  SimClient& AddSurvivorClient() {
    return cluster_.AddClient({.seeds = {cluster_.machine(kSurvivor).address()}, .timeout = 60s});
  }

  void AddNodesAndWait(int count) {
    for (int index = 0; index < count; ++index) cluster_.AddNode();
    world_.RunFor(90s);
  }

  void ExpectMergeRestoresTheWrites() {
    RemoveLostNodes();  // The successor may have brought a group that the survivor did not know.
    world_.RunFor(60s);
    SimClient& client = AddSurvivorClient();
    ASSERT_EQ(client.Get("key"), "old");
    ASSERT_TRUE(client.Erase("erased-after").ok());
    ASSERT_THAT(ListCopies(cluster_, kSuccessor), testing::Not(IsEmpty()));
    const SalvagedDisk base(cluster_.machine(kSurvivor).disk());
    const SalvagedDisk missed(cluster_.machine(kSuccessor).disk());
    const GroupId group = base.GetBackup("-base-").summary.salvage_origin->group;
    for (const RetainedCopy& copy : ListCopies(cluster_, kSuccessor)) {
      if (copy.group == group)
        MergeRecords(client, missed.GetBackup(copy.name), base.GetBackup("-base-"));
    }
    EXPECT_EQ(client.Get("key"), "new");
    EXPECT_EQ(client.Get("inserted"), "new");
    for (const char* key : {"erased-before", "erased-after"}) {
      EXPECT_EQ(client.Get(key).error().code(), StatusCode::kNotFound) << key;
    }
  }

  SimCluster cluster_{{.seed = GetParam(),
                       .settings = {{"replace-after", "5s"}},
                       .configure_node = [](NodeOptions& options) {
                         options.group_limits.max_dormant_slots = 0;  // Purges every tombstone.
                       }}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
};
INSTANTIATE_TEST_SUITE_P(Seeds, MissedSuccessorTest, testing::Range<std::uint64_t>(1, 5));

TEST_P(MissedSuccessorTest, RetainsItsCopyWhenItBecomesAMemberAgain) {
  ASSERT_TRUE(cluster_.StartNode(kSuccessor).ok());
  AddNodesAndWait(1);
  ExpectMergeRestoresTheWrites();
}

TEST_P(MissedSuccessorTest, RetainsItsCopyWhenTheRecoveredGroupExcludesIt) {
  AddNodesAndWait(2);
  ASSERT_TRUE(cluster_.StartNode(kSuccessor).ok());
  world_.RunFor(90s);
  ExpectMergeRestoresTheWrites();
}

TEST_P(MissedSuccessorTest, RetainsItsCopyDespitePowerLosses) {
  std::mt19937_64 random(GetParam());
  AddNodesAndWait(GetParam() % 2 + 1);
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(cluster_.StartNode(kSuccessor).ok());
    const bool is_copying = world_.RunUntil(
        [&] { return !cluster_.machine(kSuccessor).disk().ListFiles(".tmp/").empty(); }, 10s);
    if (!is_copying) break;
    world_.RunFor(std::chrono::microseconds(random() % 1000));
    cluster_.machine(kSuccessor).CutPower();
  }
  ASSERT_TRUE(cluster_.StartNode(kSuccessor).ok());
  world_.RunFor(90s);
  ExpectMergeRestoresTheWrites();
}

TEST_P(MissedSuccessorTest, KeepsItsReplicaWhileItCannotWriteTheCopy) {
  cluster_.machine(kSuccessor).disk().InjectErrors({"/retained/"});
  ASSERT_TRUE(cluster_.StartNode(kSuccessor).ok());
  AddNodesAndWait(2);
  ASSERT_THAT(ListCopies(cluster_, kSuccessor), IsEmpty());
  cluster_.machine(kSuccessor).disk().ClearErrors();
  world_.RunFor(60s);
  ExpectMergeRestoresTheWrites();
}

TEST_P(MissedSuccessorTest, MergeFindsTheErasuresSinceTheRecovery) {
  AddNodesAndWait(2);
  SimClient& client = AddSurvivorClient();
  const SalvagedDisk disk(cluster_.machine(kSurvivor).disk());
  const SalvageOrigin base = disk.GetBackup("-base-").summary.salvage_origin.value();
  const auto read_window = [&](const ChangeOptions& options, const auto& consume) {
    return AwaitResult<ChangeEnd>(world_, [&](auto done) {
      client.core().ReadChanges(
          options,
          [&](ChangeBatch batch, Callback<bool> resume) { resume(consume(std::move(batch))); },
          done);
    });
  };
  const auto find_erasures = [&](const std::vector<std::string>& keys) {
    LaterErasureFinder finder(base, GetEndKey(), read_window);
    std::vector<LaterErasure> erasures;
    erasures.reserve(keys.size());
    for (const std::string& key : keys) erasures.push_back(finder.FindErasure(key).value());
    return erasures;
  };
  using enum LaterErasure;
  ASSERT_TRUE(client.Put("inserted", "new").ok());
  ASSERT_TRUE(client.Erase("inserted").ok());
  ASSERT_TRUE(client.EraseRange({"r", "s"}).ok());
  EXPECT_THAT(find_erasures({"absent", "inserted", "key", "range"}),
              testing::ElementsAre(kNone, kCertain, kNone, kCertain));
  for (int index = 0; index < 200; ++index) {
    ASSERT_TRUE(client.Put(fmt::format("key{:03}", index), "value").ok());
    ASSERT_TRUE(client.Erase(fmt::format("key{:03}", index)).ok());
  }
  EXPECT_THAT(find_erasures({"absent", "key000", "key0000", "key199", "zone"}),
              testing::ElementsAre(kNone, kPossible, kPossible, kCertain, kNone));
}

TEST_P(MissedSuccessorTest, BaseIsListedUntilTheOperatorDeletesIt) {
  AddNodesAndWait(2);
  cluster_.machine(kSurvivor).CutPower();
  ASSERT_TRUE(cluster_.StartNode(kSurvivor).ok());
  world_.RunFor(20s);
  SimClient& client = AddSurvivorClient();
  const json copies = client.Administer("status").value()["retained_copies"];
  ASSERT_THAT(copies, SizeIs(ListCopies(cluster_, kSurvivor).size()));
  EXPECT_EQ(copies.at(0)["reason"], "base");
  EXPECT_EQ(copies.at(0)["node"], cluster_.machine(kSurvivor).address());
  EXPECT_EQ(client.Administer("repair", {{"accept_data_loss", true}}).value()["retained_copies"],
            copies);

  const std::string name = copies.at(0)["name"];
  EXPECT_EQ(client.Administer("copies-delete", {{"names", {name, "../groups"}}}).error().code(),
            StatusCode::kNotFound);
  EXPECT_EQ(client.Administer("copies-list").value()["retained_copies"], copies);
  ASSERT_TRUE(client.Administer("copies-delete", {{"names", {name}}}));
  world_.RunFor(1s);
  EXPECT_THAT(cluster_.machine(kSurvivor).disk().ListFiles(name), IsEmpty());
  EXPECT_EQ(client.Administer("copies-list").value()["retained_copy_count"], copies.size() - 1);
  EXPECT_EQ(client.Get("key"), "old");
}

using NamedNodeTest = SurvivorFixture;
INSTANTIATE_TEST_SUITE_P(Seeds, NamedNodeTest, testing::Values(1, 2));

TEST_P(NamedNodeTest, SilentNodeThatIsDeclaredDeadLosesNoWrite) {
  world_.RunFor(1s);
  cluster_.machine(members_[2]).Crash();
  ASSERT_NO_FATAL_FAILURE(StartReplacement(members_[2], others_[0]));
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  world_.RunFor(1s);
  for (const std::size_t node : {members_[0], members_[1], others_[0]}) cluster_.DestroyNode(node);
  ASSERT_TRUE(cluster_.StartNode(members_[2]).ok());
  world_.RunFor(20s);
  ASSERT_TRUE(RemoveDead({members_[0], members_[1], others_[0]}));
  world_.RunFor(90s);
  ASSERT_EQ(client_.Get(kKey), "old");
  const SalvagedDisk base(cluster_.machine(members_[2]).disk());
  const SalvagedDisk named(cluster_.machine(others_[0]).disk());
  MergeRecords(client_, named.GetBackup("-live"), base.GetBackup("-base-"));
  EXPECT_EQ(client_.Get(kKey), "new");
}

TEST(DivergedBaseTest, MergeUndoesNoWriteThatOnlyTheBaseHasLogged) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  const std::vector<std::size_t> nodes = cluster.FindReplicaNodes("key");
  for (const std::size_t node : {nodes[1], nodes[2]}) cluster.machine(node).Crash();
  ASSERT_FALSE(client.Put("key", "new").ok());
  cluster.machine(nodes[0]).Crash();
  const SalvagedDisk base(cluster.machine(nodes[0]).disk());
  ASSERT_EQ(base.ReadRecords("-live").at("key"), "new");
  for (const std::size_t node : {nodes[1], nodes[2]}) ASSERT_TRUE(cluster.StartNode(node).ok());
  ASSERT_TRUE(client.Put("missed", "value").ok());
  cluster.world().RunFor(1s);
  const SalvagedDisk copy(cluster.machine(nodes[1]).disk());

  // As in a cluster that has recovered from `base`.
  ASSERT_TRUE(client.Put("key", "new").ok());
  ASSERT_TRUE(client.Erase("missed").ok());
  MergeRecords(client, copy.GetBackup("-live"), base.GetBackup("-live"));
  EXPECT_EQ(client.Get("key"), "new");
  EXPECT_EQ(client.Get("missed"), "value");
}

class CutoffCopyTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    const auto now = std::chrono::floor<Timestamp::duration>(client_.machine().GetWallTime());
    for (int index = 0; index < 300; ++index) {
      const std::string key = EncodeKey("R1", now - std::chrono::seconds(index), "id").value();
      ASSERT_TRUE(client_.Insert(key, "value").ok());
      records_[key] = "value";
    }
  }

  void JumpClocks(Duration offset) {
    client_.machine().JumpWallClock(offset);
    for (std::size_t node = 0; node < 3; ++node) cluster_.machine(node).JumpWallClock(offset);
  }

  void SetRetention(bool accepts_data_loss) {
    ASSERT_TRUE(client_.Administer("config-set",
                                   {{"retention", "1h"}, {"accept_data_loss", accepts_data_loss}}));
    world_.RunFor(30s);
  }

  void ExpireRecordsWithWrongClocks() {
    JumpClocks(2h);
    ASSERT_NO_FATAL_FAILURE(SetRetention(/*accepts_data_loss=*/true));
    JumpClocks(-2h);
    ASSERT_THAT(client_.Scan().value().records, SizeIs(1));
    ASSERT_THAT(ListCopies(cluster_, 0), SizeIs(1));
  }

  SimCluster cluster_{{.settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  RecordMap records_ = {{"key", "old"}};
};

TEST_F(CutoffCopyTest, RestoresTheRecordsThatWrongClocksExpired) {
  ASSERT_NO_FATAL_FAILURE(ExpireRecordsWithWrongClocks());
  world_.RunFor(3min);  // Checkpoints delete the replicas' files and logs.
  const RecordMap salvaged = SalvagedDisk(cluster_.machine(0).disk()).ReadRecords("-cutoff-");
  EXPECT_EQ(salvaged, records_);
  ASSERT_NO_FATAL_FAILURE(SetRetention(/*accepts_data_loss=*/false));
  RestoreRecords(client_, salvaged);
  EXPECT_THAT(client_.Scan().value().records, SizeIs(records_.size()));
}

TEST(ExpiredCopyTest, MergeErasesNoKeyThatAFormerPeriodMayHaveExpired) {
  SimCluster cluster({.settings = {}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  const auto time = std::chrono::floor<Timestamp::duration>(client.machine().GetWallTime() - 2h);
  const std::string key = EncodeKey("R1", time, "id").value();
  ASSERT_TRUE(client.Put(key, "value").ok());
  cluster.world().RunFor(1s);
  const SalvagedDisk base(cluster.machine(0).disk());
  ASSERT_TRUE(client.Administer("config-set", {{"retention", "1h"}, {"accept_data_loss", true}}));
  ASSERT_TRUE(client.Administer("config-set", {{"retention", "none"}}));
  cluster.world().RunFor(2min);  // A checkpoint replaces the log entries of both changes.
  const SalvagedDisk copy(cluster.machine(0).disk());
  ASSERT_FALSE(copy.ReadRecords("-live").contains(key));
  ASSERT_TRUE(client.Put(key, "value").ok());  // As in a cluster that has recovered from `base`.
  MergeRecords(client, copy.GetBackup("-live"), base.GetBackup("-live"));
  EXPECT_EQ(client.Get(key), "value");
}

TEST_F(CutoffCopyTest, IsWrittenAfterAFailureAndARestart) {
  SimulatedDisk& disk = cluster_.machine(0).disk();
  disk.InjectErrors({"/retained/"});
  ASSERT_TRUE(client_.Administer("config-set", {{"retention", "1s"}, {"accept_data_loss", true}}));
  world_.RunFor(3min);
  ASSERT_THAT(ListCopies(cluster_, 0), IsEmpty());
  cluster_.machine(0).Crash();
  disk.ClearErrors();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  world_.RunFor(10s);
  EXPECT_EQ(SalvagedDisk(disk).ReadAllRecords(), records_);
}

TEST_F(CutoffCopyTest, DeletionByReasonReachesEveryCopy) {
  FileSystem& file_system = cluster_.machine(0).runtime().file_system();
  for (int number = 0; number < 200; ++number) {
    ASSERT_TRUE(
        file_system.CreateDirectories(fmt::format("/data/retained/{:016x}-unknown-{}", 1, number))
            .ok());
  }
  cluster_.machine(0).Crash();
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  world_.RunFor(5s);
  ASSERT_THAT(ListCopies(cluster_, 0), SizeIs(200));
  ASSERT_TRUE(client_.Administer("copies-delete", {{"reason", "unknown"}}));
  EXPECT_THAT(ListCopies(cluster_, 0), IsEmpty());
}

TEST_F(CutoffCopyTest, IsNotRetainedForAPeriodThatExpiresNothing) {
  ASSERT_NO_FATAL_FAILURE(SetRetention(/*accepts_data_loss=*/false));
  world_.RunFor(3min);
  ASSERT_GT(cluster_.FindLeader("key")->GetRetention().cutoff_us, 0);
  EXPECT_EQ(world_.GetProbeCount("group.copy_retained"), 0);
}

TEST_F(CutoffCopyTest, ExpiresAfterADayButNotDirectlyAfterAStart) {
  ASSERT_NO_FATAL_FAILURE(ExpireRecordsWithWrongClocks());
  world_.RunFor(3min);
  cluster_.machine(0).Crash();
  cluster_.machine(0).JumpWallClock(48h);
  ASSERT_TRUE(cluster_.StartNode(0).ok());
  world_.RunFor(59min);
  EXPECT_THAT(ListCopies(cluster_, 0), SizeIs(1));
  world_.RunFor(2min);
  EXPECT_THAT(cluster_.machine(0).disk().ListFiles("/retained/"), IsEmpty());
  EXPECT_THAT(ListCopies(cluster_, 1), SizeIs(1));
}

TEST_F(CutoffCopyTest, YieldsToDiskPressure) {
  ASSERT_NO_FATAL_FAILURE(ExpireRecordsWithWrongClocks());
  SimulatedDisk& disk = cluster_.machine(0).disk();
  disk.SetCapacity(disk.GetUsedBytes() * 13 / 10);
  world_.RunFor(10s);
  EXPECT_THAT(disk.ListFiles("/retained/"), IsEmpty());
}

}  // namespace
}  // namespace rpstore
