#include "server/requests/shared_lookups.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "placement/topology.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxWaiters = 8192;
constexpr std::size_t kDelegateCount = 32;
// Fewer simultaneous queries in the whole cluster are no reason for the extra hop of a relay.
constexpr int kMinHotQueryCount = 64;
constexpr int kMaxRounds = 3;
constexpr Duration kMinRoundTimeout = milliseconds(60);  // Doubles with each round.
// Through a delegate, and with new connections, an answer takes four round trips.
constexpr int kRoundTripsPerRound = 6;
// The waiters accumulate until they are answered at once.
constexpr Duration kMaxRoundTimeout = std::chrono::seconds(4);
// A node gets one query at a time, so a lost one blocks the next for this long.
constexpr Duration kMinQueryTimeout = std::chrono::seconds(1);
// The forwarder asks the other holders and a substitute by itself within this many round timeouts.
constexpr int kRoundTimeoutsPerIndexQuery = 8;
constexpr Duration kMaxLatencySample = milliseconds(500);
// A reply about a group delays the news of an election by as long as it is reused.
constexpr Duration kElectionReplyLifetime = milliseconds(10);
constexpr Duration kActiveLeaderReplyLifetime = milliseconds(100);
// Queries that keep arriving under an active leader show an overload, which they would deepen.
constexpr int kMaxActiveLeaderExtensions = 3;
constexpr Duration kPageReplyLifetime = milliseconds(250);
// While look-ups are faster than this, every poll may start one.
constexpr Duration kMaxPromptLatency = milliseconds(30);
constexpr int kLatenciesPerPoll = 2;
constexpr Duration kMaxUnacknowledgedTime = milliseconds(200);

// A request of this node itself, whose reply goes to a callback.
class LocalLocate final : public ForwardedLocate {
 public:
  LocalLocate(wire::LocateRequest request, RoutingTarget routing_target, TimePoint start,
              Callback<const wire::LocateReply&> done)
      : ForwardedLocate(std::move(request), std::move(routing_target), {}, start),
        done_(std::move(done)) {
    is_local = true;
  }

  void FinishReply() override { done_(reply()); }

 private:
  Callback<const wire::LocateReply&> done_;
};

const wire::Bucket* FindNewestBucket(const wire::LocateReply& reply, const std::string& key) {
  const wire::Bucket* newest = nullptr;
  for (const wire::Bucket& bucket : reply.header().adjustment().buckets()) {
    if (key < bucket.range().low() || key >= bucket.range().high()) continue;
    if (!ParseRegion(bucket.range()).slots.Contains(key)) continue;
    if (newest == nullptr || bucket.epoch() > newest->epoch()) newest = &bucket;
  }
  return newest;
}

}  // namespace

std::optional<wire::LocateReply> AnswerFromHints(Locator& locator, const RoutingTarget& target) {
  wire::LocateReply reply;
  locator.adjustments().Append(locator.ListHints(target),
                               *reply.mutable_header()->mutable_adjustment());
  if (FindNewestBucket(reply, target.range.low) == nullptr) return std::nullopt;
  return reply;
}

SharedLookups::SharedLookups(const NodeContext& context, Locator& locator, Forwarder& forwarder)
    : context_(context),
      locator_(locator),
      forwarder_(forwarder),
      shared_answers_(context.metrics.GetCounter(
          "shared_lookups_total", "Requests answered by the look-up for another request.")) {}

bool SharedLookups::CanAnswer(GroupId group) const {
  if (waiter_count_ >= kMaxWaiters) return false;
  return group == GroupId{} ? context_.membership.settings().addressing == Addressing::kIndex
                            : locator_.adjustments().FindRoute(group).has_value();
}

SharedLookups::LookupId SharedLookups::GetLookupId(const Query& query) const {
  if (query.group != GroupId{}) return {query.group, ""};
  return {GroupId{}, locator_.pages().FindPage(KeyRange::ForKey(query.key)).low};
}

bool SharedLookups::HasLookup(const Query& query) const {
  return lookups_.contains(GetLookupId(query));
}

