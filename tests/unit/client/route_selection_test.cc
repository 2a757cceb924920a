// Scans of a list or an interval of routes, against a model that compares the parts of each key.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "client/scan/route_filter.h"
#include "unit/client/scan_checks.h"

namespace rpstore {
namespace {

using client::RouteFilter;
using testing::ElementsAre;
using testing::HasSubstr;
using RouteList = std::vector<std::string>;

Timestamp MakeTime(std::uint64_t hour) { return Timestamp(std::chrono::hours(hour)); }

std::string MakeRouteKey(const std::string& route, std::uint64_t hour) {
  return EncodeKey(route, MakeTime(hour), "id").value();
}

// Most routes are a prefix of others, which continue with bytes on both sides of '/'.
std::string DrawRoute(std::mt19937_64& random) {
  constexpr std::string_view kBytes("\0-.0R\xff", 6);
  std::string route;
  for (std::size_t size = 1 + random() % 3; size > 0; --size)
    route += kBytes[random() % kBytes.size()];
  return route;
}

std::string DrawKey(std::mt19937_64& random) {
  std::string route = DrawRoute(random);
  switch (random() % 8) {
    case 0:
      return route;
    case 1:
      return '/' + route;
    case 2:
      return route + '/' + DrawRoute(random);
    case 3:
      return route + "/1970-01-01T03";
    default:
      return MakeRouteKey(route, random() % 8);
  }
}

RouteSelection DrawSelection(std::mt19937_64& random) {
  RouteSelection selection;
  if (random() % 2 == 0) {
    RouteList routes(random() % 12);
    for (std::string& route : routes) route = DrawRoute(random);
    selection.routes = routes;
  } else {
    const auto [from, to] = std::minmax({DrawRoute(random), DrawRoute(random)});
    selection.routes = RouteInterval{random() % 8 == 0 ? "" : from,
                                     random() % 8 == 0 ? std::nullopt : std::optional(to)};
  }
  const auto [since, until] = std::minmax({random() % 9, random() % 9});
  if (random() % 3 == 0) selection.since = MakeTime(since);
  if (random() % 3 == 0) selection.until = MakeTime(until);
  return selection;
}

bool HasSelectedRoute(const RouteSelection& selection, const std::string& key) {
  const std::string route = key.substr(0, key.find('/'));
  if (route.empty() || route == key) return false;
  if (const auto* routes = std::get_if<RouteList>(&selection.routes))
    return std::ranges::count(*routes, route) > 0;
  const auto& [from, to] = std::get<RouteInterval>(selection.routes);
  return route >= from && (!to || route < *to);
}

bool IsSelected(const RouteSelection& selection, const std::string& key) {
  if (!HasSelectedRoute(selection, key)) return false;
  if (!selection.since && !selection.until) return true;
  const std::optional<DecodedKey> parts = DecodeKey(key);
  return parts && parts->time >= selection.since.value_or(Timestamp::min()) &&
         parts->time < selection.until.value_or(Timestamp::max());
}

RecordList ListSelectedRecords(const MockCluster& cluster, const ScanOptions& options) {
  RecordList records = cluster.ListExpectedRecords(
      {.from = options.from, .to = options.to, .reverse = options.reverse});
  std::erase_if(records, [&](const auto& record) {
    return !IsSelected(*options.routes, record.first) ||
           (options.require_time && !DecodeKey(record.first));
  });
  records.resize(std::min<std::size_t>(records.size(), options.limit.value_or(SIZE_MAX)));
  return records;
}

ScanOptions DrawRouteScan(std::mt19937_64& random) {
  ScanOptions options{.reverse = random() % 2 == 0,
                      .require_time = random() % 4 == 0,
                      .routes = DrawSelection(random)};
  if (random() % 4 == 0) options.from = DrawKey(random);
  if (random() % 4 == 0) options.to = DrawKey(random);
  if (random() % 2 == 0) options.limit = random() % 40;
  return options;
}

void FillRandomBuckets(MockCluster& cluster) {
  std::mt19937_64& random = cluster.world.random();
  for (int index = 0; index < 1500; ++index)
    cluster.records[DrawKey(random)] = std::to_string(index);
  for (int index = 0; index < 40; ++index) {
    const auto [low, high] = std::minmax({DrawKey(random), DrawKey(random)});
    if (low == high) continue;
    cluster.AssignRange({low, high}, 1 + random() % MockCluster::kNodeCount,
                        random() % 4 == 0 ? SlotMask(random() | 1) : SlotMask::All());
  }
}

TEST(RouteFilterTest, SelectsTheSameKeysAsTheModel) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    const RouteSelection selection = DrawSelection(random);
    const RouteFilter filter = RouteFilter::Create(selection).value();
    const std::vector<KeyRange>& ranges = filter.ranges();
    for (std::size_t index = 1; index < ranges.size(); ++index)
      ASSERT_LE(ranges[index - 1].high, ranges[index].low) << "round " << round;
    for (int index = 0; index < 100; ++index) {
      const std::string key = DrawKey(random);
      ASSERT_EQ(filter.Contains(key), IsSelected(selection, key)) << "round " << round;
    }
  }
}

