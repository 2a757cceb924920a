#pragma once

#include "client/write_batch.h"

namespace rpstore::client {

// Returns whether a mutation of `kind` that got `code` is not retried.
bool IsFinalWriteCode(StatusCode code, Mutation::Kind kind);

// Returns what the caller is told of a mutation whose last attempt ended with `status`. A refusal
// after an unanswered attempt becomes kOutcomeUnknown, except the kMisdirected of
// Writer::EraseInterval.
Status DetermineOutcome(Status status, const WriteHistory& history, Runtime& runtime);

// The same for a mutation that is given up without a final code.
Status DetermineTimeoutOutcome(const WriteHistory& history, Runtime& runtime);

}  // namespace rpstore::client
