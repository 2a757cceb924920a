#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetention = 20s;

using ResourceUsage = std::map<std::string, double>;

std::size_t CountReplicasWithBuckets(const SimCluster& cluster) {
  std::size_t count = 0;
  for (const Node* node : cluster.ListRunningNodes()) {
    count += std::ranges::count_if(node->context().buckets.groups(), [](const BucketGroup* group) {
      return group->GetBucketCount() > 0;
    });
  }
  return count;
}

// Adds the cluster's usage in each second of `period_count` retention periods.
// A client may fetch the index for the first time at any moment, which is one step and no growth.
// `fetched_entry_count` is set to that step, and is not counted.
// The first group may also divide its range at any moment. Each replica that then has a bucket has
// a deduplication entry for the client, so those bytes are also counted per replica.
ResourceUsage AccumulateUsage(SimCluster& cluster, const SimClient& client, int period_count,
                              double& fetched_entry_count) {
  const auto count_entries = [&] {
    return static_cast<double>(client.core().GetStats().image_entries);
  };
  const auto has_fetched = [&] {
    return cluster.world().GetProbeCount("client.section_fetched") > 0;
  };
  ResourceUsage usage;
  for (int second = 0; second < period_count * (kRetention / 1s); ++second) {
    const double previous_count = count_entries();
    const bool had_fetched = has_fetched();
    cluster.world().RunFor(1s);
    if (!had_fetched && has_fetched()) fetched_entry_count = count_entries() - previous_count;
    usage["image_entries"] += count_entries() - fetched_entry_count;
    for (std::size_t index = 0; index < cluster.node_count(); ++index) {
      usage["disk_bytes"] += cluster.machine(index).disk().GetUsedBytes();
      for (const auto& family : cluster.node(index)->context().metrics.registry().Collect()) {
        const double value = family.metric.at(0).gauge.value;
        usage[family.name] += value;
        if (family.name == "rpstore_deduplication_bytes")
          usage["deduplication_bytes_per_replica"] += value / CountReplicasWithBuckets(cluster);
      }
    }
  }
  return usage;
}

// Returns the largest result of `getter` on any replica.
std::uint64_t FindMaximum(const SimCluster& cluster, std::uint64_t (BucketGroup::*getter)() const) {
  std::uint64_t maximum = 0;
  for (const Node* node : cluster.ListRunningNodes()) {
    for (const BucketGroup* group : node->context().buckets.groups()) {
      maximum = std::max(maximum, (group->*getter)());
    }
  }
  return maximum;
}

// The parameter is the placement policy.
using RetentionClusterTest = testing::TestWithParam<std::string>;

TEST_P(RetentionClusterTest, UsageLevelsOffOverTwentyPeriodsAndFallsWhenWritesStop) {
  SimCluster cluster(
      {.node_count = 4,
       .settings = {{"bucket-capacity", "4KiB"}, {"placement", GetParam()}, {"retention", "20s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 100, 5);
  double fetched_entry_count = 0;
  AccumulateUsage(cluster, load.client(), 5, fetched_entry_count);
  const ResourceUsage early = AccumulateUsage(cluster, load.client(), 5, fetched_entry_count);
  AccumulateUsage(cluster, load.client(), 5, fetched_entry_count);
  const ResourceUsage late = AccumulateUsage(cluster, load.client(), 5, fetched_entry_count);
  // A division would hide a leak in the bytes per replica, but `scatter` makes none.
  const char* deduplication_name =
      GetParam() == "scatter" ? "rpstore_deduplication_bytes" : "deduplication_bytes_per_replica";
  // Anything that grows with the ingested bytes has a ratio of 2.3.
  for (const char* name :
       {"rpstore_led_buckets", "rpstore_index_entries", "rpstore_storage_memtable_bytes",
        "rpstore_storage_cache_bytes", deduplication_name, "disk_bytes", "image_entries"}) {
    EXPECT_LT(late.at(name) / early.at(name), 1.3) << name;
  }

  load.Stop();
  EXPECT_EQ(load.failed_count(), 0);
  const TimePoint deadline = cluster.world().Now() + 100s;
  // A group has two buckets again for a moment whenever a neighbor arrives to be merged.
  while (FindMaximum(cluster, &BucketGroup::GetBucketCount) > 1) {
    ASSERT_LT(cluster.world().Now(), deadline);
    cluster.world().RunFor(1s);
  }
  cluster.world().RunFor(deadline - cluster.world().Now());
  EXPECT_TRUE(load.client().Scan().value().records.empty());
  EXPECT_EQ(FindMaximum(cluster, &BucketGroup::GetDiskBytes), 0);
  cluster.world().RunFor(500s);
  EXPECT_LE(FindMaximum(cluster, &BucketGroup::GetBucketCount), 1);
}

INSTANTIATE_TEST_SUITE_P(Placement, RetentionClusterTest, testing::Values("balanced", "scatter"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace rpstore
