#pragma once

#include <functional>
#include <memory>
#include <string>

#include "bucket/bucket_host.h"
#include "group/group_host.h"
#include "membership/membership.h"
#include "node_context/disk_reservations.h"

namespace rpstore {

class DataDirectory;
class MembershipLease;
class RollbackDetector;

// The layers of one node. They outlive the services that receive this context.
struct NodeContext {
  Runtime& runtime;
  Metrics& metrics;
  Transport& transport;
  Membership& membership;
  const MembershipLease& lease;
  GroupHost& groups;
  const RollbackDetector& rollback_detector;
  BucketHost& buckets;
  DataDirectory& directory;
  std::string data_directory;                  // The path of `directory`.
  std::function<bool(GroupId)> has_relays;     // See RelaySelector::HasRelays.
  std::function<bool()> is_throttling_writes;  // See WriteAdmission::IsThrottling.
  std::shared_ptr<DiskReservations> disk_reservations;
};

}  // namespace rpstore
