#pragma once

#include <vector>

#include "cluster_report/cluster_report.h"

namespace rpstore {

inline constexpr std::size_t kMaxBucketsPerPage = 10000;

// The buckets that the reachable replicas reported for `range`, in key order. A range that moved
// while they were collected may appear twice or not at all. Buckets may extend beyond `range`.
struct BucketPage {
  KeyRange range;
  std::vector<BucketStats> buckets;
  std::size_t group_count = 0;  // The groups that answered.

  // These return the parts of `range` that no bucket covers, or that several do.
  std::vector<KeyRegion> FindGaps() const;
  std::vector<KeyRegion> FindOverlaps() const;
};

// Lists about `max_count` buckets from the best replica of each group. The page covers a prefix of
// `range` that is not empty. `done` may run inline.
void ListBucketPage(const NodeContext& context, const ClusterReport& survey, const KeyRange& range,
                    std::size_t max_count, Callback<BucketPage> done);

}  // namespace rpstore
