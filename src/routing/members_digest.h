#pragma once

#include "base/checksum.h"
#include "routing/descriptor.h"

namespace rpstore {

// Returns a hash of the ids and addresses of the members of `route`, in any order.
inline std::uint64_t ComputeMembersDigest(const GroupRoute& route) {
  std::uint64_t digest = 0;
  for (const Peer& member : route.members) {
    digest += ComputeChecksum(member.address, ToInteger(member.id));
  }
  return digest;
}

}  // namespace rpstore
