#include "cluster_report/completeness.h"

#include <utility>

#include "cluster_report/range_search.h"

namespace rpstore::admin {
namespace {

// The target may become the owner at any moment.
bool HasHandoffToUnknownGroup(const ClusterReport& survey) {
  for (const auto& [id, group] : survey.groups) {
    for (const wire::HandoffReport& handoff : group.GetBestReplica().open_handoffs()) {
      const GroupId target{handoff.target()};
      if (target != GroupId{} && !handoff.aborted() && !survey.groups.contains(target)) return true;
    }
  }
  return false;
}

// A handoff disturbs the digests, so only a listing of the buckets can show that a key has no
// available owner.
void CheckAvailableGroupsOwnAllKeys(const InvocationPointer& invocation, ClusterReport survey,
                                    Callback<bool> done) {
  if (HasHandoffToUnknownGroup(survey)) return done(false);
  if (DoBoundsDigestsCoverKeySpace(survey)) return done(true);
  std::erase_if(survey.groups, [](const auto& entry) { return !entry.second.IsAvailable(); });
  RangeSearch search{.waits = {{GroupId{}, ""}},
                     .expected_gaps = CollectMovingRanges(survey),
                     .confirms_gaps = true,
                     .stops_at_first_range = true,
                     .time_limit = (invocation->deadline - invocation->context.runtime.Now()) / 2};
  search.survey = std::move(survey);
  invocation->context.runtime.HitProbe("admin.coverage_search_started");
  RunRangeSearch(invocation, std::move(search),
                 [done = std::move(done)](const UnavailableRanges& found) mutable {
                   done(found.complete && found.ranges.empty());
                 });
}

}  // namespace

void SurveyAndCheckCompleteness(const InvocationPointer& invocation,
                                Callback<const ClusterReport&, const Status&> done,
                                wire::NodeReportRequest request) {
  request.set_computes_bounds_digest(true);
  request.set_computes_dead_nodes_digest(true);
  request.set_lists_handoffs(true);
  auto check_survey = [invocation, done = std::move(done)](ClusterReport survey) mutable {
    const Status listed = CheckEveryGroupIsListed(invocation->context.membership, survey);
    if (listed.ok()) return done(survey, listed);
    CheckAvailableGroupsOwnAllKeys(
        invocation, survey, [survey, listed, done = std::move(done)](bool owns_all_keys) mutable {
          if (owns_all_keys) return done(survey, Status::Ok());
          AddUnlistedGroups(survey);
          done(survey, listed.AddContext("some keys have no available owner, and may belong to a "
                                         "group that this node does not know"));
        });
  };
  CollectClusterReport(invocation->context, std::move(check_survey), request);
}

}  // namespace rpstore::admin
