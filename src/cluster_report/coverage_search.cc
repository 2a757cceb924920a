#include "cluster_report/coverage_search.h"

#include <utility>

#include "cluster_report/completeness.h"
#include "cluster_report/range_search.h"

namespace rpstore::admin {
namespace {

ClusterReportPointer ApplySearchResult(const ClusterReport& cluster, bool owns_all_keys) {
  auto result = std::make_shared<ClusterReport>(cluster);
  Completeness& completeness = result->completeness;
  if (owns_all_keys) {
    completeness.status = Status::Ok();
    return result;
  }
  completeness.status = completeness.status.AddContext(
      "some keys have no available owner, and may belong to a group that this node does not know");
  return IncludeUnlistedGroups(std::move(result));
}

}  // namespace

void CheckAvailableGroupsOwnAllKeys(const InvocationPointer& invocation,
                                    const ClusterReport& cluster, Callback<bool> done) {
  if (HasHandoffToUnknownGroup(cluster)) return done(false);
  const GroupSelection groups = cluster.SelectAvailableGroups();
  invocation->context.runtime.HitProbe("admin.coverage_search_started");
  RunRangeSearch(invocation,
                 {.sources = SelectListingSources(groups),
                  .waits = {{GroupId{}, ""}},
                  .expected_gaps = CollectMovingRanges(groups),
                  .confirms_gaps = true,
                  .stops_at_first_range = true,
                  .time_limit = (invocation->deadline - invocation->context.runtime.Now()) / 2},
                 [done = std::move(done)](const UnavailableRanges& found) mutable {
                   done(found.complete && found.ranges.empty());
                 });
}

void CollectReportAndSearchCoverage(const InvocationPointer& invocation, CollectionOptions options,
                                    Callback<ClusterReportPointer> done) {
  options.request.set_computes_bounds_digest(true);
  options.request.set_computes_dead_nodes_digest(true);
  options.request.set_lists_handoffs(true);
  auto search = [invocation, done = std::move(done)](ClusterReportPointer cluster) mutable {
    if (cluster->completeness.status.ok()) return done(std::move(cluster));
    CheckAvailableGroupsOwnAllKeys(invocation, *cluster,
                                   [cluster, done = std::move(done)](bool owns_all_keys) mutable {
                                     done(ApplySearchResult(*cluster, owns_all_keys));
                                   });
  };
  CollectClusterReport(invocation->context, std::move(search), std::move(options));
}

}  // namespace rpstore::admin
