#include "storage/table/table_contents.h"

#include <algorithm>

#include <boost/iterator/counting_iterator.hpp>

#include "base/error.h"

namespace rpstore::storage {
namespace {

// Returns the first index in [begin, end) for which `predicate` is false, or `end`.
template <typename Predicate>
std::size_t FindPartitionIndex(std::size_t begin, std::size_t end, Predicate predicate) {
  using Iterator = boost::counting_iterator<std::size_t, std::random_access_iterator_tag>;
  return *std::partition_point(Iterator(begin), Iterator(end), predicate);
}

}  // namespace

Result<std::shared_ptr<const TableContents>> TableContents::Load(const TableLocation& location,
                                                                 IoMode mode) {
  auto bytes =
      location.file->Read(location.offset + location.data_bytes, location.index_bytes, mode);
  if (!bytes) return MakeError(bytes.error());
  auto index = TableIndex::Parse(std::move(*bytes), location.GetChecksumSeed());
  if (!index) return MakeError(index.error().AddContext(location.file->path()));
  return std::make_shared<const TableContents>(std::move(*index), location);
}

BlockInfo TableContents::GetBlock(std::size_t index) const {
  if (!has_leaves()) return index_.GetBlock(index);
  const MemtableLeaf& leaf = *leaves()[index];
  return {.first_key = leaf.first_key(),
          .last_key = leaf.last_key(),
          .entry_count = static_cast<std::uint32_t>(leaf.size()),
          .raw_bytes = static_cast<std::uint32_t>(leaf.raw_bytes()),
          .encoded_bytes = static_cast<std::uint32_t>(leaf.raw_bytes() / kTypicalCompressionRatio)};
}

std::size_t TableContents::FindBlock(std::string_view key) const {
  return FindPartitionIndex(0, block_count(),
                            [&](std::size_t index) { return GetBlock(index).last_key < key; });
}

BlockInterval TableContents::FindOverlappingBlocks(const KeyRange& range) const {
  if (range.empty()) return {};
  const std::size_t begin = FindBlock(range.low);
  return {begin, FindPartitionIndex(begin, block_count(), [&](std::size_t index) {
            return GetBlock(index).first_key < range.high;
          })};
}

std::vector<BlockInfo> TableContents::ListOverlappingBlocks(const KeyRange& range) const {
  const BlockInterval interval = FindOverlappingBlocks(range);
  std::vector<BlockInfo> blocks(interval.end - interval.begin);
  std::generate(blocks.begin(), blocks.end(),
                [this, index = interval.begin]() mutable { return GetBlock(index++); });
  return blocks;
}

KeyRange TableContents::GetBounds() const {
  if (has_leaves()) return memtable_->FindBounds();
  return {std::string(GetBlock(0).first_key),
          KeyRange::ForKey(GetBlock(block_count() - 1).last_key).high};
}

std::uint64_t TableContents::EstimateRawBytes(const KeyRange& range) const {
  const BlockInterval interval = FindOverlappingBlocks(range);
  std::uint64_t raw_bytes = 0;
  for (std::size_t index = interval.begin; index < interval.end; ++index) {
    const BlockInfo block = GetBlock(index);
    if (block.IsInside(range)) {
      raw_bytes += block.raw_bytes;
    } else {
      raw_bytes += has_leaves() ? leaves()[index]->CountRawBytes(range) : block.raw_bytes / 2;
    }
  }
  return interval.empty() ? 0 : std::max<std::uint64_t>(raw_bytes, 1);
}

Result<std::vector<Slice>> TableContents::ReadBlocks(BlockInterval interval, IoMode mode) const {
  if (location_.file == nullptr) {
    return std::vector<Slice>(blocks_.begin() + interval.begin, blocks_.begin() + interval.end);
  }
  const std::uint32_t start = index_.GetBlock(interval.begin).offset;
  const auto bytes =
      location_.file->Read(location_.offset + start, CountEncodedBytes(interval), mode);
  if (!bytes) return MakeError(bytes.error());
  std::vector<Slice> blocks;
  blocks.reserve(interval.end - interval.begin);
  for (std::size_t index = interval.begin; index < interval.end; ++index) {
    const BlockInfo block = index_.GetBlock(index);
    blocks.push_back(bytes->GetSubslice(block.offset - start, block.encoded_bytes));
  }
  return blocks;
}

Result<std::vector<Slice>> TableContents::ReadCommitTimeColumns(BlockInterval interval,
                                                                IoMode mode) const {
  if (location_.file == nullptr) {
    return std::vector<Slice>(commit_time_columns_.begin() + interval.begin,
                              commit_time_columns_.begin() + interval.end);
  }
  std::vector<Slice> columns(interval.end - interval.begin);
  const std::uint32_t start = index_.GetBlockTimes(interval.begin).column_offset;
  const BlockTimes last = index_.GetBlockTimes(interval.end - 1);
  const std::uint32_t size_bytes = last.column_offset + last.column_bytes - start;
  if (size_bytes == 0) return columns;
  const auto bytes = location_.file->Read(
      location_.offset + CountEncodedBytes({0, block_count()}) + start, size_bytes, mode);
  if (!bytes) return MakeError(bytes.error());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const BlockTimes times = index_.GetBlockTimes(interval.begin + index);
    columns[index] = bytes->GetSubslice(times.column_offset - start, times.column_bytes);
  }
  return columns;
}

void TableContents::StartReadingBlocks(BlockInterval interval) const {
  if (location_.file == nullptr) return;
  location_.file->StartReading(location_.offset + index_.GetBlock(interval.begin).offset,
                               CountEncodedBytes(interval));
}

std::uint32_t TableContents::CountEncodedBytes(BlockInterval interval) const {
  const BlockInfo last = index_.GetBlock(interval.end - 1);
  return last.offset + last.encoded_bytes - index_.GetBlock(interval.begin).offset;
}

Status LoadSources(std::span<ReadSource> sources, IoMode mode) {
  for (const auto& [clip, contents, location, filter] : sources) {
    if (mode == IoMode::kCachedOnly || contents != nullptr) continue;
    location.file->StartReading(location.offset + location.data_bytes, location.index_bytes);
  }
  for (ReadSource& source : sources) {
    if (source.contents != nullptr) continue;
    auto contents = TableContents::Load(source.location, mode);
    if (!contents) return contents.error();
    source.contents = std::move(*contents);
  }
  return {};
}

}  // namespace rpstore::storage
