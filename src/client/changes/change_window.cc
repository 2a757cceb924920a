#include "client/changes/change_window.h"

#include <algorithm>
#include <span>

#include "base/checksum.h"
#include "base/error.h"
#include "base/planted_bug.h"
#include "base/shard_filter.h"
#include "client/scan/operation.h"
#include "client/scan/route_filter.h"
#include "client/scan/scan_extension.h"
#include "format/byte_coding.h"

namespace rpstore {

ChangeOptions ChangeOptions::ForScan(const ScanOptions& scan, Shard shard, std::string cursor) {
  return {scan.from, scan.to,           scan.routes,  scan.require_time,
          shard,     std::move(cursor), scan.timeout, scan.stop_token};
}

namespace client {
namespace {

void AppendRange(std::string& output, const KeyRange& range) {
  format::AppendSizedBytes(output, range.low);
  format::AppendSizedBytes(output, range.high);
}

// Two spellings of a list of routes have one hash.
Result<std::uint64_t> HashSelection(const ChangeOptions& options, const KeyRange& range) {
  std::string bytes;
  AppendRange(bytes, range);
  format::AppendVarint(bytes, options.shard.index);
  format::AppendVarint(bytes, options.shard.count);
  bytes.push_back(options.require_time ? 1 : 0);
  if (options.routes) {
    const Result<RouteFilter> filter = RouteFilter::Create(*options.routes);
    if (!filter) return MakeError(filter.error());
    format::AppendVarint(bytes, options.routes->routes.index());
    for (const std::optional<Timestamp>& time : {options.routes->since, options.routes->until}) {
      format::AppendVarint(bytes, time ? time->time_since_epoch().count() + 1 : 0);
    }
    for (const KeyRange& part : filter->ranges()) AppendRange(bytes, part);
  }
  return ComputeChecksum(bytes);
}

// Bounds that enclose all its routes do not change a selection, nor does `require_time` beside a
// time bound. The command line states both, and programs need not.
bool IsHashOfSelection(std::uint64_t hash, ChangeOptions options) {
  std::vector<KeyRange> ranges = {NormalizeRange(options.from, options.to)};
  if (!options.routes) return HashSelection(options, ranges.front()) == hash;
  const Result<RouteFilter> filter = RouteFilter::Create(*options.routes);
  if (!filter) return false;
  const KeyRange bounds = filter->GetBounds();
  if (ranges.front().Intersect(bounds) == bounds)
    ranges.insert(ranges.end(), {bounds, NormalizeRange("", std::nullopt)});
  const auto has_hash = [&](const KeyRange& range) {
    return HashSelection(options, range) == hash;
  };
  if (std::ranges::any_of(ranges, has_hash)) return true;
  options.require_time = !options.require_time;
  return (options.routes->since || options.routes->until) && std::ranges::any_of(ranges, has_hash);
}

// Appends `range` to `intervals`, or extends the last one if they touch.
void AppendInterval(const KeyRange& range, std::vector<KeyInterval>& intervals) {
  if (intervals.empty() || intervals.back().to != range.low) intervals.push_back({range.low});
  intervals.back().to = range.high == GetEndKey() ? std::nullopt : std::optional(range.high);
}

// Removes the records of `ranges`, which are ascending and disjoint, and returns their keys.
std::vector<std::string_view> RemoveRecords(const std::vector<KeyRange>& ranges,
                                            std::vector<Record>& records) {
  std::vector<std::string_view> keys;
  std::erase_if(records, [&](const Record& record) {
    const auto range = std::ranges::partition_point(
        ranges, [&](const KeyRange& candidate) { return candidate.high <= record.key; });
    if (range == ranges.end() || record.key < range->low) return false;
    keys.push_back(record.key);
    return true;
  });
  return keys;
}

// One window. It scans the changed records, in *spans* that end at that scan's frontier. If a piece
// has named removals in a span, a second scan rereads those intervals in all hash slots, and its
// records replace the changed ones there. A span is delivered in as many batches as that scan has.
class ChangeWindow final : public Operation {
 public:
  ChangeWindow(Context& context, ChangeOptions options, TimePoint start_time,
               ClientCore::ChangeConsumer consume, Callback<ChangeEnd> done)
      : Operation(context),
        options_(std::move(options)),
        range_(NormalizeRange(options_.from, options_.to)),
        start_time_(start_time),
        consume_(std::move(consume)),
        done_(std::move(done)),
        end_{.cursor = options_.cursor} {}

