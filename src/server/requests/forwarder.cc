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
// Gossip takes seconds to report a silent page holder, so a read that the client is repeating moves
// on to the next holder after this time. A stalled write benefits through the client's locate.
constexpr Duration kPageHolderTimeout = milliseconds(120);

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

std::uint32_t ComputeWaitedMs(TimePoint start_time, TimePoint now) {
  return std::clamp<std::int64_t>((now - start_time) / milliseconds(1), 0, UINT32_MAX);
}

bool IsLeaderActive(const Replica& replica) { return FindActiveLeader(replica).has_value(); }

Forwarder::Forwarder(const NodeContext& context, Locator& locator)
    : context_(context),
      locator_(locator),
      forwards_(context.metrics.GetCounter("forwards_total",
                                           "Requests that this node passed to another.")) {}

void Forwarder::ForwardToOwner(std::unique_ptr<ForwardedRequest> request) {
  const wire::RequestHeader& header = request->request_header();
  const RoutingTarget target = request->target;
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
  std::vector<NodeId> unresponsive_nodes;
  for (const std::uint64_t node : header.unresponsive_nodes()) {
    if (NodeId{node} != context_.membership.self().peer.id)
      unresponsive_nodes.push_back(NodeId{node});
  }
  ++pending_count_;
  locator_.FindNextHop(target, /*was_forwarded=*/header.forwards() > 0, unresponsive_nodes,
                       [this, request = std::move(request)](NextHop hop) mutable {
                         --pending_count_;
                         TakeHop(std::move(request), std::move(hop));
                       });
}

void Forwarder::ForwardToLeader(std::unique_ptr<ForwardedRequest> request, BucketGroup& group) {
  const wire::RequestHeader& header = request->request_header();
  const std::optional<Peer> leader = FindActiveLeader(group.replica());
  NextHop hop{.descriptors = group.ListBuckets(request->target.range, 1, false)};
  if (leader && leader->id != context_.membership.self().peer.id &&
      header.forwards() < kMaxForwards && pending_count_ < kMaxPendingForwards) {
    return SendToPeer(std::move(request), *leader, std::move(hop));
  }
  SendFailure(*request, hop,
              MakeStatus(StatusCode::kNotLeader, "group {:016x} has no reachable leader",
                         ToInteger(group.replica().group())));
}

