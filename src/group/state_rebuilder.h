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
    bool has_replaced_files = false;
    // Damage was found, and the checkpoint has none now. A report of damage that no file shows is
    // never dismissed, since checksums of whole files do not detect every kind.
    bool is_repaired = false;
  };

  StateRebuilder(HostContext& context, const Checkpointer& checkpointer)
      : context_(context), checkpointer_(checkpointer) {}

  // False during a pass, for some time after one that did not repair the state, and until a state
  // machine has listed the checkpoint's files.
  bool CanStart() const;
  // Requires CanStart. `done` may run inline. If the state is closed, the pass first looks for the
  // damage in the files that are newer than the checkpoint, which reopening it would delete.
  void Start(bool is_state_closed, Callback<Outcome> done);
  bool is_verifying_newer_files() const { return is_verifying_newer_files_; }

 private:
  void VerifyNewerFiles();
  void RebuildNextFile();
  void RecordResult(const std::string& name, const Status& status, bool is_rebuilt);
  void Finish();

  HostContext& context_;
  const Checkpointer& checkpointer_;
  prometheus::Counter& rebuilt_files_ = context_.metrics.registry.GetCounter(
      "segment_rebuilds_total", "Damaged segment files that were rebuilt from their parity.");
  std::vector<std::string> remaining_names_;  // Not pinned.
  bool is_verifying_newer_files_ = false;
  bool has_replaced_files_ = false;
  bool has_failed_ = false;
  bool has_found_damage_ = false;  // In any pass since the last repair.
  Callback<Outcome> done_;
  std::int64_t start_tick_ = 0;
  std::int64_t next_start_tick_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
