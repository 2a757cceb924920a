#include "storage/read/age_estimate.h"

#include <algorithm>
#include <cmath>
#include <memory>

#include "base/error.h"
#include "storage/read/range_read.h"
#include "storage/read/read_plan.h"

namespace rpstore::storage {
namespace {

// An operator's command waits two seconds for all stores of a node.
constexpr std::uint64_t kMaxSampleBytes = std::uint64_t{32} << 20;
constexpr std::uint64_t kMaxSampleTables = 1024;
// Of one step of the search.
constexpr std::uint64_t kMaxStepBytes = std::uint64_t{4} << 20;
constexpr std::size_t kMaxStepTables = 256;

double CountTableBytes(std::span<const TableRef* const> tables) {
  std::uint64_t raw_bytes = 0;
  for (const TableRef* table : tables) raw_bytes += table->raw_bytes;
  return static_cast<double>(raw_bytes);
}

// Owned by its pending step.
class AgeEstimate : public std::enable_shared_from_this<AgeEstimate> {
 public:
  AgeEstimate(StoreContext& context, TableSelector select_tables, KeyFilter filter, Timestamp time,
              TimePoint deadline, Callback<Result<std::uint64_t>> done)
      : context_(context),
        select_tables_(std::move(select_tables)),
        filter_(std::move(filter)),
        time_(time),
        deadline_(deadline),
        done_(std::move(done)) {}

  void ReadSample() {
    KeyRange range = KeyRange::All();
    const std::vector<const TableRef*> tables = SelectCandidates(range, SIZE_MAX);
    if (tables.empty()) return done_(0);
    const double total_bytes = CountTableBytes(tables);
    const std::size_t stride =
        1 + std::max(static_cast<std::uint64_t>(total_bytes) / kMaxSampleBytes,
                     tables.size() / kMaxSampleTables);
    std::vector<const TableRef*> sample;
    for (std::size_t index = 0; index < tables.size(); index += stride)
      sample.push_back(tables[index]);
    CountRecords(sample, range, /*is_step=*/false,
                 [this, is_exact = sample.size() == tables.size(),
                  scale = total_bytes / CountTableBytes(sample)](std::uint64_t count) {
                   if (is_exact) return done_(count);
                   estimate_ = std::llround(static_cast<double>(count) * scale);
                   SearchNextRange();
                 });
  }

 private:
  // A table's earliest time is unknown until it is flushed, and includes its erased records.
  std::vector<const TableRef*> SelectCandidates(KeyRange& range, std::size_t max_count) const {
    std::vector<const TableRef*> tables = select_tables_(range, max_count);
    std::erase_if(tables, [this](const TableRef* table) {
      return std::max(table->table->stats.min_key_time, table->filter.min_time) >= time_;
    });
    return tables;
  }

  // The sample may omit the only older records, or the tombstones of those that it has. So this
  // reads all candidates in key order, until it finds one.
  void SearchNextRange() {
    KeyRange range;
    std::vector<const TableRef*> tables;
    while (tables.empty()) {
      if (unread_range_.empty()) return done_(0);
      range = unread_range_;
      tables = SelectCandidates(range, kMaxStepTables);
      if (tables.empty()) unread_range_.low = range.high;
    }
    if (context_.runtime().Now() >= deadline_) {
      if (estimate_ > 0) return done_(estimate_);
      return done_(MakeError(StatusCode::kUnavailable, "the search for older records timed out"));
    }
    CountRecords(tables, range, /*is_step=*/true, [this](std::uint64_t count) {
      count > 0 ? done_(std::max(count, estimate_)) : SearchNextRange();
    });
  }

  // A step reads only a prefix of `range`, and removes it from `unread_range_`. After an error,
  // `done_` runs instead of `next`.
  void CountRecords(std::span<const TableRef* const> tables, const KeyRange& range, bool is_step,
                    Callback<std::uint64_t> next) {
    OpenTables(context_, tables,
               [this, self = shared_from_this(), range, is_step,
                next = std::move(next)](Result<std::vector<ReadSource>> sources) mutable {
                 if (!sources) return done_(MakeError(sources.error()));
                 KeyRange covered = range;
                 if (is_step) {
                   covered = PlanRead(ListBlockExtents(*sources, range), range,
                                      {.max_bytes = kMaxStepBytes})
                                 .covered;
                   unread_range_.low = covered.high;
                 }
                 BlockFetch fetch(*sources, covered);
                 fetch.DisableLeafCompression();
                 FetchRuns(context_, std::move(fetch), filter_,
                           [self, covered,
                            next = std::move(next)](Result<std::vector<BlockRun>> runs) mutable {
                             if (!runs) return self->done_(MakeError(runs.error()));
                             self->DecodeRecords(std::move(*runs), covered, std::move(next));
                           });
               });
  }

  void DecodeRecords(std::vector<BlockRun> runs, const KeyRange& range,
                     Callback<std::uint64_t> next) {
    context_.RunJob(
        WorkClass::kForeground,
        [runs = std::move(runs), range, time = time_] {
          return DecodeRuns(runs, range)
              .map([time](const DecodedEntries& decoded) -> std::uint64_t {
                return std::count_if(
                    decoded.entries.begin(), decoded.entries.end(),
                    [time](const Entry& entry) { return GetKeyTime(entry.key) < time; });
              });
        },
        [self = shared_from_this(),
         next = std::move(next)](const Result<std::uint64_t>& count) mutable {
          count ? next(*count) : self->done_(count);
        });
  }

  StoreContext& context_;
  const TableSelector select_tables_;
  const KeyFilter filter_;
  const Timestamp time_;
  const TimePoint deadline_;
  Callback<Result<std::uint64_t>> done_;
  std::uint64_t estimate_ = 0;  // From the sample.
  KeyRange unread_range_ = KeyRange::All();
};

}  // namespace

void EstimateOlderRecords(StoreContext& context, TableSelector select_tables,
                          const KeyFilter& filter, Timestamp time, TimePoint deadline,
                          Callback<Result<std::uint64_t>> done) {
  std::make_shared<AgeEstimate>(context, std::move(select_tables), filter, time, deadline,
                                std::move(done))
      ->ReadSample();
}

}  // namespace rpstore::storage
