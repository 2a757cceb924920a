#include "client/write/write_part.h"

#include <absl/container/flat_hash_map.h>

namespace rpstore::client {

OwnerHint WritePart::FindFirstOwner(const ClusterView& view) const {
  return batch->erasure != nullptr ? batch->erasure->owner : view.FindOwner(GetFirstKey());
}

std::size_t WritePart::CountWireBytes() const {
  std::size_t total_bytes = 0;
  for (const std::uint32_t index : indexes) total_bytes += batch->GetWireBytes(index);
  return total_bytes;
}

WritePart WritePart::TakePrefix(std::size_t max_bytes) {
  std::size_t size_bytes = batch->GetWireBytes(indexes.front());
  auto* const end = std::find_if(indexes.begin() + 1, indexes.end(), [&](std::uint32_t index) {
    return (size_bytes += batch->GetWireBytes(index)) > max_bytes;
  });
  WritePart prefix{batch, {indexes.begin(), end}, history};
  indexes.erase(indexes.begin(), end);
  return prefix;
}

std::vector<WritePart> WritePart::SplitByOwner(const ClusterView& view) const {
  struct OpenPart {
    std::size_t position = 0;
    std::size_t size_bytes = 0;
  };
  std::vector<WritePart> parts;
  absl::flat_hash_map<GroupId, OpenPart> open_parts;
  for (const std::uint32_t index : indexes) {
    const GroupId group = view.FindOwner(batch->mutations[index].key).group;
    OpenPart& open = open_parts[group];
    if (open.size_bytes == 0 ||
        (group != GroupId{} && (open.size_bytes >= kMaxPayloadBytes ||
                                parts[open.position].indexes.size() == kMaxRequestMutations))) {
      open = {parts.size()};
      parts.push_back({batch, {}, history});
    }
    parts[open.position].indexes.push_back(index);
    open.size_bytes += batch->GetWireBytes(index);
  }
  return parts;
}

}  // namespace rpstore::client
