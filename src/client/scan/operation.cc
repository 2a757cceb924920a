#include "client/scan/operation.h"

#include <algorithm>
#include <list>

#include "base/error.h"
#include "base/shard_filter.h"
#include "base/units.h"
#include "client/scan/decode_batch.h"
#include "client/scan/fetcher.h"
#include "client/scan/merger.h"
#include "client/scan/route_filter.h"
#include "client/scan/scan_extension.h"
#include "protocol/query_coding.h"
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
constexpr std::ptrdiff_t kWindowSegments = 2048;
// Segments may turn out larger than estimated, which pushes received ones out of the window.
constexpr std::size_t kMaxBufferedWindows = 4;
constexpr std::size_t kMaxBatchBytes = std::size_t{4} << 20;
// The event loop shares the decoding of at most this much, about 0.6 ms if no worker joins it.
constexpr std::size_t kMaxSharedDecodeBytes = std::size_t{1536} << 10;
// Caps a reservation from record counts that no checksum has confirmed yet.
constexpr std::size_t kMaxReservedRecords = std::size_t{1} << 18;
constexpr std::size_t kMaxPendingOperations = 16384;
// A scan that still waits for the budget with this fraction of its timeout left is refused.
constexpr int kTimeoutPerMinRunTime = 16;

Status MakeStoppedStatus() { return {StatusCode::kUnavailable, "the read was stopped"}; }

Result<std::optional<RouteFilter>> CreateRouteFilter(const std::optional<RouteSelection>& routes) {
  if (!routes) return std::nullopt;
  return RouteFilter::Create(*routes);
}

// Returns the test for the keys of a scan's ranges, or an empty one if all are selected.
query::ValueCounter::KeyFilter MakeKeyFilter(bool requires_time, const RouteFilter* route_filter,
                                             Shard shard) {
  std::shared_ptr<const RouteFilter> routes;
  if (route_filter != nullptr && !route_filter->AreRangesExact())
    routes = std::make_shared<const RouteFilter>(*route_filter);
  if (!requires_time && routes == nullptr && shard.count == 1) return nullptr;
  return [requires_time, routes, shard](std::string_view key) {
    return (!requires_time || DecodeKey(key)) &&
           (routes == nullptr || routes->MatchesKeyInRanges(key)) && IsKeyInShard(key, shard);
  };
}

struct ScanOutcome {
  ScanEnd end;
  ScanResult result;  // Empty for a streamed scan.
};

// Drives a scan: decides how far ahead to fetch, decodes what has arrived, and delivers the
// records.
class ScanOperation final : public Operation {
 public:
  // Without `consume`, the records are collected and passed to `done`.
  ScanOperation(Context& context, ScanOptions options, TimePoint start_time,
                ClientCore::BatchConsumer consume, Callback<ScanOutcome> done,
                std::shared_ptr<ScanExtension> extension = nullptr)
      : Operation(context),
        extension_(std::move(extension)),
        start_time_(start_time),
        order_{options.reverse},
        has_limit_(options.limit.has_value()),
        requires_time_(options.require_time),
        stop_token_(std::move(options.stop_token)),
        timeout_option_(options.timeout),
        timeout_(options.timeout ? ClampTimeout(*options.timeout) : context.timeout),
        routes_(std::move(options.routes)),
        route_filter_(CreateRouteFilter(routes_)),
        query_(query::RecordQuery::Create(std::move(options.where), std::move(options.members))),
        range_(NarrowToRoutes(NormalizeRange(std::move(options.from), std::move(options.to)))),
        is_point_read_(range_ == KeyRange::ForKey(range_.low)),
        consume_(std::move(consume)),
        done_(std::move(done)),
        coverage_(MakeCoverage()),
        merger_(order_, options.limit) {}

  // Only for a stream, which decodes no key twice. A limit needs the records in order.
  void SetValueCounter(std::shared_ptr<query::ValueCounter> counter) {
    if (!has_limit_) processing_.counter = std::move(counter);
  }

