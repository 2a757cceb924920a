#include "server/requests/relay_selector.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <cmath>
#include <span>

#include "placement/topology.h"
#include "routing/wire_conversion.h"
#include "server/requests/leader_load.h"

namespace rpstore {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kWindow = std::chrono::milliseconds(250);
constexpr Duration kMinWindow = std::chrono::milliseconds(20);
// A stalled or overloaded group answers few requests, or refuses them at once. It then looks idle
// just when it needs its relays most.
constexpr Duration kReleaseDelay = std::chrono::seconds(2);
// Without a limit, batches shrink until their messages take all of the leader's spare CPU time.
constexpr Duration kBatchIntervalPerRelay = std::chrono::microseconds(1500);
constexpr Duration kMaxBatchInterval = std::chrono::milliseconds(48);
constexpr std::size_t kBatchBytesOfAllRelays = std::size_t{384} << 10;
// A relay combines only what arrives within a batch interval, so a group that is barely hot gets
// few relays, which may then wait longer.
constexpr double kRequestsPerSecondPerRelay = 250;
constexpr std::size_t kMinRelayLimit = 8;
constexpr std::size_t kMaxRelayLimit = 64;
// A relay that is this busy loses the client of one in kRequestsPerMove requests to a delegate that
// is less busy by the margin.
constexpr std::uint32_t kBusyRelayPercent = 65;
constexpr std::uint32_t kBusyMarginPercent = 15;
constexpr std::uint64_t kRequestsPerMove = 16;
// A saturated relay also delays the requests of its own groups.
constexpr std::uint32_t kSaturatedRelayPercent = 90;
constexpr std::uint64_t kRequestsPerUrgentMove = 2;
// A node that is busier than this, and than the mean by the margin, keeps its clients relaying. As
// a delegate, it takes no clients from less busy relays.
constexpr std::uint32_t kMaxConnectingBusyPercent = 80;
// Above this, a TLS node spends ever less on handshakes, and lets the batches of its other groups
// fill for longer. The longest interval leaves a reply time to precede the client's first poll.
constexpr std::uint32_t kMinSavingBusyPercent = 55;
constexpr std::uint32_t kFullSavingBusyPercent = 83;
constexpr double kMaxDeferralProbability = 7.0 / 8;
constexpr Duration kMaxSavingBatchInterval = std::chrono::milliseconds(120);
// Up to this rate, a leader's neighbors can relay a group without delegates.
constexpr double kMaxNeighborRequestsPerSecond = 2500;
// A group needs relays above all three thresholds.
constexpr double kMinRequestsPerSecond = 600;
constexpr double kMinRatioToMeanNode = 2;
constexpr double kMinPendingRequests = 9;

// Returns 0 to 1.
double ComputeSavingFactor(std::uint32_t busy_percent) {
  return static_cast<double>(
             std::clamp(busy_percent, kMinSavingBusyPercent, kFullSavingBusyPercent) -
             kMinSavingBusyPercent) /
         (kFullSavingBusyPercent - kMinSavingBusyPercent);
}

}  // namespace

RelaySelector::RelaySelector(const NodeContext& context, DelegateLister list_delegates)
    : context_(context),
      list_delegates_(std::move(list_delegates)),
      window_start_(context.runtime.Now()),
      min_rate_(kMinRequestsPerSecond) {}

void RelaySelector::RecordRequest(GroupId group, std::uint64_t client_id, RequestOrigin origin,
                                  TimePoint now, Duration latency, wire::WriteReply& reply) {
  const Duration elapsed = now - window_start_;
  if (elapsed >= kWindow || (elapsed >= kMinWindow && groups_[group].relays.empty() &&
                             NeedsRelays(group, groups_[group], kWindow))) {
    FinishWindow(now);
  }
  GroupTraffic& traffic = groups_[group];
  ++traffic.request_count;
  if (origin.relay != NodeId{}) ++traffic.relayed_count;
  traffic.total_latency += latency;
  // A saturated node paces all of its groups. Relays would add to the load of a quiet one, whose
  // writes they cannot combine.
  if (traffic.requests_per_second >= kMinRequestsPerSecond &&
      (reply.retry_after_ms() > 0 ||
       absl::c_linear_search(reply.codes(), ToInteger(StatusCode::kOverloaded)))) {
    traffic.release_time = now + kReleaseDelay;
  }
  // Pacing saves packets, which here are the relay's. The size of its batches protects the group,
  // unless the members are the relays.
  const bool members_relay =
      placement::FindMember(traffic.relays, context_.membership.self().peer.id) != nullptr;
  if (!members_relay && origin.relay != NodeId{} && reply.codes(0) == ToInteger(StatusCode::kOk))
    reply.clear_retry_after_ms();
  if (!traffic.relays.empty()) return AssignRelays(traffic, client_id, origin, reply);
  // A new leader or owner keeps its predecessor's relays until it has measured the traffic.
  const bool is_unmeasured =
      traffic.relayed_count > 1 && traffic.window_count < kReleaseDelay / kWindow;
  reply.set_keeps_relay(is_unmeasured || (defers_connections_ && origin.relay != NodeId{}) ||
                        (origin.shares_batch && DrawDeferral()));
}

