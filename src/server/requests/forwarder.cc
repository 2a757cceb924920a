#include "server/requests/forwarder.h"

#include <absl/algorithm/container.h>

#include "base/error.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxPendingForwards = 8192;
constexpr int kMaxUnresponsiveNodes = 32;
// A peer is avoided while its oldest unanswered forward has an age in this interval.
constexpr Duration kMinSuspicionAge = milliseconds(15);
constexpr Duration kMaxSuspicionAge = milliseconds(5000);
// The detour through a follower costs a hop, and helps only if the link to the leader is broken.
constexpr Duration kMinLeaderSuspicionAge = milliseconds(300);
// A request is forwarded only to a leader that this replica has heard from this recently.
constexpr Duration kMaxLeaderSilence = milliseconds(150);
// Gossip takes seconds to report a silent page holder, so a read that the client is repeating also
// goes to the next holder after this time. A stalled write benefits through the client's locate.
constexpr Duration kMinHedgeDelay = milliseconds(120);
constexpr Duration kMinFirstLocalHedgeDelay = milliseconds(60);
// With new connections, a holder's hint takes two round trips, and a reply of the owner five.
constexpr int kRoundTripsPerHintDelay = 4;
constexpr int kRoundTripsPerReplyDelay = 8;

bool IsUnresponsive(const wire::RequestHeader& header, NodeId node) {
  return absl::c_linear_search(header.unresponsive_nodes(), ToInteger(node));
}

std::optional<Peer> FindActiveLeader(const Replica& replica) {
  const NodeId leader = replica.GetRoute().leader;
  for (const MemberStatus& member : replica.GetStatus().members) {
    if (member.peer.id == leader && member.silence < kMaxLeaderSilence) return member.peer;
  }
  return std::nullopt;
}

// Returns a local group that stores the start of `target`, but may not serve it yet, or null.
BucketGroup* FindWithholdingGroup(const BucketHost& buckets, const RoutingTarget& target) {
  for (BucketGroup* group : buckets.groups()) {
    if (group->NeedsConfirmation() &&
        target.FindNewestOwner(group->ListWithheldBuckets()) != nullptr) {
      return group;
    }
  }
  return nullptr;
}

}  // namespace

Duration GetRequestTimeout(const wire::RequestHeader& header) {
  constexpr std::uint32_t kMaxTimeoutMs = 10000;
  return milliseconds(header.timeout_ms() == 0 ? kMaxTimeoutMs
                                               : std::min(header.timeout_ms(), kMaxTimeoutMs));
}

TimePoint GetStartTime(const Incoming& incoming, std::uint32_t waited_ms) {
  return incoming.GetEarliestArrivalTime() - milliseconds(waited_ms);
}

TimePoint GetReadStartTime(const Incoming& incoming, const wire::RequestHeader& header) {
  return incoming.arrival_time - milliseconds(header.waited_ms());
}

std::uint32_t ComputeWaitedMs(TimePoint start_time, TimePoint now) {
  return std::clamp<std::int64_t>((now - start_time) / milliseconds(1), 0, UINT32_MAX);
}

bool IsLeaderActive(const Replica& replica) { return FindActiveLeader(replica).has_value(); }

Forwarder::Forwarder(const NodeContext& context, Locator& locator)
    : context_(context),
      locator_(locator),
      forwards_(context.metrics.GetCounter("forwards_total",
                                           "Requests that this node passed to another.")) {}