 private:
  void Start() override {
    if (timeout_option_ && timeout_option_->count() <= 0) {
      return EndScan(MakeStatus(StatusCode::kInvalidArgument,
                                "timeout is {} ms; it must be positive", timeout_option_->count()));
    }
    if (!route_filter_) return Finish(done_, ScanOutcome{.end = {.status = route_filter_.error()}});
    if (!query_) return Finish(done_, ScanOutcome{.end = {.status = query_.error()}});
    if (context_.operations.size() > kMaxPendingOperations) {
      return EndScan(MakeStatus(StatusCode::kOverloaded, "the client has over {} pending reads",
                                kMaxPendingOperations));
    }
    deadline_ = start_time_ + timeout_;
    stats_.timeline().AttributeUntil(context_.runtime.Now(), &ScanPhases::client_wait);
    if (IsComplete()) return Advance();
    if (!context_.binding.is_bound()) local_phase_ = &ScanPhases::connection;
    if (stop_token_.stop_possible()) WatchStopToken();
    context_.binding.AwaitBinding(deadline_, guard_.Wrap([this](const Status& status) {
      if (!status.ok()) return EndScan(status);
      Advance();
    }));
  }

  // The callback runs on the thread that requests the stop.
  void WatchStopToken() {
    stop_callback_.emplace(stop_token_, [&runtime = context_.runtime, stop = guard_.Wrap([this] {
                             // Advance would send requests to an unconfirmed cluster.
                             if (!context_.binding.is_bound()) return EndScan(MakeStoppedStatus());
                             ScheduleAdvance();
                           })] { runtime.Post(stop); });
  }

  // Returns null unless the scan has a valid selection of routes.
  const RouteFilter* GetRouteFilter() const {
    return route_filter_ && *route_filter_ ? &**route_filter_ : nullptr;
  }

  // Returns null unless the scan has a valid condition or projection.
  const query::RecordQuery* GetQuery() const { return query_ ? query_->get() : nullptr; }

  bool IsQueryRevised() const {
    return GetQuery() != nullptr &&
           std::ranges::any_of(GetQuery()->predicates(),
                               &query::Predicate::IsMisreadByPreviousRelease);
  }

  KeyRange NarrowToRoutes(KeyRange range) const {
    const RouteFilter* filter = GetRouteFilter();
    return filter == nullptr ? std::move(range) : range.Intersect(filter->GetBounds());
  }

  ScanCoverage MakeCoverage() const {
    const RouteFilter* filter = GetRouteFilter();
    const bool has_own_ranges = extension_ && !extension_->ranges.empty();
    if (filter == nullptr && !has_own_ranges) {
      return {is_point_read_ ? KeyRegion::ForKey(range_.low) : KeyRegion{range_}, order_};
    }
    ScanCoverage coverage({}, order_);
    for (const KeyRange& range : has_own_ranges ? extension_->ranges : filter->ranges())
      coverage.AddRegion({range.Intersect(range_)});
    return coverage;
  }

  // A scan of a route interval learns its routes from the bounds of buckets and stripes. Cuts the
  // queued `segment` at the next time bound, and returns whether it then needs no request.
  bool SkipUnselectedTimes(const ScanSegment& segment) {
    const RouteFilter* filter = GetRouteFilter();
    if (filter == nullptr) return false;
    const auto span = filter->FindTimeSpan(order_.GetStart(segment.region.range), order_);
    if (!span) return false;
    coverage_.SplitAt(segment, span->end);
    if (span->is_selected) return false;
    context_.runtime.HitProbe("client.unselected_times_skipped");
    coverage_.MarkDecoded(segment, {});
    ScheduleAdvance();
    return true;
  }

  // The same for the routes of other shards.
  bool SkipForeignRoute(const ScanSegment& segment) {
    if (!extension_) return false;
    const auto route_end = FindForeignRouteEnd(segment.region.range.low, extension_->shard);
    if (!route_end) return false;
    context_.runtime.HitProbe("client.foreign_route_skipped");
    coverage_.SplitAt(segment, *route_end);
    coverage_.MarkDecoded(segment, {});
    ScheduleAdvance();
    return true;
  }

  // Returns null unless the scan reads only changes.
  WindowState* GetWindowState() const { return extension_ ? extension_->window.get() : nullptr; }

  bool HasBatch() const {
    const WindowState* window = GetWindowState();
    return merger_.HasUnassembledRecords() || (window != nullptr && !is_consumer_busy_ &&
                                               !IsComplete() && window->IsBatchDue(GetFrontier()));
  }

