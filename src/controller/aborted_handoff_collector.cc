#include "controller/aborted_handoff_collector.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "bucket/bucket.pb.h"
#include "cluster_report/cluster_collector.h"

namespace rpstore {
namespace {

// Far longer than gossip needs to spread the routes after a restart.
constexpr Duration kRoundInterval = std::chrono::seconds(30);

// A missing route alone proves nothing, because routes are not saved.
bool HasNoReplica(const ClusterReport& cluster, GroupId group) {
  return cluster.completeness.hosts == HostCoverage::kComplete && !cluster.groups.contains(group) &&
         !cluster.unlisted_groups.contains(group);
}

}  // namespace

void AbortedHandoffCollector::RunRound() {
  if (context_.runtime.Now() < next_round_time_) return;
  next_round_time_ = context_.runtime.Now() + kRoundInterval;
  std::set<Attempt> attempts = std::exchange(previous_candidates_, ListCandidates());
  std::erase_if(attempts,
                [this](const Attempt& attempt) { return !previous_candidates_.contains(attempt); });
  if (attempts.empty()) return;
  CollectClusterReport(context_,
                       context_.Guard([this, attempts](const ClusterReportPointer& cluster) {
                         for (const Attempt& attempt : attempts) {
                           if (HasNoReplica(*cluster, attempt.target)) AbandonAttempt(attempt);
                         }
                       }));
}

std::set<AbortedHandoffCollector::Attempt> AbortedHandoffCollector::ListCandidates() const {
  std::set<Attempt> attempts;
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    for (const OpenHandoff& handoff : group->ListOpenHandoffs()) {
      if (handoff.aborted && !context_.membership.groups().contains(handoff.target)) {
        attempts.insert({handoff.source, handoff.attempt, handoff.target});
      }
    }
  }
  return attempts;
}

void AbortedHandoffCollector::AbandonAttempt(const Attempt& attempt) {
  spdlog::info("group {:016x} ends its aborted handoff to group {:016x}, which has no replica",
               ToInteger(attempt.source), ToInteger(attempt.target));
  wire::HandoffRequest request;
  request.set_target(ToInteger(attempt.source));
  request.set_abandoned_attempt(attempt.number);
  context_.CallForStatus(context_.membership.self().peer, MessageType::kHandoff, request,
                         [](const Status& /*status*/) {});
}

}  // namespace rpstore
