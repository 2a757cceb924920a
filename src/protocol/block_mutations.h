#pragma once

#include <algorithm>

#include "protocol/client.pb.h"

namespace rpstore {

inline bool IsBlockKind(wire::Mutation::Kind kind) {
  return kind == wire::Mutation::INSERT_BLOCKS || kind == wire::Mutation::PUT_BLOCKS;
}

inline bool HasBlocks(const wire::Mutation& mutation) { return IsBlockKind(mutation.kind()); }

inline bool HasBlocks(const wire::WriteRequest& request) {
  return std::any_of(request.mutations().begin(), request.mutations().end(),
                     [](const wire::Mutation& mutation) { return HasBlocks(mutation); });
}

}  // namespace rpstore