  void ResetDeadline() { deadline_ = context_.runtime.Now() + timeout_; }

  // Under a lasting overload, scans would otherwise all start just too late to finish.
  TimePoint GetFailureTime() const {
    const bool is_queued = awaited_budget_ != nullptr && !fetcher_.has_used_budget();
    return is_queued ? deadline_ - timeout_ / kTimeoutPerMinRunTime : deadline_;
  }

  bool IsComplete() const { return coverage_.empty() || merger_.GetRemainingLimit() == 0; }

  ScanTimeline::Phase GetLocalPhase() const {
    if (!IsComplete() && fetcher_.HasPendingRequests()) return nullptr;
    if (is_consumer_busy_ || awaited_budget_ != nullptr) return &ScanPhases::client_wait;
    return !IsComplete() && coverage_.front().IsMissing() ? &ScanPhases::retry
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
    if (local_phase_ != nullptr) stats_.timeline().AttributeUntil(now, local_phase_);
    if (is_consumer_busy_) ResetDeadline();
    MergeDecodedSegments();
    if (!IsComplete() && replies_.fatal_error().ok() && now < GetFailureTime()) {
      fetcher_.HedgeSlowRequests(now, deadline_);
      FillWindow(now);
      MergeDecodedSegments();
      AssembleResultEarly();
      wake_time_ = std::min(wake_time_, fetcher_.GetNextHedgeTime());
    }
    const bool delivers_batch = consume_ && HasBatch();
    is_consumer_busy_ |= delivers_batch;
    local_phase_ = GetLocalPhase();
    if (!is_consumer_busy_) {
      if (IsComplete()) return EndScan(Status::Ok());
      if (!replies_.fatal_error().ok()) return EndScan(replies_.fatal_error());
      if (stop_token_.stop_requested()) return EndScan(MakeStoppedStatus());
      if (now >= GetFailureTime()) {
        if (consume_) context_.reads.stream_transfers.ResetCapacity();
        return EndScan(MakeTimeoutError());
      }
      wake_time_ = std::min(wake_time_, GetFailureTime());
    }
    timer_ = wake_time_ == TimePoint::max()
                 ? nullptr
                 : context_.runtime.Schedule(wake_time_ - now, [this] { ScheduleAdvance(); });
    if (delivers_batch) DeliverBatch();
  }

  // Requests the queued segments, and decodes the received ones, that lie in the window. With a
  // limit, the window also ends where the expected number of records reaches it. It always has the
  // segments at the frontier, since no record is delivered before all slots have reached it.
  void FillWindow(TimePoint now) {
    const ScanCoverage::PieceEstimate& estimate = coverage_.estimate();
    const auto remaining_limit = static_cast<double>(merger_.GetRemainingLimit());
    // The floor widens the window gradually while the pieces are empty.
    const double expected_records =
        std::max(estimate.record_count, remaining_limit / (1 + 16 * estimate.sample_count));
    const std::size_t buffered_bytes = coverage_.window().buffered_bytes();
    ReadBudget& stream_windows = context_.reads.stream_windows;
    window_reservation_ = nullptr;
    const std::size_t window_bytes =
        consume_ ? std::min(kWindowBytes, stream_windows.GetAvailableBytes() / 2) : kWindowBytes;

    const std::size_t held_record_count = merger_.CountHeldRecords();
    const auto estimate_bytes = [&](const ScanWindow::Totals& totals) {
      return static_cast<std::size_t>(totals.raw_bytes + totals.missing_count * estimate.raw_bytes);
    };
    const auto fits = [&](const ScanWindow::Totals& earlier, const ScanSegment& segment) {
      const double record_count =
          held_record_count + earlier.record_count + earlier.missing_count * expected_records;
      const bool is_full = estimate_bytes(earlier) >= window_bytes ||
                           (has_limit_ && record_count >= remaining_limit);
      return earlier.segment_count < kWindowSegments && (!is_full || IsAtFrontier(segment));
    };

    wake_time_ = std::min(wake_time_, coverage_.ReleaseRetries(now));
    const auto plan_segment = [&](const ScanSegment& segment) {
      if ((buffered_bytes < kMaxBufferedWindows * window_bytes || IsAtFrontier(segment)) &&
          !SkipForeignRoute(segment) && !SkipUnselectedTimes(segment)) {
        fetcher_.PlanSegment(segment, deadline_);
      }
      return fetcher_.CountRequests();
    };
    const ScanCoverage::SegmentList received = coverage_.PlanReadySegments(fits, plan_segment);
    if (consume_) {
      window_reservation_ = stream_windows.Reserve(
          std::max(buffered_bytes, estimate_bytes(coverage_.window().totals())));
    }
    if (!fetcher_.SendRound(has_limit_ ? merger_.GetRemainingLimit() : 0, deadline_)) {
      AwaitBudget();
      if (!fetcher_.has_used_budget() && !consume_) return DiscardProgress();
    }
    if (!received.empty()) DecodeSegments(received);
  }

