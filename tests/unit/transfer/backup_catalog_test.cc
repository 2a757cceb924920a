// The choice of points and parents when runs overlap or clocks are wrong.

#include <gmock/gmock.h>

#include "client/changes/change_cursor.h"
#include "runtime/checked_file.h"
#include "support/memory_object_store.h"
#include "transfer/chain/chain_backup.h"

namespace rpstore::chain {
namespace {

Timestamp MakeTime(int seconds) { return Timestamp(std::chrono::seconds(seconds)); }

class BackupCatalogTest : public testing::Test {
 protected:
  // Adds an empty run that takes a second, besides `interrupt`, which runs during its window.
  chain::Run AddEmptyRun(
      bool is_incremental, const std::function<void()>& interrupt = [] {}, Shard shard = {}) {
    return TryAddEmptyRun(is_incremental, interrupt, shard).value().run;
  }

  Result<RunSummary> TryAddEmptyRun(bool is_incremental, const std::function<void()>& interrupt,
                                    Shard shard = {}) {
    const RunSource source{1,
                           [&](const ChangeOptions&, const auto&) {
                             interrupt();
                             return ChangeEnd{.cursor = "cursor", .is_complete = true};
                           },
                           [this] { return MakeTime(clock_seconds_++); }};
    return AddRun(store_, source, {shard, is_incremental});
  }

  // A backup from before 0.7.0 has an `end_seconds` of 0.
  void WritePlainBackup(int start_seconds, int end_seconds) {
    wire::BackupPart part;
    part.set_start_time_us(MakeTime(start_seconds).time_since_epoch().count());
    part.set_end_time_us(MakeTime(end_seconds).time_since_epoch().count());
    part.set_high(GetEndKey());
    part.set_cluster_id("1");
    store_.files()[GetPartName(0)] =
        EncodeCheckedFile(kBackupFormatVersion, part.SerializeAsString());
  }

  void AddRunsAt(std::initializer_list<int> start_seconds) {
    for (const int seconds : start_seconds) {
      clock_seconds_ = seconds;
      AddEmptyRun(true);
    }
  }

  Result<Point> FindPoint(std::optional<Timestamp> as_of) {
    return Catalog::ListWithPlainBackup(store_).value().FindPoint(as_of);
  }

