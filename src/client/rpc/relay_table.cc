#include "client/rpc/relay_table.h"

#include <absl/algorithm/container.h>

#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxGroups = 256;
// If thousands of clients start on a hot group at once, its leader could not even accept their
// connections. These writes probably include the busiest groups. More would double the packets of
// all the others.
constexpr int kRelayedFirstWrites = 32;
constexpr std::size_t kMinGroupsOfLargeCluster = 64;
// A client with fewer leaders would use each neighbor relay for too few writes to repay its
// handshake.
constexpr std::size_t kMinLeadersForNeighborRelays = 24;
constexpr Duration kMaxIdleTime = std::chrono::seconds(10);
constexpr Duration kBusyRelayAvoidanceTime = std::chrono::seconds(10);
constexpr std::size_t kMaxSubstituteClasses = 4;

}  // namespace

const Peer* RelayTable::FindRelay(GroupId group) const {
  const Entry* entry = FindEntry(group);
  if (entry == nullptr || context_.runtime.Now() < entry->suspended_until) return nullptr;
  const std::optional<Peer>& relay = entry->assigned_relay ? entry->assigned_relay : common_relay_;
  return relay ? &*relay : nullptr;
}

const RelayTable::Entry* RelayTable::FindEntry(GroupId group) const {
  const auto entry = entries_.find(group);
  const bool is_valid =
      entry != entries_.end() && context_.runtime.Now() < entry->second.expiry_time;
  return is_valid ? &entry->second : nullptr;
}

RelayTable::Entry& RelayTable::RenewEntry(GroupId group) {
  if (entries_.size() >= kMaxGroups && !entries_.contains(group)) {
    entries_.erase(absl::c_min_element(entries_, [](const auto& left, const auto& right) {
      return left.second.expiry_time < right.second.expiry_time;
    }));
  }
  const TimePoint now = context_.runtime.Now();
  Entry& entry = entries_[group];
  if (now >= entry.expiry_time) entry.assigned_relay.reset();
  entry.expiry_time = now + kMaxIdleTime;
  return entry;
}

void RelayTable::AssignRelay(GroupId group, const Peer& relay) {
  if (!common_relay_) common_relay_ = relay;
  RenewEntry(group).assigned_relay = relay;
}

void RelayTable::ApplyReply(GroupId group, GroupId owner, const Peer* used_relay,
                            const wire::WriteReply& reply) {
  if (used_relay != nullptr && reply.is_relay_cut_off())
    return HandleCutOffRelay(group, *used_relay);
  if (used_relay != nullptr && reply.header().busy_percent() > 0) AvoidBusyRelay(*used_relay);
  if (!reply.relays().empty()) {
    const Peer relay = FromWire(reply.relays(0));
    // The used relay serves until the new one is connected. A later reply names that one again.
    // Without TLS, that only matters if the leader assigns a relay, which may have just failed.
    const bool needs_connection = reply.keeps_relay()
                                      ? context_.transport->NeedsTlsHandshake(relay)
                                      : !context_.transport->GetHandshakeTime(relay);
    if (used_relay != nullptr && owner == group && FindEntry(group) != nullptr &&
        reply.codes(0) == ToInteger(StatusCode::kOk) && needs_connection) {
      context_.runtime.HitProbe("client.relay_change_postponed");
      RenewEntry(group);
      return ConnectToRelay(relay);
    }
    if (!reply.keeps_relay()) return AssignRelay(owner, relay);
    if (used_relay == nullptr) {
      if (!common_relay_) common_relay_ = relay;
      RenewEntry(owner);
      return;
    }
    ReplaceRelay(*used_relay, relay);
  }
  if (!reply.keeps_relay() && reply.codes(0) == ToInteger(StatusCode::kOk)) {
    entries_.erase(owner);
    const Peer* leader = used_relay == nullptr ? nullptr : context_.view.FindLeader(owner);
    if (leader != nullptr && context_.transport->NeedsTlsHandshake(*leader))
      connectable_leaders_.insert(leader->id);
  } else if (FindEntry(group) != nullptr) {
    Entry& entry = RenewEntry(group);
    entry.was_cut_off &= reply.codes(0) != ToInteger(StatusCode::kOk);
    if (FindEntry(owner) != nullptr) return;
    Entry copy = entry;
    RenewEntry(owner) = std::move(copy);
  }
}

void RelayTable::HandleCutOffRelay(GroupId group, const Peer& relay) {
  const Peer* current = FindRelay(group);
  if (current == nullptr || *current != relay) return;
  ReplaceFailedRelay(group, relay);
  Entry& entry = RenewEntry(group);
  const Peer* leader = context_.view.FindLeader(group);
  if (std::exchange(entry.was_cut_off, true) ||
      (leader != nullptr && context_.health.NeedsProbe(*leader))) {
    context_.runtime.HitProbe("client.relaying_suspended");
    entry.suspended_until = context_.runtime.Now() + context_.timeout;
  }
}

// Otherwise every client would connect to each sibling's leader, only to be given a relay.
void RelayTable::InheritSiblingRelay(GroupId owner, const std::string& key) {
  if (entries_.empty() || FindEntry(owner) != nullptr) return;
  const KeyRange range = KeyRange::ForKey(key);
  context_.view.UnpackEntries(range, /*reverse=*/false);
  for (const BucketDescriptor& sibling : context_.view.image().List(range, kSlotCount)) {
    const Entry* entry = FindEntry(sibling.group);
    if (entry == nullptr) continue;
    Entry copy = *entry;
    RenewEntry(owner) = std::move(copy);
    return;
  }
}

