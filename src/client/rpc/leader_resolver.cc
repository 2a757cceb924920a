#include "client/rpc/leader_resolver.h"

#include <absl/algorithm/container.h>

#include "base/error.h"

namespace rpstore::client {
namespace {

constexpr int kMaxRounds = 3;
// If one of three zones is silent, one client in 729 finds its first six contacts there.
constexpr int kMaxUnsuspendedFailures = 2;
constexpr Duration kLookupTimeout = std::chrono::milliseconds(500);
// The node asks a delegate, which asks the members.
constexpr int kRoundTripsPerRound = 4;
constexpr int kRoundsPerCallTimeout = 4;
// The fixed delays suit round trips up to this. A writer's only sample may include connecting.
constexpr Duration kMaxPromptRoundTrip = std::chrono::milliseconds(60);

}  // namespace

bool LeaderResolver::TryAdmitLookup(TimePoint now) {
  return !context_.view.is_transient() && now >= suspended_until_ &&
         (lookups_.empty() || context_.retry_budget.TryWithdraw());
}

void LeaderResolver::ResolveGroup(GroupId group, const std::string& key, const Peer* relay,
                                  int slowdown, Callback<const Result<GroupAnswer>&> done) {
  GroupLookup& lookup = lookups_[++lookup_count_];
  lookup = {group, key, std::nullopt, slowdown, std::move(done)};
  if (relay != nullptr) lookup.relay = *relay;
  if (const Peer* leader = context_.view.FindLeader(group)) lookup.avoided.AddFailedPeer(*leader);
  AskNextNode(lookup_count_);
}

Peer LeaderResolver::ChooseNode(const GroupLookup& lookup) const {
  const std::optional<Peer>& relay = lookup.relay;
  if (relay && context_.health.GetSuspicion(*relay) < Suspicion::kSilent &&
      absl::c_none_of(lookup.avoided.failed_peers,
                      [&](const Peer& other) { return other.address == relay->address; })) {
    return *relay;
  }
  return context_.view.ChooseContact(lookup.group, lookup.avoided);
}

void LeaderResolver::AskNextNode(std::uint64_t id) {
  GroupLookup& lookup = lookups_.at(id);
  if (lookup.round_count == kMaxRounds) {
    for (const Peer& node : lookup.silent_nodes)
      context_.health.SuspectNode(node, Suspicion::kSilent);
    if (++failed_lookup_count_ > kMaxUnsuspendedFailures) {
      suspension_ = std::max(std::min(2 * suspension_, context_.timeout), kLookupTimeout);
      suspended_until_ = context_.runtime.Now() + suspension_;
    }
    return lookups_.extract(id).mapped().done(
        MakeError(StatusCode::kUnavailable, "{} look-ups got no answer", kMaxRounds));
  }
  const Peer node = lookup.avoided.failed_peers.emplace_back(ChooseNode(lookup));
  lookup.silent_nodes.push_back(node);
  const bool needs_handshake = context_.transport->NeedsTlsHandshake(node);
  // The stalled request has already waited for the handshake of its relay.
  Duration first_delay = kLookupInterval * lookup.slowdown;
  if (const Duration round_trip = context_.transport->GetRoundTrip();
      round_trip > kMaxPromptRoundTrip) {
    first_delay = std::max(first_delay, std::min(kRoundTripsPerRound * round_trip,
                                                 context_.timeout / kRoundsPerCallTimeout));
  }
  const Duration delay =
      first_delay * (1 << lookup.round_count++) +
      (needs_handshake && node != lookup.relay ? kHandshakeAllowance : Duration{});
  lookup.timer = context_.runtime.Schedule(delay, [this, id] { AskNextNode(id); });
  // A timeout makes the node unreachable, and the client would connect to yet another.
  const Duration timeout =
      needs_handshake ? context_.timeout : first_delay * (kLookupTimeout / kLookupInterval);
  wire::LocateRequest request;
  context_.FillRequestHeader(Epoch{}, timeout, Suspicion::kSlow, *request.mutable_header());
  request.set_key(lookup.key);
  request.set_accepts_hint(true);
  request.set_group(ToInteger(lookup.group));
  // The call outlasts that timeout, since a late reply shows that the node is only slow.
  auto timer = context_.runtime.Schedule(timeout, [this, node] {
    context_.health.SuspectNode(node, Suspicion::kUnreachable);
    context_.view.ReplaceUnreachableContacts();
  });
  context_.transport->Call(
      node, MessageType::kLocate, request, {}, std::max(timeout, context_.timeout),
      [this, id, node, timer = std::move(timer), send_time = context_.runtime.Now(),
       timeout](const Result<Incoming>& result) mutable {
        timer = nullptr;
        const Duration latency = context_.runtime.Now() - send_time;
        if (!result && latency >= timeout && result.error().code() == StatusCode::kOutcomeUnknown)
          return;
        GroupAnswer answer{node};
        const Status status = context_.ReceiveReply(node, result, answer.reply);
        if (status.code() != StatusCode::kOutcomeUnknown) {
          failed_lookup_count_ = 0;
          suspension_ = {};
        }
        // A node whose delegates are silent answers sooner. A look-up takes 1 to 3 round trips.
        if (status.ok() && latency > kLookupTimeout)
          context_.transport->RecordRoundTrip(latency / 2);
        const auto entry = lookups_.find(id);
        if (entry == lookups_.end()) return;
        std::erase(entry->second.silent_nodes, node);
        if (status.ok()) lookups_.extract(entry).mapped().done(answer);
      });
}

void LeaderResolver::ProbeLeader(GroupId group) {
  const Peer* leader = context_.view.FindLeader(group);
  if (leader == nullptr || !context_.health.TryStartProbe(*leader)) return;
  context_.runtime.HitProbe("client.unreachable_leader_probed");
  context_.transport->Call(*leader, MessageType::kPing, wire::RequestHeader(), {},
                           context_.transport->ScaleDelay(kLookupTimeout, kRoundTripsPerRound),
                           [this, node = *leader](const Result<Incoming>& answer) {
                             wire::ReplyHeader reply;
                             std::ignore = context_.ParseReply(node, answer, reply);
                           });
}

}  // namespace rpstore::client
