#include "client/scan_fetcher.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/error.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

using State = ScanSegment::State;

constexpr std::size_t kMaxRequests = 512;
constexpr std::size_t kMaxLeaderReadsOfNewClient = 2;
constexpr std::size_t kMinRequestsOfWideScan = 32;
constexpr std::uint64_t kReplicaChoices = 3;
// A request this wide attracts no further intervals, or two nodes of a small cluster would get all.
constexpr std::size_t kMaxGatheredIntervals = 24;
// The reply bytes that a scan's concurrent requests share.
constexpr std::size_t kReplyWindowBytes = std::size_t{32} << 20;
constexpr std::size_t kMinReplyBytes = std::size_t{64} << 10;
// The first reply carries the cut keys, so striping starts only once it has arrived.
constexpr std::size_t kFirstReplyBytes = std::size_t{768} << 10;
// Divides 50,000 typical records into six stripes, which two or three replicas share evenly.
constexpr std::size_t kStripeBytes = std::size_t{480} << 10;
// A scan with more requests than this is parallel enough without stripes.
constexpr std::size_t kMaxRequestsForStriping = 2;
constexpr std::size_t kStripeReplyBytes = std::size_t{2} << 20;
constexpr std::uint32_t kMaxHedgeDoublings = 6;
// A request whose hedge the budget has postponed this often is hedged regardless.
constexpr std::uint32_t kMaxHedgePostponements = 4;
// A redirect takes as many hops as a forward, but on the client's connections instead of rarely
// used ones between servers. A new client has none yet. See journal/scan-latency.md.
constexpr std::uint64_t kMinOperationsOfEstablishedClient = 8;
constexpr std::uint32_t kMaxRedirects = 2;

bool HasCoveringPiece(const wire::ScanReply& reply) {
  return std::any_of(reply.pieces().begin(), reply.pieces().end(),
                     [](const wire::ScanPiece& piece) { return piece.code() == 0; });
}

void RecordReply(Context& context, const Peer& target, RequestClass request_class,
                 TimePoint send_time, const wire::ScanReply& reply) {
  context.scan_reporter.SetRecipient(target);
  if (!HasCoveringPiece(reply)) return;
  const TimePoint now = context.runtime.Now();
  context.health.ClearSuspicion(target, Suspicion::kSlow);
  context.hedge_policy.RecordReply(request_class, now - send_time);
  context.retry_budget.RecordSuccess();
  for (const wire::ScanPiece& piece : reply.pieces()) {
    context.health.SetLeaderBusy(GroupId{piece.group()}, piece.leader_is_busy());
  }
}

}  // namespace

const Peer& ScanFetcher::Request::GetAwaitedPeer() const {
  const Peer* follower = term_check ? term_check->FindAwaitedFollower() : nullptr;
  return follower ? *follower : target;
}

ScanFetcher::ScanFetcher(Context& context, ScanSegments& segments, ScanTimeline& timeline,
                         const ScanOptions& options, Task on_change)
    : context_(context),
      segments_(segments),
      timeline_(timeline),
      reverse_(options.reverse),
      has_limit_(options.limit.has_value()),
      is_point_read_(options.limit == 1),
      on_change_(std::move(on_change)),
      rotation_(context.runtime.random()()) {}

bool ScanFetcher::CanPlanRequest() const { return requests_.size() < kMaxRequests; }

bool ScanFetcher::IsClientEstablished() const {
  return context_.stats.operations >= kMinOperationsOfEstablishedClient;
}

// A term check may cost a new client a connection, which pays off only in a scan of few requests.
bool ScanFetcher::AllowsLeaderRead() const {
  const std::uint64_t request_count = next_request_id_ - redirect_count_;
  return IsClientEstablished() || (has_limit_ && request_count == 1) ||
         (request_count <= segments_.size() && segments_.size() <= kMaxLeaderReadsOfNewClient);
}

