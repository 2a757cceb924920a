#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

#include "admin/commands.h"
#include "cluster_report/bucket_listing.h"
#include "cluster_report/cluster_collector.h"
#include "protocol/json_bytes.h"
#include "routing/coverage_set.h"

namespace rpstore::admin {
namespace {

using nlohmann::json;

// A range that moves is missing or repeated for some milliseconds.
constexpr int kMaxAttempts = 6;
constexpr Duration kRetryDelay = std::chrono::milliseconds(50);

struct PageRequest {
  KeyRange range;
  bool is_continued = false;
  bool lists_slot_masks = false;
};

json FormatRegions(const std::vector<KeyRegion>& regions) {
  json result = json::array();
  for (const KeyRegion& region : regions) SetRegionFields(result.emplace_back(), region);
  return result;
}

std::string FormatPage(const BucketPage& page, const PageRequest& request,
                       const ClusterReport& cluster) {
  json result = {{"buckets", json::array()},
                 {"gaps", FormatRegions(page.FindGaps())},
                 {"overlaps", FormatRegions(page.FindOverlaps())}};
  for (const BucketStats& bucket : page.buckets) {
    if (request.is_continued && bucket.descriptor.range.low < request.range.low) {
      // Siblings have different bounds, so the previous page may have ended inside some of them.
      if (!bucket.descriptor.slots.IsAll()) continue;
      // Any other bucket has been merged since.
      SetRegionFields(result["overlaps"].emplace_back(),
                      {{bucket.descriptor.range.low, request.range.low}});
    }
    json entry = {{"epoch", ToInteger(bucket.descriptor.epoch)},
                  {"group", FormatHexId(bucket.descriptor.group)},
                  {"size_bytes", bucket.size_bytes},
                  {"writes_per_second", std::llround(bucket.writes_per_second)},
                  {"in_handoff", bucket.in_handoff}};
    SetRegionFields(entry, bucket.descriptor.GetRegion());
    if (request.lists_slot_masks) entry["slot_mask"] = bucket.descriptor.slots.bits();
    const auto group = cluster.groups.find(bucket.descriptor.group);
    if (group != cluster.groups.end()) entry["replicas"] = group->second.ListAddresses();
    result["buckets"].push_back(std::move(entry));
  }
  if (page.range.high < request.range.high) {
    SetRangeFields(result["next"], {page.range.high, request.range.high});
    result["next"]["continued"] = true;
  }
  return FormatJson(result);
}

bool IsPartlyIn(const BucketStats& bucket, const CoverageSet& ranges) {
  return !ranges.ListCovered(bucket.descriptor.range).empty();
}

// Returns the gaps and overlaps of `page`, widened to the bounds of the buckets that they touch.
CoverageSet FindSuspectRanges(const BucketPage& page) {
  CoverageSet anomalies;
  for (const KeyRegion& region : page.FindGaps()) anomalies.Add(region.range);
  for (const KeyRegion& region : page.FindOverlaps()) anomalies.Add(region.range);
  CoverageSet suspected = anomalies;
  for (const BucketStats& bucket : page.buckets) {
    if (IsPartlyIn(bucket, anomalies)) suspected.Add(bucket.descriptor.range.Intersect(page.range));
  }
  return suspected;
}

// Lists a page, and then its suspect ranges again. In a large cluster, some other range would move
// during each listing of the whole page.
class BucketsCommand : public std::enable_shared_from_this<BucketsCommand> {
 public:
  BucketsCommand(InvocationPointer invocation, PageRequest request)
      : invocation_(std::move(invocation)), request_(std::move(request)) {}

  void ListRange(const KeyRange& range, std::size_t max_count) {
    CollectClusterReport(
        context(), [=, self = shared_from_this()](const ClusterReportPointer& cluster) {
          self->cluster_ = cluster;
          ListBucketPage(self->context(), SelectListingSources(cluster->SelectAllGroups()), range,
                         max_count, kReportTimeout, [self](BucketPage page) {
                           self->MergePage(std::move(page));
                           self->RetryOrReply();
                         });
        });
  }

 private:
  const NodeContext& context() const { return invocation_->context; }

  void MergePage(BucketPage page) {
    if (attempt_count_++ == 0) {
      page_ = std::move(page);
      return;
    }
    suspected_.Remove({page.range.high, GetEndKey()});
    std::erase_if(page_.buckets,
                  [&](const BucketStats& bucket) { return IsPartlyIn(bucket, suspected_); });
    for (BucketStats& bucket : page.buckets) {
      if (IsPartlyIn(bucket, suspected_)) page_.buckets.push_back(std::move(bucket));
    }
    std::ranges::stable_sort(page_.buckets, {},
                             [](const BucketStats& bucket) -> const std::string& {
                               return bucket.descriptor.range.low;
                             });
  }

  void RetryOrReply() {
    suspected_ = FindSuspectRanges(page_);
    const TimePoint now = context().runtime.Now();
    // A further attempt may wait for a silent node again.
    const bool has_time =
        now < start_time_ + kReportTimeout && now + kReportTimeout < invocation_->deadline;
    if (suspected_.empty() || attempt_count_ == kMaxAttempts || !has_time) {
      return RunOnWorker(
          context().runtime, WorkClass::kForeground,
          [page = std::move(page_), request = request_, cluster = cluster_] {
            return FormatPage(page, request, *cluster);
          },
          std::move(invocation_->reply));
    }
    const std::vector<KeyRange> ranges = suspected_.ListCovered(page_.range);
    invocation_->ScheduleStep(
        kRetryDelay * attempt_count_,
        [self = shared_from_this(), range = KeyRange{ranges.front().low, ranges.back().high}] {
          self->ListRange(range, kMaxBucketsPerPage);
        });
  }

  const InvocationPointer invocation_;
  const PageRequest request_;
  ClusterReportPointer cluster_;
  const TimePoint start_time_ = context().runtime.Now();
  int attempt_count_ = 0;
  BucketPage page_;
  CoverageSet suspected_;
};

}  // namespace

void RunBuckets(const InvocationPointer& invocation) {
  const std::size_t max_count = std::clamp<std::size_t>(
      invocation->arguments.value("limit", kMaxBucketsPerPage), 1, kMaxBucketsPerPage);
  const Result<KeyRange> range = GetRangeFields(invocation->arguments);
  if (!range) return invocation->reply(MakeError(range.error()));
  const PageRequest request{*range, invocation->arguments.value("continued", false),
                            invocation->arguments.value("lists_slot_masks", false)};
  std::make_shared<BucketsCommand>(invocation, request)->ListRange(*range, max_count);
}

}  // namespace rpstore::admin