 private:
  void Start() override {
    const Result<ChangeCursor> cursor = ParseCursor();
    if (!cursor) return EndWindow(cursor.error());
    end_.was_resumed = cursor->resume_key.has_value();
    position_ = std::max(range_.low, cursor->resume_key.value_or(""));
    const Duration wall_time =
        context_.runtime.GetWallTime().time_since_epoch() - (context_.runtime.Now() - start_time_);
    state_ = std::make_shared<WindowState>(
        *cursor, options_.shard, !options_.cursor.empty(), start_time_,
        std::max<std::int64_t>(0, wall_time / std::chrono::milliseconds(1)));
    const auto scan =
        std::make_shared<ScanExtension>(ScanExtension{.shard = options_.shard, .window = state_});
    StartScanStream(context_, MakeScanOptions({position_, range_.high}), start_time_,
                    guard_.Wrap([this, scan](ScanResult batch, Callback<bool> resume) {
                      resume_changes_ = std::move(resume);
                      StartSpan(std::move(batch), scan->frontier);
                    }),
                    guard_.Wrap([this](ScanEnd end) { OnChangesEnded(std::move(end)); }), scan);
  }

  Result<ChangeCursor> ParseCursor() const {
    if (Status status = ValidateShard(options_.shard); !status.ok()) return MakeError(status);
    const Result<std::uint64_t> hash = HashSelection(options_, range_);
    if (!hash) return MakeError(hash.error());
    if (options_.cursor.empty()) return ChangeCursor{.selection_hash = *hash};
    Result<ChangeCursor> cursor = DecodeCursor(options_.cursor);
    if (!cursor || IsHashOfSelection(cursor->selection_hash, options_)) return cursor;
    return MakeError(StatusCode::kInvalidArgument,
                     "the cursor belongs to another range, list of routes, time range or shard");
  }

  ScanOptions MakeScanOptions(const KeyRange& range) const {
    return {.from = range.low,
            .to = range.high,
            .timeout = options_.timeout,
            .require_time = options_.require_time,
            .stop_token = options_.stop_token,
            .routes = options_.routes};
  }

  void OnChangesEnded(ScanEnd end) {
    end_.stats = std::move(end.stats);
    if (is_stopped_) return EndWindow(end_.status);
    if (end.status.ok()) return StartSpan({}, range_.high);
    if (end.resume && end.resume->from > position_ && !state_->HasRemovalBefore(end.resume->from)) {
      position_ = end.resume->from;
      end_.cursor = MakeCursor();
    }
    EndWindow(end.status);
  }

  void StartSpan(ScanResult changes, const std::string& frontier) {
    changes_ = std::move(changes);
    delivered_count_ = 0;
    span_end_ = std::min(frontier, range_.high);
    replaced_ = state_->ListRemovedRanges({position_, span_end_});
    state_->DropRemovalsBefore(span_end_);
    std::erase_if(replaced_, [this](const KeyRange& range) {
      return FindForeignRouteEnd(range.low, options_.shard) >= range.high;
    });
    if (replaced_.empty()) return FinishSpan();
    reread_state_ = std::make_shared<WindowState>(state_->MakeRereadState());
    if (IsBugPlanted("window_skips_reread")) return FinishSpan();
    changed_keys_ = RemoveRecords(replaced_, changes_.records);
    RereadRanges();
  }

  void RereadRanges() {
    context_.runtime.HitProbe("changes.removals_reread");
    ScanOptions options = MakeScanOptions({replaced_.front().low, replaced_.back().high});
    const auto scan =
        std::make_shared<ScanExtension>(ScanExtension{replaced_, options_.shard, reread_state_});
    auto deliver = [this, scan](ScanResult current, Callback<bool> resume) {
      DeliverBatch(std::move(current), std::min(scan->frontier, span_end_), std::move(resume));
    };
    auto finish = [this](const ScanEnd& end) {
      if (end.status.ok() && !is_stopped_) return FinishSpan();
      end_.status = end.status;
      is_stopped_ = true;
      ContinueAfterSpan();
    };
    StartScanStream(context_, std::move(options), context_.runtime.Now(),
                    guard_.Wrap(std::move(deliver)), guard_.Wrap(std::move(finish)), scan);
  }

  void FinishSpan() {
    DeliverBatch({}, span_end_, [this](bool /*should_continue*/) { ContinueAfterSpan(); });
  }

  void ContinueAfterSpan() {
    changes_ = {};
    if (!resume_changes_) return EndWindow(end_.status);
    std::exchange(resume_changes_, nullptr)(!is_stopped_);
  }

  // Delivers the span up to `end_key`. `current` has the reread records of that part.
  void DeliverBatch(ScanResult current, std::string end_key, Callback<bool> resume) {
    // A consumer that crashes after its first batch has a copy, and must be told of removals.
    if (options_.cursor.empty() && !has_delivered_ &&
        !(current.records.empty() && changes_.records.empty())) {
      end_.cursor = MakeCursor();
      return PassToConsumer({.cursor = end_.cursor},
                            [this, current = std::move(current), end_key = std::move(end_key),
                             resume = std::move(resume)](bool should_continue) mutable {
                              if (!should_continue) return resume(false);
                              DeliverBatch(std::move(current), end_key, std::move(resume));
                            });
    }
    ChangeBatch batch = AssembleBatch(std::move(current), {position_, end_key});
    position_ = std::move(end_key);
    batch.cursor = end_.cursor = MakeCursor();
    if (batch.records.empty() && batch.erased.empty() && batch.lost.empty()) return resume(true);
    PassToConsumer(std::move(batch), std::move(resume));
  }

