#include "client/rpc/contact_probe.h"

#include <absl/algorithm/container.h>

namespace rpstore::client {
namespace {

// If one of three zones is silent, one request in 243 meets five of its nodes in a row.
constexpr std::uint32_t kMinEarlierAttemptCount = 4;
constexpr std::size_t kMaxParallelPings = 8;
constexpr Duration kPingTimeout = NodeHealth::kAvoidanceTime;

}  // namespace

void ProbeContactsIfMostAreGone(Context& context, GroupId group, const Peer& silent_peer,
                                std::uint32_t earlier_attempt_count) {
  if (earlier_attempt_count < kMinEarlierAttemptCount) return;
  // Silent members show only that their group is down. The host of a slow node acknowledges.
  const GroupRoute* route = context.view.FindRoute(group);
  if ((route != nullptr && absl::c_linear_search(route->members, silent_peer)) ||
      !context.transport->IsUnacknowledgedSince(silent_peer, context.runtime.Now())) {
    return;
  }
  std::vector<Peer> contacts;
  for (const Peer& contact : context.view.contacts()) {
    if (context.health.HasJustAnswered(contact)) return;
    if (context.health.GetSuspicion(contact) == Suspicion::kNone) contacts.push_back(contact);
  }
  absl::c_shuffle(contacts, context.runtime.random());
  contacts.resize(std::min(contacts.size(), kMaxParallelPings));
  for (const Peer& contact : contacts) {
    context.runtime.HitProbe("client.contact_probed");
    context.health.SuspectNode(contact, Suspicion::kSlow);
    context.transport->Call(contact, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
                            [&context, contact](const Result<Incoming>& answer) {
                              wire::ReplyHeader reply;
                              if (context.ParseReply(contact, answer, reply).ok())
                                context.health.ClearSuspicion(contact, Suspicion::kSlow);
                            });
  }
}

}  // namespace rpstore::client
