#pragma once

#include <memory>

#include "base/key_range.h"
#include "protocol/scan_report.pb.h"
#include "protocol/transport.h"
#include "rpstore/types.h"

namespace rpstore::client {

// Tells the cluster how a client's scans ended, for the nodes' metrics and slow-scan log. Sends
// about one message a second at most, on a connection that is already open.
class ScanReporter {
 public:
  ScanReporter(Runtime& runtime, Transport& transport) : runtime_(runtime), transport_(transport) {}

  // `peer` has just answered a request.
  void SetRecipient(const Peer& peer) { recipient_ = peer; }
  void RecordScan(const KeyRange& range, StatusCode code, const ScanStats& stats);

 private:
  void SendReport();

  Runtime& runtime_;
  Transport& transport_;
  Peer recipient_;
  wire::ScanReport report_;
  Duration slow_scan_time_{};     // Of report_.slow_scan.
  std::unique_ptr<Timer> timer_;  // Set while the next report must wait.
};

}  // namespace rpstore::client
