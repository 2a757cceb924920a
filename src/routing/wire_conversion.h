#pragma once

#include "protocol/client.pb.h"
#include "routing/descriptor.h"

namespace rpstore {

void ToWire(const KeyRange& range, wire::Range& message);
void ToWire(const Peer& peer, wire::Member& message);
void ToWire(const BucketDescriptor& descriptor, wire::Bucket& message);
void ToWire(const GroupRoute& route, wire::Route& message);

KeyRange FromWire(const wire::Range& message);
Peer FromWire(const wire::Member& message);
BucketDescriptor FromWire(const wire::Bucket& message);
GroupRoute FromWire(const wire::Route& message);

}  // namespace rpstore