TEST(RouteScanTest, ResultsEqualThoseOfTheModel) {
  std::size_t record_count = 0;
  std::uint64_t skip_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    MockCluster cluster(seed);
    FillRandomBuckets(cluster);
    for (int round = 0; round < 100; ++round) {
      const ScanOptions options = DrawRouteScan(cluster.world.random());
      const RecordList expected = ListSelectedRecords(cluster, options);
      const Result<ScanResult> result = cluster.Scan(options);
      ASSERT_TRUE(result) << result.error().ToString();
      ASSERT_EQ(CopyRecords(*result), expected) << "seed " << seed << ", round " << round;
      record_count += expected.size();
    }
    skip_count += cluster.world.GetProbeCount("client.unselected_times_skipped");
  }
  EXPECT_GT(record_count, 20'000);
  EXPECT_GT(skip_count, 0);
}

TEST(RouteScanTest, StreamThatStopsAfterEachBatchResumesExactly) {
  std::size_t resume_count = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    MockCluster cluster(seed);
    FillRandomBuckets(cluster);
    for (int round = 0; round < 50; ++round) {
      std::optional<ScanOptions> options = DrawRouteScan(cluster.world.random());
      const RecordList expected = ListSelectedRecords(cluster, *options);
      RecordList received;
      const auto consume = [&](const ScanResult& batch, Callback<bool> resume) {
        std::ranges::move(CopyRecords(batch), std::back_inserter(received));
        resume(false);
      };
      while (options) {
        const ScanEnd end = cluster.Await<ScanEnd>(
            [&](auto done) { cluster.client->ScanStream(*options, consume, done); });
        ASSERT_TRUE(end.status.ok()) << end.status.ToString();
        options = end.resume;
        if (options) ++resume_count;
      }
      ASSERT_EQ(received, expected) << "seed " << seed << ", round " << round;
    }
  }
  EXPECT_GT(resume_count, 50);
}

TEST(RouteScanTest, IntervalComparesNamesAndNotKeys) {
  MockCluster cluster;
  for (const char* route : {"R17", "R17-B", "R17.2", "R18", "R19"})
    cluster.records[MakeRouteKey(route, 6)] = route;
  const auto scan_interval = [&](const char* from, const char* to) {
    const ScanResult result = cluster.Scan({.routes = {{RouteInterval{from, to}}}}).value();
    RouteList routes;
    for (const Record& record : result.records) routes.emplace_back(record.value);
    return routes;
  };
  EXPECT_THAT(scan_interval("R17", "R19"), ElementsAre("R17-B", "R17.2", "R17", "R18"));
  EXPECT_THAT(scan_interval("R17-B", "R18"), ElementsAre("R17-B", "R17.2"));
  EXPECT_THAT(scan_interval("R17", "R17-B"), ElementsAre("R17"));
}

TEST(RouteScanTest, OnlyAnUnavailableSelectedRouteFailsTheScan) {
  MockCluster cluster;
  for (const char* route : {"A", "B", "C"}) cluster.records[MakeRouteKey(route, 6)] = route;
  cluster.AssignRange({"B", "C"}, 2);
  cluster.scan_hook = [](MockCluster::ScanExchange& exchange) {
    for (int index = 0; index < exchange.reply.pieces_size(); ++index) {
      if (exchange.reply.pieces(index).group() == 2)
        exchange.FailPiece(index, ToInteger(StatusCode::kUnavailable));
    }
  };
  EXPECT_EQ(cluster.Scan({.routes = {{RouteList{"C", "A"}}}}).value().records.size(), 2);
  EXPECT_EQ(cluster.Scan({.routes = {{RouteList{"A", "B"}}}}).error().code(),
            StatusCode::kUnavailable);
}

TEST(RouteScanTest, IntervalWithTimesReadsNoBucketOfOtherTimes) {
  MockCluster cluster;
  for (const char* route : {"A", "B"}) {
    for (std::uint64_t hour = 0; hour < 100; ++hour) {
      cluster.records[MakeRouteKey(route, hour)] = "value";
      cluster.AssignRange({MakeRouteKey(route, hour), GetEndKey()},
                          1 + hour % MockCluster::kNodeCount);
    }
  }
  ExpectExactScan(cluster);  // The image then has the bounds of the buckets.
  for (const bool reverse : {false, true}) {
    const ScanStats stats =
        cluster
            .Scan({.reverse = reverse, .routes = {{RouteInterval{}, MakeTime(50), MakeTime(52)}}})
            .value()
            .stats;
    EXPECT_EQ(stats.records, 4);
    EXPECT_LE(stats.buckets, 12);
  }
}

TEST(RouteScanTest, InvalidSelectionSendsNothing) {
  MockCluster cluster;
  const auto get_error = [&](RouteSelection selection) {
    const Status error = cluster.Scan({.routes = std::move(selection)}).error();
    EXPECT_EQ(error.code(), StatusCode::kInvalidArgument);
    return error.message();
  };
  EXPECT_THAT(get_error({RouteList{"R1", ""}}), HasSubstr("empty"));
  EXPECT_THAT(get_error({RouteList{"R1/2027"}}), HasSubstr("'/'"));
  EXPECT_THAT(get_error({RouteInterval{"R1", "R2/"}}), HasSubstr("'/'"));
  EXPECT_THAT(get_error({RouteInterval{std::string(2000, '-')}}), HasSubstr("limit"));
  EXPECT_THAT(get_error({RouteInterval{"R9", "R10"}}), HasSubstr("R10 precedes R9"));
  EXPECT_THAT(get_error({RouteList{"R1"}, MakeTime(2), MakeTime(1)}), HasSubstr("after until"));
  EXPECT_EQ(cluster.client->GetStats().messages, 0);
}

}  // namespace
}  // namespace rpstore
