#pragma once

#include <functional>
#include <map>

#include "cluster_report/node_report.pb.h"
#include "node_context/node_context.h"

namespace rpstore {

inline constexpr Duration kReportTimeout = std::chrono::seconds(2);

// Gets each report on its arrival, and returns true once no further one is needed.
using ReportObserver = std::function<bool(NodeId, const wire::NodeReport&)>;

// Sends each node its request, and passes the replies that arrive within `timeout` to `done`.
// A node that is slow to reply is also asked through nodes that already have a connection to it, so
// that a slow first packet or one broken link does not make it look down.
void CollectReports(const NodeContext& context,
                    const std::map<NodeId, wire::NodeReportRequest>& requests,
                    Callback<std::map<NodeId, wire::NodeReport>> done,
                    Duration timeout = kReportTimeout, ReportObserver observer = nullptr);

// Passes `request` to the node that its relay_to field names, and that node's reply to `token`.
void RelayReportRequest(const NodeContext& context, wire::NodeReportRequest request,
                        ReplyToken token);

}  // namespace rpstore
