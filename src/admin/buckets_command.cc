#include <algorithm>
#include <cmath>
#include <utility>

#include "admin/commands.h"
#include "cluster_report/bucket_listing.h"
#include "cluster_report/cluster_collector.h"
#include "protocol/json_bytes.h"

namespace rpstore::admin {
namespace {

using nlohmann::json;

std::string FormatPage(const BucketPage& page, const KeyRange& requested_range,
                       const ClusterReport& cluster, bool lists_slot_masks) {
  json result = {{"buckets", json::array()}};
  for (const BucketStats& bucket : page.buckets) {
    json entry = {{"epoch", ToInteger(bucket.descriptor.epoch)},
                  {"group", FormatHexId(bucket.descriptor.group)},
                  {"size_bytes", bucket.size_bytes},
                  {"writes_per_second", std::llround(bucket.writes_per_second)},
                  {"in_handoff", bucket.in_handoff}};
    SetRegionFields(entry, bucket.descriptor.GetRegion());
    if (lists_slot_masks) entry["slot_mask"] = bucket.descriptor.slots.bits();
    const auto group = cluster.groups.find(bucket.descriptor.group);
    if (group != cluster.groups.end()) entry["replicas"] = group->second.ListAddresses();
    result["buckets"].push_back(std::move(entry));
  }
  if (page.range.high < requested_range.high) {
    SetRangeFields(result["next"], {page.range.high, requested_range.high});
    result["next"]["continued"] = true;
  }
  return FormatJson(result);
}

}  // namespace

void RunBuckets(const InvocationPointer& invocation) {
  const std::size_t max_count = std::clamp<std::size_t>(
      invocation->arguments.value("limit", kMaxBucketsPerPage), 1, kMaxBucketsPerPage);
  const Result<KeyRange> range = GetRangeFields(invocation->arguments);
  if (!range) return invocation->reply(MakeError(range.error()));
  const bool is_continued = invocation->arguments.value("continued", false);
  const bool lists_slot_masks = invocation->arguments.value("lists_slot_masks", false);
  CollectClusterReport(invocation->context, [=](const ClusterReportPointer& cluster) {
    const ListingSources sources = SelectListingSources(cluster->SelectAllGroups());
    ListBucketPage(invocation->context, sources, *range, max_count, kReportTimeout,
                   [=](BucketPage page) {
                     // Siblings have different bounds, so the previous page may have ended inside
                     // some of them.
                     std::erase_if(page.buckets, [&](const BucketStats& bucket) {
                       return is_continued && !bucket.descriptor.slots.IsAll() &&
                              bucket.descriptor.range.low < range->low;
                     });
                     RunOnWorker(
                         invocation->context.runtime, WorkClass::kForeground,
                         [page = std::move(page), range, cluster, lists_slot_masks] {
                           return FormatPage(page, *range, *cluster, lists_slot_masks);
                         },
                         std::move(invocation->reply));
                   });
  });
}

}  // namespace rpstore::admin