void SharedLookups::FindOwner(Query query, const wire::RequestHeader& header, Completion done) {
  const LookupId id = GetLookupId(query);
  if (query.is_poll && !lookups_.contains(id) && !TryAdmitPoll(query.group)) {
    context_.runtime.HitProbe("lookup.poll_skipped");
    Lookup skipped;
    skipped.reply.emplace().set_is_leader_active(true);
    return done(MakeAnswer(skipped, query));
  }
  Lookup& lookup = lookups_[id];
  const bool is_first = lookup.query_count++ == 0;
  if (is_first) {
    lookup.start_time = context_.runtime.Now();
    *lookup.request.mutable_header() = header;
    lookup.request.mutable_header()->clear_waited_ms();
    lookup.request.set_key(query.key);
  } else {
    context_.runtime.HitProbe("lookup.shared");
    shared_answers_.Increment();
  }
  if (lookup.reply) return done(MakeAnswer(lookup, query));
  lookup.waiters.emplace_back(std::move(query), std::move(done));
  ++waiter_count_;
  if (is_first) StartRound(id);
}

// If all nodes are slow, every write is late, and a look-up for each would take more packets than
// the writes do. Polls then start look-ups at a rate that falls with their latency, and gossip
// reports most new leaders.
bool SharedLookups::TryAdmitPoll(GroupId group) {
  const Duration latency = std::max(mean_latency_, context_.transport.GetRoundTrip());
  const std::optional<GroupRoute> route = locator_.adjustments().FindRoute(group);
  if (latency < kMaxPromptLatency || !route) return true;
  const TimePoint now = context_.runtime.Now();
  const auto& nodes = context_.membership.nodes();
  const auto leader = nodes.find(route->leader);
  if (leader == nodes.end() || !leader->second.up ||
      context_.transport.IsUnacknowledgedSince(leader->second.peer, now - kMaxUnacknowledgedTime)) {
    return true;
  }
  if (now < next_poll_time_) return false;
  next_poll_time_ = now + kLatenciesPerPoll * latency;
  return true;
}

void SharedLookups::RecordLatency(Duration latency) {
  constexpr int kSmoothedSampleCount = 4;
  mean_latency_ += (std::min(latency, kMaxLatencySample) - mean_latency_) / kSmoothedSampleCount;
}

void SharedLookups::StartRound(const LookupId& id) {
  Lookup& lookup = lookups_.at(id);
  // The known route is then the best answer. A client would take silence for a failure of its
  // relay.
  if (AreFollowersBacklogged(id.first)) {
    context_.runtime.HitProbe("lookup.answered_from_known_route");
    lookup.reply.emplace();
    ScheduleExpiry(id, GetRoundTimeout(), 0);
    return CompleteWaiters(lookup);
  }
  if (lookup.round_count == kMaxRounds) {
    context_.runtime.HitProbe("lookup.failed");
    return CompleteWaiters(lookups_.extract(id).mapped());
  }
  ++lookup.round_count;
  lookup.round_start_time = context_.runtime.Now();
  lookup.awaits_index = id.first == GroupId{};
  AwaitRoundEnd(id);
  if (id.first == GroupId{}) return AskIndex(id, lookup);
  AskGroup(id, lookup);
}

Duration SharedLookups::GetRoundTimeout() const {
  return context_.transport.ScaleDelay(kMinRoundTimeout, kRoundTripsPerRound);
}

// The timeout is computed anew when it ends, since the round trips may have become longer.
void SharedLookups::AwaitRoundEnd(const LookupId& id) {
  Lookup& lookup = lookups_.at(id);
  const int factor = (lookup.awaits_index ? kRoundTimeoutsPerIndexQuery : 1)
                     << (lookup.round_count - 1);
  const Duration delay = lookup.round_start_time - context_.runtime.Now() +
                         std::min(factor * GetRoundTimeout(), kMaxRoundTimeout);
  lookup.timer = context_.runtime.Schedule(std::max(delay, Duration{}), [this, id, delay] {
    delay > Duration{} ? AwaitRoundEnd(LookupId(id)) : StartRound(LookupId(id));
  });
}

