#pragma once

#include <memory>
#include <string>
#include <vector>

#include "group/checkpointer.h"

namespace rpstore::replication {

// Rebuilds the damaged files of a replica's checkpoint from their own redundancy, one per job of
// the group's directory. A pass continues while the state machine is closed and reopened, which a
// damaged one may be repeatedly.
class StateRebuilder {
 public:
  struct Outcome {
    std::size_t rebuilt_file_count = 0;
    Status status;  // The error of the first file that is still damaged.
  };

  StateRebuilder(HostContext& context, const Checkpointer& checkpointer)
      : context_(context), checkpointer_(checkpointer) {}

  // False during a pass, for some time after one that did not repair the state, and until a state
  // machine has listed the checkpoint's files.
  bool CanStart() const;
  // Requires CanStart. `done` may run inline.
  void Start(Callback<Outcome> done);

 private:
  void RebuildNextFile();
  void RecordResult(const std::string& name, const Status& status, bool is_rebuilt);
  void Finish();

  HostContext& context_;
  const Checkpointer& checkpointer_;
  prometheus::Counter& rebuilt_files_ = context_.metrics.registry.GetCounter(
      "segment_rebuilds_total", "Damaged segment files that were rebuilt from their parity.");
  std::vector<std::string> remaining_names_;  // Not pinned.
  Outcome outcome_;
  Callback<Outcome> done_;
  std::int64_t start_tick_ = 0;
  std::int64_t next_start_tick_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
