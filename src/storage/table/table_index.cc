#include "storage/table/table_index.h"

#include "base/checksum.h"
#include "base/error.h"
#include "format/byte_coding.h"
#include "storage/bloom_filter.h"

// A serialized index is these strings, each after its varint length, and a checksum:
//
//   filter          A split-block Bloom filter with 16 bits per key, or 24 in a table under 2 MiB:
//                   32-byte buckets of eight words. The top 24 bits of a key's XXH3 hash select the
//                   bucket, and each 5 of the low 40 bits select a bit in one word.
//   rows            A TableIndexRow per block.
//   keys            Each block's first and last key.
//   times           A TimeRow per block, whose offset counts from the end of the last block.
//                   Omitted if the table has no commit time column.
//   checksum        8 bytes, of the strings, seeded with the file id plus the table's offset.
namespace rpstore::storage {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kMaxLengthPrefixBytes = 20;

struct [[gnu::packed]] TimeRow {
  std::uint32_t column_end = 0;
  CommitTime max_time = 0;
};

TimeRow LoadTimeRow(std::string_view rows, std::size_t index) {
  TimeRow row;
  std::memcpy(&row, rows.data() + index * sizeof(row), sizeof(row));
  return row;
}

bool AreTimeRowsValid(std::string_view rows, std::size_t block_count) {
  if (rows.size() != block_count * sizeof(TimeRow)) return rows.empty();
  for (std::size_t index = 1; index < block_count; ++index) {
    if (LoadTimeRow(rows, index).column_end < LoadTimeRow(rows, index - 1).column_end) return false;
  }
  return true;
}

}  // namespace

Result<TableIndex> TableIndex::Parse(Slice bytes, std::uint64_t checksum_seed) {
  TableIndex index;
  format::ByteReader reader(bytes.view());
  index.filter_ = reader.ReadSizedBytes();
  index.rows_ = reader.ReadSizedBytes();
  index.keys_ = reader.ReadSizedBytes();
  if (reader.remaining().size() > kChecksumBytes) index.time_rows_ = reader.ReadSizedBytes();
  bool valid =
      !reader.failed() && reader.remaining().size() == kChecksumBytes &&
      format::LoadInteger<std::uint64_t>(reader.remaining().data()) ==
          ComputeChecksum(bytes.view().substr(0, bytes.size() - kChecksumBytes), checksum_seed) &&
      index.filter_.size() % kFilterBucketBytes == 0 && index.block_count() > 0 &&
      AreTimeRowsValid(index.time_rows_, index.block_count());
  TableIndexRow previous;
  for (std::size_t row_index = 0; valid && row_index < index.block_count(); ++row_index) {
    const TableIndexRow row = index.GetRow(row_index);
    valid = previous.end_offset < row.end_offset && previous.last_key_end <= row.first_key_end &&
            row.first_key_end <= row.last_key_end && row.last_key_end <= index.keys_.size();
    previous = row;
  }
  if (!valid) {
    return MakeError(StatusCode::kCorruption, "table index of {} bytes is damaged", bytes.size());
  }
  index.bytes_ = std::move(bytes);
  return index;
}

BlockInfo TableIndex::GetBlock(std::size_t index) const {
  const TableIndexRow previous = index == 0 ? TableIndexRow() : GetRow(index - 1);
  const TableIndexRow row = GetRow(index);
  const char* const keys = keys_.data();
  return {.first_key = {keys + previous.last_key_end, keys + row.first_key_end},
          .last_key = {keys + row.first_key_end, keys + row.last_key_end},
          .entry_count = row.entry_count,
          .raw_bytes = row.raw_bytes,
          .offset = previous.end_offset,
          .encoded_bytes = row.end_offset - previous.end_offset};
}

BlockTimes TableIndex::GetBlockTimes(std::size_t index) const {
  if (!has_commit_times()) return {};
  const std::uint32_t offset = index == 0 ? 0 : LoadTimeRow(time_rows_, index - 1).column_end;
  const TimeRow row = LoadTimeRow(time_rows_, index);
  return {row.max_time, offset, row.column_end - offset};
}

TableIndexRow TableIndex::GetRow(std::size_t index) const {
  TableIndexRow row;
  std::memcpy(&row, rows_.data() + index * sizeof(row), sizeof(row));
  return row;
}

void TableIndexBuilder::AddBlock(const BlockHeader& header, std::size_t encoded_bytes,
                                 std::size_t column_bytes, CommitTime max_commit_time) {
  column_bytes_ += column_bytes;
  const TimeRow time_row{column_bytes_, max_commit_time};
  time_rows_.append(reinterpret_cast<const char*>(&time_row), sizeof(time_row));
  const std::uint32_t offset = rows_.empty() ? 0 : rows_.back().end_offset;
  rows_.push_back(
      {.end_offset = static_cast<std::uint32_t>(offset + encoded_bytes),
       .entry_count = header.entry_count,
       .raw_bytes = header.raw_bytes,
       .first_key_end = static_cast<std::uint32_t>(keys_.append(header.first_key).size()),
       .last_key_end = static_cast<std::uint32_t>(keys_.append(header.last_key).size())});
}

Slice TableIndexBuilder::Serialize(std::string_view filter, std::uint64_t checksum_seed) const {
  const std::string_view rows(reinterpret_cast<const char*>(rows_.data()),
                              rows_.size() * sizeof(TableIndexRow));
  std::string bytes;
  bytes.reserve(filter.size() + rows.size() + keys_.size() + time_rows_.size() +
                kMaxLengthPrefixBytes + kChecksumBytes);
  format::AppendSizedBytes(bytes, filter);
  format::AppendSizedBytes(bytes, rows);
  format::AppendSizedBytes(bytes, keys_);
  if (column_bytes_ > 0) format::AppendSizedBytes(bytes, time_rows_);
  const std::uint64_t checksum = ComputeChecksum(bytes, checksum_seed);
  bytes.append(reinterpret_cast<const char*>(&checksum), kChecksumBytes);
  return Slice(std::move(bytes));
}

}  // namespace rpstore::storage
