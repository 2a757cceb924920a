#pragma once

#include <functional>
#include <set>

#include "cluster_report/classification.h"
#include "cluster_report/report_collection.h"

namespace rpstore {

// The parts of a ClusterReport to ask for again.
struct RetrySelection {
  NodeSet nodes;             // Their whole reports.
  std::set<GroupId> groups;  // The reports of their voters' replicas.
};

// Among hundreds of nodes, some node stalls or some group elects a leader during most rounds of
// requests. Further rounds then ask only for what `select` names. The request must be idempotent.
struct RetryPolicy {
  Duration period{};  // From the start of the first round. No retry lasts beyond it.
  std::function<RetrySelection(const ClusterReport&)> select;
  std::unique_ptr<Timer>* timer = nullptr;  // Must not outlive the node.
};

struct CollectionOptions {
  wire::NodeReportRequest request;
  Duration timeout = kReportTimeout;  // Of the first round.
  RetryPolicy retries;
  FormerLeaderPolicy former_leaders = FormerLeaderPolicy::kIgnore;
  // For a caller that does not need every node. The collection ends once this returns true, and its
  // retries start while the first round still waits for a stalled node. Requires `retries`.
  std::function<bool(const ClusterReport&)> is_sufficient;
};

// Sends `options.request` to every node, and classifies the replies.
void CollectClusterReport(const NodeContext& context, Callback<ClusterReportPointer> done,
                          CollectionOptions options = {});

// These two are for RetryPolicy::select.
RetrySelection SelectUnresponsiveNodes(const ClusterReport& cluster);
RetrySelection SelectElectingGroups(const ClusterReport& cluster);

}  // namespace rpstore
