#include "query/table_splitter.h"

#include <algorithm>
#include <utility>

namespace rpstore::query {
namespace {

// A chunk of larger or wider rows has fewer.
constexpr std::size_t kMaxChunkBytesPerRow = 256;
constexpr std::size_t kMaxChunkCellsPerRow = 32;
// The columns of this many records are the first guess for all.
constexpr std::size_t kSampleRows = 200;

}  // namespace

TableSplitter::TableSplitter(const TableQuery& query, ParallelFor parallel_for,
                             std::size_t max_chunk_rows)
    : selects_all_(query.columns().empty()),
      zone_(query.zone()),
      parallel_for_(std::move(parallel_for)),
      max_chunk_rows_(max_chunk_rows),
      has_fixed_columns_(!selects_all_),
      names_(selects_all_ ? required_.ListNames() : query.columns()) {}

std::vector<RecordChunk> TableSplitter::CutChunks(std::span<const Record> records) {
  if (!has_fixed_columns_ && row_count_ == 0 && !records.empty())
    SplitChunks({{{records.first(std::min(records.size(), kSampleRows))}}}, [](auto&&...) {});
  const std::size_t max_rows = std::clamp<std::size_t>(
      max_chunk_rows_ * kMaxChunkCellsPerRow / names_.size(), 1, max_chunk_rows_);
  std::vector<RecordChunk> chunks;
  while (!records.empty()) {
    const std::size_t max_count = std::min(records.size(), max_rows);
    std::size_t count = 0;
    for (std::size_t size_bytes = 0;
         count < max_count && size_bytes < max_chunk_rows_ * kMaxChunkBytesPerRow; ++count) {
      size_bytes += records[count].key.size() + records[count].value.size();
    }
    chunks.push_back({records.first(count), row_count_});
    records = records.subspan(count);
    row_count_ += count;
  }
  return chunks;
}

bool TableSplitter::SplitChunks(std::span<const RecordChunk> chunks, const Consumer& consume) {
  std::vector<RequiredColumns> requirements(has_fixed_columns_ ? 0 : chunks.size());
  parallel_for_(chunks.size(), [&](std::size_t index, std::size_t worker_index) {
    ColumnSplitter& splitter = GetSplitter(worker_index);
    consume(index, worker_index,
            splitter.SplitRecords(chunks[index].records, chunks[index].first_row));
    if (!has_fixed_columns_) requirements[index] = splitter.TakeRequiredColumns();
  });
  if (has_fixed_columns_) return true;
  for (const RequiredColumns& requirement : requirements) required_.AddAll(requirement);
  return SetNames(required_.ListNames());
}

bool TableSplitter::FixColumns(bool has_more_records) {
  if (std::exchange(has_fixed_columns_, true) || !has_more_records) return true;
  required_.has_other_key = required_.has_other_value = true;
  return SetNames(required_.ListNames());
}

ColumnSplitter& TableSplitter::GetSplitter(std::size_t worker_index) {
  std::unique_ptr<ColumnSplitter>& splitter = splitters_[worker_index];
  if (!splitter) splitter = std::make_unique<ColumnSplitter>(names_, selects_all_, zone_);
  return *splitter;
}

bool TableSplitter::SetNames(std::vector<std::string> names) {
  if (names == names_) return true;
  names_ = std::move(names);
  splitters_ = {};
  return false;
}

}  // namespace rpstore::query
