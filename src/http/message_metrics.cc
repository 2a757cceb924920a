#include "http/message_metrics.h"

namespace rpstore {

void MessageMetrics::ExportCounts(const MessageCounts& counts) {
  for (const PeerKind peer_kind : {PeerKind::kClient, PeerKind::kNode}) {
    for (int type_number = 0; type_number < MessageCounts::kTypeCount; ++type_number) {
      const auto type = static_cast<MessageType>(type_number);
      const std::uint64_t new_frame_count =
          counts.GetCount(peer_kind, type) - exported_counts_.GetCount(peer_kind, type);
      if (new_frame_count == 0) continue;
      const prometheus::Labels labels = {{"peer", peer_kind == PeerKind::kNode ? "node" : "client"},
                                         {"type", std::string(GetMessageTypeLabel(type))}};
      metrics_.GetCounter(name_, help_, labels).Increment(static_cast<double>(new_frame_count));
    }
  }
  exported_counts_ = counts;
}

}  // namespace rpstore
