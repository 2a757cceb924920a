#pragma once

#include "base/ids.h"
#include "raft/raft.pb.h"

namespace rpstore::replication {

inline void EncodePosition(LogPosition position, wire::RaftPosition& encoded) {
  encoded.set_term(ToInteger(position.term));
  encoded.set_index(ToInteger(position.index));
}

inline LogPosition DecodePosition(const wire::RaftPosition& encoded) {
  return {Term{encoded.term()}, LogIndex{encoded.index()}};
}

}  // namespace rpstore::replication
