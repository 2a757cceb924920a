#include "client/write/write_outcome.h"

#include "base/error.h"
#include "base/planted_bug.h"
#include "protocol/frame.h"

namespace rpstore::client {
namespace {

// Whether the state machine decided `code`, so that every other attempt gets the same result.
bool IsAppliedResult(StatusCode code) {
  return code == StatusCode::kOk || code == StatusCode::kAlreadyExists;
}

}  // namespace

Status ReplyStatuses::TakeNextStatus() {
  const StatusCode code =
      DecodeStatusCode(reply_.codes(position_++)).value_or(StatusCode::kOutcomeUnknown);
  if (described_code_ == StatusCode::kOk) described_code_ = code;
  if (code == StatusCode::kOk) return Status::Ok();
  if (code == StatusCode::kAlreadyExists) return {code, "the key already has a different value"};
  if (code == StatusCode::kInvalidArgument && reply_.has_expired_keys()) {
    return {code, "the key's time is older than the retention cutoff", Status::kExpiredKeyCause};
  }
  return {code, code == described_code_ ? reply_.message() : "refused by the server"};
}

bool IsFinalWriteCode(StatusCode code, Mutation::Kind kind) {
  return IsAppliedResult(code) || IsPermanentError(code) || code == StatusCode::kDiskFull ||
         (code == StatusCode::kMisdirected && kind == kEraseRangeKind);
}

Status DetermineOutcome(Status status, const WriteHistory& history, Runtime& runtime) {
  if (IsAppliedResult(status.code()) || !history.unanswered) return status;
  if (status.code() == StatusCode::kOutcomeUnknown || status.code() == StatusCode::kMisdirected) {
    return status;
  }
  if (history.doubtful_attempt_count && *history.doubtful_attempt_count == 0) return status;
  runtime.HitProbe("client.refusal_after_unanswered_attempt");
  if (IsBugPlanted("refusal_after_unanswered_attempt")) return status;
  return {StatusCode::kOutcomeUnknown,
          "an attempt got no reply, and the last one failed with " + status.ToString(),
          status.cause()};
}

Status DetermineTimeoutOutcome(const WriteHistory& history, Runtime& runtime) {
  Status status = history.last_error;
  if (status.ok()) {
    status = {StatusCode::kUnavailable, "not sent before the timeout"};
  } else if (status.code() != StatusCode::kOverloaded &&
             status.code() != StatusCode::kOutcomeUnknown) {
    status = MakeStatus(StatusCode::kUnavailable,
                        "no replica accepted the write before the timeout (last error: {})",
                        status.ToString());
  }
  return DetermineOutcome(std::move(status), history, runtime);
}

}  // namespace rpstore::client