void RelaySelector::AssignRelays(const GroupTraffic& traffic, std::uint64_t client_id,
                                 RequestOrigin origin, wire::WriteReply& reply) const {
  const std::vector<Peer>& relays = traffic.relays;
  // A client uses one relay for all groups, unless so many relays result that their batches are
  // small. The common relay of a client that writes directly may be any node.
  const bool is_relayed = origin.relay != NodeId{};
  const std::size_t sender_count =
      is_relayed ? last_batch_times_.size() : context_.membership.nodes().size();
  const bool may_share = sender_count <= 2 * relays.size();
  // The lowest bit of a client id is constant.
  const std::uint64_t client_hash = client_id >> 1;
  const bool is_rebalanced = context_.runtime.Now() < traffic.rebalance_end_time &&
                             client_hash % relays.size() >= traffic.first_new_index;
  if (is_relayed && !is_rebalanced &&
      (may_share || placement::FindMember(relays, origin.relay) != nullptr)) {
    reply.set_keeps_relay(true);
    if (const Peer* target = SelectLessBusyRelay(relays, origin))
      ToWire(*target, *reply.add_relays());
    return;
  }
  if (origin.shares_batch && tls_busy_percent_ > kMinSavingBusyPercent &&
      traffic.requests_per_second < kMaxNeighborRequestsPerSecond &&
      origin.relay_busy_percent < kSaturatedRelayPercent) {
    return reply.set_keeps_relay(true);
  }
  std::size_t count = relays.size();
  // Batches of closed-loop requests cannot wait to fill. With c requests pending and k relays, the
  // leader receives k messages per round trip and a relay c / k, which the square root equalizes.
  if (origin.is_closed_loop) {
    count = std::min(count, 1 + static_cast<std::size_t>(std::sqrt(traffic.pending_count)));
  }
  const Peer* relay = &relays[client_hash % count];
  const NodeId self = context_.membership.self().peer.id;
  if (relay->id == self) return;
  const auto contact = contacts_.find(relay->id);
  if (contact == contacts_.end()) {
    std::vector<const Peer*> confirmed;
    for (const Peer& candidate : std::span(relays).first(count)) {
      if (contacts_.contains(candidate.id)) confirmed.push_back(&candidate);
    }
    // A client leaves a working relay only for another, but an overloaded leader cannot wait for
    // the first answer to its pings.
    if (confirmed.empty() && is_relayed) return reply.set_keeps_relay(true);
    if (!confirmed.empty()) relay = confirmed[context_.runtime.random()() % confirmed.size()];
    if (relay->id == self) return;
  } else if (is_relayed && contact->second.busy_percent >
                               std::max(kMaxConnectingBusyPercent, origin.relay_busy_percent)) {
    return reply.set_keeps_relay(true);
  }
  ToWire(*relay, *reply.add_relays());
  reply.set_keeps_relay(may_share);
}

const Peer* RelaySelector::SelectLessBusyRelay(const std::vector<Peer>& relays,
                                               RequestOrigin origin) const {
  std::mt19937_64& random = context_.runtime.random();
  const std::uint64_t requests_per_move = origin.relay_busy_percent < kSaturatedRelayPercent
                                              ? kRequestsPerMove
                                              : kRequestsPerUrgentMove;
  if (origin.relay_busy_percent < kBusyRelayPercent || random() % requests_per_move != 0)
    return nullptr;
  const Peer& target = relays[random() % relays.size()];
  const auto contact = contacts_.find(target.id);
  const bool is_less_busy =
      contact != contacts_.end() &&
      contact->second.busy_percent + kBusyMarginPercent < origin.relay_busy_percent;
  return is_less_busy && target.id != context_.membership.self().peer.id ? &target : nullptr;
}

