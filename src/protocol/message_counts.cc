#include "protocol/message_counts.h"

#include <utility>

namespace rpstore {

std::string_view GetMessageTypeLabel(MessageType type) {
  static constexpr std::pair<MessageType, std::string_view> kLabels[] = {
      {MessageType{}, "connection"},  // A welcome or a goodbye.
      {MessageType::kScan, "scan"},
      {MessageType::kLocate, "locate"},
      {MessageType::kWrite, "write"},
      {MessageType::kPing, "ping"},
      {MessageType::kCheckTerm, "check_term"},
      {MessageType::kRequestCredit, "credit"},
      {MessageType::kAdjustImage, "pushed_iam"},
      {MessageType::kFetchRoutes, "route_table"},
      {MessageType::kFetchSection, "section"},
      {MessageType::kFetchSummary, "section"},
      {MessageType::kGossip, "gossip"},
      {MessageType::kGroupBatch, "replication"},
      {MessageType::kReadSnapshot, "snapshot"},
      {MessageType::kHandoff, "handoff"},
      {MessageType::kPublishDescriptors, "index"},
      {MessageType::kFindOwners, "index"},
      {MessageType::kHandOverPage, "index"},
      {MessageType::kFetchPage, "index"},
      {MessageType::kFetchPackedPage, "index"},
      {MessageType::kCopySummary, "index"},
      {MessageType::kInvalidateSummary, "index"},
      {MessageType::kRenewLease, "lease"},
      {MessageType::kRelayWrites, "relayed_writes"},
  };
  for (const auto& [labelled_type, label] : kLabels) {
    if (labelled_type == type) return label;
  }
  return "other";
}

}  // namespace rpstore
