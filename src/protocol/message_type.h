#pragma once

#include <cstdint>

#include "runtime/network.h"

namespace rpstore {

// The numeric values are part of the wire format. The module named beside each interval defines
// the bodies in its own .proto file.
enum class MessageType : std::uint8_t {
  // 1-15: protocol/client.proto.
  kScan = 1,
  kLocate = 2,
  kReportCorruption = 3,
  kInspect = 4,
  kWrite = 5,
  kAdminister = 6,
  kPing = 7,  // The transport answers it, for any role, with an empty body.
  kCheckTerm = 8,
  kReportScans = 9,
  kRequestCredit = 11,
  kAdjustImage = 12,
  kFetchRoutes = 13,
  kFetchSection = 14,
  kFetchSummary = 15,

  // 16-31: membership.
  kGossip = 16,
  kSaveNodeModes = 17,
  kFetchTicketKeys = 18,  // node/ticket_keys.proto.

  // 32-47: group.
  kGroupBatch = 32,
  kOpenSnapshot = 33,
  kReadSnapshot = 34,

  // 48-63: bucket.
  kHandoff = 48,
  kReadClock = 49,
  kListClaims = 50,
  kAdvanceClock = 51,

  // 64-79: index.
  kPublishDescriptors = 64,
  kFindOwners = 65,
  kHandOverPage = 66,
  kFetchPage = 67,
  kFetchPackedPage = 68,
  kCopySummary = 69,
  kInvalidateSummary = 70,

  // 80-95: server, group lifecycle and placement.
  kDecideCluster = 80,
  kCreateFirstBucket = 81,
  kOfferReplica = 82,
  kLeaveGroup = 83,
  kOfferRange = 84,
  kSaveClusterId = 85,
  kRenewLease = 86,
  kExchangeWalPosition = 87,
  kMoveDamagedRanges = 89,
  kReportReads = 90,
  kTakeCensus = 91,
  kAuthorizeReplicas = 92,
  kNominateReplica = 93,
  kSaveRemoval = 94,
  kCheckRemoval = 95,

  // 96-111: server, administration.
  kNodeReport = 96,
  kExchangeSettings = 105,

  // 112-127: server, requests.
  kRelayWrites = 112,
};

// Only write requests up to this size count toward a hot group and go through its relays.
constexpr std::size_t kMaxRelayedWriteBytes = 4096;

// A write request with a larger body needs a credit, and is never forwarded.
constexpr std::size_t kMaxUncreditedWriteBytes = 4096;
// The exception: a follower forwards this much for a client that cannot reach the leader.
constexpr std::size_t kMaxBypassingWriteBytes = std::size_t{64} << 10;

constexpr Permission GetRequiredPermission(MessageType type) {
  switch (type) {
    case MessageType::kLocate:
    case MessageType::kFetchRoutes:
    case MessageType::kFetchSection:
    case MessageType::kFetchSummary:
    case MessageType::kInspect:  // The admin service requires kRead, except to find the nodes.
      return Permission::kLocate;
    case MessageType::kScan:
    case MessageType::kReportCorruption:
    case MessageType::kCheckTerm:
    case MessageType::kReportScans:
      return Permission::kRead;
    case MessageType::kWrite:  // The write service also checks what each mutation needs.
    case MessageType::kRequestCredit:
      return Permission::kInsert;
    case MessageType::kAdminister:
      return Permission::kAdminister;
    default:
      return Permission::kReplicate;
  }
}

}  // namespace rpstore