void RelaySelector::RecordBatch(NodeId relay, std::uint32_t busy_percent, std::size_t size_bytes) {
  last_batch_times_[relay] = context_.runtime.Now();
  if (2 * size_bytes > GetMaxBatchBytes()) last_large_batch_times_[relay] = context_.runtime.Now();
  contacts_[relay] = {context_.runtime.Now(), busy_percent};
}

bool RelaySelector::HasRelays(GroupId group) const {
  const auto found = groups_.find(group);
  return found != groups_.end() && !found->second.relays.empty() &&
         context_.runtime.Now() < found->second.release_time;
}

Duration RelaySelector::GetBatchInterval(GroupId group) const {
  const int factor = has_limited_relays_ ? 2 : 1;
  const Duration interval = std::min<Duration>(
      static_cast<int>(last_batch_times_.size()) * factor * kBatchIntervalPerRelay,
      kMaxBatchInterval);
  if (HasRelays(group)) return interval;
  return std::max(interval, std::chrono::round<Duration>(ComputeSavingFactor(tls_busy_percent_) *
                                                         kMaxSavingBatchInterval));
}

std::size_t RelaySelector::GetMaxBatchBytes() const {
  // A node with spare CPU time has no queue to bound, and must not hide its demand from placement.
  const double factor = std::max(1.0, 10 * (1 - context_.runtime.GetLoad().busy_fraction));
  // Only a sender that uses its share counts. In a cold start every node relays a few requests, and
  // equal shares would limit a hot group's relays to a fraction of its rate.
  const std::size_t share_count = std::max({std::size_t{1}, last_large_batch_times_.size(),
                                            std::min(last_batch_times_.size(), kMinRelayLimit)});
  return static_cast<std::size_t>(factor * kBatchBytesOfAllRelays) / share_count;
}

bool RelaySelector::NeedsRelays(GroupId group, const GroupTraffic& traffic, Duration window) const {
  const bool is_relayed = !traffic.relays.empty() || traffic.IsMostlyRelayed();
  // Relaying lowers the latency that the leader sees, which therefore needs a margin. The
  // gossiped mean lags by seconds, so after a general rise every group exceeds it.
  return static_cast<double>(traffic.request_count) >= min_rate_ * Seconds(window).count() &&
         traffic.total_latency / Seconds(window) >= kMinPendingRequests / (is_relayed ? 3 : 1) &&
         (is_relayed || !HasTypicalWriteRate(context_.buckets, group));
}

// A relayed write costs its leader no more than a direct one, so only the relays would gain from
// the handshakes. If all nodes are busy, the relaying is a cause of that, and must end.
bool RelaySelector::ShouldDeferConnections() const {
  const std::uint32_t busy_percent = context_.runtime.GetLoad().GetBusyPercent();
  if (!context_.runtime.network().UsesTls() || busy_percent <= kMaxConnectingBusyPercent)
    return false;
  return busy_percent > ComputeBusyThresholdPercent(context_.membership);
}

bool RelaySelector::DrawDeferral() const {
  const double probability = kMaxDeferralProbability * ComputeSavingFactor(tls_busy_percent_);
  return probability > 0 &&
         static_cast<double>(context_.runtime.random()() % 100) < 100 * probability;
}