// Returns the node to ask for `segment`, whose owner is known. `leader` may be nullptr.
const Peer& ScanFetcher::ChooseReplica(const ScanSegment& segment, GroupId group,
                                       const Peer* leader) const {
  if (leader != nullptr && AllowsLeaderRead() &&
      planned_ids_.contains({segment.stripe, leader->id})) {
    return *leader;
  }
  const std::uint64_t rotation = (rotation_ ^ ToInteger(group)) + segment.stripe;
  const Peer* busy_leader =
      context_.health.IsLeaderBusy(group) ? context_.view.FindLeader(group) : nullptr;
  const auto choose_node = [&](std::uint64_t offset) -> const Peer& {
    return context_.view.ChooseNode(group, segment.retry, rotation + offset,
                                    busy_leader ? busy_leader->id : NodeId{});
  };
  // The client's thread limits a wide scan, so that prefers replicas that already have a request.
  const bool may_gather =
      leader == nullptr || !AllowsLeaderRead() || planned_ids_.size() >= kMinRequestsOfWideScan;
  for (std::uint64_t offset = 0; may_gather && !planned_ids_.empty() && offset < kReplicaChoices;
       ++offset) {
    const Peer& replica = choose_node(offset);
    const auto planned = planned_ids_.find({segment.stripe, replica.id});
    if (planned != planned_ids_.end() &&
        requests_.at(planned->second).intervals.size() < kMaxGatheredIntervals) {
      return replica;
    }
  }
  // A follower may first have to fetch entries, and each further replica costs a connection.
  return leader != nullptr && segment.stripe == 0 ? *leader : choose_node(0);
}

std::uint64_t ScanFetcher::SelectRequest(const ScanSegment& segment, const OwnerHint& owner) {
  // A refusal that named the new owner counts as one failure, but of no peer.
  const bool has_failed = !segment.retry.failed_peers.empty() || segment.retry.failure_count > 1;
  const Peer* leader = has_failed ? nullptr : TermCheck::FindReadableLeader(context_, owner.group);
  const bool is_miss = owner.group == GroupId{};
  const Peer& target = !is_miss           ? ChooseReplica(segment, owner.group, leader)
                       : segment.redirect ? *segment.redirect
                                          : context_.view.ChooseNode({}, segment.retry, 0);
  const bool is_leader_read = &target == leader && AllowsLeaderRead();
  std::uint64_t request_id = next_request_id_;
  // A node forwards a request by its first key only, so each miss needs its own request.
  if (!is_miss && target.id != NodeId{}) {
    request_id = planned_ids_.try_emplace({segment.stripe, target.id}, request_id).first->second;
  }
  if (request_id == next_request_id_) {
    requests_[next_request_id_++] = {target, segment.stripe, is_miss, owner.epoch};
  }
  auto& groups = requests_.at(request_id).leader_read_groups;
  if (is_leader_read && !absl::c_linear_search(groups, owner.group)) groups.push_back(owner.group);
  return request_id;
}

void ScanFetcher::PlanRequest(ScanSegment& segment) {
  KeyRange interval = segment.range;
  const OwnerHint owner = context_.view.ClipToFirstOwner(interval, reverse_);
  segments_.SplitAt(segments_.GetEnd(interval));
  if (context_.pushed_adjustments.ClaimAdjustment(interval)) ++stats_.iams;
  const std::uint64_t request_id = SelectRequest(segment, owner);
  Request& request = requests_.at(request_id);
  request.hedge_count = std::max(request.hedge_count, segment.hedge_count);
  request.intervals.push_back(std::move(interval));
  // After a failure the servers forward, since they know better which nodes are up.
  request.accepts_redirect =
      IsClientEstablished() && !context_.view.is_transient() && request.intervals.size() == 1 &&
      segment.forward_count < kMaxRedirects && segment.retry.failed_peers.empty();
  segment.redirect.reset();
  segment.state = State::kRequested;
  segment.request_id = request_id;
  segment.owner = owner;
}

