#pragma once

#include "controller/controller_context.h"

namespace rpstore {

// Returns whether the state or the unapplied entries of `replica` may have records.
bool MayStoreRecords(BucketHost& buckets, const Replica& replica);

// Frees the files that replicas of retired groups have retained (see GroupHost::DeleteReplica),
// once every key has an available owner and no replica is damaged. It frees none in a cluster with
// a dead node.
class RetiredStateCollector {
 public:
  explicit RetiredStateCollector(ControllerContext& context) : context_(context) {}

  void RunRound();

 private:
  ControllerContext& context_;
  TimePoint next_collection_time_ = context_.runtime.Now();
};

}  // namespace rpstore
