#pragma once

#include "client/write/write_part.h"

namespace rpstore::client {

// The codes of a write reply as statuses, in the order of the request's mutations.
class ReplyStatuses {
 public:
  explicit ReplyStatuses(const wire::WriteReply& reply) : reply_(reply) {}

  Status TakeNextStatus();

 private:
  const wire::WriteReply& reply_;
  int position_ = 0;
  StatusCode described_code_ = StatusCode::kOk;  // The one that the reply's message is about.
};

// Returns whether a mutation of `kind` that got `code` is not retried.
bool IsFinalWriteCode(StatusCode code, Mutation::Kind kind);

// Returns what the caller is told of a mutation whose last attempt ended with `status`. A refusal
// after an unanswered attempt becomes kOutcomeUnknown, except the kMisdirected of
// Writer::EraseRegion.
Status DetermineOutcome(Status status, const WriteHistory& history, Runtime& runtime);

// The same for a mutation that is given up without a final code.
Status DetermineTimeoutOutcome(const WriteHistory& history, Runtime& runtime);

}  // namespace rpstore::client
