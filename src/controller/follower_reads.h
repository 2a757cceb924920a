#pragma once

#include <map>
#include <vector>

#include "controller/controller_context.h"

namespace rpstore {

// Tells each leader which buckets its followers read. Clients avoid a busy leader, so its own reads
// say least about a group's when that matters most.
class FollowerReads {
 public:
  explicit FollowerReads(ControllerContext& context);

  // Called every second.
  void SendReports();

  placement::RequestRates GetRates(GroupId group) const;
  // Adds the followers' rates to the ascending `buckets` of `group`.
  void AddRates(GroupId group, std::vector<BucketStats>& buckets) const;

 private:
  struct Report {
    wire::ReadReport message;
    TimePoint time;
  };

  std::vector<const wire::ReadReport::Bucket*> ListEntries(GroupId group) const;

  ControllerContext& context_;
  std::map<std::pair<GroupId, NodeId>, Report> reports_;
};

}  // namespace rpstore
