// Removes the erased and overwritten values of a range from the files of every node. Any node may
// have stored the range before, so all take part. See cluster_report/node_purge.h.

#include <fmt/format.h>

#include "admin/commands.h"
#include "cluster_report/cluster_collector.h"
#include "protocol/frame.h"
#include "protocol/json_bytes.h"
#include "routing/wire_conversion.h"

namespace rpstore::admin {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(200);
// A restart or an election takes less.
constexpr Duration kUnavailabilityTimeout = std::chrono::seconds(10);
constexpr std::size_t kMaxListedProblems = 20;

using Problems = std::vector<std::string>;

std::string DescribeHost(const ClusterReport& cluster, NodeId node) {
  return DescribeNode(cluster.GetNode(node).peer);
}

Problems ListUnavailableParts(const ClusterReport& cluster) {
  Problems problems;
  for (const NodeInfo& node : cluster.ListNodes(NodeState::kUnresponsive)) {
    problems.push_back(DescribeNode(node.peer) + " does not answer");
  }
  if (cluster.completeness.hosts == HostCoverage::kNodeListsDiffer) {
    problems.emplace_back("the nodes disagree on the list of nodes");
  }
  for (const auto& [id, group] : cluster.groups) {
    if (group.IsAvailable()) continue;
    problems.push_back(fmt::format("group {} waits for {}", FormatHexId(id), group.DescribeWait()));
  }
  return problems;
}

Problems ListFailures(const ClusterReport& cluster) {
  Problems problems;
  for (const auto& [node, report] : cluster.reports) {
    if (!report.purge().error().empty()) {
      problems.push_back(fmt::format("{}: {}", DescribeHost(cluster, node),
                                     DecodeStatus(report.purge().error()).message()));
    }
  }
  return problems;
}

Problems ListUnfinishedParts(const ClusterReport& cluster) {
  Problems problems;
  for (const auto& [node, report] : cluster.reports) {
    if (report.purge().finished_pass_id() != 0) continue;
    problems.push_back(DescribeHost(cluster, node) + ": " + report.purge().waiting_for());
  }
  // Such a member may yet receive the chunks of an earlier handoff.
  for (const auto& [id, group] : cluster.groups) {
    for (const Peer& member : group.route.members) {
      if (group.IsHealthy(member.id)) continue;
      problems.push_back(fmt::format("{}: its replica of group {} is behind or damaged",
                                     DescribeNode(member), FormatHexId(id)));
    }
  }
  return problems;
}

// The files of a copy may have values of any range that its group has ever stored.
Problems ListRetainedCopies(const ClusterReport& cluster, const KeyRange& range) {
  Problems problems;
  for (const auto& [node, report] : cluster.reports) {
    for (const wire::RetainedCopy& copy : report.retained_copies()) {
      const bool has_range = std::ranges::any_of(
          copy.ranges(), [&](const wire::Range& part) { return FromWire(part).Overlaps(range); });
      problems.push_back(fmt::format("{} has the retained copy {}, {}", DescribeHost(cluster, node),
                                     copy.name(),
                                     has_range ? "which has records of the range"
                                               : "whose group may have stored the range earlier"));
    }
    if (report.unwritten_copy_count() > 0) {
      problems.push_back(DescribeHost(cluster, node) + " is trying to write a retained copy");
    }
  }
  return problems;
}

class RangeCompaction : public std::enable_shared_from_this<RangeCompaction> {
 public:
  RangeCompaction(InvocationPointer invocation, KeyRange range)
      : invocation_(std::move(invocation)),
        range_(std::move(range)),
        last_available_time_(invocation_->context.runtime.Now()) {
    request_.set_lists_retained_copies(true);
    request_.mutable_purge()->set_id(invocation_->context.runtime.random()());
    ToWire(range_, *request_.mutable_purge()->mutable_range());
  }

  void Poll() {
    CollectClusterReport(invocation_->context,
                         [self = shared_from_this()](const ClusterReportPointer& cluster) {
                           self->HandleReport(*cluster);
                         },
                         {.request = request_});
  }

 private:
  void HandleReport(const ClusterReport& cluster) {
    if (Problems failures = ListFailures(cluster); !failures.empty()) {
      return ReplyWithProblems("the compaction failed", std::move(failures));
    }
    const TimePoint now = invocation_->context.runtime.Now();
    Problems problems = ListUnavailableParts(cluster);
    if (problems.empty()) {
      last_available_time_ = now;
      problems = ListUnfinishedParts(cluster);
    } else if (now - last_available_time_ >= kUnavailabilityTimeout) {
      return ReplyWithProblems("the compaction needs every node", std::move(problems));
    }
    // The reports are not simultaneous. Equal ones in two polls show that all nodes were finished
    // at one instant, after which none can receive a purged value from another.
    std::map<NodeId, std::uint64_t> pass_ids;
    for (const auto& [node, report] : cluster.reports) {
      if (problems.empty()) pass_ids[node] = report.purge().finished_pass_id();
    }
    if (problems.empty() && pass_ids == finished_pass_ids_) return Finish(cluster);
    finished_pass_ids_ = std::move(pass_ids);
    if (invocation_->IsAbandoned()) {
      return ReplyWithProblems("the timeout expired", std::move(problems));
    }
    invocation_->ScheduleStep(kPollInterval, [self = shared_from_this()] { self->Poll(); });
  }

  void Finish(const ClusterReport& cluster) {
    if (Problems copies = ListRetainedCopies(cluster, range_); !copies.empty()) {
      return ReplyWithProblems(
          "the replicas are compacted, but retained copies remain; see `rpstore copies`",
          std::move(copies));
    }
    invocation_->reply(
        FormatJson({{"nodes", cluster.reports.size()}, {"groups", cluster.groups.size()}}));
  }

  void ReplyWithProblems(std::string_view summary, Problems problems) {
    if (problems.size() > kMaxListedProblems) {
      problems[kMaxListedProblems] =
          fmt::format("and {} more", problems.size() - kMaxListedProblems);
      problems.resize(kMaxListedProblems + 1);
    }
    invocation_->reply(FormatJson({{"failure", summary}, {"problems", problems}}));
  }

  const InvocationPointer invocation_;
  const KeyRange range_;
  wire::NodeReportRequest request_;
  TimePoint last_available_time_;
  std::map<NodeId, std::uint64_t> finished_pass_ids_;  // Empty unless the last poll had all.
};

}  // namespace

void RunCompact(const InvocationPointer& invocation) {
  Result<KeyRange> range = GetRangeFields(invocation->arguments);
  if (!range) return invocation->reply(MakeError(range.error()));
  if (range->empty()) {
    return invocation->reply(MakeError(StatusCode::kInvalidArgument, "the range is empty"));
  }
  std::make_shared<RangeCompaction>(invocation, std::move(*range))->Poll();
}

}  // namespace rpstore::admin