void RelayTable::RelayFirstContact(GroupId group, const Peer& leader, Duration timeout) {
  const bool is_large_cluster = context_.view.routes().size() >= kMinGroupsOfLargeCluster;
  const bool is_first_write = is_large_cluster && first_write_count_ < kRelayedFirstWrites;
  if (is_first_write) ++first_write_count_;
  // Without TLS, a connection costs the servers less than one relayed write.
  if (!is_first_write && !context_.transport->NeedsTlsHandshake(leader)) return;
  if (FindEntry(group) != nullptr) return PreferNeighborRelay(group, leader);
  if (!is_first_write && TryAdmitConnection(leader, timeout)) return;
  if (is_large_cluster) {
    if (!common_relay_) common_relay_ = context_.view.ChooseContact(GroupId{}, {});
    RenewEntry(group);
    if (relayed_leaders_.size() < kMinLeadersForNeighborRelays) relayed_leaders_.insert(leader.id);
    PreferNeighborRelay(group, leader);
  } else {
    // This may be a seed of a large cluster, which must not become the common relay.
    const Peer& contact = context_.view.ChooseContact(GroupId{}, {});
    if (context_.transport->NeedsTlsHandshake(contact)) return;
    RenewEntry(group).assigned_relay = contact;
  }
  context_.runtime.HitProbe(is_first_write ? "client.first_contact_relayed"
                                           : "client.connection_postponed");
}

void RelayTable::PreferNeighborRelay(GroupId group, const Peer& leader) {
  Entry& entry = entries_.at(group);
  if (entry.assigned_relay || relayed_leaders_.size() < kMinLeadersForNeighborRelays ||
      !context_.transport->NeedsTlsHandshake(leader)) {
    return;
  }
  const Peer* neighbor = context_.view.neighbor_relays().FindRelay(leader.id);
  if (!IsUsable(neighbor)) neighbor = FindSubstituteRelay(leader.id);
  if (neighbor == nullptr) return;
  context_.runtime.HitProbe("client.neighbor_relay_chosen");
  entry.assigned_relay = *neighbor;
}

bool RelayTable::IsUsable(const Peer* relay) const {
  if (relay == nullptr) return false;
  const auto busy = busy_relays_.find(relay->id);
  return (busy == busy_relays_.end() || context_.runtime.Now() >= busy->second) &&
         !context_.health.NeedsProbe(*relay) &&
         context_.health.GetSuspicion(*relay) < Suspicion::kSilent;
}

const Peer* RelayTable::FindSubstituteRelay(NodeId node) const {
  for (std::size_t offset = 1; offset <= kMaxSubstituteClasses; ++offset) {
    const Peer* relay = context_.view.neighbor_relays().FindRelay(node, offset);
    if (IsUsable(relay) && context_.transport->GetHandshakeTime(*relay)) return relay;
  }
  return nullptr;
}

void RelayTable::AvoidBusyRelay(const Peer& relay) {
  const TimePoint now = context_.runtime.Now();
  absl::erase_if(busy_relays_, [now](const auto& entry) { return now >= entry.second; });
  busy_relays_[relay.id] = now + kBusyRelayAvoidanceTime;
  if (const Peer* substitute = FindSubstituteRelay(relay.id)) {
    context_.runtime.HitProbe("client.busy_relay_replaced");
    ReplaceRelay(relay, *substitute);
  }
}

// Thousands of handshakes would saturate the leader of a group that has just become hot, only for
// it to assign relays. Other connections cost as much as two or three relayed writes, so the next
// write opens one. A busy node answers a handshake late, which limits their rate.
bool RelayTable::TryAdmitConnection(const Peer& leader, Duration timeout) {
  const TimePoint now = context_.runtime.Now();
  if (now < connection_deadline_ && context_.transport->NeedsTlsHandshake(connecting_leader_))
    return leader == connecting_leader_;
  if (context_.runtime.network().HasHandshakeBacklog() ||
      connectable_leaders_.erase(leader.id) == 0) {
    return false;
  }
  connecting_leader_ = leader;
  connection_deadline_ = now + timeout;
  return true;
}

void RelayTable::ConnectToRelay(const Peer& relay) {
  constexpr Duration kPingTimeout = std::chrono::seconds(1);  // The handshake outlasts it.
  if (std::exchange(is_connecting_to_relay_, true)) return;
  context_.transport->Call(
      relay, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
      guard_.Wrap([this](const Result<Incoming>&) { is_connecting_to_relay_ = false; }));
}

void RelayTable::ReplaceRelay(const Peer& relay, const Peer& successor) {
  if (common_relay_ == relay) common_relay_ = successor;
  for (auto& [group, entry] : entries_) {
    if (entry.assigned_relay == relay) entry.assigned_relay = successor;
  }
}

void RelayTable::ReplaceFailedRelay(GroupId group, const Peer& peer) {
  const Peer* relay = FindRelay(group);
  if (relay == nullptr) return;
  const bool is_current = *relay == peer;
  RenewEntry(group);
  if (!is_current) return;
  ReplaceRelay(peer,
               context_.view.ChooseContact(group, {.failure_count = 1, .failed_peers = {peer}}));
}

}  // namespace rpstore::client