  // A scan that turns out large may wait for seconds, and a burst of them would hold all their
  // first replies meanwhile.
  void DiscardProgress() {
    fetcher_.CancelRequests();
    decode_guard_.CancelAll();
    decode_reservations_.clear();
    coverage_ = MakeCoverage();
    merger_.Reset();
    stats_.ForgetPieces();
  }

  void AwaitBudget() {
    ReadBudget* const budget = &fetcher_.budget();
    if (std::exchange(awaited_budget_, budget) == budget) return;
    budget->AwaitRoom(deadline_, guard_.Wrap([this, budget] {
      if (awaited_budget_ != budget) return;
      awaited_budget_ = nullptr;
      Advance();
    }));
  }

  void DecodeSegments(const ScanCoverage::SegmentList& received) {
    const auto batch = std::make_shared<DecodeBatch>(processing_);
    for (const ScanSegment* segment : received) {
      coverage_.MarkDecoding(*segment);
      batch->AddSegment(*segment);
    }
    // The event loop is awake already, so it takes part if the client has nothing else to wait for.
    const bool is_idle = context_.operations.size() == 1 && !fetcher_.HasPendingRequests();
    const bool decodes_inline =
        batch->raw_bytes() <= (is_idle ? kMaxSharedDecodeBytes : kMinDecodeChunkBytes);
    for (std::size_t index = decodes_inline ? 1 : 0; index < batch->job_count(); ++index) {
      decode_reservations_.push_back(
          fetcher_.budget().Reserve(batch->raw_bytes() / batch->job_count()));
      Task start_job =
          decode_guard_.Wrap([this, batch, reservation = std::prev(decode_reservations_.end())] {
            StartDecodeJob(batch, reservation);
          });
      ReadBudget& budget = context_.reads.decode_budget;
      budget.HasRoom(deadline_) ? start_job() : budget.AwaitRoom(deadline_, std::move(start_job));
    }
    if (!decodes_inline) return;
    while (batch->RunNextJob()) {
    }
    AcceptDecodedSegments(*batch);
  }

  // Releases `reservation` once the job's results are accepted.
  void StartDecodeJob(const std::shared_ptr<DecodeBatch>& batch,
                      std::list<ReadBudget::Reservation>::iterator reservation) {
    decode_reservations_.push_back(
        context_.reads.decode_budget.Reserve(batch->raw_bytes() / batch->job_count()));
    context_.runtime.RunBlocking(
        WorkClass::kForeground, [batch] { batch->RunNextJob(); },
        decode_guard_.Wrap(
            [this, batch, reservation, job_reservation = std::prev(decode_reservations_.end())] {
              AcceptDecodedSegments(*batch);
              decode_reservations_.erase(reservation);
              decode_reservations_.erase(job_reservation);
            }));
  }

  void AcceptDecodedSegments(DecodeBatch& batch) {
    for (DecodeBatch::Item& item : batch.TakeFinishedItems()) {
      ScheduleAdvance();
      if (item.result) {
        coverage_.MarkDecoded(*item.segment, std::move(*item.result));
      } else {
        replies_.RejectSegment(*item.segment, item.result.error());
      }
    }
  }

