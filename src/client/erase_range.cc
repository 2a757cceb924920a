#include "client/erase_range.h"

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "client/hedged_call.h"
#include "client/scan/operation.h"

namespace rpstore::client {
namespace {

class EraseRangeOperation final : public Operation {
 public:
  EraseRangeOperation(Context& context, Writer& writer, KeyRange range, Callback<Status> done)
      : Operation(context), writer_(writer), remaining_(std::move(range)), done_(std::move(done)) {}

 private:
  void Start() override { LocateNextInterval(); }

  void LocateNextInterval() {
    if (remaining_.empty()) return Finish(done_, Status::Ok());
    StartLocate(context_, remaining_.low, guard_.Wrap([this](Result<Location> location) {
      if (!location) return Fail(location.error());
      EraseInterval(location->high.value_or(GetEndKey()));
    }));
  }

  void EraseInterval(const std::string& bucket_high) {
    KeyRange interval = remaining_;
    const OwnerHint owner = context_.view.ClipToFirstOwner(interval, /*reverse=*/false);
    if (owner.group == GroupId{} || retry_.failure_count > 0) {
      interval.high = std::min(remaining_.high, bucket_high);
    }
    if (sequence_ == 0) {
      sequence_ = writer_.BeginErasure();
      sequence_high_ = interval.high;
    }
    interval.high = std::min(interval.high, sequence_high_);
    writer_.EraseInterval(sequence_, interval,
                          guard_.Wrap([this, interval, owner](const Status& status) {
                            HandleStatus(status, interval, owner);
                          }));
  }

  void HandleStatus(const Status& status, const KeyRange& interval, const OwnerHint& owner) {
    const bool unanswered = writer_.HasUnansweredAttempt(sequence_);
    if (!unanswered || (status.ok() && interval.high == sequence_high_)) ReleaseSequence();
    if (status.ok()) {
      may_have_erased_ = true;
      retry_ = {};
      remaining_ = NormalizeRange(interval.high, remaining_.high);
      return LocateNextInterval();
    }
    if (status.code() != StatusCode::kMisdirected) return Fail(status);
    if (unanswered) {
      context_.runtime.HitProbe("client.unanswered_erasure_divided");
      may_have_erased_ = true;
    }
    context_.view.InvalidateOwner(interval, owner);
    const Backoff backoff =
        ComputeBackoff(context_.runtime, context_.retry_budget, status.code(), retry_);
    if (context_.runtime.Now() + backoff.delay >= retry_.first_failure_time + context_.timeout) {
      return Fail({StatusCode::kUnavailable, "no owner accepted the erasure before the timeout"});
    }
    backoff_timer_ = context_.runtime.Schedule(backoff.delay, [this] { LocateNextInterval(); });
  }

  void ReleaseSequence() { writer_.EndErasure(std::exchange(sequence_, 0)); }

  void Fail(const Status& error) {
    ReleaseSequence();
    if (!may_have_erased_) return Finish(done_, error);
    Finish(done_, MakeStatus(StatusCode::kOutcomeUnknown, "the range is erased except for {}: {}",
                             remaining_.ToString(), error.ToString()));
  }

  Writer& writer_;
  KeyRange remaining_;
  Callback<Status> done_;
  // An unanswered attempt may erase the keys below sequence_high_ at any time. They are sent again
  // under its sequence number, however they are divided, so that none is erased twice.
  std::uint64_t sequence_ = 0;
  std::string sequence_high_;
  bool may_have_erased_ = false;
  RetryState retry_;
  std::unique_ptr<Timer> backoff_timer_;
};

}  // namespace

void StartEraseRange(Context& context, Writer& writer, KeyRange range, Callback<Status> done) {
  if (range.low > range.high) {
    return context.DeferCompletion(
        std::move(done), MakeStatus(StatusCode::kInvalidArgument, "from \"{}\" is after to \"{}\"",
                                    absl::CHexEscape(range.low), absl::CHexEscape(range.high)));
  }
  // The low bound routes the mutation, so it must be a valid key.
  if (range.low.empty()) range.low.push_back('\0');
  context.StartOperation(std::make_unique<EraseRangeOperation>(
      context, writer, NormalizeRange(std::move(range.low), std::move(range.high)),
      std::move(done)));
}

}  // namespace rpstore::client
