#include "cluster_report/bucket_listing.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include "cluster_report/report_collection.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// The first buckets of one group in the requested range.
struct GroupListing {
  std::vector<BucketStats> buckets;
  std::string covered_high;  // The group has no other bucket below it.
};

GroupListing ParseListing(const wire::ReplicaReport& replica) {
  GroupListing listing{.covered_high = GetEndKey()};
  for (const wire::BucketReport& bucket : replica.buckets()) {
    KeyRegion region = ParseRegion(bucket.range());
    listing.buckets.push_back({.descriptor = {std::move(region.range), Epoch{bucket.epoch()},
                                              GroupId{replica.route().group()}, region.slots},
                               .size_bytes = bucket.size_bytes(),
                               .writes_per_second = bucket.writes_per_second(),
                               .in_handoff = bucket.in_handoff()});
  }
  if (replica.has_more_buckets() && !listing.buckets.empty()) {
    listing.covered_high = listing.buckets.back().descriptor.range.high;
  }
  return listing;
}

BucketPage AssemblePage(KeyRange range, std::size_t max_count, std::vector<BucketStats> buckets,
                        std::set<GroupId> missing_groups) {
  const auto is_past_page = [&](const BucketStats& bucket) {
    return bucket.descriptor.range.low >= range.high;
  };
  std::erase_if(buckets, is_past_page);
  std::stable_sort(buckets.begin(), buckets.end(), [](const auto& left, const auto& right) {
    return left.descriptor.range.low < right.descriptor.range.low;
  });
  if (buckets.size() > max_count) {
    range.high = std::min(range.high, buckets[max_count - 1].descriptor.range.high);
    std::erase_if(buckets, is_past_page);
  }
  return {std::move(range), std::move(buckets), std::move(missing_groups)};
}

// A page ends where the first group's list is cut off, and a group may own thousands of consecutive
// buckets. So each round asks a quarter as many groups, those that are cut off first, for four
// times as many buckets.
class PageListing : public std::enable_shared_from_this<PageListing> {
 public:
  PageListing(const NodeContext& context, ListingSources sources, KeyRange range,
              std::size_t max_count, Duration timeout, Callback<BucketPage> done)
      : context_(context),
        sources_(std::move(sources)),
        range_(std::move(range)),
        max_count_(max_count),
        timeout_(timeout),
        done_(std::move(done)) {}

  void Start() {
    constexpr std::size_t kMinQuota = 64;
    std::vector<GroupId> groups;
    for (const auto& [id, nodes] : sources_) {
      if (!nodes.empty()) groups.push_back(id);
    }
    StartRound(groups, kMinQuota + max_count_ / std::max<std::size_t>(groups.size(), 1));
  }

 private:
  void StartRound(const std::vector<GroupId>& groups, std::size_t quota) {
    std::map<NodeId, wire::NodeReportRequest> requests;
    for (const GroupId id : groups) {
      wire::NodeReportRequest& request = requests[sources_.at(id).front()];
      request.add_groups(ToInteger(id));
      ToWire(range_, *request.mutable_bucket_range());
      request.set_max_buckets(std::min(quota, max_count_));
    }
    auto finish_round = [self = shared_from_this(), group_count = groups.size(),
                         quota](const auto& reports) {
      self->FinishRound(reports, group_count, quota);
    };
    CollectReports(context_, requests, std::move(finish_round), timeout_);
  }

  void FinishRound(const std::map<NodeId, wire::NodeReport>& reports, std::size_t group_count,
                   std::size_t quota) {
    constexpr std::size_t kGrowthFactor = 4;
    std::size_t answer_count = 0;
    for (const auto& [node, report] : reports) {
      for (const wire::ReplicaReport& replica : report.replicas()) {
        listings_[GroupId{replica.route().group()}] = ParseListing(replica);
        ++answer_count;
      }
    }
    std::vector<GroupId> cut_groups;
    for (const auto& [id, listing] : listings_) {
      if (listing.covered_high < range_.high && sources_.contains(id)) cut_groups.push_back(id);
    }
    std::ranges::stable_sort(cut_groups, {}, [this](GroupId id) -> const std::string& {
      return listings_.at(id).covered_high;
    });
    const std::string high =
        cut_groups.empty() ? range_.high : listings_.at(cut_groups.front()).covered_high;
    // A further round could wait for a silent node again.
    if (cut_groups.empty() || answer_count < group_count || quota >= max_count_ ||
        2 * CountBucketsBelow(high) >= max_count_) {
      return Finish(high);
    }
    cut_groups.resize(std::min(cut_groups.size(), (group_count - 1) / kGrowthFactor + 1));
    StartRound(cut_groups, quota * kGrowthFactor);
  }

  std::size_t CountBucketsBelow(const std::string& key) const {
    std::size_t count = 0;
    for (const auto& [id, listing] : listings_) {
      count += std::ranges::count_if(listing.buckets, [&](const BucketStats& bucket) {
        return bucket.descriptor.range.low < key;
      });
    }
    return count;
  }

  void Finish(const std::string& high) {
    std::vector<BucketStats> buckets;
    for (auto& [id, listing] : listings_) {
      std::ranges::move(listing.buckets, std::back_inserter(buckets));
    }
    std::set<GroupId> missing_groups;
    for (const auto& [id, nodes] : sources_) {
      if (!listings_.contains(id)) missing_groups.insert(id);
    }
    done_(AssemblePage({range_.low, high}, max_count_, std::move(buckets),
                       std::move(missing_groups)));
  }

  const NodeContext& context_;
  const ListingSources sources_;
  const KeyRange range_;
  const std::size_t max_count_;
  const Duration timeout_;
  Callback<BucketPage> done_;
  std::map<GroupId, GroupListing> listings_;
};

}  // namespace

std::vector<KeyRegion> BucketPage::FindGaps() const {
  CoverageSet covered;
  for (const BucketStats& bucket : buckets) {
    covered.Add(bucket.descriptor.range, bucket.descriptor.slots);
  }
  return covered.ListGapRegions({range});
}

std::vector<KeyRegion> BucketPage::FindOverlaps() const {
  CoverageSet covered;
  CoverageSet overlaps;
  for (const BucketStats& bucket : buckets) {
    for (const KeyRegion& part : covered.ListCoveredRegions(bucket.descriptor.GetRegion())) {
      overlaps.Add(part.range, part.slots);
    }
    covered.Add(bucket.descriptor.range, bucket.descriptor.slots);
  }
  return overlaps.ListCoveredRegions({range});
}

ListingSources SelectListingSources(const GroupSelection& groups) {
  ListingSources sources;
  for (const auto& [id, group] : groups) {
    std::vector<NodeId>& nodes = sources[id];
    for (const wire::ReplicaReport& replica : group->replicas)
      nodes.push_back(NodeId{replica.node()});
  }
  return sources;
}

void ListBucketPage(const NodeContext& context, const ListingSources& sources,
                    const KeyRange& range, std::size_t max_count, Duration timeout,
                    Callback<BucketPage> done) {
  std::make_shared<PageListing>(context, sources, range, max_count, timeout, std::move(done))
      ->Start();
}

}  // namespace rpstore
