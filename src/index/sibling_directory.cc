#include "index/sibling_directory.h"

#include <absl/algorithm/container.h>

#include <optional>
#include <set>

#include "index/index.pb.h"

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
  if (event.is_leader) SendSiblings(range);
}

void SiblingDirectory::RecordSiblings(std::span<const BucketDescriptor> siblings) {
  for (const BucketDescriptor& sibling : siblings) entries_.Insert(sibling);
}

std::vector<BucketDescriptor> SiblingDirectory::ListSiblings(const KeyRange& range) const {
  // A client needs the tail of the range, where it writes next.
  return entries_.List(range, kSlotCount, /*reverse=*/true);
}

void SiblingDirectory::SendSiblings(const KeyRange& range) {
  const std::vector<BucketDescriptor> siblings = ListSiblings(range);
  std::set<NodeId> leaders;
  for (const BucketDescriptor& sibling : siblings) {
    if (const std::optional<GroupRoute> route = context_.adjustments.FindRoute(sibling.group)) {
      leaders.insert(route->leader);
    }
  }
  leaders.erase(context_.membership.self().peer.id);
  wire::DescriptorPublication message;
  context_.adjustments.Append(siblings, *message.mutable_siblings());
  for (const NodeId leader : leaders) {
    context_.SendToNode(leader, MessageType::kPublishDescriptors, message);
  }
}

}  // namespace rpstore
