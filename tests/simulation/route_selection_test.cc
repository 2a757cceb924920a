// Scans and change windows of many routes on real nodes, compared with a std::map.

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <random>

#include "base/shard_filter.h"
#include "simulation/harness/change_mirror.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using RecordList = std::vector<std::pair<std::string, std::string>>;

// Does not use RouteFilter or TimeFilter.
bool IsKeySelected(const std::string& key, const RouteSelection& selection) {
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  if (!decoded || decoded->time < selection.since.value_or(Timestamp::min()) ||
      decoded->time >= selection.until.value_or(Timestamp::max())) {
    return false;
  }
  if (const auto* interval = std::get_if<RouteInterval>(&selection.routes))
    return decoded->route >= interval->from && (!interval->to || decoded->route < *interval->to);
  return absl::c_linear_search(std::get<0>(selection.routes), decoded->route);
}

void AppendRecords(const ScanResult& result, RecordList& records) {
  for (const Record& record : result.records) records.emplace_back(record.key, record.value);
}

// The parameter is the seed.
class RouteSelectionTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint64_t kRouteCount = 400;
  static constexpr std::uint64_t kTimeCount = 200;

  static std::string MakeRoute(std::uint64_t index) {
    return fmt::format("R{}{}", index / 2, index % 2 == 0 ? "" : "-B");
  }

  std::uint64_t DrawBelow(std::uint64_t bound) { return random_() % bound; }
  // A few routes fill many blocks, and many routes share one.
  std::string DrawRoute() { return MakeRoute(DrawBelow(DrawBelow(2) == 0 ? 6 : kRouteCount)); }
  Timestamp DrawTime() { return Timestamp(1s * DrawBelow(kTimeCount)); }
  std::string DrawKey() {
    std::string key = *EncodeKey(DrawRoute(), DrawTime(), std::string(DrawBelow(2), 'P'));
    if (DrawBelow(12) == 0) key.resize(1 + DrawBelow(key.size() - 1));
    return key;
  }

  RouteSelection DrawSelection() {
    RouteSelection selection{RouteInterval{}, DrawTime()};
    selection.until = *selection.since + 1s * DrawBelow(2 << DrawBelow(8));
    if (DrawBelow(4) == 0) (DrawBelow(2) == 0 ? selection.since : selection.until).reset();
    if (const std::uint64_t kind = DrawBelow(4); kind == 0) {
      auto& routes = selection.routes.emplace<std::vector<std::string>>(kRouteCount * 2);
      std::ranges::generate(routes, [this] { return DrawRoute(); });
    } else if (kind == 1) {
      const auto [from, to] = std::minmax({DrawRoute(), DrawRoute()});
      selection.routes = RouteInterval{from, to};
    }
    return selection;
  }

  void SpreadSlots() {
    BucketGroup* source = cluster_.FindLeader("R");
    const auto routes = cluster_.node(0)->context().membership.groups();
    const auto target = absl::c_find_if(
        routes, [&](const auto& entry) { return entry.first != source->replica().group(); });
    ASSERT_TRUE(AwaitResult<Status>(cluster_.world(), [&](auto done) {
                  source->HandOff(KeyRange::All(), SlotMask::All().GetLowest(20), target->second,
                                  done);
                }).ok());
  }

  void ChangeRecords() {
    std::map<std::string, Mutation> mutations;
    while (mutations.size() < 700) {
      const std::string key = DrawKey();
      const std::string value = fmt::format(R"({{"depot":{},"id":"{}"}})", DrawBelow(3), random_());
      mutations[key] = DrawBelow(5) == 0 ? Mutation{Mutation::Kind::kErase, key}
                                         : Mutation{Mutation::Kind::kPut, key, value};
    }
    std::vector<Mutation> batch;
    for (const auto& [key, mutation] : mutations) {
      model_[key] = mutation.value;
      if (mutation.kind == Mutation::Kind::kErase) model_.erase(key);
      batch.push_back(mutation);
    }
    ASSERT_EQ(FindFirstError(client_.Write(std::move(batch))).ToString(), "ok");
    const std::string route = DrawRoute();
    const Timestamp time = DrawTime();
    const KeyRange range{*EncodeKey(route, time, ""), *EncodeKey(route, time + 20s, "")};
    ASSERT_EQ(client_.EraseRange(range).ToString(), "ok");
    model_.erase(model_.lower_bound(range.low), model_.lower_bound(range.high));
  }

  RecordList ListExpectedRecords(const ScanOptions& options) const {
    RecordList records;
    for (const auto& [key, value] : model_) {
      if (IsKeySelected(key, *options.routes) &&
          (options.where.empty() || value.starts_with(R"({"depot":1)"))) {
        records.emplace_back(key, value);
      }
    }
    if (options.reverse) std::ranges::reverse(records);
    records.resize(std::min<std::uint64_t>(records.size(), options.limit.value_or(UINT64_MAX)));
    return records;
  }

  // Stops the stream after random batches, and resumes it.
  RecordList StreamRecords(const ScanOptions& original) {
    RecordList records;
    const auto consume = [&](const ScanResult& batch, Callback<bool> resume) {
      AppendRecords(batch, records);
      resume(DrawBelow(3) != 0);
    };
    for (std::optional<ScanOptions> options = original; options;) {
      const auto end = AwaitResult<ScanEnd>(
          cluster_.world(), [&](auto done) { client_.core().ScanStream(*options, consume, done); });
      if (!end.status.ok()) return {{"error", end.status.ToString()}};
      options = end.resume;
    }
    return records;
  }

  void CheckScan() {
    ScanOptions options{.reverse = DrawBelow(2) == 0, .routes = DrawSelection()};
    if (DrawBelow(3) == 0) options.limit = 1 + DrawBelow(1 << DrawBelow(10));
    if (DrawBelow(4) == 0) options.where = {ParseCondition("depot=1").value()};
    if (DrawBelow(8) == 0) client_.Restart();
    if (DrawBelow(4) == 0) {
      SimulatedMachine& machine = cluster_.machine(DrawBelow(cluster_.node_count()));
      machine.Pause();
      cluster_.world().ScheduleAction(100ms, [&machine] { machine.Resume(); });
    }
    RecordList records;
    if (DrawBelow(2) == 0) {
      records = StreamRecords(options);
    } else {
      const Result<ScanResult> result = client_.Scan(options);
      ASSERT_TRUE(result) << result.error().ToString();
      AppendRecords(*result, records);
    }
    ASSERT_EQ(records, ListExpectedRecords(options));
  }

  std::mt19937_64 random_{GetParam()};
  SimCluster cluster_{{.seed = GetParam(),
                       .node_count = 4,
                       .settings = {{"bucket-capacity", GetParam() % 3 == 0 ? "1MiB" : "16KiB"}}}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  std::map<std::string, std::string> model_;
};

