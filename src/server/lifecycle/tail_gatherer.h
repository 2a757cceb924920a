#pragma once

#include <map>
#include <string>
#include <utility>

#include "server/lifecycle/range_mover.h"

namespace rpstore {

// Returns the slots of spread tails that have cooled to fewer groups.
class TailGatherer {
 public:
  TailGatherer(LifecycleContext& context, RangeMover& mover) : context_(context), mover_(mover) {}

  // Called every second.
  void RunRound();

 private:
  // By group and the tail's high bound.
  using CoolingTimes = std::map<std::pair<GroupId, std::string>, TimePoint>;

  void GatherCoolTails(BucketGroup& group, CoolingTimes& previous_times);

  LifecycleContext& context_;
  RangeMover& mover_;
  TimePoint next_round_time_;
  CoolingTimes cool_since_;
};

}  // namespace rpstore