void Forwarder::ForwardToOwner(const std::shared_ptr<ForwardedRequest>& request) {
  const wire::RequestHeader& header = request->request_header();
  const RoutingTarget& target = request->target;
  request->hedge_timer_ = nullptr;
  if (RefuseIfExpired(*request, {})) return;
  if (pending_count_ >= kMaxPendingForwards) {
    return SendFailure(
        *request, {},
        MakeStatus(StatusCode::kOverloaded, "{} forwarded requests are pending", pending_count_));
  }
  // Another group may own a withheld range, so the index is asked first. If it only leads back
  // here, the request arrives with one of the last two counts.
  if (header.forwards() + 1 >= kMaxForwards) {
    if (BucketGroup* group = FindWithholdingGroup(context_.buckets, target)) {
      context_.runtime.HitProbe("forwarder.withheld_range_refused");
      return SendFailure(
          *request, {.descriptors = locator_.ListHints(target)},
          MakeStatus(StatusCode::kUnavailable,
                     "group {:016x} serves the range once its forced recovery has "
                     "confirmed the ownership and the dead nodes' leases have expired",
                     ToInteger(group->replica().group())));
    }
  }
  if (header.forwards() >= kMaxForwards ||
      header.unresponsive_nodes_size() > kMaxUnresponsiveNodes) {
    context_.runtime.HitProbe("forwarder.limit_reached");
    return SendFailure(
        *request, {.descriptors = locator_.ListHints(target)},
        MakeStatus(StatusCode::kMisdirected, "no owner after {} forwards", header.forwards()));
  }
  request->awaits_holders_ = !PreventNeedlessSubstitute(*request);
  if (request->awaits_holders_) {
    context_.runtime.HitProbe("forwarder.slow_holders_awaited");
    // The call to an overdue holder is pending, and owns the request.
    request->hedge_timer_ = context_.runtime.Schedule(
        GetHedgeDelay(*request),
        [this, weak_request = std::weak_ptr(request)] { ForwardToOwner(weak_request.lock()); });
    return;
  }
  std::vector<NodeId> unresponsive_nodes;
  for (const std::uint64_t node : header.unresponsive_nodes()) {
    if (NodeId{node} != context_.membership.self().peer.id)
      unresponsive_nodes.push_back(NodeId{node});
  }
  ++pending_count_;
  locator_.FindNextHop(target, /*was_forwarded=*/header.forwards() > 0, unresponsive_nodes,
                       [this, request](NextHop hop) {
                         --pending_count_;
                         if (!request->is_answered_) TakeHop(request, std::move(hop));
                       });
}

bool Forwarder::RefuseIfExpired(ForwardedRequest& request, const NextHop& hop) {
  const bool is_write = request.type() == MessageType::kWrite;
  // A leader admits no write after half of its timeout.
  const Duration timeout = GetRequestTimeout(request.request_header()) / (is_write ? 2 : 1);
  if (context_.runtime.Now() <= request.start_time + timeout) return false;
  context_.runtime.HitProbe("forwarder.expired_request_refused");
  SendFailure(request, hop,
              {is_write ? StatusCode::kOverloaded : StatusCode::kUnavailable,
               "the request expired before it reached its owner"});
  return true;
}

bool Forwarder::PreventNeedlessSubstitute(ForwardedRequest& request) {
  wire::RequestHeader& header = request.request_header();
  // The list of a forwarded request has already been checked by its sender.
  const bool has_tried = !request.unreachable_nodes_.empty() || !request.overdue_holders_.empty();
  if (header.unresponsive_nodes().empty() || (header.forwards() > 0 && !has_tried)) return true;
  std::vector<NodeId> holders = locator_.ListHolders(request.target);
  if (absl::c_linear_search(holders, context_.membership.self().peer.id)) return true;
  const auto responsive_count =
      absl::c_count_if(holders, [&](NodeId holder) { return !IsUnresponsive(header, holder); });
  if (responsive_count > 1 || (responsive_count == 1 && !has_tried)) return true;
  std::erase_if(holders, [&](NodeId holder) {
    return absl::c_linear_search(request.unreachable_nodes_, holder);
  });
  // The pings travel with the request to the last holder, so that they delay no substitute.
  silence_detector_.ProbeNodes(holders);
  if (responsive_count == 1) return true;
  std::erase_if(holders, [this](NodeId holder) { return silence_detector_.IsSilent(holder); });
  if (holders.empty()) return true;
  std::erase_if(holders, [&](NodeId holder) {
    return absl::c_linear_search(request.overdue_holders_, holder);
  });
  if (holders.empty()) return false;
  const NodeId holder = holders[context_.runtime.random()() % holders.size()];
  auto& listed = *header.mutable_unresponsive_nodes();
  listed.erase(std::remove(listed.begin(), listed.end(), ToInteger(holder)), listed.end());
  header.set_has_unresponsive_seed(true);  // The request remains a repeated one.
  return true;
}

void Forwarder::ForwardToLeader(const std::shared_ptr<ForwardedRequest>& request,
                                BucketGroup& group) {
  const wire::RequestHeader& header = request->request_header();
  const std::optional<Peer> leader = FindActiveLeader(group.replica());
  NextHop hop{.descriptors = group.ListBuckets(request->target.range, 1, false)};
  if (leader && leader->id != context_.membership.self().peer.id &&
      header.forwards() < kMaxForwards && pending_count_ < kMaxPendingForwards) {
    return SendToPeer(request, *leader, std::move(hop));
  }
  SendFailure(*request, hop,
              MakeStatus(StatusCode::kNotLeader, "group {:016x} has no reachable leader",
                         ToInteger(group.replica().group())));
}