TEST_P(RouteSelectionTest, ScansAndChangeWindowsMatchTheModel) {
  ASSERT_TRUE(cluster_.Initialize().ok());
  cluster_.world().RunFor(10s);
  if (GetParam() % 2 == 0) {
    ASSERT_NO_FATAL_FAILURE(SpreadSlots());
  }
  const ChangeOptions changes{.routes = DrawSelection(),
                              .shard = {0, static_cast<std::uint32_t>(1 + DrawBelow(3))}};
  ChangeMirror mirror(cluster_.AddClient({.timeout = 30s}), changes);
  for (int round = 0; round < 5; ++round) {
    ASSERT_NO_FATAL_FAILURE(ChangeRecords());
    cluster_.world().RunFor(2s * DrawBelow(2));
    for (int count = 0; count < 10; ++count) ASSERT_NO_FATAL_FAILURE(CheckScan());
    ASSERT_EQ(mirror.ApplyWindow().ToString(), "ok");
    RecordList expected = ListExpectedRecords({.routes = changes.routes});
    std::erase_if(expected,
                  [&](const auto& record) { return !IsKeyInShard(record.first, changes.shard); });
    ASSERT_EQ(RecordList(mirror.records().begin(), mirror.records().end()), expected);
  }
  EXPECT_GT(cluster_.world().GetProbeCount("client.scan_hedged"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RouteSelectionTest, testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace rpstore
