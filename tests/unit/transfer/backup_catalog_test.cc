// The choice of points and parents when runs overlap or clocks are wrong.

#include <gmock/gmock.h>

#include "support/memory_object_store.h"
#include "transfer/chain/chain_backup.h"

namespace rpstore::chain {
namespace {

Timestamp MakeTime(int seconds) { return Timestamp(std::chrono::seconds(seconds)); }

class BackupCatalogTest : public testing::Test {
 protected:
  // Adds an empty run that takes a second, besides `interrupt`, which runs during its window.
  chain::Run AddEmptyRun(
      bool is_incremental, const std::function<void()>& interrupt = [] {}) {
    const RunSource source{1,
                           [&](const ChangeOptions&, const auto&) {
                             interrupt();
                             return ChangeEnd{.cursor = "cursor", .is_complete = true};
                           },
                           [this] { return MakeTime(clock_seconds_++); }};
    return AddRun(store_, source, {.is_incremental = is_incremental}).value().run;
  }

  void AddRunsAt(std::initializer_list<int> start_seconds) {
    for (const int seconds : start_seconds) {
      clock_seconds_ = seconds;
      AddEmptyRun(true);
    }
  }

  Result<Point> FindPoint(std::optional<Timestamp> as_of) {
    return Catalog::List(store_).value().FindPoint(as_of);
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

}  // namespace
}  // namespace rpstore::chain
