#include "routing/descriptor.h"

#include <algorithm>

namespace rpstore {
namespace {

// If the lists do not fit together, the nodes that only `older` names are dropped first.
std::vector<NodeId> MergeFencedNodes(std::vector<NodeId> older, const std::vector<NodeId>& newer) {
  for (const NodeId node : newer) std::erase(older, node);
  older.insert(older.end(), newer.begin(), newer.end());
  older.erase(older.begin(), older.end() - std::min(std::ssize(older), kMaxFencedNodesPerRoute));
  return older;
}

}  // namespace

KeyRange GetEnclosingRange(std::span<const BucketDescriptor> buckets) {
  std::string_view low = buckets.front().range.low;
  std::string_view high = buckets.front().range.high;
  for (const BucketDescriptor& bucket : buckets) {
    low = std::min<std::string_view>(low, bucket.range.low);
    high = std::max<std::string_view>(high, bucket.range.high);
  }
  return {std::string(low), std::string(high)};
}

bool MergeGroupRoute(GroupRoute& route, const GroupRoute& update) {
  route.group = update.group;
  const bool has_newer_members =
      !update.members.empty() && (update.version > route.version || route.members.empty());
  if (has_newer_members) {
    route.version = update.version;
    route.members = update.members;
  }
  bool has_new_address = false;
  for (const Peer& member : update.members) has_new_address |= UpdateMemberAddress(route, member);
  route.fenced = update.version < route.version ? MergeFencedNodes(update.fenced, route.fenced)
                                                : MergeFencedNodes(route.fenced, update.fenced);
  // A term has at most one leader, but a route may have been made before it was elected.
  const bool has_newer_leader =
      update.term > route.term ||
      (update.term == route.term && route.leader == NodeId{} && update.leader != NodeId{});
  if (has_newer_leader) {
    route.term = update.term;
    route.leader = update.leader;
  }
  return has_newer_members || has_newer_leader || has_new_address;
}

bool UpdateMemberAddress(GroupRoute& route, const Peer& peer) {
  for (Peer& member : route.members) {
    if (member.id != peer.id || member.address == peer.address) continue;
    member.address = peer.address;
    return true;
  }
  return false;
}

}  // namespace rpstore