std::vector<const Peer*> SharedLookups::ListDelegates(GroupId group) const {
  const GroupRoute route = locator_.adjustments().FindRoute(group).value_or(GroupRoute{});
  const auto& nodes = context_.membership.nodes();
  std::vector<const Peer*> delegates;
  auto node = nodes.lower_bound(NodeId{ToInteger(group)});
  for (std::size_t index = 0; index < nodes.size() && delegates.size() < kDelegateCount;
       ++index, ++node) {
    if (node == nodes.end()) node = nodes.begin();
    if (placement::IsEligible(nodes, node->first) &&
        !absl::c_linear_search(route.members, node->second.peer)) {
      delegates.push_back(&node->second.peer);
    }
  }
  return delegates;
}

bool SharedLookups::AreFollowersBacklogged(GroupId group) const {
  const std::optional<GroupRoute> route = locator_.adjustments().FindRoute(group);
  if (!route || route->members.size() < placement::kReplicasPerGroup) return false;
  const TimePoint now = context_.runtime.Now();
  return absl::c_all_of(route->members, [&](const Peer& member) {
    if (member.id == route->leader) return true;
    const auto query = pending_queries_.find({group, member.id});
    return query != pending_queries_.end() && now >= query->second + GetRoundTimeout() &&
           !context_.transport.IsUnacknowledgedSince(member, now);
  });
}

void SharedLookups::AskGroup(const LookupId& id, const Lookup& lookup) {
  const GroupId group = id.first;
  const NodeId self = context_.membership.self().peer.id;
  const bool is_member = context_.buckets.FindGroup(group) != nullptr;
  const std::vector<const Peer*> delegates = ListDelegates(group);
  if (!is_member && lookup.request.header().forwards() == 0 && !delegates.empty() &&
      absl::c_none_of(delegates, [self](const Peer* peer) { return peer->id == self; })) {
    context_.runtime.HitProbe("lookup.delegated");
    wire::LocateRequest request = lookup.request;
    request.mutable_header()->set_forwards(1);
    request.set_accepts_hint(true);
    request.set_group(ToInteger(group));
    // Every first round asks the same delegate, to reuse the connection.
    const std::size_t index = (ToInteger(self) / 2 + lookup.round_count) % delegates.size();
    return AskNode(id, *delegates[index], request);
  }
  // Both followers are asked, since one may be down. The leader is probably down or overloaded.
  const GroupRoute route = locator_.adjustments().FindRoute(group).value_or(GroupRoute{});
  const bool asks_leader = is_member || lookup.round_count == kMaxRounds;
  wire::LocateRequest request = lookup.request;
  request.set_group(ToInteger(group));
  for (const Peer& member : route.members) {
    if (member.id != self && (asks_leader || member.id != route.leader)) {
      AskNode(id, member, request);
    }
  }
}

void SharedLookups::AskNode(const LookupId& id, const Peer& node, wire::LocateRequest request) {
  const std::pair query(id.first, node.id);
  if (!pending_queries_.emplace(query, context_.runtime.Now()).second) return;
  const Duration timeout = context_.transport.ScaleDelay(kMinQueryTimeout, 2 * kRoundTripsPerRound);
  request.mutable_header()->set_timeout_ms(timeout / milliseconds(1));
  context_.transport.Call(node, MessageType::kLocate, request, {}, timeout,
                          [this, id, query](const Result<Incoming>& result) {
                            pending_queries_.erase(query);
                            wire::LocateReply reply;
                            if (!result || !result->ParseBody(reply)) return;
                            if (!reply.has_relay())
                              ToWire(context_.membership.self().peer, *reply.mutable_relay());
                            HandleReply(id, reply);
                          });
}

void SharedLookups::AskIndex(const LookupId& id, const Lookup& lookup) {
  wire::LocateRequest request = lookup.request;
  RoutingTarget target{.range = KeyRange::ForKey(request.key()), .needs_whole_page = true};
  if (const auto reply = AnswerFromHints(locator_, target)) return HandleReply(id, *reply);
  request.set_accepts_hint(true);
  request.set_needs_whole_page(true);
  request.mutable_header()->set_timeout_ms(kMaxRoundTimeout / milliseconds(1));
  auto handle_reply = [this, id, time = lookup.round_start_time](const wire::LocateReply& reply) {
    HandleReply(id, reply);
    const auto entry = lookups_.find(id);
    if (entry == lookups_.end() || entry->second.reply || entry->second.round_start_time != time)
      return;
    entry->second.awaits_index = false;
    AwaitRoundEnd(id);
  };
  forwarder_.ForwardToOwner(std::make_shared<LocalLocate>(
      std::move(request), std::move(target), lookup.round_start_time, std::move(handle_reply)));
}

