#include "format/commit_time_column.h"

#include <algorithm>
#include <optional>
#include <utility>

#include <absl/container/fixed_array.h>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/checksum.h"
#include "base/error.h"
#include "format/byte_coding.h"
#include "format/column/decode_kernels.h"
#include "format/column/integer_column.h"

namespace rpstore {
namespace {

using ColumnChecksum = std::uint32_t;
using TimeArray = absl::FixedArray<std::uint64_t, 512>;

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
  const CommitTime first_time = entries.front().commit_time;
  if (std::ranges::all_of(entries,
                          [&](const Entry& entry) { return entry.commit_time == first_time; })) {
    return EncodeConstantCommitTimes(block, first_time);
  }
  // Sorting each time together with its entry's position spares a search for each entry.
  constexpr int kPositionBits = 64 - kCommitTimeBits;
  static_assert(kMaxBlockEntries == std::size_t{1} << kPositionBits);
  TimeArray sort_keys(entries.size());
  for (std::size_t position = 0; position < entries.size(); ++position) {
    sort_keys[position] = (CommitTime{entries[position].commit_time} << kPositionBits) | position;
  }
  boost::sort::pdqsort_branchless(sort_keys.begin(), sort_keys.end());
  TimeArray distinct_times(entries.size());
  TimeArray indexes(entries.size());
  std::size_t time_index = 0;
  CommitTime time = sort_keys.front() >> kPositionBits;
  for (const std::uint64_t sort_key : sort_keys) {
    const CommitTime previous_time = std::exchange(time, sort_key >> kPositionBits);
    time_index += static_cast<std::size_t>(time != previous_time);
    distinct_times[time_index] = time;
    indexes[sort_key % kMaxBlockEntries] = time_index;
  }
  return EncodeColumn(block, std::span(distinct_times).first(time_index + 1), indexes);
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
