#include "client/scan.h"

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "base/units.h"
#include "client/decode_batch.h"
#include "client/scan_fetcher.h"
#include "rpstore/limits.h"

namespace rpstore {

ScanOptions ScanOptions::ForPrefix(std::string_view prefix) {
  ScanOptions options{.from = std::string(prefix)};
  if (const std::size_t index = prefix.find_last_not_of('\xff'); index != std::string_view::npos) {
    options.to = prefix.substr(0, index + 1);
    options.to->back() = static_cast<char>(static_cast<unsigned char>(prefix[index]) + 1);
  }
  return options;
}

namespace client {
namespace {

using State = ScanSegment::State;

// A scan fetches and decodes only this far ahead of the first undelivered key.
constexpr std::size_t kWindowBytes = std::size_t{32} << 20;
constexpr std::size_t kWindowSegments = 2048;
// Segments may turn out larger than estimated, which pushes received ones out of the window.
constexpr std::size_t kMaxBufferedBytes = 4 * kWindowBytes;
constexpr std::size_t kMaxBatchBytes = std::size_t{4} << 20;
// The event loop shares the decoding of at most this much, about 0.6 ms if no worker joins it.
constexpr std::size_t kMaxSharedDecodeBytes = std::size_t{1536} << 10;
// Caps a reservation from record counts that no checksum has confirmed yet.
constexpr std::size_t kMaxReservedRecords = std::size_t{1} << 18;
constexpr std::size_t kMaxPendingOperations = 16384;

struct ScanOutcome {
  ScanEnd end;
  ScanResult result;  // Empty for a streamed scan.
};

// Drives a scan: decides how far ahead to fetch, decodes what has arrived, and delivers the records
// in scan order.
class ScanOperation final : public Operation {
 public:
  // Without `consume`, the records are collected and passed to `done`.
  ScanOperation(Context& context, ScanOptions options, ClientCore::BatchConsumer consume,
                Callback<ScanOutcome> done)
      : Operation(context),
        reverse_(options.reverse),
        limit_(options.limit),
        consume_(std::move(consume)),
        done_(std::move(done)),
        range_(NormalizeRange(std::move(options.from), std::move(options.to))),
        segments_(range_, reverse_),
        fetcher_(context, segments_, timeline_, options, [this] { ScheduleAdvance(); }) {}

 private:
  void Start() override {
    if (context_.operations.size() > kMaxPendingOperations) {
      return EndScan(MakeStatus(StatusCode::kOverloaded, "the client has over {} pending reads",
                                kMaxPendingOperations));
    }
    ResetDeadline();
    if (IsComplete()) return Advance();
    if (!context_.binding.is_bound()) local_phase_ = &ScanPhases::connection;
    context_.binding.AwaitBinding(deadline_, guard_.Wrap([this](const Status& status) {
      if (!status.ok()) return EndScan(status);
      EnterScanWindow();
    }));
  }

  void EnterScanWindow() {
    if (context_.scan_window.HasRoom()) return Advance();
    context_.scan_window.EnqueueScan(guard_.Wrap([this] { Advance(); }));
    timer_ = context_.runtime.Schedule(context_.timeout / 2, [this] {
      // If the queue has not moved, scans of an unreachable range fill the window.
      if (context_.scan_window.last_start_time() <= deadline_ - context_.timeout)
        return ScheduleAdvance();
      context_.runtime.Defer(guard_.Wrap([this] {
        EndScan({StatusCode::kOverloaded, "the read waited half its timeout for earlier scans"});
      }));
    });
  }

  void SetWindowShare(std::size_t interval_count) {
    context_.scan_window.UpdateIntervalCount(window_share_, interval_count);
    window_share_ = interval_count;
  }

  void ResetDeadline() { deadline_ = context_.runtime.Now() + context_.timeout; }

  std::uint64_t GetRemainingLimit() const {
    return limit_.value_or(std::numeric_limits<std::uint64_t>::max()) - record_count_;
  }

  bool IsComplete() const { return segments_.empty() || GetRemainingLimit() == 0; }