const Peer* Forwarder::SelectPeer(const std::vector<Peer>& candidates, NodeId preferred,
                                  const wire::RequestHeader& header) {
  const auto& nodes = context_.membership.nodes();
  const TimePoint now = context_.runtime.Now();
  const Duration min_leader_age =
      context_.transport.ScaleDelay(kMinLeaderSuspicionAge, kRoundTripsPerReplyDelay);
  const Peer* best = nullptr;
  std::tuple<bool, bool, bool, std::uint64_t> best_cost;
  for (const Peer& peer : candidates) {
    if (peer.id == context_.membership.self().peer.id) continue;
    const auto node = nodes.find(peer.id);
    bool suspected = node != nodes.end() && !node->second.up;
    if (const auto entry = unanswered_since_.find(peer.id); entry != unanswered_since_.end()) {
      suspected |= now - entry->second > (peer.id == preferred ? min_leader_age : kMinSuspicionAge);
      if (now - entry->second > kMaxSuspicionAge) unanswered_since_.erase(entry);
    }
    const std::tuple cost(IsUnresponsive(header, peer.id), suspected, peer.id != preferred,
                          context_.runtime.random()());
    if (best == nullptr || cost < best_cost) {
      best = &peer;
      best_cost = cost;
    }
  }
  return best;
}

void Forwarder::TakeHop(const std::shared_ptr<ForwardedRequest>& request, NextHop hop) {
  GroupRoute route = locator_.adjustments().FindRoute(hop.owner).value_or(GroupRoute{});
  for (const NodeId holder : hop.page_holders) {
    const auto node = context_.membership.nodes().find(holder);
    if (node != context_.membership.nodes().end()) route.members.push_back(node->second.peer);
  }
  std::erase_if(route.members, [&](const Peer& peer) {
    return absl::c_linear_search(request->unreachable_nodes_, peer.id);
  });
  // A scan that two forwards did not deliver has probably met a follower that lags behind a
  // handoff.
  const bool needs_leader =
      request->type() != MessageType::kScan || request->request_header().forwards() >= 2;
  const NodeId preferred = needs_leader ? route.leader : NodeId{};
  if (const Peer* peer = SelectPeer(route.members, preferred, request->request_header())) {
    if (request->TryRedirect(*peer)) return SendReply(*request, hop, {});
    return SendToPeer(request, *peer, std::move(hop));
  }
  if (context_.membership.cluster_id() == ClusterId{}) {
    return SendFailure(
        *request, hop,
        {StatusCode::kUnavailable, "the cluster is not initialized; run `rpstore init`"});
  }
  if (hop.owner != GroupId{}) locator_.ReportWrongOwner(request->target);
  SendFailure(*request, hop,
              MakeStatus(StatusCode::kUnavailable, "no replica of {} is reachable",
                         request->target.range.ToString()));
}

void Forwarder::SendToPeer(const std::shared_ptr<ForwardedRequest>& request, const Peer& peer,
                           NextHop hop) {
  if (RefuseIfExpired(*request, hop)) return;
  const TimePoint now = context_.runtime.Now();
  forwards_.Increment();
  ++pending_count_;
  unanswered_since_.try_emplace(peer.id, now);
  wire::RequestHeader& header = request->request_header();
  const bool is_repeated = !header.unresponsive_nodes().empty() || header.has_unresponsive_seed();
  if (!hop.page_holders.empty() && request->type() != MessageType::kWrite &&
      (is_repeated || request->is_local) &&
      request->overdue_holders_.size() < PageDirectory::kMinHolderCount) {
    ScheduleHedge(request, peer.id, Duration{});
  }
  header.set_forwards(header.forwards() + 1);
  header.set_waited_ms(ComputeWaitedMs(request->start_time, now));
  context_.transport.Call(
      peer, request->type(), request->request(), {.lane = Lane::kBulk},
      request->start_time + GetRequestTimeout(header) - now,
      [this, request, peer_id = peer.id, hop = std::move(hop)](const Result<Incoming>& result) {
        --pending_count_;
        if (result) unanswered_since_.erase(peer_id);
        if (!request->is_answered_) OnPeerResult(request, peer_id, hop, result);
      });
  header.set_forwards(header.forwards() - 1);
}

