#pragma once

#include <deque>
#include <string_view>

#include "bucket/host_context.h"
#include "bucket/state/log_entry.h"

namespace rpstore::bucket {

// Proposes control commands during one term of leadership, and reports their results.
class Proposer {
 public:
  Proposer(HostContext& host, Replica& replica) : host_(host), replica_(replica) {}
  // Completes the unapplied commands with kOutcomeUnknown.
  ~Proposer();

  // `done` is deferred, and receives the command's result or the reason why it was not appended.
  void Propose(const wire::BucketCommand& command, Callback<Status> done,
               std::string_view payload = {});
  void OnCommandApplied(LogPosition position, Status result);
  bool HasUnappliedCommand() const { return !proposals_.empty(); }

 private:
  struct Proposal {
    LogPosition position;
    Callback<Status> done;
  };

  HostContext& host_;
  Replica& replica_;
  std::deque<Proposal>
      proposals_;  // Ascending. Bounded by the replica's limit on unapplied entries.
};

}  // namespace rpstore::bucket
