#pragma once

#include "group/checkpointer.h"

namespace rpstore::replication {

// Verifies every file of a replica's checkpoint, one per background job.
class StateVerifier {
 public:
  StateVerifier(HostContext& context, const Checkpointer& checkpointer)
      : context_(context), checkpointer_(checkpointer) {}

  // False during a verification, and for three seconds after a failed one.
  bool CanStart() const { return !done_ && context_.tick_count >= next_start_tick_; }
  // Requires CanStart and an open state machine. `done` receives the first error, and may run
  // inline.
  void Start(Callback<Status> done);
  // Cancels the verification, because the state machine was closed.
  void Reset();

 private:
  void VerifyNextFile();
  void Finish(const Status& status);

  HostContext& context_;
  const Checkpointer& checkpointer_;
  Checkpoint checkpoint_;  // Pinned. Lists the files that remain.
  Callback<Status> done_;
  std::int64_t next_start_tick_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
