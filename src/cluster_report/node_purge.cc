#include "cluster_report/node_purge.h"

#include <algorithm>

#include "base/error.h"
#include "cluster_report/cluster_report.h"
#include "protocol/frame.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr Duration kBarrierTimeout = std::chrono::seconds(5);
// A purge that is not polled for this long is dropped when another one is polled.
constexpr Duration kAbandonmentTimeout = std::chrono::seconds(30);

std::string DescribeGroup(GroupId group, std::string_view state) {
  return fmt::format("its replica of group {} {}", FormatHexId(group), state);
}

// Returns the latest attempt of the open handoffs from `group`, up to `max_attempt`, or 0.
std::uint64_t FindLastOutgoingAttempt(BucketGroup& group, std::uint64_t max_attempt) {
  std::uint64_t attempt = 0;
  for (const OpenHandoff& handoff : group.ListOpenHandoffs()) {
    if (handoff.source == group.replica().group() && handoff.attempt <= max_attempt) {
      attempt = std::max(attempt, handoff.attempt);
    }
  }
  return attempt;
}

}  // namespace

wire::PurgeProgress NodePurge::Advance() {
  wire::PurgeProgress progress;
  const Wait wait = AdvanceAllSteps();
  if (!wait) {
    progress.set_error(EncodeStatus(wait.error()));
  } else if (!wait->empty()) {
    progress.set_waiting_for(*wait);
  } else {
    progress.set_finished_pass_id(pass_id_);
  }
  return progress;
}

NodePurge::Wait NodePurge::AdvanceAllSteps() {
  if (const Status status = context_.groups.CheckRemovals(); !status.ok()) {
    return MakeError(status.AddContext("cannot delete the files of a former replica"));
  }
  std::string waiting_for;
  for (Replica* replica : context_.groups.ListReplicas()) {
    const Wait wait = AdvanceReplica(*replica, replicas_[replica->group()]);
    if (!wait) return MakeError(wait.error().AddContext("group " + FormatHexId(replica->group())));
    if (!wait->empty()) waiting_for = DescribeGroup(replica->group(), *wait);
  }
  for (const GroupId group : context_.groups.ListAwaitedGroups()) {
    waiting_for = DescribeGroup(group, "waits for a snapshot");
  }
  if (!waiting_for.empty()) {
    has_started_log_purge_ = false;
    return waiting_for;
  }
  if (Wait wait = AdvanceLog(); !wait || !wait->empty()) return wait;
  for (auto& [group, purge] : replicas_) {
    const Wait wait = AwaitDeletion(group, purge);
    if (!wait || !wait->empty()) return wait.map(std::bind_front(DescribeGroup, group));
  }
  return "";
}

NodePurge::Wait NodePurge::AdvanceReplica(Replica& replica, ReplicaPurge& purge) {
  if (purge.store_purge) {
    const Result<PurgeState> state = purge.store_purge->PollState();
    if (!state) return MakeError(state.error());
    if (*state != PurgeState::kOutdated)
      return *state == PurgeState::kRunning ? "is compacting" : "";
    purge = {};
  }
  BucketGroup* const group = context_.buckets.FindGroup(replica.group());
  if (group == nullptr) {
    purge.has_passed_barrier = false;
    return "is damaged or opening";
  }
  if (!std::exchange(purge.has_passed_barrier, false)) {
    StartBarrier(replica, purge);
    return "is catching up" + purge.barrier_error;
  }
  for (const BucketDescriptor& bucket : group->ListWithheldBuckets()) {
    if (bucket.range.Overlaps(range_)) return "withholds a part of the range; see `rpstore status`";
  }
  for (const OpenHandoff& handoff : group->ListOpenHandoffs()) {
    if (handoff.range.Overlaps(range_)) return "has a handoff of a part of the range";
  }
  purge.store_purge = group->StartPurge(range_);
  return "is compacting";
}

void NodePurge::StartBarrier(Replica& replica, ReplicaPurge& purge) {
  if (std::exchange(purge.is_barrier_running, true)) return;
  replica.StartReadBarrier({KeyRange::All()}, {.timeout = kBarrierTimeout},
                           guard_.Wrap([&purge](const Status& status) {
                             purge.is_barrier_running = false;
                             purge.has_passed_barrier = status.ok();
                             purge.barrier_error = status.ok() ? "" : ": " + status.message();
                           }));
}

NodePurge::Wait NodePurge::AdvanceLog() {
  if (!std::exchange(has_started_log_purge_, true)) {
    context_.groups.StartLogPurge();
    pass_id_ = context_.runtime.random()() | 1;
  }
  const Result<PurgeState> state = context_.groups.PollLogPurge();
  if (!state) return MakeError(state.error().AddContext("cannot delete a file of the log"));
  if (*state == PurgeState::kOutdated) has_started_log_purge_ = false;
  return *state == PurgeState::kFinished ? "" : "it writes checkpoints and a new log file";
}

NodePurge::Wait NodePurge::AwaitDeletion(GroupId group_id, ReplicaPurge& purge) {
  BucketGroup* const group = context_.buckets.FindGroup(group_id);
  if (group == nullptr) return context_.groups.IsReplicaAbsent(group_id) ? "" : "is being deleted";
  const std::uint64_t attempt =
      FindLastOutgoingAttempt(*group, purge.last_awaited_attempt.value_or(UINT64_MAX));
  purge.last_awaited_attempt = attempt;
  if (attempt != 0) return "has a handoff that began before the compaction";
  return purge.store_purge->PollState().map([](PurgeState state) -> std::string {
    return state == PurgeState::kFinished ? "" : "has old files that a scan or a snapshot reads";
  });
}

wire::PurgeProgress NodePurgeSet::Advance(const wire::PurgeRequest& request) {
  const TimePoint now = context_.runtime.Now();
  Entry& entry = entries_[request.id()];
  if (!entry.purge) entry.purge = std::make_unique<NodePurge>(context_, FromWire(request.range()));
  entry.poll_time = now;
  std::erase_if(entries_, [now](const auto& other) {
    return now - other.second.poll_time > kAbandonmentTimeout;
  });
  return entry.purge->Advance();
}

}  // namespace rpstore