void SharedLookups::HandleReply(const LookupId& id, const wire::LocateReply& reply) {
  // Also for a late reply, since the member that answers first may be the one that is cut off.
  for (const wire::Route& route : reply.header().adjustment().routes()) {
    context_.membership.PublishGroup(FromWire(route));
  }
  const auto entry = lookups_.find(id);
  if (entry == lookups_.end()) return;
  Lookup& lookup = entry->second;
  if (lookup.reply && lookup.reply->has_header()) return;
  // A broadcast is the last resort. If it found no owner of the look-up's key, further rounds would
  // only fail the waiters for other keys too.
  if (reply.header().adjustment().routes().empty() && !reply.header().broadcast()) return;
  if (reply.is_leader_active()) RecordLatency(context_.runtime.Now() - lookup.start_time);
  lookup.reply = reply;
  const Duration group_lifetime =
      reply.is_leader_active() ? kActiveLeaderReplyLifetime : kElectionReplyLifetime;
  const bool is_for_page = id.first == GroupId{};
  ScheduleExpiry(
      id,
      (is_for_page ? kPageReplyLifetime : group_lifetime) + 2 * context_.transport.GetRoundTrip(),
      !is_for_page && reply.is_leader_active() ? kMaxActiveLeaderExtensions : 0);
  CompleteWaiters(lookup);
}

void SharedLookups::ScheduleExpiry(const LookupId& id, Duration lifetime, int extension_count) {
  const auto entry = lookups_.find(id);
  entry->second.timer =
      context_.runtime.Schedule(lifetime, [=, this, query_count = entry->second.query_count] {
        if (extension_count == 0 || entry->second.query_count == query_count) {
          lookups_.erase(entry);
        } else {
          ScheduleExpiry(entry->first, lifetime, extension_count - 1);
        }
      });
}

void SharedLookups::CompleteWaiters(Lookup& lookup) {
  waiter_count_ -= lookup.waiters.size();
  for (auto& [query, done] : std::exchange(lookup.waiters, {})) {
    done(MakeAnswer(lookup, query));
  }
}

Result<wire::LocateReply> SharedLookups::MakeAnswer(const Lookup& lookup,
                                                    const Query& query) const {
  if (!lookup.reply) {
    return MakeError(StatusCode::kNotLeader, "{} look-ups of the owner got no answer", kMaxRounds);
  }
  wire::LocateReply answer;
  answer.set_is_leader_active(lookup.reply->is_leader_active());
  wire::ImageAdjustment& adjustment = *answer.mutable_header()->mutable_adjustment();
  std::vector<BucketDescriptor> descriptors;
  if (const wire::Bucket* bucket = FindNewestBucket(*lookup.reply, query.key)) {
    descriptors.push_back(FromWire(*bucket));
  }
  // Also if the key has moved, since requests for other keys may await the group's former leader.
  if (const auto route = locator_.adjustments().FindRoute(query.group))
    ToWire(*route, *adjustment.add_routes());
  locator_.adjustments().Append(descriptors, adjustment);
  SetRelay(lookup, descriptors.empty() ? query.group : descriptors[0].group, answer);
  return answer;
}

void SharedLookups::SetRelay(const Lookup& lookup, GroupId owner, wire::LocateReply& answer) const {
  if (lookup.reply->has_relay()) {
    *answer.mutable_relay() = lookup.reply->relay();
  } else if (const std::vector<const Peer*> delegates = ListDelegates(owner); !delegates.empty()) {
    ToWire(*delegates[context_.runtime.random()() % delegates.size()], *answer.mutable_relay());
  }
  const bool is_hot =
      lookup.query_count > 1 &&
      lookup.query_count * std::ssize(context_.membership.nodes()) >= kMinHotQueryCount;
  answer.set_offers_relay((is_hot || lookup.reply->offers_relay()) &&
                          context_.buckets.FindGroup(owner) == nullptr);
}

}  // namespace rpstore
