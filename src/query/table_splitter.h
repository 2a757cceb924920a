#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/parallel_for.h"
#include "query/column_splitter.h"
#include "query/table_query.h"

namespace rpstore::query {

// Consecutive records of a result, few enough that their cells fit a core's cache.
struct RecordChunk {
  std::span<const Record> records;
  std::size_t first_row = 0;
};

// Splits the records of a result into cells, on several threads, and discovers its columns.
class TableSplitter {
 public:
  // Runs concurrently for different chunks. See ParallelJob for `worker_index`.
  using Consumer =
      std::function<void(std::size_t chunk_index, std::size_t worker_index, const CellTable&)>;

  TableSplitter(const TableQuery& query, ParallelFor parallel_for, std::size_t max_chunk_rows);

  // Divides the next records of the result.
  std::vector<RecordChunk> CutChunks(std::span<const Record> records);
  // Passes the cells of each chunk to `consume`, for the current names(). Returns false if the
  // chunks had further columns: names() has then changed, and all earlier cells are outdated.
  bool SplitChunks(std::span<const RecordChunk> chunks, const Consumer& consume);
  // Ends the discovery. With `has_more_records`, it adds the columns key and value for the records
  // that will not fit the others. Returns false if names() has changed.
  bool FixColumns(bool has_more_records);

  const std::vector<std::string>& names() const { return names_; }
  bool has_fixed_columns() const { return has_fixed_columns_; }

 private:
  ColumnSplitter& GetSplitter(std::size_t worker_index);
  // Returns false if `names` differ from `names_`.
  bool SetNames(std::vector<std::string> names);

  const bool selects_all_;
  const absl::TimeZone zone_;
  const ParallelFor parallel_for_;
  const std::size_t max_chunk_rows_;
  bool has_fixed_columns_;
  std::size_t row_count_ = 0;
  RequiredColumns required_;
  std::vector<std::string> names_;
  // Separate allocations, so that the threads share no cache line.
  std::array<std::unique_ptr<ColumnSplitter>, kMaxParallelWorkers> splitters_;
};

}  // namespace rpstore::query
