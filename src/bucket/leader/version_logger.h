#pragma once

#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Logs the cluster version that `rpstore upgrade finalize` has published. Applying an entry may
// depend only on the logged version, since the members' gates rise at different log positions.
// Every leader repeats this until the state has the version, which a forced recovery can lose.
class VersionLogger {
 public:
  explicit VersionLogger(LeaderContext& context) : context_(context) {}

  // Proposes the node's cluster version, if the group needs it and no proposal is pending.
  void LogVersion();
  // Returns whether gossip shows that every member, learners included, can apply `version`.
  bool IsSupportedByMembers(ClusterVersion version) const;

 private:
  LeaderContext& context_;
  bool is_proposing_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