  MemoryObjectStore store_;
  int clock_seconds_ = 1;
};

TEST_F(BackupCatalogTest, SlowRunDoesNotReplaceANewerOne) {
  AddEmptyRun(true);
  RunName newest;
  AddEmptyRun(true, [&] {
    AddEmptyRun(true);
    newest = AddEmptyRun(true).name;
    const RunName killed{newest.first_point + 1, {}, newest.cluster_id, MakeTime(clock_seconds_)};
    ASSERT_TRUE(store_.Write(killed.GetPath(), "").ok());
  });
  EXPECT_EQ(FindPoint({}).value().runs.at(0).Format(), newest.Format());
  EXPECT_EQ(AddEmptyRun(true).name.first_point, newest.first_point + 1);
}

TEST_F(BackupCatalogTest, IncrementFollowsAFullRunThatOthersOverlapped) {
  AddEmptyRun(true);
  const RunName full = AddEmptyRun(false, [&] {
                         AddEmptyRun(true);
                         AddEmptyRun(true);
                       }).name;
  const chain::Run next = AddEmptyRun(true);
  EXPECT_EQ(next.manifest.parent_name(), full.Format());
  EXPECT_EQ(AddEmptyRun(true).manifest.parent_name(), next.name.Format());
}

TEST_F(BackupCatalogTest, ListedTimeSelectsItsPointDespiteWrongClocks) {
  AddRunsAt({100, 200, 10, 9000, 500});
  for (const Point& point : Catalog::List(store_).value().ListPoints()) {
    EXPECT_EQ(FindPoint(point.GetEndTime()).value().number, point.number);
  }
  EXPECT_EQ(FindPoint({}).value().number, 5);
}

TEST_F(BackupCatalogTest, TimeThatThePointsContradictIsRefused) {
  AddRunsAt({100, 200, 10, 400});
  const Result<Point> point = FindPoint(MakeTime(150));
  ASSERT_FALSE(point);
  EXPECT_THAT(point.error().message(), testing::HasSubstr("the earlier point 2"));
  EXPECT_EQ(FindPoint(MakeTime(450)).value().number, 4);
}

TEST_F(BackupCatalogTest, ConcurrentRunLeavesAReportedPointSelectable) {
  AddEmptyRun(true);
  const Point reported = TryAddEmptyRun(true, [] {}).value().point;
  chain::Run concurrent = Catalog::List(store_)->ReadRun(reported.runs.at(0)).value();
  concurrent.name.start_time += std::chrono::milliseconds(1);
  concurrent.name.end->time = MakeTime(100);
  ASSERT_TRUE(WriteManifest(store_, concurrent).ok());
  for (const Timestamp time : {reported.GetEndTime(), MakeTime(99)}) {
    EXPECT_EQ(FindPoint(time).value().runs.at(0).Format(), reported.runs.at(0).Format());
  }
  EXPECT_EQ(FindPoint(MakeTime(101)).value().runs.at(0).Format(), concurrent.name.Format());
  EXPECT_EQ(FindPoint({}).value().runs.at(0).Format(), concurrent.name.Format());
}

TEST_F(BackupCatalogTest, PointsThatOneRunCompletesHaveDistinctTimes) {
  AddEmptyRun(true,
              [&] {
                for (int count = 0; count < 3; ++count) AddEmptyRun(true, [] {}, {1, 2});
              },
              {0, 2});
  const std::vector<Point> points = Catalog::List(store_).value().ListPoints();
  ASSERT_EQ(points.size(), 3);
  for (const Point& point : points) EXPECT_EQ(FindPoint(point.GetEndTime())->number, point.number);
}

TEST_F(BackupCatalogTest, RunFailsIfItsMarkerOrAnAncestorDisappears) {
  const std::string first_path = AddEmptyRun(true).name.GetPath();
  AddEmptyRun(true);
  EXPECT_FALSE(TryAddEmptyRun(true, [&] { store_.files().erase(first_path); }));
  EXPECT_FALSE(TryAddEmptyRun(false, [&] { store_.files().clear(); }));
  EXPECT_THAT(store_.files(), testing::IsEmpty());
}

TEST_F(BackupCatalogTest, SlowClockIsCorrectedAsFarAsANodeAndTheGroupsAgree) {
  const auto get_end_time = [this](int node_seconds, int logged_seconds) {
    const std::string cursor = client::EncodeCursor({.min_commit_time = logged_seconds * 1000U});
    const RunSource source{
        1, [&](const ChangeOptions&, const auto&) { return ChangeEnd{.cursor = cursor}; },
        [] { return MakeTime(100); }, std::chrono::seconds(node_seconds - 100)};
    return AddRun(store_, source, {}).value().point.GetEndTime();
  };
  EXPECT_EQ(get_end_time(500, 501), MakeTime(500));
  EXPECT_EQ(get_end_time(500, 100), MakeTime(100));
  EXPECT_EQ(get_end_time(100, 500), MakeTime(100));
}

TEST_F(BackupCatalogTest, MarkerDoesNotHideAPlainBackup) {
  WritePlainBackup(1, 2);
  store_.files()[RunName{1, {}, 1, MakeTime(1), 7}.GetPath()] = "";
  EXPECT_FALSE(Catalog::List(store_)->IsChain());
  EXPECT_TRUE(FindPoint({}).value().runs.at(0).IsPlainBackup());
}

TEST_F(BackupCatalogTest, OnlyASuccessfulRunTurnsAPlainBackupIntoAChain) {
  WritePlainBackup(1, 2);
  const auto files = store_.files();
  const RunSource source{1,
                         [](const ChangeOptions&, const auto&) {
                           return ChangeEnd{.status = {StatusCode::kInvalidArgument, "refused"}};
                         },
                         [] { return MakeTime(3); }};
  EXPECT_FALSE(AddRun(store_, source, {.is_incremental = true}));
  EXPECT_EQ(store_.files(), files);
}

TEST_F(BackupCatalogTest, BackupWithAnUnknownEndNeedsItsExactTimeOrALaterRun) {
  WritePlainBackup(10, 0);
  EXPECT_EQ(FindPoint(MakeTime(10)).value().number, 1);
  EXPECT_FALSE(FindPoint(MakeTime(100)));
  clock_seconds_ = 100;
  AddEmptyRun(true, [&] { clock_seconds_ = 200; });
  EXPECT_FALSE(FindPoint(MakeTime(99)));
  EXPECT_EQ(FindPoint(MakeTime(100)).value().number, 1);
}

}  // namespace
}  // namespace rpstore::chain
