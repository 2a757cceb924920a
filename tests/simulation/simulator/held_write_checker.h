#pragma once

#include <map>
#include <optional>
#include <vector>

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/expiry_tracker.h"

namespace rpstore {

// Checks that the forced recovery from one quorum loss keeps each acknowledged write that any
// surviving replica had in its log, whatever that replica's role or state.
class HeldWriteChecker {
 public:
  // Samples the groups' logs from now on. Only the keys of `key_generation` are checked.
  HeldWriteChecker(SimCluster& cluster, int key_generation);

  // Call just before the machines are destroyed.
  void RecordQuorumLoss();
  void StopSampling() { guard_.CancelAll(); }
  // `records` is a scan of all keys after the recovery.
  Status CheckRecords(const ScanResult& records, const ExpiryTracker& expiry) const;

 private:
  // A log that reaches `position` has every write to `buckets` that was acknowledged before `time`.
  struct Sample {
    TimePoint time;
    LogPosition position;
    std::vector<BucketDescriptor> buckets;
    std::uint64_t handoff_count = 0;
  };
  struct GroupRecord {
    std::vector<Sample> samples;                       // Until the loss, oldest first.
    std::map<NodeId, LogPosition> survivor_positions;  // Until the forced election.
    bool is_recovered = false;
  };

  void Poll();
  void SampleLeaders();
  void SampleSurvivors(GroupId group, GroupRecord& record);
  // Returns the latest sample that a survivor's log reached. Returns null if there is none, or if
  // that log may go on to finish a handoff, whose target may have lost the only copy.
  const Sample* FindHeldSample(const GroupRecord& record) const;

  SimCluster& cluster_;
  const int key_generation_;
  std::optional<TimePoint> loss_time_;
  std::map<GroupId, GroupRecord> groups_;
  CallbackGuard guard_;
};

}  // namespace rpstore
