// Lists and deletes the copies of replicas that the nodes have retained.
#include "admin/retained_copies.h"

#include <absl/time/time.h>

#include <algorithm>

#include "admin/commands.h"
#include "cluster_report/cluster_collector.h"
#include "group/retained_copy_files.h"
#include "protocol/json_bytes.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

using nlohmann::json;

// Keeps a reply with the longest keys below the frame limit.
constexpr std::size_t kMaxListedKeyBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxListedCopies = 10'000;

struct NodeCopy {
  NodeId node{};
  RetainedCopy copy;
};

std::vector<NodeCopy> ListReportedCopies(const std::map<NodeId, wire::NodeReport>& reports) {
  std::vector<NodeCopy> copies;
  for (const auto& [node, report] : reports) {
    for (const wire::RetainedCopy& message : report.retained_copies()) {
      copies.push_back({node, replication::DecodeCopy(message)});
    }
  }
  std::ranges::sort(copies, IsCopyListedBefore, &NodeCopy::copy);
  return copies;
}

std::uint64_t CountCopies(const ClusterReport& cluster) {
  std::uint64_t count = 0;
  for (const auto& [node, report] : cluster.reports) count += report.retained_copy_count();
  return count;
}

json DescribeCopy(const RetainedCopy& copy, const NodeInfo& node) {
  json ranges = json::array();
  for (const KeyRange& range : copy.ranges) SetRangeFields(ranges.emplace_back(), range);
  return {{"name", copy.name},
          {"node", GetHostAddress(node.peer.address)},
          {"group", FormatHexId(copy.group)},
          {"reason", GetCopyReasonName(copy.reason)},
          {"term", ToInteger(copy.position.term)},
          {"index", ToInteger(copy.position.index)},
          {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromChrono(copy.time),
                                    absl::UTCTimeZone())},
          {"size_bytes", copy.size_bytes},
          {"ranges", std::move(ranges)}};
}

CollectionOptions MakeListingOptions() {
  CollectionOptions options;
  options.request.set_lists_retained_copies(true);
  return options;
}

void SendDeletions(const InvocationPointer& invocation, const std::vector<NodeCopy>& copies,
                   std::uint64_t unlisted_count) {
  std::map<NodeId, wire::NodeReportRequest> requests;
  for (const NodeCopy& entry : copies) requests[entry.node].add_deleted_copies(entry.copy.name);
  CollectReports(
      invocation->context, requests, [invocation, copies, unlisted_count](const auto& reports) {
        json deleted = json::array();
        for (const NodeCopy& entry : copies) {
          if (!reports.contains(entry.node)) {
            return invocation->reply(MakeError(StatusCode::kOutcomeUnknown,
                                               "the node with the copy {} stopped answering",
                                               entry.copy.name));
          }
          deleted.push_back(entry.copy.name);
        }
        invocation->reply(FormatJson({{"deleted", deleted}, {"unlisted_count", unlisted_count}}));
      });
}

}  // namespace

void AddRetainedCopies(const ClusterReport& cluster, std::size_t max_count, json& result) {
  json& entries = result["retained_copies"] = json::array();
  std::size_t key_bytes = 0;
  for (const auto& [node, copy] : ListReportedCopies(cluster.reports)) {
    if (entries.size() == max_count || key_bytes > kMaxListedKeyBytes) break;
    for (const KeyRange& range : copy.ranges) key_bytes += range.low.size() + range.high.size();
    entries.push_back(DescribeCopy(copy, cluster.nodes.at(node)));
  }
  result["retained_copy_count"] = CountCopies(cluster);
}

void RunCopiesList(const InvocationPointer& invocation) {
  const auto reply = [invocation](const ClusterReportPointer& cluster) {
    json result = {{"silent_nodes", cluster->ListUnresponsiveHosts()}};
    AddRetainedCopies(*cluster, kMaxListedCopies, result);
    invocation->reply(FormatJson(result));
  };
  CollectClusterReport(invocation->context, reply, MakeListingOptions());
}

void RunCopiesDelete(const InvocationPointer& invocation) {
  const auto names = invocation->arguments.value("names", std::set<std::string>());
  const std::string reason = invocation->arguments.value("reason", "");
  const auto delete_copies = [invocation, names, reason](const ClusterReportPointer& cluster) {
    std::vector<NodeCopy> copies = ListReportedCopies(cluster->reports);
    const std::uint64_t unlisted_count = CountCopies(*cluster) - copies.size();
    std::erase_if(copies, [&](const NodeCopy& entry) {
      return !names.contains(entry.copy.name) && GetCopyReasonName(entry.copy.reason) != reason;
    });
    std::set<std::string> missing_names = names;
    for (const NodeCopy& entry : copies) missing_names.erase(entry.copy.name);
    if (!missing_names.empty()) {
      return invocation->reply(MakeError(
          StatusCode::kNotFound, "no node that answers has the copy {}; nothing was deleted",
          *missing_names.begin()));
    }
    if (const Status status = invocation->BeginMutation(); !status.ok()) {
      return invocation->reply(MakeError(status));
    }
    if (copies.empty()) {
      return invocation->reply(
          FormatJson({{"deleted", json::array()}, {"unlisted_count", unlisted_count}}));
    }
    SendDeletions(invocation, copies, unlisted_count);
  };
  CollectClusterReport(invocation->context, delete_copies, MakeListingOptions());
}

}  // namespace rpstore::admin
