#include "client/rpc/relay_table.h"

#include <absl/algorithm/container.h>

#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxGroups = 256;
// These probably include the busiest groups. More would double the packets of all the others.
constexpr int kRelayedFirstWrites = 32;
constexpr std::size_t kMinGroupsOfLargeCluster = 64;
constexpr Duration kMaxIdleTime = std::chrono::seconds(10);

}  // namespace

const Peer* RelayTable::FindRelay(GroupId group) const {
  const std::span<const Peer> relays = ListRelays(group);
  return relays.empty() ? nullptr : relays.data();
}

std::span<const Peer> RelayTable::ListRelays(GroupId group) const {
  const std::shared_ptr<Entry> entry = FindEntry(group);
  return entry == nullptr ? std::span<const Peer>() : entry->relays;
}

std::shared_ptr<RelayTable::Entry> RelayTable::FindEntry(GroupId group) const {
  const auto entry = entries_.find(group);
  const bool is_valid = entry != entries_.end() && runtime_.Now() < entry->second->expiry_time;
  return is_valid ? entry->second : nullptr;
}

void RelayTable::ApplyReply(GroupId group, GroupId owner, const wire::WriteReply& reply) {
  const std::shared_ptr<Entry> used = FindEntry(group);
  if (!reply.relays().empty()) {
    std::vector<Peer> relays;
    for (const wire::Member& relay : reply.relays()) relays.push_back(FromWire(relay));
    if (!reply.keeps_relay()) entries_.erase(owner);
    ReplaceRelays(owner, std::move(relays));
    if (used != nullptr && !reply.keeps_relay()) entries_.at(owner)->is_settled = true;
  } else if (!reply.keeps_relay() && reply.codes(0) == ToInteger(StatusCode::kOk)) {
    entries_.erase(owner);
  } else if (used != nullptr) {
    used->expiry_time = runtime_.Now() + kMaxIdleTime;
    if (FindEntry(owner) == nullptr) SetEntry(owner, used);
  }
}

// Otherwise every client would connect to each sibling's leader, only to be given a relay.
void RelayTable::InheritSiblingRelay(GroupId owner, const std::string& key) {
  const std::shared_ptr<Entry> own = FindEntry(owner);
  if (entries_.empty() || (own != nullptr && own->is_settled)) return;
  const KeyRange range = KeyRange::ForKey(key);
  view_.UnpackEntries(range, /*reverse=*/false);
  for (const BucketDescriptor& sibling : view_.image().List(range, kSlotCount)) {
    std::shared_ptr<Entry> entry = FindEntry(sibling.group);
    if (entry == nullptr || sibling.group == owner) continue;
    entry->is_settled = true;
    return SetEntry(owner, std::move(entry));
  }
}

void RelayTable::RelayFirstContact(GroupId group) {
  if (first_write_count_ == kRelayedFirstWrites || view_.routes().size() < kMinGroupsOfLargeCluster)
    return;
  ++first_write_count_;
  if (FindEntry(group) != nullptr) return;
  if (!first_contact_relay_) first_contact_relay_ = view_.ChooseContact(group, {});
  runtime_.HitProbe("client.first_contact_relayed");
  SetRelay(group, *first_contact_relay_);
}

void RelayTable::SetEntry(GroupId group, std::shared_ptr<Entry> entry) {
  if (entries_.size() >= kMaxGroups) {
    entries_.erase(absl::c_min_element(entries_, [](const auto& left, const auto& right) {
      return left.second->expiry_time < right.second->expiry_time;
    }));
  }
  entries_[group] = std::move(entry);
}

void RelayTable::ReplaceRelays(GroupId group, std::vector<Peer> relays) {
  std::shared_ptr<Entry> entry = FindEntry(group);
  if (entry == nullptr) SetEntry(group, entry = std::make_shared<Entry>());
  entry->relays = std::move(relays);
  entry->expiry_time = runtime_.Now() + kMaxIdleTime;
}

void RelayTable::ReplaceFailedRelay(GroupId group, const Peer& peer) {
  const std::shared_ptr<Entry> entry = FindEntry(group);
  if (entry == nullptr) return;
  if (first_contact_relay_ == peer) first_contact_relay_.reset();
  entry->expiry_time = runtime_.Now() + kMaxIdleTime;
  std::erase(entry->relays, peer);
  if (entry->relays.empty()) entry->relays = {view_.ChooseContact(group, {.failed_peers = {peer}})};
}

}  // namespace rpstore::client
