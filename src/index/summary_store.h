#pragma once

#include <deque>
#include <map>
#include <string>

#include "index/index_context.h"
#include "routing/coverage_set.h"
#include "routing/summary.h"

namespace rpstore {

// The summaries that this node holds. It builds each from the index pages at a bounded rate, and
// fetches a page again when a new owner reports a move in it. So a summary is ready before
// thousands of clients start, and costs no message while nothing moves and no client asks.
class SummaryStore {
 public:
  explicit SummaryStore(IndexContext& context);

  // Tells the holders of the summaries if a local group has become the owner of a range.
  void ReportEvent(const BucketEvent& event);
  // Call every second. Follows the changes of the summaries' bounds and holders.
  void StartPeriod();

 private:
  void UpdateHeldSummaries();
  void HandleInvalidation(const Incoming& incoming);
  void HandleCopyRequest(const Incoming& incoming);
  // Schedules a fetch of the held pages that overlap `range`.
  void InvalidatePages(const KeyRange& range);
  void ScheduleRound();
  void FetchStalePages();
  // Asks `holders`, which are not empty, from the last on until one has the whole page.
  void FetchPage(const KeyRange& page, std::vector<NodeId> holders);
  Summary* FindSummary(std::string_view key);

  IndexContext& context_;
  std::map<std::string, Summary, std::less<>> summaries_;  // By high bound.
  CoverageSet unbuilt_ranges_;                             // No fetch has ended for these yet.
  CoverageSet stale_ranges_;
  // For each of the last periods, oldest first, the ranges to fetch once more. Their fetch has
  // failed, or may have preceded the owner's publication to the page.
  std::deque<CoverageSet> unconfirmed_ranges_;
  std::string fetch_cursor_;
  std::string sweep_cursor_;
  bool has_served_copy_ = false;  // In this period.
  std::size_t pending_fetch_count_ = 0;
  std::unique_ptr<Timer> round_timer_;
};

}  // namespace rpstore
