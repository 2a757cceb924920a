#include "cluster_report/busiest_keys.h"

#include <absl/algorithm/container.h>
#include <nlohmann/json.hpp>

#include <cmath>
#include <map>

#include "bucket/bucket_host.h"
#include "protocol/json_bytes.h"
#include "routing/wire_conversion.h"
#include "rpstore/key_codec.h"

namespace rpstore {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxEntryCount = 10;
constexpr double kMinRatePerSecond = 0.5;  // A lower one would be shown as 0.

// The kMaxEntryCount highest rates, in descending order.
template <typename Value>
using Ranking = std::multimap<double, Value, std::greater<>>;

template <typename Value>
void AddToRanking(double rate, Value value, Ranking<Value>& ranking) {
  if (rate < kMinRatePerSecond) return;
  ranking.emplace(rate, std::move(value));
  if (ranking.size() > kMaxEntryCount) ranking.erase(std::prev(ranking.end()));
}

// The sample is several seconds old, so it gives only each route's share of the current rate.
std::map<std::string, double> MeasureRouteRates(const BucketGroup& group) {
  std::map<std::string, double> rates;
  double sampled_rate = 0;
  for (const SampledKey& sample : group.SampleRecentKeys()) {
    sampled_rate += sample.writes_per_second;
    if (const auto key = DecodeKey(sample.key)) {
      rates[std::string(key->route)] += sample.writes_per_second;
    }
  }
  for (auto& [route, rate] : rates) rate *= group.GetWritesPerSecond() / sampled_rate;
  return rates;
}

void AddAddresses(const ClusterReport& cluster, GroupId id, json& addresses) {
  const auto group = cluster.groups.find(id);
  if (group == cluster.groups.end()) return;
  for (const std::string& address : group->second.ListAddresses()) {
    if (!absl::c_linear_search(addresses, json(address))) addresses.push_back(address);
  }
}

}  // namespace

void ReportBusiest(const BucketHost& buckets, wire::NodeReport& report) {
  Ranking<BucketStats> busiest_buckets;
  Ranking<std::pair<std::string, GroupId>> busiest_routes;
  for (BucketGroup* group : buckets.groups()) {
    for (BucketStats& stats : group->ListActiveBucketStats()) {
      if (!group->replica().IsLeader()) stats.writes_per_second = 0;
      const double rate = stats.writes_per_second + stats.reads_per_second;
      AddToRanking(rate, std::move(stats), busiest_buckets);
    }
    for (const auto& [route, rate] : MeasureRouteRates(*group)) {
      AddToRanking(rate, std::pair(route, group->replica().group()), busiest_routes);
    }
  }
  for (const auto& [rate, stats] : busiest_buckets) {
    wire::BucketRates& entry = *report.add_busiest_buckets();
    ToWire(stats.descriptor, *entry.mutable_bucket());
    entry.set_writes_per_second(stats.writes_per_second);
    entry.set_reads_per_second(stats.reads_per_second);
  }
  for (const auto& [rate, route_and_group] : busiest_routes) {
    wire::RouteRate& entry = *report.add_busiest_routes();
    entry.set_route(route_and_group.first);
    entry.set_group(ToInteger(route_and_group.second));
    entry.set_writes_per_second(rate);
  }
}

json ListBusiestRanges(const ClusterReport& cluster) {
  std::map<std::pair<GroupId, std::string>, BucketStats> totals;
  for (const auto& [node, report] : cluster.reports) {
    for (const wire::BucketRates& rates : report.busiest_buckets()) {
      const BucketDescriptor bucket = FromWire(rates.bucket());
      BucketStats& total = totals[{bucket.group, bucket.range.low}];
      if (bucket.epoch >= total.descriptor.epoch) total.descriptor = bucket;
      total.writes_per_second += rates.writes_per_second();
      total.reads_per_second += rates.reads_per_second();
    }
  }
  Ranking<BucketStats> ranking;
  for (const auto& [key, total] : totals) {
    AddToRanking(total.writes_per_second + total.reads_per_second, total, ranking);
  }
  json entries = json::array();
  for (const auto& [rate, total] : ranking) {
    entries.push_back({{"group", FormatHexId(total.descriptor.group)},
                       {"writes_per_second", std::llround(total.writes_per_second)},
                       {"reads_per_second", std::llround(total.reads_per_second)},
                       {"nodes", json::array()}});
    SetRegionFields(entries.back(), total.descriptor.GetRegion());
    AddAddresses(cluster, total.descriptor.group, entries.back()["nodes"]);
  }
  return entries;
}

json ListBusiestRoutes(const ClusterReport& cluster) {
  std::map<std::string, double> totals;
  std::map<std::string, std::multimap<double, GroupId, std::greater<>>> groups;
  for (const auto& [node, report] : cluster.reports) {
    for (const wire::RouteRate& rate : report.busiest_routes()) {
      totals[rate.route()] += rate.writes_per_second();
      groups[rate.route()].emplace(rate.writes_per_second(), GroupId{rate.group()});
    }
  }
  Ranking<std::string> ranking;
  for (const auto& [route, rate] : totals) AddToRanking(rate, route, ranking);
  json entries = json::array();
  for (const auto& [rate, route] : ranking) {
    entries.push_back({{"writes_per_second", std::llround(rate)},
                       {"groups", groups[route].size()},
                       {"nodes", json::array()}});
    SetBytesField(entries.back(), "route", route);
    for (const auto& group : groups[route]) {
      AddAddresses(cluster, group.second, entries.back()["nodes"]);
    }
  }
  return entries;
}

}  // namespace rpstore
