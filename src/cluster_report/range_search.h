#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster_report/bucket_listing.h"
#include "cluster_report/cluster_report.h"
#include "cluster_report/report_collection.h"
#include "node_context/invocation.h"
#include "routing/coverage_set.h"

namespace rpstore::admin {

struct UnavailableRange {
  KeyRegion region;
  GroupId group{};  // Zero if no reachable replica owns the region.
  std::string waiting_for;
};

// The name is the one that nlohmann::json looks up.
void to_json(nlohmann::json& object, const UnavailableRange& range);

struct UnavailableRanges {
  // Extends the group's last range instead, if `entry` continues it.
  void Append(UnavailableRange entry);
  // Records that `ranges` may lack keys from `key` on.
  void MarkIncomplete(const std::string& key);

  std::vector<UnavailableRange> ranges;  // The withheld ones, then the others in key order.
  bool complete = true;                  // False if the search reached its size or time limit.
  std::string first_omitted_key;         // Unless `complete`.
  std::map<GroupId, std::size_t> last_indexes;  // Into `ranges`.
};

struct RangeSearch {
  ListingSources sources;
  // The groups to report, and what each waits for. Group zero stands for the gaps of the listing.
  std::map<GroupId, std::string> waits;
  UnavailableRanges found;
  CoverageSet expected_gaps;  // Not reported.
  // Reports a gap only if every group answers, and a second listing has the gap too.
  bool confirms_gaps = false;
  bool stops_at_first_range = false;
  // Omits the parts of a reported group's buckets that any other listed group owns. An outdated
  // replica still lists the ranges that its group has handed off.
  bool omits_moved_ranges = false;
  // Lists a page again if a source did not answer, from the next source of its group.
  bool replaces_sources = false;
  std::string start_key;                          // Buckets below it are not listed.
  Duration time_limit = std::chrono::seconds(1);  // For the start of a page.
  TimePoint deadline = TimePoint::max();          // Shortens the timeouts of the pages.
};

// Returns the prepared ranges of the handoffs that two of `groups` have in progress. Such a
// range has no owner between its source's Commit and its target's Activate.
CoverageSet CollectMovingRanges(const GroupSelection& groups);

// Lists the buckets in key order, and appends to `search.found`. `done` may run inline.
void RunRangeSearch(const InvocationPointer& invocation, RangeSearch search,
                    Callback<UnavailableRanges> done);

}  // namespace rpstore::admin
