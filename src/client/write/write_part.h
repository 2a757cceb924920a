#pragma once

#include <memory>
#include <vector>

#include "client/write/write_batch.h"

namespace rpstore::client {

// No request has a larger payload, unless one mutation does.
inline constexpr std::size_t kMaxPayloadBytes = std::size_t{512} << 10;
// Nor more mutations, which take its leader about a millisecond to admit.
inline constexpr std::size_t kMaxRequestMutations = 4096;

// Unfinished mutations of one batch, with distinct keys and one history. Parts are split but never
// joined, which keeps `history` exact. Whoever holds a part enforces the batch's deadline for it.
struct WritePart {
  const std::string& GetFirstKey() const { return batch->mutations[indexes.front()].key; }
  OwnerHint FindFirstOwner(const ClusterView& view) const;
  std::size_t CountWireBytes() const;

  // Removes and returns the first mutations that fit `max_bytes`, but at least one.
  WritePart TakePrefix(std::size_t max_bytes);
  // Returns parts of about one request or less with one owner each, and one part of any size
  // with the keys that the view lacks.
  std::vector<WritePart> SplitByOwner(const ClusterView& view) const;

  std::shared_ptr<WriteBatch> batch;
  MutationIndexes indexes;
  WriteHistory history;
};

}  // namespace rpstore::client
