#include "format/commit_time_column.h"

#include <algorithm>

#include <absl/container/fixed_array.h>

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
ColumnChecksum ComputeColumnChecksum(const Slice& block, std::string_view integers) {
  return static_cast<ColumnChecksum>(
      ComputeChecksum(integers, format::LoadInteger<std::uint64_t>(block.data())));
}

// Overwrites `times`.
Slice EncodeColumn(const Slice& block, std::span<std::uint64_t> times) {
  if (std::ranges::all_of(times, [](CommitTime time) { return time == 0; })) return {};
  std::string column(sizeof(ColumnChecksum), '\0');
  format::AppendIntegers(times, column);
  const ColumnChecksum checksum =
      ComputeColumnChecksum(block, std::string_view(column).substr(sizeof(ColumnChecksum)));
  std::memcpy(column.data(), &checksum, sizeof(checksum));
  return Slice(std::move(column));
}

// `times` has GetPaddedCount(entry_count) elements. Returns their upper bound.
Result<CommitTime> DecodeColumn(const Slice& block, const Slice& column, std::size_t entry_count,
                                TimeArray& times) {
  if (column.size() > sizeof(ColumnChecksum)) {
    const std::string_view integers = column.view().substr(sizeof(ColumnChecksum));
    std::string padded(integers.size() + format::kKernelPaddingBytes, '\0');
    format::ByteReader reader({padded.data(), integers.copy(padded.data(), integers.size())});
    const auto decoded =
        format::ReadIntegers(reader, kMaxCommitTime + 1, {entry_count, 0, entry_count},
                             *format::ListSupportedKernels().back(), times.data());
    if (decoded && reader.IsConsumed() &&
        format::LoadInteger<ColumnChecksum>(column.data()) ==
            ComputeColumnChecksum(block, integers)) {
      return decoded->max;
    }
  }
  return MakeError(StatusCode::kCorruption,
                   "the commit time column of {} bytes does not match its block of {} entries",
                   column.size(), entry_count);
}

}  // namespace

Slice EncodeCommitTimes(const Slice& block, std::span<const Entry> entries) {
  TimeArray times(entries.size());
  std::ranges::transform(entries, times.begin(),
                         [](const Entry& entry) -> CommitTime { return entry.commit_time; });
  return EncodeColumn(block, times);
}

Slice EncodeConstantCommitTimes(const Slice& block, CommitTime time) {
  // A constant integer column is the same for any number of rows.
  return EncodeColumn(block, {&time, 1});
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
