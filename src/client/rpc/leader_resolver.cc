#include "client/rpc/leader_resolver.h"

#include <absl/algorithm/container.h>

#include "base/error.h"

namespace rpstore::client {
namespace {

constexpr int kMaxRounds = 3;
// If one of three zones is silent, one client in 729 finds its first six contacts there.
constexpr int kMaxUnsuspendedFailures = 2;
constexpr Duration kLookupTimeout = std::chrono::milliseconds(500);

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
  const Duration delay =
      kLookupInterval * (lookup.slowdown << lookup.round_count++) +
      (needs_handshake && node != lookup.relay ? kHandshakeAllowance : Duration{});
  lookup.timer = context_.runtime.Schedule(delay, [this, id] { AskNextNode(id); });
  // A timeout makes the node unreachable, and the client would connect to yet another.
  const Duration timeout = needs_handshake ? context_.timeout : lookup.slowdown * kLookupTimeout;
  wire::LocateRequest request;
  context_.FillRequestHeader(Epoch{}, kLookupTimeout, Suspicion::kSlow, *request.mutable_header());
  request.set_key(lookup.key);
  request.set_accepts_hint(true);
  request.set_group(ToInteger(lookup.group));
  context_.transport->Call(node, MessageType::kLocate, request, {}, timeout,
                           [this, id, node](const Result<Incoming>& result) {
                             GroupAnswer answer{node};
                             const Status status =
                                 context_.ReceiveReply(node, result, answer.reply);
                             if (status.code() != StatusCode::kOutcomeUnknown) {
                               failed_lookup_count_ = 0;
                               suspension_ = {};
                             }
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
  context_.transport->Call(*leader, MessageType::kPing, wire::RequestHeader(), {}, kLookupTimeout,
                           [this, node = *leader](const Result<Incoming>& answer) {
                             wire::ReplyHeader reply;
                             std::ignore = context_.ParseReply(node, answer, reply);
                           });
}

}  // namespace rpstore::client