void ScanFetcher::SendPlannedRequests(std::uint64_t record_limit) {
  const Duration timeout = std::max<Duration>(
      context_.timeout / 2, std::min<Duration>(context_.timeout, std::chrono::seconds(1)));
  const auto first_planned = requests_.lower_bound(first_planned_id_);
  absl::flat_hash_set<NodeId> recipients;
  for (const auto& [key, request_id] : planned_ids_) recipients.insert(key.second);
  for (auto entry = first_planned; entry != requests_.end(); ++entry) {
    Request& request = entry->second;
    wire::ScanRequest message = BuildMessage(request, record_limit, timeout);
    if (!request.leader_read_groups.empty()) request.term_check = std::make_shared<TermCheck>();
    for (const GroupId group : request.leader_read_groups) {
      request.term_check->AddClaim(context_, group, recipients, message);
    }
    SendRequest(entry->first, request, message, timeout);
  }
  first_planned_id_ = next_request_id_;
  planned_ids_.clear();
}

wire::ScanRequest ScanFetcher::BuildMessage(const Request& request, std::uint64_t record_limit,
                                            Duration timeout) const {
  wire::ScanRequest message;
  context_.FillRequestHeader(request.epoch, timeout, Suspicion::kSlow, *message.mutable_header());
  const std::size_t interval_count = request.intervals.size();
  for (std::size_t index = 0; index < interval_count; ++index) {
    ToWire(request.intervals[reverse_ ? interval_count - 1 - index : index],
           *message.add_intervals());
  }
  message.set_reverse(reverse_);
  message.set_limit(record_limit);
  message.set_accepts_redirect(request.accepts_redirect);
  message.set_accepts_pushed_adjustments(IsClientEstablished() && !is_point_read_ &&
                                         !context_.view.is_transient());
  message.set_max_bytes(std::clamp(kReplyWindowBytes / requests_.size(), kMinReplyBytes,
                                   request.stripe == 0 ? kFirstReplyBytes : kStripeReplyBytes));
  if (request.stripe == 0 && !has_limit_ && interval_count == 1 &&
      requests_.size() <= kMaxRequestsForStriping) {
    message.set_stripe_bytes(kStripeBytes);
  }
  return message;
}

void ScanFetcher::SendRequest(std::uint64_t request_id, Request& request,
                              const wire::ScanRequest& message, Duration timeout) {
  const TimePoint send_time = context_.runtime.Now();
  request.send_time = send_time;
  ++stats_.requests;
  // A miss takes two more hops, so it starts with a doubled delay. That grows eightfold per hedge,
  // since each opens connections, and the budgets of many new clients limit nothing.
  request.hedge_time =
      send_time +
      GetHedgeDelay(request, request.is_miss ? 1 + 3 * request.hedge_count : request.hedge_count);

  // A reply that arrives after the scan has ended still updates the client's hints.
  auto handle_reply =
      guard_.Wrap([this, request_id, target = request.target](const auto&... arguments) {
        HandleReply(request_id, target, arguments...);
      });
  context_.transport->Call(
      request.target, MessageType::kScan, message, {}, timeout,
      [&context = context_, target = request.target, request_class = request.GetClass(), send_time,
       term_check = request.term_check,
       handle_reply = std::move(handle_reply)](Result<Incoming> answer) mutable {
        const ScanTimeline::RequestTimes times{
            send_time, context.transport->GetHandshakeTime(target), context.runtime.Now()};
        wire::ScanReply reply;
        const Status status = context.ReceiveReply(target, answer, reply);
        if (status.ok()) RecordReply(context, target, request_class, send_time, reply);
        if (!status.ok() || !term_check || !HasCoveringPiece(reply)) {
          return handle_reply(times, status, reply, answer);
        }
        term_check->AwaitVerdict(
            [times, reply = std::move(reply), answer = std::move(answer),
             handle_reply = std::move(handle_reply)](const Status& verdict) mutable {
              handle_reply(times, verdict, reply, answer);
            });
      });
  // Connections flush in this order, and the leader has more work to do than the follower.
  if (request.term_check) request.term_check->SendRequests(context_, timeout);
}