  ScanTimeline::Phase GetLocalPhase() {
    if (!IsComplete() && fetcher_.HasPendingRequests()) return nullptr;
    if (is_consumer_busy_) return &ScanPhases::client_wait;
    return !IsComplete() && segments_.front().IsMissing() ? &ScanPhases::retry
                                                          : &ScanPhases::decode;
  }

  // Coalesces the events of one loop iteration.
  void ScheduleAdvance() {
    if (std::exchange(is_advance_scheduled_, true)) return;
    context_.runtime.Defer(guard_.Wrap([this] {
      is_advance_scheduled_ = false;
      Advance();
    }));
  }

  // May destroy this operation.
  void Advance() {
    const TimePoint now = context_.runtime.Now();
    wake_time_ = TimePoint::max();
    if (local_phase_ != nullptr) timeline_.AttributeUntil(now, local_phase_);
    CollectDecodedSegments();
    if (!IsComplete() && fetcher_.fatal_error().ok()) {
      fetcher_.HedgeSlowRequests(now);
      FillWindow(now);
      CollectDecodedSegments();
      AssembleResultEarly();
      wake_time_ = std::min(wake_time_, fetcher_.GetNextHedgeTime());
    }
    SetWindowShare(fetcher_.CountExtraIntervals());
    local_phase_ = GetLocalPhase();
    const bool has_batch = consume_ && !collected_.empty();
    if (!is_consumer_busy_ && !has_batch) {
      if (IsComplete()) return EndScan(Status::Ok());
      if (!fetcher_.fatal_error().ok()) return EndScan(fetcher_.fatal_error());
      if (now >= deadline_) return EndScan(MakeTimeoutError());
      wake_time_ = std::min(wake_time_, deadline_);
    }
    timer_ = wake_time_ == TimePoint::max()
                 ? nullptr
                 : context_.runtime.Schedule(wake_time_ - now, [this] { ScheduleAdvance(); });
    if (has_batch && !is_consumer_busy_) DeliverBatch();
  }

  // Requests the queued segments, and decodes the received ones, that lie in the window. With a
  // limit, the window also ends where the expected number of records reaches it.
  void FillWindow(TimePoint now) {
    const ScanFetcher::PieceEstimate& estimate = fetcher_.estimate();
    const auto remaining_limit = static_cast<double>(GetRemainingLimit());
    // The floor widens the window gradually while the pieces are empty.
    const double expected_records =
        std::max(estimate.record_count, remaining_limit / (1 + 16 * estimate.sample_count));
    std::size_t buffered_bytes = 0;
    for (const auto& [start, segment] : segments_) buffered_bytes += segment.raw_bytes;

    std::vector<ScanSegment*> received;
    std::size_t segment_count = 0;
    double byte_count = 0;
    double record_count = 0;
    for (auto& [start, segment] : segments_) {
      if (segment.state == State::kReceived) {
        received.push_back(&segment);
      } else if (segment.state == State::kQueued && now < segment.retry_time) {
        wake_time_ = std::min(wake_time_, segment.retry_time);
      } else if (segment.state == State::kQueued &&
                 (segment_count == 0 ||
                  (buffered_bytes < kMaxBufferedBytes && fetcher_.CanPlanRequest()))) {
        fetcher_.PlanRequest(segment);
      }
      byte_count += segment.IsMissing() ? estimate.raw_bytes : segment.raw_bytes;
      record_count += segment.IsMissing() ? expected_records : segment.record_count;
      if (++segment_count == kWindowSegments || byte_count >= kWindowBytes ||
          (limit_ && record_count >= remaining_limit)) {
        break;
      }
    }
    fetcher_.SendPlannedRequests(limit_ ? GetRemainingLimit() : 0);
    if (!received.empty()) DecodeSegments(received);
  }