const Peer* Forwarder::SelectPeer(const std::vector<Peer>& candidates, NodeId preferred,
                                  const wire::RequestHeader& header) {
  const auto& nodes = context_.membership.nodes();
  const TimePoint now = context_.runtime.Now();
  const Peer* best = nullptr;
  std::tuple<bool, bool, bool, std::uint64_t> best_cost;
  for (const Peer& peer : candidates) {
    if (peer.id == context_.membership.self().peer.id) continue;
    const auto node = nodes.find(peer.id);
    bool suspected = node != nodes.end() && !node->second.up;
    if (const auto entry = unanswered_since_.find(peer.id); entry != unanswered_since_.end()) {
      suspected |=
          now - entry->second > (peer.id == preferred ? kMinLeaderSuspicionAge : kMinSuspicionAge);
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

void Forwarder::TakeHop(std::unique_ptr<ForwardedRequest> request, NextHop hop) {
  GroupRoute route = locator_.adjustments().FindRoute(hop.owner).value_or(GroupRoute{});
  for (const NodeId holder : hop.page_holders) {
    const auto node = context_.membership.nodes().find(holder);
    if (node != context_.membership.nodes().end()) route.members.push_back(node->second.peer);
  }
  std::erase_if(route.members, [&](const Peer& peer) {
    return absl::c_linear_search(request->unreachable_nodes, peer.id);
  });
  // A scan that two forwards did not deliver has probably met a follower that lags behind a
  // handoff.
  const bool needs_leader =
      request->type() != MessageType::kScan || request->request_header().forwards() >= 2;
  const NodeId preferred = needs_leader ? route.leader : NodeId{};
  if (const Peer* peer = SelectPeer(route.members, preferred, request->request_header())) {
    if (request->TryRedirect(*peer)) return SendReply(*request, hop, {});
    return SendToPeer(std::move(request), *peer, std::move(hop));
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

void Forwarder::SendToPeer(std::unique_ptr<ForwardedRequest> request, const Peer& peer,
                           NextHop hop) {
  forwards_.Increment();
  ++pending_count_;
  unanswered_since_.try_emplace(peer.id, context_.runtime.Now());
  ForwardedRequest& message = *request;
  wire::RequestHeader& header = message.request_header();
  header.set_forwards(header.forwards() + 1);
  if (message.start_time) {
    header.set_waited_ms(ComputeWaitedMs(*message.start_time, context_.runtime.Now()));
  }
  const bool is_repeated = !header.unresponsive_nodes().empty() || header.has_unresponsive_seed();
  message.skip_silent_holder = !hop.page_holders.empty() && message.type() != MessageType::kWrite &&
                               is_repeated &&
                               message.unreachable_nodes.size() < PageDirectory::kMinHolderCount;
  context_.transport.Call(
      peer, message.type(), message.request(), {.lane = Lane::kBulk},
      message.skip_silent_holder ? kPageHolderTimeout : GetRequestTimeout(header),
      [this, request = std::move(request), peer_id = peer.id,
       hop = std::move(hop)](const Result<Incoming>& result) mutable {
        --pending_count_;
        OnPeerResult(std::move(request), peer_id, hop, result);
      });
}

void Forwarder::OnPeerResult(std::unique_ptr<ForwardedRequest> request, NodeId peer,
                             const NextHop& hop, const Result<Incoming>& result) {
  if (result && result->ParseBody(request->reply())) {
    unanswered_since_.erase(peer);
    const bool exhausted = request->reply_header().forwards() >= kMaxForwards;
    if (hop.owner != GroupId{} && exhausted && request->IsMisdirected())
      locator_.ReportWrongOwner(request->target);
    const bool has_memory = request->AdmitAttachment(result->attachment.size());
    return SendReply(*request, hop, has_memory ? result->attachment : Slice());
  }
  if (result ||
      (result.error().code() != StatusCode::kUnavailable && !request->skip_silent_holder)) {
    // The peer may have executed the request, so this is no refusal of a write.
    const bool is_write = request->type() == MessageType::kWrite;
    return SendFailure(
        *request, hop,
        MakeStatus(is_write ? StatusCode::kOutcomeUnknown : StatusCode::kUnavailable,
                   "forwarding failed: {}", result ? "malformed reply" : result.error().message()));
  }
  // The request is a read, or certainly did not reach `peer`.
  wire::RequestHeader& header = request->request_header();
  header.set_forwards(header.forwards() - 1);
  if (hop.owner == GroupId{} && hop.page_holders.empty()) {
    return SendFailure(*request, hop, {StatusCode::kNotLeader, result.error().message()});
  }
  header.add_unresponsive_nodes(ToInteger(peer));
  request->unreachable_nodes.push_back(peer);
  if (hop.page_holders.empty()) return TakeHop(std::move(request), hop);
  ForwardToOwner(std::move(request));
}

void Forwarder::SendFailure(ForwardedRequest& request, const NextHop& hop, const Status& status) {
  request.reply().Clear();
  request.SetFailure(status);
  request.reply_header().set_forwards(request.request_header().forwards());
  SendReply(request, hop, {});
}

void Forwarder::SendReply(ForwardedRequest& request, const NextHop& hop, const Slice& attachment) {
  wire::ReplyHeader& header = request.reply_header();
  if (hop.broadcast) header.set_broadcast(true);
  if (!hop.descriptors.empty())
    locator_.adjustments().Append(hop.descriptors, *header.mutable_adjustment());
  request.FinishReply();
  context_.transport.Reply(request.reply_token, request.reply(), {&attachment, 1});
}

}  // namespace rpstore
