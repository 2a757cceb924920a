#pragma once

#include <map>
#include <set>
#include <vector>

#include "bucket/bucket_group.h"
#include "cluster_report/cluster_report.h"

namespace rpstore {

struct NodeContext;

inline constexpr std::size_t kMaxBucketsPerPage = 10000;

// The buckets that the reachable replicas reported for `range`, in key order. A range that moved
// while they were collected may appear twice or not at all. Buckets may extend beyond `range`.
struct BucketPage {
  KeyRange range;
  std::vector<BucketStats> buckets;
  std::set<GroupId> missing_groups;  // Those whose source did not list them.

  // These return the parts of `range` that no bucket covers, or that several do.
  std::vector<KeyRegion> FindGaps() const;
  std::vector<KeyRegion> FindOverlaps() const;
};

// For each group, the nodes that can list its buckets, the most current first.
using ListingSources = std::map<GroupId, std::vector<NodeId>>;

ListingSources SelectListingSources(const GroupSelection& groups);

// Lists about `max_count` buckets from the first source of each group. The page covers a prefix of
// `range` that is not empty. `done` may run inline.
void ListBucketPage(const NodeContext& context, const ListingSources& sources,
                    const KeyRange& range, std::size_t max_count, Duration timeout,
                    Callback<BucketPage> done);

}  // namespace rpstore
