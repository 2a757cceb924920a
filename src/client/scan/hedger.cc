#include "client/scan/hedger.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "client/rpc/contact_probe.h"

namespace rpstore::client {
namespace {

// A healthy node is silent for up to this long while it evaluates a query on two stripes.
constexpr Duration kEvaluationTime = std::chrono::milliseconds(4);
// It needs as long to cut this many small regions out of their blocks.
constexpr std::size_t kRegionsPerEvaluationTime = 32;

Duration EstimateCutTime(const PlannedRequest& plan) {
  return kEvaluationTime * (plan.regions.size() / kRegionsPerEvaluationTime);
}

}  // namespace

void ScanHedger::ScheduleHedges(PendingRequest& request) const {
  const PlannedRequest& plan = request.call->plan();
  const TimePoint send_time = request.call->times().send_time;
  // A miss takes two more hops, so it starts with a doubled delay. Other delays double only once
  // all three replicas have been asked.
  const std::uint32_t doubling_count =
      plan.is_miss ? 1 + plan.hedge_count : std::max(plan.hedge_count, 1U) - 1;
  request.late_hedge_time =
      send_time + GetLateDelay(request, doubling_count) + EstimateCutTime(plan);
  const std::optional<Duration> early_delay = policy_.GetEarlyDelay();
  // Every quorum has one of any two replicas, so the third can help only without a barrier.
  request.may_hedge_early = early_delay && plan.hedge_count < (plan.read_position ? 2 : 1);
  if (request.may_hedge_early) request.early_hedge_time = send_time + *early_delay;
}

Duration ScanHedger::GetLateDelay(const PendingRequest& request,
                                  std::uint32_t doubling_count) const {
  return policy_.GetLateDelay(request.call->GetRequestClass(), doubling_count, timeout_);
}

TimePoint ScanHedger::GetLateHedgeTime(const PendingRequest& request) const {
  return std::max(request.late_hedge_time,
                  request.call->GetWaitStartTime() + GetLateDelay(request, 0) / 4);
}

TimePoint ScanHedger::GetCheckTime(const PendingRequest& request) const {
  return std::min(request.early_hedge_time, GetLateHedgeTime(request));
}

bool ScanHedger::TryAbandonRequest(PendingRequest& request, TimePoint now, TimePoint deadline,
                                   bool has_exact_capacity) {
  const PlannedRequest& plan = request.call->plan();
  // The end of another stripe can make this one due.
  if (request.may_hedge_early && (plan.is_stripe || now >= request.early_hedge_time))
    request.early_hedge_time = ComputeEarlyHedgeTime(request);
  const bool is_early_due =
      now >= request.early_hedge_time && (has_exact_capacity || !plan.is_stripe);
  const bool is_late_due = now >= request.late_hedge_time && now >= GetLateHedgeTime(request);
  if (!is_early_due && !is_late_due) return false;
  if (replies_.ListUnanswered(plan).empty()) return true;
  if (!(is_early_due && TryEarlyHedge(request)) &&
      !(is_late_due && TryLateHedge(request, now, deadline))) {
    return false;
  }
  stats_.timeline().AttributeUntil(now, &ScanPhases::retry);
  RecordNodeTime(request.call->GetAwaitedPeer().address, now - request.call->times().send_time,
                 stats_.counters());
  return true;
}

TimePoint ScanHedger::ComputeEarlyHedgeTime(const PendingRequest& request) const {
  const std::optional<Duration> delay = policy_.GetEarlyDelay();
  if (!delay) return TimePoint::max();
  const ScanCall& call = *request.call;
  const Peer& awaited = call.GetAwaitedPeer();
  const TimePoint send_time = call.times().send_time;
  const SpareCapacity spare = planner_.FindSpareCapacity(call.plan(), awaited.id);
  if (!spare.delay_factor || call.AwaitsBothFollowers()) return TimePoint::max();
  const auto scale = [&](Duration duration) {
    return std::chrono::duration_cast<Duration>(*spare.delay_factor * duration);
  };
  const TimePoint silence_time =
      std::max(send_time + scale(*delay * call.plan().CountRoundTrips()),
               context_.transport->GetLastTransferTime(awaited) + scale(*delay));
  return std::min(silence_time,
                  std::max(spare.takeover_time, send_time + scale(policy_.GetTakeoverDelay()))) +
         (has_node_filter_ ? kEvaluationTime : Duration{}) + EstimateCutTime(call.plan());
}

bool ScanHedger::TryEarlyHedge(PendingRequest& request) {
  request.may_hedge_early = false;
  request.early_hedge_time = TimePoint::max();
  // On a slow link, a duplicate only delays the original.
  if (!policy_.is_link_fast() && context_.transport->IsReceivingAnyFrame()) return false;
  if (!policy_.TryEarlyHedge()) {
    CountRefusal(request);
    return false;
  }
  context_.runtime.HitProbe("client.scan_hedged_early");
  request.call->SuspectAwaitedPeer();
  request.call->MarkHedgedEarly();
  HedgeRequest(request, /*is_early=*/true);
  return true;
}

TimePoint ScanHedger::FindTransferWaitEnd(const PendingRequest& request, TimePoint now,
                                          TimePoint deadline) {
  const TimePoint send_time = request.call->times().send_time;
  // A large reply that is arriving gets twice the time of a typical one.
  const Duration delay = GetLateDelay(request, 0);
  const TimePoint arrival_end_time =
      std::min(send_time + 2 * delay,
               context_.transport->GetLastTransferTime(request.call->GetAwaitedPeer()) + delay / 4);
  if (now < arrival_end_time) return arrival_end_time;
  // If only the node's link is slow, another replica needs no more than this.
  const Duration reserve = timeout_ / 4;
  if (context_.transport->IsReceivingFrame(request.call->GetAwaitedPeer())) {
    if (request.call->plan().hedge_count > 0) policy_.RecordSlowLink();
    return policy_.is_link_fast() ? now : std::min(send_time + timeout_, deadline) - reserve;
  }
  // The first bytes of the reply may be queued on the client's link, behind those of other nodes.
  const TimePoint end_time = std::min(send_time + reserve, deadline - reserve);
  return !policy_.is_link_fast() && now < end_time && context_.transport->IsReceivingAnyFrame()
             ? end_time
             : now;
}

bool ScanHedger::TryLateHedge(PendingRequest& request, TimePoint now, TimePoint deadline) {
  const PlannedRequest& plan = request.call->plan();
  const Peer& slow_peer = request.call->GetAwaitedPeer();
  const Duration age = now - request.call->times().send_time;
  if (const TimePoint end_time = FindTransferWaitEnd(request, now, deadline); now < end_time) {
    context_.runtime.HitProbe("client.hedge_awaits_transfer");
    request.late_hedge_time = std::min(now + std::max(age / 4, GetLateDelay(request, 0)), end_time);
    return false;
  }
  request.call->SuspectAwaitedPeer();
  request.call->MarkOverdue();
  ProbeContactsIfMostAreGone(context_, plan.group, slow_peer, plan.hedge_count);
  // The node itself gives up after half of the timeout.
  if (age < timeout_ / 2 && context_.reads.replicas.IsGroupBacklogged(plan.group) &&
      !context_.transport->IsUnacknowledgedSince(slow_peer, now)) {
    context_.runtime.HitProbe("client.hedge_awaits_backlog");
    CountRefusal(request);
    request.late_hedge_time = now + std::max(age / 4, GetLateDelay(request, 0));
    return false;
  }
  // A hedge could only go to the same seed. That names other nodes even if its disk hangs.
  if (context_.view.contacts().size() == 1)
    context_.resolver.LocateKey(plan.regions.front().range.low, [] {});
  // If two replicas were slow, the whole group probably is.
  if (policy_.TryLateHedge(/*is_unlikely_to_help=*/plan.hedge_count > 0)) {
    HedgeRequest(request, /*is_early=*/false);
    return true;
  }
  CountRefusal(request);
  const TimePoint failure_time = GetFailureTime(request);
  if (now < failure_time) {
    request.late_hedge_time = std::min(now + age, failure_time);
    return false;
  }
  replies_.HandleError(plan,
                       MakeStatus(StatusCode::kUnavailable, "no reply from {}", slow_peer.address));
  return true;
}

TimePoint ScanHedger::GetFailureTime(const PendingRequest& request) const {
  const ScanCall& call = *request.call;
  const TimePoint time =
      call.GetWaitStartTime() + GetLateDelay(request, HedgePolicy::kMaxDoublings);
  const ReplicaSelector& replicas = context_.reads.replicas;
  const NodeId awaited = call.GetAwaitedPeer().id;
  const ReplicaSelector::PeerList spare_replicas =
      replicas.ListSpareReplicas(call.plan().group, awaited);
  const auto is_saturated = [&](const Peer* peer) { return replicas.IsSaturated(peer->id); };
  // The request is then only queued, and retries would sustain the overload.
  const bool is_group_overloaded =
      replicas.IsSaturated(awaited) && std::ranges::all_of(spare_replicas, is_saturated);
  return is_group_overloaded ? std::max(time, call.times().send_time + timeout_ / 2) : time;
}

void ScanHedger::HedgeRequest(PendingRequest& request, bool is_early) {
  context_.runtime.HitProbe("client.scan_hedged");
  ++context_.stats.hedges;
  ++stats_.counters().hedges;
  const Peer& slow_peer = request.call->GetAwaitedPeer();
  std::erase_if(hedged_calls_, [](const HedgedCall& hedged) { return hedged.call->is_answered(); });
  hedged_calls_.push_back({request.call, slow_peer.address, std::move(request.transfer), is_early});
  replies_.RequeueOverdue(request.call->plan(), slow_peer);
}

void ScanHedger::CountRefusal(PendingRequest& request) {
  if (std::exchange(request.was_hedge_refused, true)) return;
  context_.runtime.HitProbe("client.hedge_refused");
  ++context_.stats.refused_hedges;
  ++stats_.counters().refused_hedges;
}

TransferWindow::Reservation ScanHedger::TakeTransfer(const ScanCall& call) {
  for (HedgedCall& hedged : hedged_calls_) {
    if (hedged.call.get() == &call) return std::move(hedged.transfer);
  }
  return nullptr;
}

void ScanHedger::RefundUsefulHedges() {
  // The hedge of a hedge was useless if the original request has been answered.
  const bool has_late_answer = std::ranges::any_of(
      hedged_calls_, [](const HedgedCall& hedged) { return hedged.call->is_answered(); });
  for (const HedgedCall& hedged : hedged_calls_) {
    if (has_late_answer && hedged.call->plan().hedge_count > 0) continue;
    if (!hedged.is_early && !hedged.call->is_answered()) policy_.RefundLateHedge();
  }
}

void ScanHedger::RecordSilentNodes(ScanStats& stats) const {
  const TimePoint now = context_.runtime.Now();
  for (const HedgedCall& hedged : hedged_calls_) {
    if (!hedged.call->is_answered())
      RecordNodeTime(hedged.awaited_address, now - hedged.call->times().send_time, stats);
  }
}

}  // namespace rpstore::client