  void DecodeSegments(const std::vector<ScanSegment*>& received) {
    const auto batch = std::make_shared<DecodeBatch>();
    for (ScanSegment* segment : received) {
      segment->state = State::kDecoding;
      batch->AddSegment(*segment);
    }
    // The event loop is awake already, so it takes part if the client has nothing else to wait for.
    const bool is_idle = context_.operations.size() == 1 && !fetcher_.HasPendingRequests();
    const bool decodes_inline =
        batch->raw_bytes() <= (is_idle ? kMaxSharedDecodeBytes : kMinDecodeChunkBytes);
    for (std::size_t index = decodes_inline ? 1 : 0; index < batch->job_count(); ++index) {
      context_.runtime.RunBlocking(
          WorkClass::kForeground, [batch] { batch->RunNextJob(); },
          guard_.Wrap([this, batch] { AcceptDecodedSegments(*batch); }));
    }
    if (!decodes_inline) return;
    while (batch->RunNextJob()) {
    }
    AcceptDecodedSegments(*batch);
  }

  void AcceptDecodedSegments(DecodeBatch& batch) {
    for (DecodeBatch::Item& item : batch.TakeFinishedItems()) {
      ScheduleAdvance();
      ScanSegment& segment = *item.segment;
      if (!item.result) {
        fetcher_.RejectSegment(segment, item.result.error());
        continue;
      }
      segment.state = State::kDecoded;
      segment.piece = nullptr;
      segment.decoded = std::move(*item.result);
      segment.record_count = segment.decoded.entries.size();
    }
  }

  // Moves the decoded segments at the front to `collected_`, in scan order and within the limit.
  void CollectDecodedSegments() {
    while (!is_consumer_busy_ && !IsComplete() && segments_.front().state == State::kDecoded &&
           (!consume_ || collected_bytes_ < kMaxBatchBytes)) {
      const std::size_t raw_bytes = segments_.front().raw_bytes;
      DecodedEntries decoded = segments_.PopFront();
      if (consume_) ResetDeadline();
      std::vector<Entry>& entries = decoded.entries;
      if (entries.empty()) continue;
      if (reverse_) std::reverse(entries.begin(), entries.end());
      entries.resize(std::min<std::uint64_t>(entries.size(), GetRemainingLimit()));
      record_count_ += entries.size();
      collected_bytes_ += raw_bytes;
      collected_.push_back(std::move(decoded));
    }
  }

  // Moves `collected_` to `result_`, and reserves room for `extra_count` further records.
  void AppendCollectedRecords(std::size_t extra_count) {
    for (const DecodedEntries& decoded : collected_) extra_count += decoded.entries.size();
    result_.records.reserve(result_.records.size() + extra_count);
    for (DecodedEntries& decoded : std::exchange(collected_, {})) {
      for (const Entry& entry : decoded.entries)
        result_.records.push_back({entry.key, entry.value});
      std::move(decoded.buffers.begin(), decoded.buffers.end(),
                std::back_inserter(result_.buffers));
    }
  }

  // Once the size of the result is known, its front is assembled while the rest is decoded.
  void AssembleResultEarly() {
    if (consume_ || limit_ || collected_.empty() || fetcher_.HasPendingRequests()) return;
    std::size_t remaining_count = 0;
    for (const auto& [start, segment] : segments_) {
      if (segment.state < State::kDecoding) return;
      remaining_count += segment.record_count;
    }
    if (remaining_count <= kMaxReservedRecords) AppendCollectedRecords(remaining_count);
  }

  ScanResult TakeCollectedRecords() {
    AppendCollectedRecords(0);
    collected_bytes_ = 0;
    result_.stats = GetStats();
    return std::exchange(result_, {});
  }

  void DeliverBatch() {
    is_consumer_busy_ = true;
    if (local_phase_ != nullptr) timeline_.AttributeUntil(context_.runtime.Now(), local_phase_);
    local_phase_ = GetLocalPhase();
    consume_(TakeCollectedRecords(), guard_.Wrap([this](bool should_continue) {
      // The consumer may still be on the stack.
      context_.runtime.Defer(guard_.Wrap([this, should_continue] {
        if (!should_continue) return EndScan(Status::Ok());
        is_consumer_busy_ = false;
        ResetDeadline();
        Advance();
      }));
    }));
  }

