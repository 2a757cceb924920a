#include "routing/wire_conversion.h"

namespace rpstore {

void ToWire(const KeyRange& range, wire::Range& message) {
  message.set_low(range.low);
  message.set_high(range.high);
}

void ToWire(const KeyRegion& region, wire::Range& message) {
  ToWire(region.range, message);
  message.set_excluded_slots((~region.slots).bits());
}

void ToWire(const Peer& peer, wire::Member& message) {
  message.set_node(ToInteger(peer.id));
  message.set_address(peer.address);
}

void ToWire(const BucketDescriptor& descriptor, wire::Bucket& message) {
  ToWire(descriptor.range, *message.mutable_range());
  message.mutable_range()->set_excluded_slots((~descriptor.slots).bits());
  message.set_epoch(ToInteger(descriptor.epoch));
  message.set_group(ToInteger(descriptor.group));
}

void ToWire(const GroupRoute& route, wire::Route& message) {
  message.set_group(ToInteger(route.group));
  message.set_version(route.version);
  message.clear_members();
  for (const Peer& member : route.members) ToWire(member, *message.add_members());
  message.set_leader(ToInteger(route.leader));
  message.set_term(ToInteger(route.term));
  message.clear_fenced();
  for (const NodeId node : route.fenced) message.add_fenced(ToInteger(node));
}

KeyRange FromWire(const wire::Range& message) { return {message.low(), message.high()}; }

KeyRegion ParseRegion(const wire::Range& message) {
  return {FromWire(message), ~SlotMask(message.excluded_slots())};
}

Peer FromWire(const wire::Member& message) { return {NodeId{message.node()}, message.address()}; }

BucketDescriptor FromWire(const wire::Bucket& message) {
  return {FromWire(message.range()), Epoch{message.epoch()}, GroupId{message.group()},
          ~SlotMask(message.range().excluded_slots())};
}

GroupRoute FromWire(const wire::Route& message) {
  GroupRoute route{.group = GroupId{message.group()},
                   .version = message.version(),
                   .leader = NodeId{message.leader()},
                   .term = Term{message.term()}};
  route.members.reserve(message.members_size());
  for (const wire::Member& member : message.members()) route.members.push_back(FromWire(member));
  for (const std::uint64_t node : message.fenced()) route.fenced.push_back(NodeId{node});
  return route;
}

void ToWire(const BlockRun& run, wire::Run& message) {
  ToWire(run.clip, *message.mutable_clip());
  for (const Slice& block : run.blocks) message.add_block_sizes(block.size());
}

BlockRun FromWire(const wire::Run& message, const Slice& attachment, std::size_t& offset) {
  BlockRun run{.clip = FromWire(message.clip())};
  for (const std::uint32_t block_size : message.block_sizes()) {
    run.blocks.push_back(attachment.GetSubslice(std::min(offset, attachment.size()), block_size));
    offset += block_size;
  }
  return run;
}

}  // namespace rpstore
