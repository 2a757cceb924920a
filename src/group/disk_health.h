#pragma once

#include <cstdint>
#include <string>

#include "rpstore/status.h"

namespace rpstore::replication {

// A node's judgment of its own disk, which its peers cannot derive from its heartbeats.
class DiskHealth {
 public:
  // Call every raft::kTickPeriod, with an operation that currently fails or hangs, or with ok.
  void Update(Status status);
  // Records a fault that no later operation will test again, since its replica or fetch has ended.
  void RecordFault(std::string description);
  // Call when a replica is deleted. That may end a fault without a recovery of the disk.
  void OnReplicaDeleted();
  // Call when the files of a snapshot have been written and verified.
  void OnSnapshotStored() { recorded_fault_ticks_ = 0; }

  // Returns whether a timeout runs, so that no call of Update may be skipped.
  bool IsCountingTicks() const { return error_ticks_ > 0 || recorded_fault_ticks_ > 0; }
  // Returns whether an operation has been failing or hanging for at least a second.
  bool IsFailing() const;
  // Returns the current fault or a recently recorded one, or an empty string.
  std::string DescribeFault() const;

 private:
  Status status_;
  std::int64_t error_ticks_ = 0;
  std::string recorded_fault_;
  std::int64_t recorded_fault_ticks_ = 0;  // Until it expires.
};

}  // namespace rpstore::replication
