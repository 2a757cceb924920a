#include "client/write/erase_range.h"

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "client/rpc/hedged_call.h"
#include "client/scan/operation.h"
#include "routing/coverage_set.h"

namespace rpstore::client {
namespace {

// Each bucket takes its leader some microseconds, in one handler.
constexpr int kMaxJoinedBuckets = 256;

class EraseRangeOperation final : public Operation {
 public:
  EraseRangeOperation(Context& context, Writer& writer, KeyRegion region, TimePoint deadline,
                      BootTime caller_deadline, Callback<Status> done)
      : Operation(context),
        writer_(writer),
        region_(std::move(region)),
        deadline_(deadline),
        caller_deadline_(caller_deadline),
        done_(std::move(done)) {}

 private:
  void Start() override { LocateNextRegion(); }

  void LocateNextRegion() {
    if (erased_.ListGapRegions(scope_).empty()) erasure_.history = {};
    if (!erasure_.history.unanswered) scope_ = region_;
    const std::vector<KeyRegion> gaps = erased_.ListGapRegions(scope_);
    if (gaps.empty()) return Finish(done_, Status::Ok());
    const KeyRegion& gap = gaps.front();
    StartLocateBucket(context_, gap.range.low, gap.slots.GetLowest(1), deadline_,
                      guard_.Wrap([this, gap](const Result<LocatedBucket>& located) {
                        if (!located) return Fail(located.error());
                        EraseFirstOwnedRegion(gap, located->bucket);
                      }));
  }

  void EraseFirstOwnedRegion(const KeyRegion& gap, const BucketDescriptor& bucket) {
    KeyRegion region = gap.Intersect(bucket.GetRegion());
    erasure_.slots = region.slots;
    erasure_.owner = {bucket.group, bucket.epoch, bucket.epoch};
    if (retry_.failure_count == 0) JoinAdjacentBuckets(region, gap.range.high);
    if (!erasure_.history.unanswered) scope_ = region;
    writer_.EraseRegion(
        region.range, erasure_, deadline_, caller_deadline_,
        guard_.Wrap([this, region](const Status& status) { HandleStatus(status, region); }));
  }

  // Extends `region` towards `limit` as far as the image names the same owner.
  void JoinAdjacentBuckets(KeyRegion& region, const std::string& limit) {
    std::string& high = region.range.high;
    for (int bucket_count = 1; bucket_count < kMaxJoinedBuckets; ++bucket_count) {
      const BucketDescriptor* next =
          context_.view.image().FindFirst(high, limit, /*reverse=*/false, region.slots);
      if (next == nullptr || next->group != erasure_.owner.group || next->range.low > high ||
          !next->slots.Covers(region.slots)) {
        return;
      }
      erasure_.owner.max_epoch = std::max(erasure_.owner.max_epoch, next->epoch);
      high = std::min(limit, next->range.high);
    }
  }

  void HandleStatus(const Status& status, const KeyRegion& region) {
    if (status.ok()) {
      may_have_erased_ = true;
      retry_ = {};
      deadline_ = context_.runtime.Now() + context_.timeout;
      erased_.Add(NormalizeRange(region.range.low, region.range.high), region.slots);
      return LocateNextRegion();
    }
    if (status.code() != StatusCode::kMisdirected) return Fail(status);
    if (erasure_.history.unanswered) {
      context_.runtime.HitProbe("client.unanswered_erasure_divided");
      may_have_erased_ = true;
    }
    context_.view.InvalidateOwner(region, erasure_.owner);
    const Backoff backoff =
        ComputeBackoff(context_.runtime, context_.retry_budget, status.code(), retry_);
    if (context_.runtime.Now() + backoff.delay >= deadline_) {
      return Fail({StatusCode::kUnavailable, "no owner accepted the erasure before the timeout"});
    }
    backoff_timer_ = context_.runtime.Schedule(backoff.delay, [this] { LocateNextRegion(); });
  }

  void Fail(const Status& error) {
    // An attempt for a region that has since been divided may still be on its way.
    const Duration delay = erasure_.history.attempt_expiry_time - context_.runtime.Now();
    if (erasure_.history.unanswered && delay > Duration{}) {
      backoff_timer_ = context_.runtime.Schedule(delay, [this, error] { Fail(Status(error)); });
      return;
    }
    if (!may_have_erased_) return Finish(done_, error);
    const KeyRegion remaining{
        {erased_.ListGapRegions(region_).front().range.low, region_.range.high}, region_.slots};
    Finish(done_, MakeStatus(StatusCode::kOutcomeUnknown, "the range is erased except for {}: {}",
                             remaining.ToString(), error.ToString()));
  }

  Writer& writer_;
  const KeyRegion region_;
  TimePoint deadline_;
  const BootTime caller_deadline_;
  Callback<Status> done_;
  CoverageSet erased_;
  RangeErasure erasure_;
  // An unanswered attempt may erase its region at any time. That region is then the scope: it is
  // sent again under the same sequence number, however it is divided, so that no key is erased
  // twice.
  KeyRegion scope_;
  bool may_have_erased_ = false;
  RetryState retry_;
  std::unique_ptr<Timer> backoff_timer_;
};

}  // namespace

void StartEraseRange(Context& context, Writer& writer, KeyRegion region, TimePoint deadline,
                     BootTime caller_deadline, Callback<Status> done) {
  KeyRange& range = region.range;
  if (range.low > range.high) {
    return context.DeferCompletion(
        std::move(done), MakeStatus(StatusCode::kInvalidArgument, "from \"{}\" is after to \"{}\"",
                                    absl::CHexEscape(range.low), absl::CHexEscape(range.high)));
  }
  // The low bound routes the mutation, so it must be a valid key.
  if (range.low.empty()) range.low.push_back('\0');
  range = NormalizeRange(std::move(range.low), std::move(range.high));
  context.StartOperation(std::make_unique<EraseRangeOperation>(
      context, writer, std::move(region), deadline, caller_deadline, std::move(done)));
}

}  // namespace rpstore::client
