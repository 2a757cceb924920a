#pragma once

#include <map>
#include <memory>

#include "controller/controller_context.h"

namespace rpstore {

// Decides the withheld ranges of the groups that this node leads (see
// bucket/state/recovery_commands.h). One attempt has four steps:
//
//   1. Survey all nodes for each group's handoff cursor. No dead node may have a lease left.
//   2. Survey them again, to find every group that existed when step 1 ended.
//   3. Ask each group, behind a read barrier, which of the ranges it stores or has handed off since
//      its cursor. Whichever group held a range when step 1 ended reports it, even if the range
//      moves while the groups answer.
//   4. Log that the ranges with no claim are served again, and that those with an owner or a newer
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
  std::map<GroupId, std::unique_ptr<Attempt>> attempts_;
};

}  // namespace rpstore
