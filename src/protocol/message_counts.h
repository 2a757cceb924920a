#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "protocol/message_type.h"

namespace rpstore {

enum class PeerKind : std::uint8_t { kClient, kNode };

// Counts the frames of one direction by the kind of peer and by type. A reply has the type of its
// request.
class MessageCounts {
 public:
  static constexpr int kTypeCount = 256;

  // `peer` is zero for a client.
  void CountFrame(NodeId peer, MessageType type) {
    ++counts_[ToInteger(peer == NodeId{} ? PeerKind::kClient : PeerKind::kNode)][ToInteger(type)];
  }
  std::uint64_t GetCount(PeerKind peer_kind, MessageType type) const {
    return counts_[ToInteger(peer_kind)][ToInteger(type)];
  }

 private:
  std::array<std::array<std::uint64_t, kTypeCount>, 2> counts_{};
};

// Returns the label of `type` in metrics. Infrequent types share "other".
std::string_view GetMessageTypeLabel(MessageType type);

}  // namespace rpstore