  void MergeDecodedSegments() {
    while (!is_consumer_busy_ && !IsComplete() && coverage_.front().state == State::kDecoded) {
      if (consume_ && merger_.HasUnassembledRecords() && merger_.added_bytes() >= kMaxBatchBytes)
        return;
      if (consume_) ResetDeadline();
      const std::size_t raw_bytes = coverage_.front().raw_bytes;
      DecodedEntries decoded = coverage_.PopFront();
      merger_.AddSegment(std::move(decoded), raw_bytes,
                         coverage_.empty() ? nullptr : &GetFrontier());
    }
  }

  // All slots are covered and merged up to this bound. Requires !coverage_.empty().
  const std::string& GetFrontier() const { return order_.GetStart(coverage_.front().region.range); }

  bool IsAtFrontier(const ScanSegment& segment) const {
    return order_.GetStart(segment.region.range) == GetFrontier();
  }

  // Once the size of the result is known, its front is assembled while the rest is decoded.
  void AssembleResultEarly() {
    if (consume_ || has_limit_ || !merger_.HasUnassembledRecords() || fetcher_.HasPendingRequests())
      return;
    std::size_t remaining_count = merger_.CountHeldRecords();
    for (const auto& [position, segment] : coverage_) {
      if (segment.state < State::kDecoding) return;
      remaining_count += segment.record_count;
    }
    if (remaining_count <= kMaxReservedRecords) merger_.AssembleRecords(remaining_count);
  }

  void DeliverBatch() {
    ScanResult batch = merger_.TakeRecords();
    if (local_phase_ != nullptr)
      stats_.timeline().AttributeUntil(context_.runtime.Now(), &ScanPhases::decode);
    batch.stats = GetStats();
    if (extension_) extension_->frontier = coverage_.empty() ? GetEndKey() : GetFrontier();
    consume_(std::move(batch), guard_.Wrap([this](bool should_continue) {
      // The consumer may still be on the stack.
      context_.runtime.Defer(guard_.Wrap([this, should_continue] {
        if (!should_continue) return EndScan(Status::Ok());
        // Advance would deliver the next batch instead, if that is ready.
        if (stop_token_.stop_requested() && !IsComplete()) return EndScan(MakeStoppedStatus());
        is_consumer_busy_ = false;
        ResetDeadline();
        Advance();
      }));
    }));
  }

  ScanStats GetStats() const {
    ScanStats stats = stats_.GetStats(context_.runtime.Now(),
                                      local_phase_ != nullptr ? local_phase_ : &ScanPhases::retry);
    stats.records = merger_.released_count();
    if (processing_.counter != nullptr) stats.records += processing_.counter->record_count();
    fetcher_.RecordSilentNodes(stats);
    return stats;
  }

  Status MakeTimeoutError() const {
    const Status& last_error = replies_.last_error();
    // A scan that the budget admits late runs out of time although the nodes answer promptly. The
    // waits of a stream include those for its consumer, which do not count against its timeout.
    const bool has_mostly_waited = !consume_ && GetStats().phases.client_wait > timeout_ / 2;
    if (has_mostly_waited || (awaited_budget_ != nullptr && !fetcher_.HasPendingRequests())) {
      return {StatusCode::kOverloaded,
              "the read cannot finish in time, because earlier reads fill read_budget_bytes"};
    }
    const bool is_overloaded = last_error.code() == StatusCode::kOverloaded;
    return MakeStatus(is_overloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
                      "the read is incomplete after {}: missing {} (last error: {})",
                      FormatDuration(timeout_), coverage_.DescribeMissing(),
                      last_error.ok() ? "no reply" : last_error.ToString());
  }

  ScanOptions GetResumeOptions() const {
    KeyRange range = range_;
    order_.SetStart(range, GetFrontier());
    ScanOptions resume{.from = std::move(range.low),
                       .reverse = order_.reverse,
                       .timeout = timeout_option_,
                       .require_time = requires_time_,
                       .routes = routes_};
    if (range.high != GetEndKey()) resume.to = std::move(range.high);
    if (const query::RecordQuery* query = GetQuery()) {
      resume.where = query->conditions();
      resume.members = query->members();
    }
    if (has_limit_) resume.limit = merger_.GetRemainingLimit();
    return resume;
  }

