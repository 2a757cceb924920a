#pragma once

#include "client/scan/connection_warmer.h"
#include "client/scan/hedge_policy.h"
#include "client/scan/read_budget.h"
#include "client/scan/replica_selector.h"
#include "client/scan/reply_size_estimator.h"
#include "client/scan/reporter.h"
#include "client/scan/transfer_window.h"

namespace rpstore::client {

// What the scans of one client share.
struct ReadState {
  ReadState(Runtime& runtime, Transport& transport, const ClusterView& view,
            const NodeHealth& health, const ClientOptions& options)
      : replicas(runtime, view, health),
        hedge_policy(transport),
        small_scan_budget(runtime, options.read_budget_bytes / 2),
        large_scan_budget(runtime, options.read_budget_bytes / 2),
        decode_budget(runtime, options.read_budget_bytes / 2),
        stream_windows(runtime, options.read_budget_bytes),
        reporter(runtime, transport),
        warmer(runtime, transport, view, options.max_connections) {}

  ReplicaSelector replicas;
  HedgePolicy hedge_policy;
  // A scan uses the first until it turns out large, so small ones never wait for large ones.
  ReadBudget small_scan_budget;
  ReadBudget large_scan_budget;
  // What a request reserves of those at least. A higher start would let few scans fill them.
  ReplySizeEstimator reply_sizes{ReplySizeEstimator::kMinBytes};
  // What the workers are decoding. A reply can decode to many times the size that it reserved.
  ReadBudget decode_budget;
  // What streams have read ahead of their consumers. Nothing waits for it: once stalled consumers
  // have spent it, a stream fetches one reply at a time.
  ReadBudget stream_windows;
  TransferWindow stream_transfers;
  ScanReporter reporter;
  ConnectionWarmer warmer;
};

}  // namespace rpstore::client