  ChangeBatch AssembleBatch(ScanResult current, const KeyRange& bounds) {
    ChangeBatch batch{.buffers = std::move(current.buffers)};
    if (!replaced_.empty()) AddRemovals(bounds, current.records, batch);
    const auto rest = std::span(changes_.records).subspan(delivered_count_);
    const auto end = std::ranges::lower_bound(rest, bounds.high, {}, &Record::key);
    delivered_count_ += end - rest.begin();
    batch.records.reserve(current.records.size() + (end - rest.begin()));
    std::ranges::merge(std::span(rest.begin(), end), current.records,
                       std::back_inserter(batch.records), {}, &Record::key, &Record::key);
    batch.buffers.insert(batch.buffers.end(), changes_.buffers.begin(), changes_.buffers.end());
    return batch;
  }

  void AddRemovals(const KeyRange& bounds, const std::vector<Record>& current, ChangeBatch& batch) {
    std::vector<RemovedInterval> removals;
    for (const KeyRange& range : replaced_) {
      if (range.Overlaps(bounds))
        reread_state_->DescribeRemovals(range.Intersect(bounds), removals);
    }
    reread_state_->DropRemovalsBefore(bounds.high);
    for (RemovedInterval& removal : removals) {
      AppendInterval(removal.range, removal.MayLackUnerasedKey() ? batch.lost : batch.erased);
      if (!removal.lost_slots.empty()) AddUnchangedKeys(current, removal);
    }
    batch.removals = std::make_shared<const std::vector<RemovedInterval>>(std::move(removals));
  }

  void AddUnchangedKeys(const std::vector<Record>& current, RemovedInterval& removal) const {
    for (auto record = std::ranges::lower_bound(current, removal.range.low, {}, &Record::key);
         record != current.end() && record->key < removal.range.high; ++record) {
      if (removal.lost_slots.Contains(record->key) &&
          !std::ranges::binary_search(changed_keys_, record->key)) {
        removal.unchanged_keys.emplace_back(record->key);
      }
    }
  }

  void PassToConsumer(ChangeBatch batch, Callback<bool> resume) {
    has_delivered_ = true;
    consume_(std::move(batch),
             guard_.Wrap([this, resume = std::move(resume)](bool should_continue) mutable {
               // The consumer may still be on the stack.
               context_.runtime.Defer(
                   guard_.Wrap([this, should_continue, resume = std::move(resume)]() mutable {
                     is_stopped_ = !should_continue;
                     resume(should_continue);
                   }));
             }));
  }

  std::string MakeCursor() const {
    return EncodeCursor(position_ >= range_.high ? state_->GetNextCursor()
                                                 : state_->GetResumeCursor(position_));
  }

  void EndWindow(Status status) {
    end_.status = std::move(status);
    end_.is_complete = end_.status.ok() && position_ >= range_.high;
    Finish(done_, std::move(end_));
  }

  const ChangeOptions options_;
  const KeyRange range_;
  const TimePoint start_time_;
  ClientCore::ChangeConsumer consume_;
  Callback<ChangeEnd> done_;
  ChangeEnd end_;
  std::shared_ptr<WindowState> state_;
  std::string position_;  // Every change before this key has been delivered.
  bool has_delivered_ = false;
  bool is_stopped_ = false;  // By the consumer, or by `end_.status`.

  // The current span, which starts at or before `position_`.
  std::string span_end_;
  ScanResult changes_;
  std::size_t delivered_count_ = 0;             // Of `changes_`.
  std::vector<KeyRange> replaced_;              // The ranges to reread.
  std::vector<std::string_view> changed_keys_;  // That `changes_` had in `replaced_`.
  std::shared_ptr<WindowState> reread_state_;
  Callback<bool> resume_changes_;  // Not set in the span that follows the scan's end.
};

}  // namespace

bool IsCursorOfSelection(const ChangeOptions& options) {
  const Result<ChangeCursor> cursor = DecodeCursor(options.cursor);
  return cursor && IsHashOfSelection(cursor->selection_hash, options);
}

Result<std::string> MakeCursorSince(const ChangeOptions& options, CommitTime min_commit_time) {
  return HashSelection(options, NormalizeRange(options.from, options.to))
      .map([min_commit_time](std::uint64_t hash) {
        return EncodeCursor({.selection_hash = hash, .min_commit_time = min_commit_time});
      });
}

void StartChangeWindow(Context& context, ChangeOptions options, TimePoint start_time,
                       ClientCore::ChangeConsumer consume, Callback<ChangeEnd> done) {
  context.StartOperation(std::make_unique<ChangeWindow>(context, std::move(options), start_time,
                                                        std::move(consume), std::move(done)));
}

}  // namespace client
}  // namespace rpstore
