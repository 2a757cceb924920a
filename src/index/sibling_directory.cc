#include "index/sibling_directory.h"

#include <absl/algorithm/container.h>

#include <optional>

namespace rpstore {

void SiblingDirectory::RecordEvent(const BucketEvent& event) {
  const auto is_spread = [](const BucketDescriptor& bucket) { return !bucket.slots.IsAll(); };
  if (event.kind != BucketEvent::Kind::kHandedOff || absl::c_none_of(event.buckets, is_spread)) {
    return;
  }
  const KeyRange range = GetEnclosingRange(event.buckets);
  RecordSiblings(event.buckets);
  if (const BucketGroup* source = context_.buckets.FindGroup(event.group)) {
    RecordSiblings(source->ListBuckets(range, kMaxEntries, /*reverse=*/false));
  }
  if (!event.is_leader) return;
  const std::vector<BucketDescriptor> siblings = ListSiblings(range);
  SendToLeaders(siblings);
  RelayToFollowers(siblings);
}

void SiblingDirectory::HandlePublication(const wire::DescriptorPublication& message) {
  const std::vector<BucketDescriptor> siblings = context_.ReceiveDescriptors(message.siblings());
  RecordSiblings(siblings);
  if (!message.relayed()) RelayToFollowers(siblings);
}

void SiblingDirectory::RecordSiblings(std::span<const BucketDescriptor> siblings) {
  for (const BucketDescriptor& sibling : siblings) entries_.Insert(sibling);
}

std::vector<BucketDescriptor> SiblingDirectory::ListSiblings(const KeyRange& range) const {
  // A client needs the tail of the range, where it writes next.
  return entries_.List(range, kSlotCount, /*reverse=*/true);
}

void SiblingDirectory::SendToLeaders(std::span<const BucketDescriptor> siblings) {
  std::set<NodeId> leaders;
  for (const BucketDescriptor& sibling : siblings) {
    if (const std::optional<GroupRoute> route = context_.adjustments.FindRoute(sibling.group)) {
      leaders.insert(route->leader);
    }
  }
  SendSiblings(siblings, leaders, /*relayed=*/false);
}

void SiblingDirectory::RelayToFollowers(std::span<const BucketDescriptor> siblings) {
  std::set<NodeId> members;
  for (const BucketDescriptor& sibling : siblings) {
    BucketGroup* group = context_.buckets.FindGroup(sibling.group);
    if (group == nullptr || !group->replica().IsLeader()) continue;
    const GroupRoute route = group->replica().GetRoute();
    for (const Peer& member : route.members) members.insert(member.id);
  }
  SendSiblings(siblings, members, /*relayed=*/true);
}

void SiblingDirectory::SendSiblings(std::span<const BucketDescriptor> siblings,
                                    const std::set<NodeId>& recipients, bool relayed) {
  wire::DescriptorPublication message;
  message.set_relayed(relayed);
  context_.adjustments.Append(siblings, *message.mutable_siblings());
  for (const NodeId node : recipients) {
    if (node == context_.membership.self().peer.id) continue;
    context_.SendToNode(node, MessageType::kPublishDescriptors, message);
  }
}

}  // namespace rpstore
