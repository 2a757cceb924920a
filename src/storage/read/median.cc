#include "storage/read/median.h"

#include <algorithm>

#include "format/block_builder.h"
#include "storage/read/range_read.h"

namespace rpstore::storage {
namespace {

using MedianCallback = Callback<std::optional<std::string>>;

// The indexes' answer is accepted if at least this percentage is certain to lie on each side.
constexpr std::uint64_t kMinSidePercent = 42;
constexpr std::uint64_t kMaxInlineDecodeBytes = std::uint64_t{512} << 10;

// Returns false if the indexes prove that `range` has at most one key.
bool MayHaveTwoKeys(std::span<const ReadSource> sources, const KeyRange& range) {
  std::optional<std::string_view> key;
  for (const ReadSource& source : sources) {
    for (const BlockInfo& block :
         source.contents->ListOverlappingBlocks(source.clip.Intersect(range))) {
      if (!key) key = block.first_key;
      if (block.first_key != *key || block.last_key != *key) return true;
    }
  }
  return false;
}

std::optional<std::string> EstimateFromIndexes(std::span<const ReadSource> sources,
                                               const KeyRange& range) {
  std::vector<BlockInfo> blocks;
  std::uint64_t total_bytes = 0;
  for (const ReadSource& source : sources) {
    const KeyRange clip = source.clip.Intersect(range);
    for (const BlockInfo& block : source.contents->ListOverlappingBlocks(clip)) {
      total_bytes += block.raw_bytes;
      if (block.IsInside(clip)) blocks.push_back(block);
    }
  }
  std::sort(blocks.begin(), blocks.end(), [](const BlockInfo& left, const BlockInfo& right) {
    return left.first_key < right.first_key;
  });
  auto middle = blocks.begin();
  for (std::uint64_t bytes = 0; middle != blocks.end() && bytes < total_bytes / 2; ++middle) {
    bytes += middle->raw_bytes;
  }
  if (middle == blocks.end()) return std::nullopt;
  std::uint64_t bytes_below = 0;
  std::uint64_t bytes_above = 0;
  for (const BlockInfo& block : blocks) {
    if (block.last_key < middle->first_key) bytes_below += block.raw_bytes;
    if (block.first_key >= middle->first_key) bytes_above += block.raw_bytes;
  }
  if (std::min(bytes_below, bytes_above) * 100 <= total_bytes * kMinSidePercent) {
    return std::nullopt;
  }
  return std::string(middle->first_key);
}

Result<std::optional<std::string>> ComputeFromRecords(const std::vector<BlockRun>& runs,
                                                      const KeyRange& range) {
  return DecodeRuns(runs, range).map([](const DecodedEntries& decoded) {
    const std::span<const Entry> entries = decoded.entries;
    if (entries.size() < 2) return std::optional<std::string>();
    const std::size_t half_bytes = CountRawBytes(entries) / 2;
    std::size_t index = 0;
    std::size_t bytes = 0;
    do {
      bytes += CountRawBytes(entries.subspan(index++, 1));
    } while (bytes < half_bytes && index + 1 < entries.size());
    return std::optional<std::string>(entries[index].key);
  });
}

void ReadMedian(StoreContext& context, BlockFetch fetch, const KeyRange& range,
                const KeyFilter& filter, MedianCallback done) {
  auto finish = [&context,
                 done = std::move(done)](Result<std::optional<std::string>> median) mutable {
    if (!median) context.ReportIfCorrupt(median.error());
    done(median.value_or(std::nullopt));
  };
  const bool is_small = fetch.raw_bytes() <= kMaxInlineDecodeBytes;
  fetch.DisableLeafCompression();
  FetchRuns(context, std::move(fetch), filter,
            [&context, range, is_small,
             finish = std::move(finish)](Result<std::vector<BlockRun>> runs) mutable {
              if (!runs) return finish(std::nullopt);
              auto compute = [runs = std::move(*runs), range] {
                return ComputeFromRecords(runs, range);
              };
              if (is_small) return finish(compute());
              context.RunJob(WorkClass::kForeground, std::move(compute), std::move(finish));
            });
}

}  // namespace

void FindMedianKey(StoreContext& context, std::span<const TableRef* const> tables,
                   const KeyRange& range, const KeyFilter& filter, MedianCallback done) {
  OpenTables(context, tables,
             [&context, range, filter,
              done = std::move(done)](Result<std::vector<ReadSource>> sources) mutable {
               if (!sources || !MayHaveTwoKeys(*sources, range)) return done(std::nullopt);
               BlockFetch fetch(*sources, range);
               if (fetch.raw_bytes() > kMaxInlineDecodeBytes) {
                 if (auto median = EstimateFromIndexes(*sources, range))
                   return done(std::move(median));
               }
               ReadMedian(context, std::move(fetch), range, filter, std::move(done));
             });
}

}  // namespace rpstore::storage
