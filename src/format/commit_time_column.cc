#include "format/commit_time_column.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>

#include <absl/container/fixed_array.h>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/checksum.h"
#include "base/error.h"
#include "format/byte_coding.h"
#include "format/column/decode_kernels.h"
#include "format/column/integer_column.h"

// The layout of a column:
//
//   checksum        4 bytes: the low half of the checksum of the following bytes, seeded with the
//                   block's checksum.
//   count           A varint: the number of distinct times.
//   times           An integer column: ascending, in milliseconds, below 2^48.
//   indexes         An integer column: each entry's index in `times`. Omitted if there is one time.
namespace rpstore {
namespace {

using ColumnChecksum = std::uint32_t;
using TimeArray = absl::FixedArray<std::uint64_t, 512>;

// The times of a flushed block lie within seconds, for which a bitmap is faster than sorting.
constexpr CommitTime kMaxBitmapSpan = 16384;

// A block starts with its own checksum.
ColumnChecksum ComputeColumnChecksum(const Slice& block, std::string_view payload) {
  return static_cast<ColumnChecksum>(
      ComputeChecksum(payload, format::LoadInteger<std::uint64_t>(block.data())));
}

// `distinct_times` ascend. `indexes` has the position in them of each entry's time, and may be
// empty if there is only one. Both are overwritten.
Slice EncodeColumn(const Slice& block, std::span<std::uint64_t> distinct_times,
                   std::span<std::uint64_t> indexes) {
  if (distinct_times.back() == 0) return {};
  std::string column(sizeof(ColumnChecksum), '\0');
  format::AppendVarint(column, distinct_times.size());
  format::AppendIntegers(distinct_times, column);
  if (distinct_times.size() > 1) format::AppendIntegers(indexes, column);
  const ColumnChecksum checksum =
      ComputeColumnChecksum(block, std::string_view(column).substr(sizeof(ColumnChecksum)));
  std::memcpy(column.data(), &checksum, sizeof(checksum));
  return Slice(std::move(column));
}

// Both replace each of `times` by its index in `distinct_times`, which they fill in ascending
// order, and return the number of distinct times.
std::size_t RankBySorting(std::span<std::uint64_t> times, std::span<std::uint64_t> distinct_times) {
  // Sorting each time together with its position spares a search for each entry.
  constexpr int kPositionBits = 64 - kCommitTimeBits;
  static_assert(kMaxBlockEntries == std::size_t{1} << kPositionBits);
  TimeArray sort_keys(times.size());
  for (std::size_t position = 0; position < times.size(); ++position) {
    sort_keys[position] = (times[position] << kPositionBits) | position;
  }
  boost::sort::pdqsort_branchless(sort_keys.begin(), sort_keys.end());
  std::size_t time_index = 0;
  CommitTime time = sort_keys.front() >> kPositionBits;
  for (const std::uint64_t sort_key : sort_keys) {
    const CommitTime previous_time = std::exchange(time, sort_key >> kPositionBits);
    time_index += static_cast<std::size_t>(time != previous_time);
    distinct_times[time_index] = time;
    times[sort_key % kMaxBlockEntries] = time_index;
  }
  return time_index + 1;
}

std::size_t RankByBitmap(std::span<std::uint64_t> times, CommitTime min_time, CommitTime max_time,
                         std::span<std::uint64_t> distinct_times) {
  constexpr std::size_t kWordBits = 64;
  std::array<std::uint64_t, kMaxBitmapSpan / kWordBits> bitmap;
  const auto words = std::span(bitmap).first((max_time - min_time) / kWordBits + 1);
  std::ranges::fill(words, 0);
  for (const CommitTime time : times)
    words[(time - min_time) / kWordBits] |= std::uint64_t{1} << (time - min_time) % kWordBits;
  std::array<std::uint16_t, kMaxBitmapSpan> indexes;  // Set only at the offsets of `times`.
  std::size_t distinct_count = 0;
  for (std::size_t word_index = 0; word_index < words.size(); ++word_index) {
    for (std::uint64_t bits = words[word_index]; bits != 0; bits &= bits - 1) {
      const std::size_t offset = word_index * kWordBits + std::countr_zero(bits);
      indexes[offset] = distinct_count;
      distinct_times[distinct_count++] = min_time + offset;
    }
  }
  for (std::uint64_t& time : times) time = indexes[time - min_time];
  return distinct_count;
}

// Fills the first `entry_count` of `times`, which has GetPaddedCount(entry_count) elements, and
// returns their upper bound. Returns nullopt if `payload` is malformed.
std::optional<CommitTime> DecodePayload(std::string_view payload, std::size_t entry_count,
                                        TimeArray& times) {
  std::string padded(payload.size() + format::kKernelPaddingBytes, '\0');
  format::ByteReader reader({padded.data(), payload.copy(padded.data(), payload.size())});
  const auto read_integers = [&reader](std::size_t count, std::uint64_t limit, TimeArray& values) {
    return format::ReadIntegers(reader, limit, {count, 0, count},
                                *format::ListSupportedKernels().back(), values.data());
  };
  const std::uint64_t distinct_count = reader.ReadVarint();
  if (distinct_count == 0 || distinct_count > entry_count) return std::nullopt;
  TimeArray distinct_times(format::GetPaddedCount(distinct_count));
  const auto bounds = read_integers(distinct_count, kMaxCommitTime + 1, distinct_times);
  if (distinct_count == 1) {
    times.fill(0);
  } else if (!read_integers(entry_count, distinct_count, times)) {
    return std::nullopt;
  }
  if (!bounds || !reader.IsConsumed()) return std::nullopt;
  for (std::uint64_t& time : std::span(times).first(entry_count)) time = distinct_times[time];
  return bounds->max;
}

// Verifies the checksum, and then works like DecodePayload.
Result<CommitTime> DecodeColumn(const Slice& block, const Slice& column, std::size_t entry_count,
                                TimeArray& times) {
  if (column.size() > sizeof(ColumnChecksum)) {
    const std::string_view payload = column.view().substr(sizeof(ColumnChecksum));
    if (format::LoadInteger<ColumnChecksum>(column.data()) ==
        ComputeColumnChecksum(block, payload)) {
      if (const auto max_time = DecodePayload(payload, entry_count, times)) return *max_time;
    }
  }
  return MakeError(StatusCode::kCorruption,
                   "the commit time column of {} bytes does not match its block of {} entries",
                   column.size(), entry_count);
}

}  // namespace

Slice EncodeCommitTimes(const Slice& block, std::span<const Entry> entries) {
  if (entries.empty()) return {};
  TimeArray times(entries.size());
  std::ranges::transform(entries, times.begin(),
                         [](const Entry& entry) -> CommitTime { return entry.commit_time; });
  const auto [min_time, max_time] = std::ranges::minmax(times);
  if (min_time == max_time) return EncodeConstantCommitTimes(block, min_time);
  TimeArray distinct_times(entries.size());
  const std::size_t distinct_count = max_time - min_time < kMaxBitmapSpan
                                         ? RankByBitmap(times, min_time, max_time, distinct_times)
                                         : RankBySorting(times, distinct_times);
  return EncodeColumn(block, std::span(distinct_times).first(distinct_count), times);
}

Slice EncodeConstantCommitTimes(const Slice& block, CommitTime time) {
  return EncodeColumn(block, {&time, 1}, {});
}

Status DecodeCommitTimes(const Slice& block, const Slice& column, std::span<Entry> entries) {
  if (column.empty()) return {};
  TimeArray times(format::GetPaddedCount(entries.size()));
  const Result<CommitTime> max_time = DecodeColumn(block, column, entries.size(), times);
  if (!max_time) return max_time.error();
  for (std::size_t index = 0; index < entries.size(); ++index) {
    entries[index].commit_time = times[index];
  }
  return {};
}

Result<CommitTime> VerifyCommitTimes(const Slice& block, const Slice& column) {
  if (column.empty()) return 0;
  return ParseBlockHeader(block.view()).and_then([&](const BlockHeader& header) {
    TimeArray times(format::GetPaddedCount(header.entry_count));
    return DecodeColumn(block, column, header.entry_count, times);
  });
}

Result<DecodedEntries> DecodeBlockWithTimes(const Slice& block, const Slice& column,
                                            const DecodeOptions& options) {
  Result<DecodedEntries> decoded = DecodeBlock(block, options);
  if (!decoded) return decoded;
  Status status = DecodeCommitTimes(block, column, decoded->entries);
  if (!status.ok()) return MakeError(std::move(status));
  return decoded;
}

BlockRun EncodeRunWithTimes(KeyRange clip, std::span<const Entry> entries,
                            const BlockOptions& options) {
  BlockRun run{std::move(clip)};
  for (const auto group : DivideIntoBlocks(entries, options.block_bytes)) {
    run.blocks.push_back(EncodeBlock(group, options.codec));
    run.commit_time_columns.push_back(EncodeCommitTimes(run.blocks.back(), group));
  }
  return run;
}

void RemoveEmptyBlocks(BlockRun& run) {
  std::vector<Slice>& columns = run.commit_time_columns;
  std::size_t kept_count = 0;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (!run.blocks[index].empty()) std::swap(columns[kept_count++], columns[index]);
  }
  columns.resize(kept_count);
  std::erase_if(run.blocks, std::mem_fn(&Slice::empty));
}

}  // namespace rpstore