  void EndScan(const Status& status) {
    ScanOutcome outcome;
    if (IsComplete()) {
      fetcher_.RecordSuccess();
      context_.resolver.RecordRead(range_.low);
      outcome.result = merger_.TakeRecords();
    } else {
      outcome.end.resume = GetResumeOptions();
    }
    outcome.result.stats = outcome.end.stats = GetStats();
    if (!is_point_read_ && !extension_)
      context_.reads.reporter.RecordScan(range_, status.code(), outcome.end.stats);
    if (!status.ok()) {
      outcome.end.status = MakeStatus(status.code(), "{}; {}", status.message(),
                                      DescribeScanTime(outcome.end.stats));
    }
    Finish(done_, std::move(outcome));
  }

  const std::shared_ptr<ScanExtension> extension_;  // May be null.
  const TimePoint start_time_;
  const ScanOrder order_;
  const bool has_limit_;
  const bool requires_time_;
  const std::stop_token stop_token_;
  const std::optional<std::chrono::milliseconds> timeout_option_;
  const Duration timeout_;
  const std::optional<RouteSelection> routes_;
  const Result<std::optional<RouteFilter>> route_filter_;
  const Result<std::shared_ptr<const query::RecordQuery>> query_;
  const KeyRange range_;
  const bool is_point_read_;
  ClientCore::BatchConsumer consume_;
  Callback<ScanOutcome> done_;
  ScanCoverage coverage_;
  // Invariant: it releases nothing while the consumer is busy, so a resumed scan starts at the
  // frontier.
  ScanMerger merger_;
  PieceProcessing processing_{
      query_.value_or(nullptr),
      MakeKeyFilter(requires_time_, GetRouteFilter(), extension_ ? extension_->shard : Shard{})};
  ScanStatsCollector stats_{start_time_};
  ScanReplyHandler replies_{context_, coverage_, stats_, has_limit_, GetWindowState()};
  ScanFetcher fetcher_{
      context_,
      coverage_,
      replies_,
      stats_,
      {has_limit_, is_point_read_, consume_ != nullptr, timeout_,
       GetQuery() != nullptr ? EncodeQuery(*GetQuery()) : "", GetWindowState(), IsQueryRevised(),
       GetRouteFilter() != nullptr ? GetRouteFilter()->GetTimeFilter() : std::nullopt},
      [this] { ScheduleAdvance(); }};
  std::list<ReadBudget::Reservation> decode_reservations_;  // Of the pending jobs.
  CallbackGuard decode_guard_;
  ReadBudget::Reservation window_reservation_;
  ReadBudget* awaited_budget_ = nullptr;
  // What the scan waits for, unless that is a request.
  ScanTimeline::Phase local_phase_ = &ScanPhases::client_wait;
  bool is_consumer_busy_ = false;
  bool is_advance_scheduled_ = false;
  TimePoint deadline_;
  TimePoint wake_time_;
  std::unique_ptr<Timer> timer_;
  std::optional<std::stop_callback<Task>> stop_callback_;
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

void StartScan(Context& context, ScanOptions options, TimePoint start_time,
               Callback<Result<ScanResult>> done) {
  context.StartOperation(
      std::make_unique<ScanOperation>(context, std::move(options), start_time, nullptr,
                                      [done = std::move(done)](ScanOutcome outcome) mutable {
                                        if (!outcome.end.status.ok())
                                          return done(MakeError(std::move(outcome.end.status)));
                                        done(std::move(outcome.result));
                                      }));
}

void StartScanStream(Context& context, ScanOptions options, TimePoint start_time,
                     ClientCore::BatchConsumer consume, Callback<ScanEnd> done,
                     std::shared_ptr<ScanExtension> extension) {
  context.StartOperation(std::make_unique<ScanOperation>(
      context, std::move(options), start_time, std::move(consume),
      [done = std::move(done)](ScanOutcome outcome) mutable { done(std::move(outcome.end)); },
      std::move(extension)));
}

void StartCountingScan(Context& context, CountingScan scan, TimePoint start_time,
                       ClientCore::BatchConsumer consume, Callback<ScanEnd> done) {
  auto operation = std::make_unique<ScanOperation>(
      context, std::move(scan.options), start_time, std::move(consume),
      [done = std::move(done)](ScanOutcome outcome) mutable { done(std::move(outcome.end)); });
  operation->SetValueCounter(std::move(scan.counter));
  context.StartOperation(std::move(operation));
}

}  // namespace client
}  // namespace rpstore