void RelaySelector::FinishWindow(TimePoint now) {
  tls_busy_percent_ =
      context_.runtime.network().UsesTls() ? context_.runtime.GetLoad().GetBusyPercent() : 0;
  defers_connections_ = ShouldDeferConnections();
  const Duration elapsed = now - std::exchange(window_start_, now);
  const auto is_old = [now](const auto& entry) { return now - entry.second > 4 * kWindow; };
  std::erase_if(last_batch_times_, is_old);
  std::erase_if(last_large_batch_times_, is_old);
  std::erase_if(contacts_,
                [now](const auto& entry) { return now - entry.second.time > kWindow * 3 / 2; });
  std::erase_if(groups_, [](const auto& entry) { return entry.second.request_count == 0; });
  min_rate_ = kMinRequestsPerSecond;
  // Most nodes skip the pass over all others.
  if (absl::c_any_of(groups_, [&](const auto& entry) {
        return NeedsRelays(entry.first, entry.second, elapsed);
      })) {
    min_rate_ =
        std::max(min_rate_, kMinRatioToMeanNode * ComputeMeanLedWriteRate(context_.membership));
  }
  bool has_limited_relays = false;
  bool has_all_relays = false;
  for (auto& [group, traffic] : groups_) {
    const bool had_relays = !traffic.relays.empty();
    const bool needs_relays = NeedsRelays(group, traffic, elapsed);
    if (needs_relays) traffic.release_time = now + kReleaseDelay;
    traffic.requests_per_second =
        static_cast<double>(traffic.request_count) / Seconds(elapsed).count();
    traffic.relays.clear();
    if (needs_relays || (had_relays && now < traffic.release_time))
      (UpdateRelays(group, traffic, now) ? has_limited_relays : has_all_relays) = true;
    for (const Peer& relay : traffic.relays) PingIfUnconfirmed(relay);
    if (had_relays == traffic.relays.empty()) {
      spdlog::info("group {:016x} has {:.0f} write requests/s and uses {} relays", ToInteger(group),
                   traffic.requests_per_second, traffic.relays.size());
    }
    traffic.pending_count = std::exchange(traffic.total_latency, {}) / Seconds(elapsed);
    traffic.request_count = traffic.relayed_count = 0;
    traffic.window_count = std::min<int>(traffic.window_count + 1, kReleaseDelay / kWindow);
  }
  has_limited_relays_ = has_limited_relays && !has_all_relays;
}

bool RelaySelector::UpdateRelays(GroupId group, GroupTraffic& traffic, TimePoint now) const {
  UpdateRelayLimit(traffic, now);
  traffic.relays = ListRelays(group);
  if (traffic.relays.size() < 2 * traffic.relay_limit) return false;
  traffic.relays.resize(traffic.relay_limit);
  return true;
}

// A leader that direct requests have saturated underestimates the rate. One that has received
// relayed requests does not, and each surplus relay would cost its clients another connection.
void RelaySelector::UpdateRelayLimit(GroupTraffic& traffic, TimePoint now) {
  const auto needed_count =
      static_cast<std::size_t>(traffic.requests_per_second / kRequestsPerSecondPerRelay);
  const bool is_new = now >= traffic.shrink_time + kReleaseDelay;
  const std::size_t limit =
      is_new && !traffic.IsMostlyRelayed()
          ? kMaxRelayLimit
          : std::clamp(std::bit_ceil(needed_count), kMinRelayLimit, kMaxRelayLimit);
  if (limit < traffic.relay_limit && now < traffic.shrink_time) return;
  if (limit > traffic.relay_limit && !is_new) {
    traffic.first_new_index = traffic.relay_limit;
    traffic.rebalance_end_time = now + kReleaseDelay;
  }
  traffic.relay_limit = limit;
  traffic.shrink_time = now + kReleaseDelay;
}

// In a small cluster the members relay too, and the leader takes an equal share of the clients.
std::vector<Peer> RelaySelector::ListRelays(GroupId group) const {
  std::vector<Peer> relays;
  for (const Peer* delegate : list_delegates_(group)) relays.push_back(*delegate);
  if (relays.size() >= placement::kReplicasPerGroup) return relays;
  relays.clear();
  for (const auto& [id, node] : context_.membership.nodes()) {
    if (placement::IsEligible(node)) relays.push_back(node.peer);
  }
  return relays;
}

// The failure that causes an election often takes other nodes too, which gossip still reports as
// up.
void RelaySelector::PingIfUnconfirmed(const Peer& relay) {
  const auto batch = last_batch_times_.find(relay.id);
  if (batch != last_batch_times_.end() && batch->second > window_start_ - kWindow) return;
  context_.transport.Call(
      relay, MessageType::kPing, wire::RequestHeader(), {}, 2 * kWindow,
      guard_.Wrap([this, node = relay.id,
                   busy_percent = context_.membership.nodes().at(relay.id).load.busy_percent](
                      const Result<Incoming>& reply) {
        if (!reply) return context_.runtime.HitProbe("relay.ping_failed");
        contacts_[node] = {context_.runtime.Now(), busy_percent};
      }));
}

}  // namespace rpstore
