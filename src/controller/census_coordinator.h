#pragma once

#include <memory>
#include <vector>

#include "cluster_report/cluster_report.h"
#include "controller/census.pb.h"
#include "controller/controller_context.h"

namespace rpstore {

// Answers kTakeCensus. A census is two cluster reports. The first has each group's handoff cursor,
// and the second finds every group that existed when the first ended. It fails unless both have the
// same groups, all of them available, and no dead node has a lease left.
//
// A successful census answers all requests that arrived before it began, so its cost does not
// depend on the number of recovered groups.
class CensusCoordinator {
 public:
  static constexpr Duration kReportPeriod = std::chrono::seconds(6);  // Includes the retries.
  // A request may have to wait for the census that is running.
  static constexpr Duration kMaxReplyDelay = 4 * kReportPeriod;

  explicit CensusCoordinator(ControllerContext& context);

 private:
  void ScheduleCensus();
  void CollectGroups(void (CensusCoordinator::*next)(wire::Census));
  void HandleFirstReport(wire::Census census);
  void HandleSecondReport(wire::Census census);
  void FinishCensus(const wire::Census& census);

  ControllerContext& context_;
  std::vector<ReplyToken> served_requests_;   // Empty unless a census is running.
  std::vector<ReplyToken> waiting_requests_;  // For the next census.
  wire::Census first_report_;
  Duration backoff_{};
  TimePoint earliest_start_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace rpstore
