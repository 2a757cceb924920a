#pragma once

#include <map>

#include "node_context/node_context.h"

namespace rpstore {

// Handles kReportCorruption. A client's report proves nothing, so the replica verifies the range
// itself, at most once in ten seconds.
class CorruptionReportService {
 public:
  explicit CorruptionReportService(const NodeContext& context);

 private:
  void HandleReport(const Incoming& incoming);

  const NodeContext& context_;
  std::map<GroupId, TimePoint> next_scrub_times_;
};

}  // namespace rpstore