std::vector<ScanSegment*> ScanFetcher::ListUnanswered(std::uint64_t request_id,
                                                      const KeyRange& range) {
  std::vector<ScanSegment*> unanswered = segments_.IsolateMissing(range);
  std::erase_if(unanswered, [request_id](const ScanSegment* segment) {
    return segment->state != State::kRequested || segment->request_id != request_id;
  });
  return unanswered;
}

std::vector<ScanSegment*> ScanFetcher::ListUnanswered(std::uint64_t request_id,
                                                      const Request& request) {
  std::vector<ScanSegment*> unanswered;
  for (const KeyRange& interval : request.intervals) {
    for (ScanSegment* segment : ListUnanswered(request_id, interval)) unanswered.push_back(segment);
  }
  return unanswered;
}

Duration ScanFetcher::GetHedgeDelay(const Request& request, std::uint32_t doubling_count) const {
  const Duration delay = context_.hedge_policy.GetDelay(request.GetClass());
  // Until some node has answered, most seeds may be gone, and each attempt tries only one of them.
  const bool has_contact = !request.is_miss || context_.transport->GetStats().messages_received > 0;
  return std::min(delay * (1 << std::min(doubling_count, kMaxHedgeDoublings)),
                  context_.timeout / (has_contact ? 8 : 32));
}

// While other replies keep arriving, a late one is probably queued behind them on the client's own
// link, and a hedge would only add to that queue.
TimePoint ScanFetcher::GetHedgeTime(const Request& request) const {
  const Duration delay = GetHedgeDelay(request, 0);
  return std::clamp(last_reply_time_ + delay / 4, request.hedge_time,
                    request.hedge_time + 4 * delay);
}

TimePoint ScanFetcher::GetNextHedgeTime() const {
  TimePoint next_time = TimePoint::max();
  for (const auto& [id, request] : requests_)
    next_time = std::min(next_time, GetHedgeTime(request));
  return next_time;
}

void ScanFetcher::HedgeSlowRequests(TimePoint now) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto entry = next++;
    Request& request = entry->second;
    if (now < GetHedgeTime(request)) continue;
    const std::vector<ScanSegment*> unanswered = ListUnanswered(entry->first, request);
    const Peer& slow_peer = request.GetAwaitedPeer();
    if (!unanswered.empty()) {
      // If two replicas were slow, the whole group probably is.
      const bool is_unlikely_to_help = unanswered.front()->hedge_count > 0;
      context_.health.SuspectNode(slow_peer, Suspicion::kSlow);
      if (request.hedge_count < kMaxHedgePostponements &&
          !context_.hedge_policy.TryHedge(now, is_unlikely_to_help)) {
        request.hedge_time = now + GetHedgeDelay(request, ++request.hedge_count);
        continue;
      }
      ++context_.stats.hedges;
      ++stats_.hedges;
      timeline_.AttributeUntil(now, &ScanPhases::retry);
      RecordNodeTime(slow_peer.address, now - request.send_time, stats_);
      unanswered_hedged_[entry->first] = {slow_peer.address, request.send_time};
      context_.runtime.HitProbe("client.scan_hedged");
    }
    for (ScanSegment* segment : unanswered) {
      segment->state = State::kQueued;
      segment->hedge_count = request.hedge_count + 1;
      segment->retry.AddFailedPeer(slow_peer);
      segment->retry.CountFailure(now);
    }
    requests_.erase(entry);
  }
}

std::size_t ScanFetcher::CountExtraIntervals() const {
  std::size_t count = 0;
  for (const auto& [id, request] : requests_) count += request.intervals.size() - 1;
  return count;
}

ScanStats ScanFetcher::GetStats() const {
  ScanStats stats = stats_;
  for (const auto& [id, request] : requests_) {
    RecordNodeTime(request.GetAwaitedPeer().address, context_.runtime.Now() - request.send_time,
                   stats);
  }
  for (const auto& [id, awaited] : unanswered_hedged_)
    RecordNodeTime(awaited.first, context_.runtime.Now() - awaited.second, stats);
  stats.groups = groups_.size();
  if (starts_inside_bucket_) ++stats.buckets;
  return stats;
}

}  // namespace rpstore::client
