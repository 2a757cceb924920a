#include "storage/read/range_read.h"

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "base/shard_filter.h"
#include "format/block_builder.h"
#include "format/commit_time_column.h"
#include "storage/bloom_filter.h"
#include "storage/read/changed_blocks.h"
#include "storage/read/read_plan.h"

namespace rpstore::storage {
namespace {

// A read loads the indexes for this many times max_bytes, in order to propose cut keys.
constexpr std::uint64_t kLookaheadFactor = 16;
constexpr std::uint64_t kMaxLookaheadBytes = std::uint64_t{1} << 40;
// A result is cut on the server if it is smaller than about a block, and if the event loop can
// decode the blocks that hold it in about 0.1 ms.
constexpr std::uint64_t kMaxCutRecords = 128;
constexpr std::uint64_t kMaxCutInnerBytes = std::uint64_t{8} << 10;
constexpr std::uint64_t kMaxCutInputBytes = std::uint64_t{512} << 10;
// The event loop compresses a cut result of up to this raw size, also in about 0.1 ms.
constexpr std::uint64_t kMaxCompressedCutBytes = std::uint64_t{64} << 10;
// Up to this raw size, the event loop selects the changed or matching records of the blocks that it
// has fetched.
constexpr std::uint64_t kMaxInlineSelectedBytes = 2 * kMaxCompressedCutBytes;
// A whole scan has only two edges, so it is cut only to save bytes. Up to this size, which fits
// TCP's initial congestion window, its blocks are cheaper to send. See journal/small-replies.md.
constexpr std::uint64_t kMaxUncutBytes = std::uint64_t{10} << 10;
// A read has a block of each run, and their number has no bound while compaction lags. A result
// that exceeds its `max_bytes` by this much is therefore cut too, or it might not fit a frame.
constexpr std::uint64_t kMaxExcessBytes = std::uint64_t{12} << 20;

// Returns the part of `range` whose indexes the read needs, judging by the tables' sizes.
KeyRange FindLookaheadRange(std::span<const TableRef* const> tables, const KeyRange& range,
                            ReadOptions options) {
  std::vector<Extent> extents;
  for (const TableRef* table : tables) {
    if (!range.Covers(table->clip)) continue;
    extents.push_back({table->clip.low, table->clip.high,
                       table->raw_bytes / kTypicalCompressionRatio,
                       table->ScaleToClip(table->table->stats.entry_count)});
  }
  options.max_bytes =
      std::min(std::max(options.max_bytes, options.stripe_bytes), kMaxLookaheadBytes) *
      kLookaheadFactor;
  options.stripe_bytes = 0;
  return PlanRead(std::move(extents), range, options).covered;
}

// Returns how many of `entries`, in scan order, a cut result has.
std::size_t CountRequestedEntries(std::span<const Entry> entries, const ReadOptions& options) {
  const std::size_t max_count =
      options.limit == 0 ? entries.size() : std::min<std::size_t>(options.limit, entries.size());
  std::size_t count = 0;
  for (std::uint64_t size_bytes = 0; count < max_count && size_bytes < kMaxExcessBytes; ++count) {
    const Entry& entry = entries[options.reverse ? entries.size() - 1 - count : count];
    size_bytes += entry.key.size() + entry.value.size();
  }
  return count;
}

bool IsPointRead(const KeyRange& range) {
  return range.high.size() == range.low.size() + 1 && range == KeyRange::ForKey(range.low);
}

bool IsOversized(const std::vector<BlockRun>& runs, const ReadOptions& options) {
  const std::uint64_t size_bytes = CountBlockBytes(runs);
  return size_bytes > kMaxExcessBytes && size_bytes - kMaxExcessBytes > options.max_bytes;
}

enum class CutMode : std::uint8_t {
  kOptional,   // Only if the event loop can compress the records.
  kRequired,   // A large result stays uncompressed.
  kSelective,  // Also removes the records that the options do not select.
};

bool IsEntrySelected(const Entry& entry, const ReadOptions& options) {
  return (!options.changed_after || entry.commit_time > *options.changed_after) &&
         (!options.time_filter || options.time_filter->MatchesKey(entry.key)) &&
         IsKeyInShard(entry.key, options.shard);
}

// Replaces the runs of `result` with one run of exactly the requested records.
Status CutResult(ReadResult& result, const ReadOptions& options, CutMode mode) {
  auto decoded = DecodeRuns(result.runs, result.covered);
  if (!decoded) return decoded.error();
  if (mode == CutMode::kSelective) {
    std::erase_if(decoded->entries,
                  [&](const Entry& entry) { return !IsEntrySelected(entry, options); });
  }
  std::span<const Entry> entries = decoded->entries;
  if (mode == CutMode::kOptional && CountRawBytes(entries) > kMaxCompressedCutBytes) return {};
  if (const std::size_t count = CountRequestedEntries(entries, options); count < entries.size()) {
    if (options.reverse) {
      entries = entries.last(count);
      result.covered.low = entries.front().key;
    } else {
      result.covered.high = entries[count].key;
      entries = entries.first(count);
    }
  }
  result.runs.clear();
  if (!entries.empty()) {
    const std::size_t raw_bytes = CountRawBytes(entries);
    const bool compresses = options.is_for_storage ||
                            (raw_bytes >= kMinCompressedBytes &&
                             (raw_bytes <= kMaxCompressedCutBytes || mode == CutMode::kSelective) &&
                             !IsPointRead(result.covered));
    const BlockCodec codec = compresses ? kStoredCodec : BlockCodec::kNone;
    result.runs.push_back(options.includes_commit_times
                              ? EncodeRunWithTimes(result.covered, entries, {.codec = codec})
                              : BlockRun{result.covered, EncodeBlocks(entries, {.codec = codec})});
  }
  return {};
}

// A Get is a read of one key, which the filters usually confine to one table.
void ApplyFiltersToPointRead(const KeyRange& range, std::vector<ReadSource>& sources) {
  if (!IsPointRead(range)) return;
  std::erase_if(sources, [key_hash = HashFilterKey(range.low)](const ReadSource& source) {
    return !MatchesFilter(source.contents->index().filter(), key_hash);
  });
}

// Calls step(state, mode) on the event loop and, if that is not possible without blocking, again on
// a worker thread. Passes the resulting state to `done`.
template <typename State, typename Step, typename Done>
void RunReadStep(StoreContext& context, State state, Step step, Done done) {
  if (step(state, IoMode::kCachedOnly).ok()) return done(Result<State>(std::move(state)));
  context.engine().blocking_reads.Increment();
  context.RunJob(
      WorkClass::kForeground,
      [state = std::move(state), step]() mutable -> Result<State> {
        if (Status status = step(state, IoMode::kBlocking); !status.ok()) return MakeError(status);
        return std::move(state);
      },
      [&context, done = std::move(done)](Result<State> result) mutable {
        if (!result) context.ReportIfCorrupt(result.error());
        done(std::move(result));
      });
}

// Reduces `result` to the selected records. Unless `is_small`, a query worker does that, so that
// the disk reads of small requests do not queue behind it.
void CutSelectedRecords(StoreContext& context, ReadResult result, ReadOptions options,
                        bool is_small, Callback<Result<ReadResult>> done) {
  options.admit_large_blocks = nullptr;  // Confined to the event loop.
  auto cut = [result = std::move(result),
              options = std::move(options)]() mutable -> Result<ReadResult> {
    const Status status = CutResult(result, options, CutMode::kSelective);
    if (!status.ok()) return MakeError(status);
    return std::move(result);
  };
  auto finish = [&context, done = std::move(done)](Result<ReadResult> selected) mutable {
    if (!selected) context.ReportIfCorrupt(selected.error());
    done(std::move(selected));
  };
  if (is_small) return finish(cut());
  context.RunJob(WorkClass::kQuery, std::move(cut), std::move(finish));
}

// FetchRuns, after a query worker has read what is cached. It leaves any error to FetchRuns.
void FetchRunsAtLowPriority(StoreContext& context, BlockFetch fetch, const KeyFilter& filter,
                            Callback<Result<std::vector<BlockRun>>> done) {
  context.RunJob(
      WorkClass::kQuery,
      [fetch = std::move(fetch)]() mutable {
        std::ignore = fetch.Fetch(IoMode::kCachedOnly);
        return std::move(fetch);
      },
      [&context, filter, done = std::move(done)](BlockFetch fetched) mutable {
        FetchRuns(context, std::move(fetched), filter, std::move(done));
      });
}

void ReadSources(StoreContext& context, std::span<const ReadSource> sources, const KeyRange& range,
                 const KeyFilter& filter, const ReadOptions& options,
                 Callback<Result<ReadResult>> done) {
  ReadPlan plan = PlanRead(ListBlockExtents(sources, range), range, options);
  BlockFetch fetch(sources, plan.covered, options.includes_commit_times || options.changed_after);
  if (fetch.large_block_bytes() > 0 && options.admit_large_blocks &&
      !options.admit_large_blocks(fetch.large_block_bytes())) {
    return done(MakeError(StatusCode::kOverloaded, "no memory for {} bytes of large blocks",
                          fetch.large_block_bytes()));
  }
  const bool can_decode = fetch.raw_bytes() <= kMaxCutInputBytes;
  const bool is_whole_scan = options.stripe_bytes != 0;
  // A handoff, or a scan of many buckets, would carry the records outside the range many times.
  const bool is_cut = can_decode && !is_whole_scan &&
                      (fetch.inner_raw_bytes() <= kMaxCutInnerBytes ||
                       (options.limit != 0 && options.limit <= kMaxCutRecords));
  const bool is_selective =
      options.changed_after ||
      (options.time_filter && HasSparseMatches(sources, plan.covered, *options.time_filter));
  if (is_cut || is_selective) fetch.DisableLeafCompression();
  const bool may_cut = can_decode && is_whole_scan && plan.covered == range &&
                       fetch.inner_raw_bytes() <= kMaxCompressedCutBytes / 2;
  const bool is_stopped_by_limit = is_cut && options.limit != 0 && plan.covered != range;
  const bool is_small = fetch.raw_bytes() <= kMaxInlineSelectedBytes;
  const auto fetch_runs =
      options.has_low_priority && !can_decode ? FetchRunsAtLowPriority : FetchRuns;
  fetch_runs(
      context, std::move(fetch), filter,
      [&context, plan = std::move(plan), options, is_selective, is_small, is_cut, may_cut,
       is_stopped_by_limit, done = std::move(done)](Result<std::vector<BlockRun>> runs) mutable {
        if (!runs) return done(MakeError(runs.error()));
        ReadResult result{std::move(plan.covered), std::move(*runs), std::move(plan.cut_keys)};
        result.examined_bytes = CountBlockBytes(result.runs);
        if (is_selective) {
          return CutSelectedRecords(context, std::move(result), options, is_small, std::move(done));
        }
        const bool must_cut = is_cut || IsOversized(result.runs, options);
        const Status status =
            must_cut || (may_cut && CountBlockBytes(result.runs) > kMaxUncutBytes)
                ? CutResult(result, options, must_cut ? CutMode::kRequired : CutMode::kOptional)
                : Status::Ok();
        if (!status.ok()) return done(MakeError(context.ReportIfCorrupt(status)));
        if (is_stopped_by_limit && result.runs.empty())
          context.ReportErasedSpan(result.covered.low);
        done(std::move(result));
      });
}

}  // namespace

void OpenTables(StoreContext& context, std::span<const TableRef* const> tables,
                Callback<Result<std::vector<ReadSource>>> done) {
  std::vector<ReadSource> sources;
  sources.reserve(tables.size());
  std::vector<std::pair<std::size_t, std::shared_ptr<Table>>> uncached;
  for (const TableRef* table : tables) {
    table->table->recently_used = true;
    if (table->table->contents == nullptr) uncached.emplace_back(sources.size(), table->table);
    sources.push_back(table->ToSource());
  }
  RunReadStep(context, std::move(sources), &LoadSources,
              [&context, uncached = std::move(uncached),
               done = std::move(done)](Result<std::vector<ReadSource>> loaded) mutable {
                for (const auto& [index, table] : uncached) {
                  if (loaded)
                    context.engine().cache.InsertContents(table, (*loaded)[index].contents);
                }
                done(std::move(loaded));
              });
}

void FetchRuns(StoreContext& context, BlockFetch fetch, const KeyFilter& filter,
               Callback<Result<std::vector<BlockRun>>> done) {
  RunReadStep(context, std::move(fetch), std::mem_fn(&BlockFetch::Fetch),
              [&context, filter, done = std::move(done)](Result<BlockFetch> fetched) mutable {
                if (!fetched) return done(MakeError(fetched.error()));
                RunReadStep(context, fetched->TakeRuns(filter),
                            std::mem_fn(&UnfilteredRuns::ApplyFilters),
                            [done = std::move(done)](Result<UnfilteredRuns> filtered) mutable {
                              if (!filtered) return done(MakeError(filtered.error()));
                              done(std::move(filtered->runs));
                            });
              });
}

void ReadTables(StoreContext& context, std::vector<const TableRef*> tables, const KeyRange& range,
                const KeyFilter& filter, const ReadOptions& options,
                Callback<Result<ReadResult>> done) {
  if (options.changed_after) {
    RemoveUnchangedTables(tables, *options.changed_after);
    if (tables.empty()) return done(ReadResult{range});
  }
  KeyRange lookahead = FindLookaheadRange(tables, range, options);
  std::erase_if(tables, [&](const TableRef* table) { return !table->clip.Overlaps(lookahead); });
  OpenTables(context, tables,
             [&context, lookahead = std::move(lookahead), filter, options,
              done = std::move(done)](Result<std::vector<ReadSource>> sources) mutable {
               if (!sources) return done(MakeError(sources.error()));
               if (options.changed_after) {
                 *sources = SelectChangedBlocks(*sources, lookahead, *options.changed_after);
               }
               if (options.shard.count > 1 || options.time_filter) {
                 *sources =
                     SelectBlocksByKey(*sources, lookahead, options.shard, options.time_filter);
               }
               ApplyFiltersToPointRead(lookahead, *sources);
               ReadSources(context, *sources, lookahead, filter, options, std::move(done));
             });
}

}  // namespace rpstore::storage
