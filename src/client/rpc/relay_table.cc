#include "client/rpc/relay_table.h"

#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxGroups = 256;

}  // namespace

const Peer* RelayTable::FindRelay(GroupId group) const {
  const auto entry = relays_.find(group);
  return entry == relays_.end() ? nullptr : &entry->second.front();
}

std::span<const Peer> RelayTable::ListRelays(GroupId group) const {
  const auto entry = relays_.find(group);
  return entry == relays_.end() ? std::span<const Peer>() : entry->second;
}

void RelayTable::ApplyReply(GroupId group, GroupId owner, const wire::WriteReply& reply) {
  std::vector<Peer> relays;
  for (const wire::Member& relay : reply.relays()) relays.push_back(FromWire(relay));
  const bool is_stored = reply.codes(0) == ToInteger(StatusCode::kOk);
  if (relays.empty() && (reply.keeps_relay() || !is_stored)) {
    if (owner == group || !relays_.contains(group)) return;
    relays = relays_.at(group);
  }
  ReplaceRelays(owner, std::move(relays));
}

void RelayTable::ReplaceRelays(GroupId group, std::vector<Peer> relays) {
  relays_.erase(group);
  if (relays.empty()) return;
  if (relays_.size() >= kMaxGroups) relays_.erase(relays_.begin());
  relays_.emplace(group, std::move(relays));
}

void RelayTable::ReplaceFailedRelay(GroupId group, const Peer& peer) {
  const auto entry = relays_.find(group);
  if (entry == relays_.end()) return;
  std::erase(entry->second, peer);
  if (entry->second.empty()) entry->second = {view_.ChooseContact(group, {.failed_peers = {peer}})};
}

}  // namespace rpstore::client