Duration Forwarder::GetHedgeDelay(const ForwardedRequest& request) const {
  if (!request.is_local)
    return context_.transport.ScaleDelay(kMinHedgeDelay, kRoundTripsPerReplyDelay);
  return context_.transport.ScaleDelay(
      request.overdue_holders_.empty() ? kMinFirstLocalHedgeDelay : kMinHedgeDelay,
      kRoundTripsPerHintDelay);
}

// The delay is computed anew when it ends, since the round trips may have become longer.
void Forwarder::ScheduleHedge(const std::shared_ptr<ForwardedRequest>& request, NodeId holder,
                              Duration waited_time) {
  if (const Duration delay = GetHedgeDelay(*request); delay > waited_time) {
    request->hedge_timer_ = context_.runtime.Schedule(
        delay - waited_time, [=, this, weak_request = std::weak_ptr(request)] {
          ScheduleHedge(weak_request.lock(), holder, delay);
        });
    return;
  }
  context_.runtime.HitProbe("forwarder.holder_overdue");
  request->overdue_holders_.push_back(holder);
  request->request_header().add_unresponsive_nodes(ToInteger(holder));
  ForwardToOwner(request);
}

void Forwarder::OnPeerResult(const std::shared_ptr<ForwardedRequest>& request, NodeId peer,
                             const NextHop& hop, const Result<Incoming>& result) {
  if (result && result->ParseBody(request->reply())) {
    const bool exhausted = request->reply_header().forwards() >= kMaxForwards;
    if (hop.owner != GroupId{} && exhausted && request->IsMisdirected())
      locator_.ReportWrongOwner(request->target);
    const bool has_memory = request->AdmitAttachment(result->attachment.size());
    return SendReply(*request, hop, has_memory ? result->attachment : Slice());
  }
  wire::RequestHeader& header = request->request_header();
  const bool is_write = request->type() == MessageType::kWrite;
  // A holder that has only been too slow is no reason for a substitute.
  const bool has_lost_holder =
      !result && !is_write && !hop.page_holders.empty() &&
      result.error().code() == StatusCode::kOutcomeUnknown &&
      context_.runtime.Now() < request->start_time + GetRequestTimeout(header);
  if (result || (result.error().code() != StatusCode::kUnavailable && !has_lost_holder)) {
    header.set_forwards(header.forwards() + 1);
    // The peer may have executed the request, so this is no refusal of a write.
    return SendFailure(
        *request, hop,
        MakeStatus(is_write ? StatusCode::kOutcomeUnknown : StatusCode::kUnavailable,
                   "forwarding failed: {}", result ? "malformed reply" : result.error().message()));
  }
  // The request is a read, or certainly did not reach `peer`.
  if (hop.owner == GroupId{} && hop.page_holders.empty()) {
    return SendFailure(*request, hop, {StatusCode::kNotLeader, result.error().message()});
  }
  request->unreachable_nodes_.push_back(peer);
  if (hop.page_holders.empty()) {
    header.add_unresponsive_nodes(ToInteger(peer));
    return TakeHop(request, hop);
  }
  if (!absl::c_linear_search(request->overdue_holders_, peer)) {
    header.add_unresponsive_nodes(ToInteger(peer));
  } else if (!request->awaits_holders_) {
    return;  // Another node has been asked.
  }
  ForwardToOwner(request);
}

void Forwarder::SendFailure(ForwardedRequest& request, const NextHop& hop, const Status& status) {
  request.reply().Clear();
  request.SetFailure(status);
  request.reply_header().set_forwards(request.request_header().forwards());
  SendReply(request, hop, {});
}

void Forwarder::SendReply(ForwardedRequest& request, const NextHop& hop, const Slice& attachment) {
  request.is_answered_ = true;
  request.hedge_timer_ = nullptr;
  wire::ReplyHeader& header = request.reply_header();
  if (hop.broadcast) header.set_broadcast(true);
  if (!hop.descriptors.empty())
    locator_.adjustments().Append(hop.descriptors, *header.mutable_adjustment());
  request.FinishReply();
  context_.transport.Reply(request.reply_token, request.reply(), {&attachment, 1});
}

}  // namespace rpstore