  ScanStats GetStats() const {
    ScanStats stats = fetcher_.GetStats();
    stats.records = record_count_;
    timeline_.FillStats(context_.runtime.Now(), local_phase_ ? local_phase_ : &ScanPhases::retry,
                        stats);
    return stats;
  }

  Status MakeTimeoutError() const {
    const Status& last_error = fetcher_.last_error();
    const bool is_overloaded = last_error.code() == StatusCode::kOverloaded;
    return MakeStatus(is_overloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
                      "the read is incomplete after {}: missing {} (last error: {})",
                      FormatDuration(context_.timeout), segments_.DescribeMissing(),
                      last_error.ok() ? "no reply" : last_error.ToString());
  }

  ScanOptions GetResumeOptions() const {
    KeyRange range = segments_.GetRemainingRange();
    ScanOptions resume{.from = std::move(range.low), .reverse = reverse_};
    if (range.high != GetEndKey()) resume.to = std::move(range.high);
    if (limit_) resume.limit = GetRemainingLimit();
    return resume;
  }

  void EndScan(Status status) {
    SetWindowShare(0);
    ScanOutcome outcome{.end = {.status = std::move(status), .stats = GetStats()}};
    const StatusCode code = outcome.end.status.code();
    if (range_ != KeyRange::ForKey(range_.low))
      context_.scan_reporter.RecordScan(range_, code, outcome.end.stats);
    if (code != StatusCode::kOk) {
      outcome.end.status = MakeStatus(code, "{}; {}", outcome.end.status.message(),
                                      DescribeScanTime(outcome.end.stats));
    }
    if (IsComplete()) {
      outcome.result = TakeCollectedRecords();
    } else {
      outcome.end.resume = GetResumeOptions();
    }
    Finish(done_, std::move(outcome));
  }

  const bool reverse_;
  const std::optional<std::uint64_t> limit_;
  ClientCore::BatchConsumer consume_;
  Callback<ScanOutcome> done_;
  const KeyRange range_;
  ScanSegments segments_;
  ScanTimeline timeline_{context_.runtime.Now()};
  // What the scan waits for, unless that is a request.
  ScanTimeline::Phase local_phase_ = &ScanPhases::client_wait;
  ScanFetcher fetcher_;
  // Invariant: empty while the consumer is busy, so that `segments_` is what a resumed scan needs.
  std::vector<DecodedEntries> collected_;
  ScanResult result_;  // Precedes `collected_`.
  std::size_t collected_bytes_ = 0;
  std::uint64_t record_count_ = 0;  // Delivered or collected.
  std::size_t window_share_ = 0;
  bool is_consumer_busy_ = false;
  bool is_advance_scheduled_ = false;
  TimePoint deadline_;
  TimePoint wake_time_;
  std::unique_ptr<Timer> timer_;
};

// No valid key lies between an oversized bound and the first key after all that share its prefix.
std::string NormalizeBound(std::string bound) {
  if (bound.size() <= kMaxKeyBytes) return bound;
  bound.resize(kMaxKeyBytes);
  return ScanOptions::ForPrefix(bound).to.value_or(GetEndKey());
}

}  // namespace

KeyRange NormalizeRange(std::string from, std::optional<std::string> to) {
  return {NormalizeBound(std::move(from)), to ? NormalizeBound(std::move(*to)) : GetEndKey()};
}

void StartScan(Context& context, ScanOptions options, Callback<Result<ScanResult>> done) {
  context.StartOperation(std::make_unique<ScanOperation>(
      context, std::move(options), nullptr, [done = std::move(done)](ScanOutcome outcome) mutable {
        if (!outcome.end.status.ok()) return done(MakeError(std::move(outcome.end.status)));
        done(std::move(outcome.result));
      }));
}

void StartScanStream(Context& context, ScanOptions options, ClientCore::BatchConsumer consume,
                     Callback<ScanEnd> done) {
  context.StartOperation(std::make_unique<ScanOperation>(
      context, std::move(options), std::move(consume),
      [done = std::move(done)](ScanOutcome outcome) mutable { done(std::move(outcome.end)); }));
}

}  // namespace client
}  // namespace rpstore
