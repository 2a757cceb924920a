#include "storage/read/age_estimate.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "storage/read/range_read.h"

namespace rpstore::storage {
namespace {

// An operator's command waits two seconds for all stores of a node.
constexpr std::uint64_t kMaxSampleBytes = std::uint64_t{32} << 20;
constexpr std::uint64_t kMaxSampleTables = 1024;

double CountTableBytes(std::span<const TableRef* const> tables) {
  std::uint64_t raw_bytes = 0;
  for (const TableRef* table : tables) raw_bytes += table->raw_bytes;
  return static_cast<double>(raw_bytes);
}

// `scale` is the ratio of all candidate bytes to those of `runs`.
Result<std::uint64_t> ExtrapolateCount(const std::vector<BlockRun>& runs, Timestamp time,
                                       double scale) {
  return DecodeRuns(runs, KeyRange::All()).map([&](const DecodedEntries& decoded) {
    const auto count =
        std::count_if(decoded.entries.begin(), decoded.entries.end(),
                      [time](const Entry& entry) { return GetKeyTime(entry.key) < time; });
    return std::max<std::uint64_t>(std::llround(static_cast<double>(count) * scale),
                                   scale > 1 ? 1 : 0);
  });
}

}  // namespace

void EstimateOlderRecords(StoreContext& context, std::vector<const TableRef*> tables,
                          const KeyFilter& filter, Timestamp time,
                          Callback<Result<std::uint64_t>> done) {
  std::erase_if(tables, [time](const TableRef* table) {
    return std::max(table->table->stats.min_key_time, table->filter.min_time) >= time;
  });
  if (tables.empty()) return done(0);
  const double total_bytes = CountTableBytes(tables);
  const std::size_t stride = 1 + std::max(static_cast<std::uint64_t>(total_bytes) / kMaxSampleBytes,
                                          tables.size() / kMaxSampleTables);
  std::vector<const TableRef*> sample;
  for (std::size_t index = 0; index < tables.size(); index += stride)
    sample.push_back(tables[index]);
  auto count_records = [&context, time, scale = total_bytes / CountTableBytes(sample),
                        done = std::move(done)](Result<std::vector<BlockRun>> runs) mutable {
    if (!runs) return done(MakeError(runs.error()));
    context.RunJob(
        WorkClass::kForeground,
        [runs = std::move(*runs), time, scale] { return ExtrapolateCount(runs, time, scale); },
        std::move(done));
  };
  OpenTables(context, sample,
             [&context, filter, count_records = std::move(count_records)](
                 Result<std::vector<ReadSource>> sources) mutable {
               if (!sources) return count_records(MakeError(sources.error()));
               BlockFetch fetch(*sources, KeyRange::All());
               fetch.DisableLeafCompression();
               FetchRuns(context, std::move(fetch), filter, std::move(count_records));
             });
}

}  // namespace rpstore::storage
