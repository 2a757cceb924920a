#pragma once

#include "server/admission/execution_limiter.h"
#include "server/admission/read_admission.h"
#include "server/admission/read_scheduler.h"
#include "server/requests/forwarder.h"
#include "server/requests/recent_readers.h"
#include "server/requests/scan_execution.h"
#include "server/requests/scan_report_service.h"

namespace rpstore {

// Answers kScan: validates the request, then executes it on the local replicas or forwards it.
// Also answers kCheckTerm, the follower's part of a leader read.
class ScanService {
 public:
  ScanService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
              ReadAdmission& admission);

 private:
  struct ParsedScan {
    ReplyToken reply_token;
    TimePoint arrival_time;
    Duration socket_delay{};  // From the arrival until the handler.
    wire::ScanRequest request;
    std::vector<KeyRegion> regions;  // Those of `request` that the node will read.
    TimePoint start_time;            // See GetReadStartTime.

    TimePoint GetDeadline() const { return start_time + GetRequestTimeout(request.header()); }
  };

  void HandleScan(const Incoming& incoming);
  // Returns false, and leaves `scan` unchanged, if the scheduler has no room.
  bool TryQueueScan(ParsedScan& scan);
  // With `may_queue`, a wide request starts later, since many may arrive in one burst.
  void StartScan(ParsedScan& scan, bool may_queue);
  void RefuseScan(ReplyToken token, const std::vector<KeyRegion>& regions, const Status& status);
  void HandleTermCheck(const Incoming& incoming);
  // Returns the local groups to read; none if the request should be forwarded.
  std::vector<BucketGroup*> SelectGroups(const wire::ScanRequest& request,
                                         const std::vector<KeyRegion>& regions);

  const NodeContext& context_;
  Locator& locator_;
  Forwarder& forwarder_;
  ReadAdmission& admission_;
  ReadScheduler scheduler_{context_.runtime, context_.transport};
  RecentReaders recent_readers_{context_, locator_};
  ScanReportService reports_{context_.runtime, context_.metrics, context_.transport};
  prometheus::Histogram& queue_delay_;
  prometheus::Histogram& latency_;
  prometheus::Counter& sent_bytes_;
  ExecutionLimiter plain_limiter_;
  // For the requests that wait for the scheduler or for a query worker, so that those never take
  // the executions of small scans.
  ExecutionLimiter slow_limiter_;
  CallbackGuard guard_;
};

}  // namespace rpstore
