#pragma once

#include "format/block.h"
#include "protocol/client.pb.h"
#include "routing/descriptor.h"

namespace rpstore {

void ToWire(const KeyRange& range, wire::Range& message);
void ToWire(const KeyRegion& region, wire::Range& message);
void ToWire(const Peer& peer, wire::Member& message);
void ToWire(const BucketDescriptor& descriptor, wire::Bucket& message);
void ToWire(const GroupRoute& route, wire::Route& message);
// The caller appends the blocks to the attachment.
void ToWire(const BlockRun& run, wire::Run& message);

// Ignores the slots of `message`.
KeyRange FromWire(const wire::Range& message);
KeyRegion ParseRegion(const wire::Range& message);
Peer FromWire(const wire::Member& message);
BucketDescriptor FromWire(const wire::Bucket& message);
GroupRoute FromWire(const wire::Route& message);
// Takes the blocks from `attachment` at `offset`, and advances `offset` by their stated sizes.
// Blocks that exceed the attachment are truncated.
BlockRun FromWire(const wire::Run& message, const Slice& attachment, std::size_t& offset);

}  // namespace rpstore
