#pragma once

#include <map>
#include <memory>

#include "controller/census_client.h"
#include "controller/census_coordinator.h"
#include "controller/controller_context.h"

namespace rpstore {

// Decides the withheld ranges of the groups that this node leads (see
// bucket/state/recovery_commands.h). One attempt has three steps:
//
//   1. Get a census: every group that existed at one moment since the attempt began, with a handoff
//      cursor from before that moment. No dead node may have a lease left.
//   2. Ask each group, behind a read barrier, which of the ranges it stores or has handed off since
//      its cursor. Whichever group held a range at that moment reports it, even if the range
//      moves while the groups answer.
//   3. Log that the ranges with no claim are served again, and that those with an owner or a newer
//      withheld copy are deleted. The others wait for the next attempt.
//
// A claim on other hash slots of the same keys is not a conflict.
class OwnershipConfirmer {
 public:
  explicit OwnershipConfirmer(ControllerContext& context);
  ~OwnershipConfirmer();

  void RunRound();

 private:
  class Attempt;

  ControllerContext& context_;
  CensusCoordinator census_coordinator_{context_};
  CensusClient census_client_{context_};
  std::map<GroupId, std::unique_ptr<Attempt>> attempts_;
};

}  // namespace rpstore
