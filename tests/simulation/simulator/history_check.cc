#include "simulation/simulator/history_check.h"

#include "simulation/simulator/key_generator.h"

namespace rpstore {
namespace {

using history::Operation;
using history::OperationKind;

// The network delivers a duplicate of a frame at most this long after the original was sent.
constexpr Duration kMaxFrameLifetime = std::chrono::seconds(20);

void DiscardOutcome(Operation& operation) {
  operation.end_ns = history::kNeverNs;
  operation.status = StatusCode::kOutcomeUnknown;
}

// Returns false if nothing is known about the effect of `operation` before the loss.
bool RestrictToBeforeLoss(Operation& operation, std::int64_t loss_time_ns) {
  if (operation.end_ns < loss_time_ns) return true;
  if (operation.start_ns > loss_time_ns || operation.kind >= OperationKind::kGet) return false;
  DiscardOutcome(operation);
  return true;
}

// Turns `scan` into an unlimited scan of the range that it delivered, with only the keys of
// `generation`.
void RestrictToGeneration(Operation& scan, int generation) {
  if (!scan.records.empty() &&
      (scan.status != StatusCode::kOk || scan.records.size() == scan.limit)) {
    const std::string& last_key = scan.records.back().key;
    scan.reverse ? scan.key = last_key : scan.end_key = last_key + '\0';
    scan.status = StatusCode::kOk;
  }
  scan.limit.reset();
  std::erase_if(scan.records, [generation](const auto& record) {
    return KeyGenerator::GetGeneration(record.key) != generation;
  });
}

// Returns false if `operation` does not concern the keys of `generation`, which the loss started.
bool RestrictToAfterLoss(Operation& operation, std::int64_t loss_time_ns, int generation) {
  if (operation.kind == OperationKind::kScan) {
    RestrictToGeneration(operation, generation);
  } else if (operation.kind != OperationKind::kEraseRange) {
    return KeyGenerator::GetGeneration(operation.key) == generation;
  } else if (operation.start_ns < loss_time_ns) {
    // If its deduplication entry was lost, a late duplicate executes it again.
    if (operation.end_ns < loss_time_ns - kMaxFrameLifetime.count()) return false;
    DiscardOutcome(operation);
  }
  return true;
}

}  // namespace

history::CheckReport CheckSeedHistory(const SimCluster& cluster, const ExpiryTracker& expiry,
                                      const std::vector<TimePoint>& quorum_loss_times,
                                      const std::vector<Operation>& further_scans) {
  const auto get_loss_time_ns = [&](std::size_t index) {
    return Duration(quorum_loss_times[index].time_since_epoch()).count();
  };
  history::CheckReport report;
  for (std::size_t generation = 0; generation <= quorum_loss_times.size() && report.ok();
       ++generation) {
    history::Checker checker({.enforces_deadlines = true});
    const auto add_operation = [&](Operation operation) {
      if ((generation == 0 || RestrictToAfterLoss(operation, get_loss_time_ns(generation - 1),
                                                  static_cast<int>(generation))) &&
          (generation == quorum_loss_times.size() ||
           RestrictToBeforeLoss(operation, get_loss_time_ns(generation)))) {
        checker.AddOperation(cluster.AllowForFrozenClocks(std::move(operation)));
      }
    };
    for (const Operation& operation : cluster.history()) add_operation(operation);
    for (const Operation& scan : further_scans) add_operation(scan);
    for (const Operation& erasure : expiry.ListPermittedErasures()) add_operation(erasure);
    report.Merge(checker.Finish());
  }
  report.operation_count = cluster.history().size();
  return report;
}

}  // namespace rpstore
