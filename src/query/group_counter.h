#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/table_splitter.h"
#include "query/value_counter.h"

namespace rpstore::query {

inline constexpr std::size_t kMaxGroups = 1'000'000;
inline constexpr std::size_t kMaxGroupBytes = std::size_t{256} << 20;  // Of their cells.

// Counts the records of a scan by the cells of some columns. Missing and null cells are equal.
// Other cells compare as numbers if their column has only numbers, and otherwise by their text.
class GroupCounter {
 public:
  // Receives the memory that the counter has or Finish will need, whenever that has grown by a few
  // MiB at most. An error ends the counting.
  using MemoryCheck = std::function<Status(std::size_t total_bytes)>;

  // Requires query.has_groups().
  GroupCounter(const TableQuery& query, ParallelFor parallel_for,
               MemoryCheck check_memory = nullptr);

  // Returns kInvalidArgument beyond the limits above, or the error of `check_memory`.
  Status AddBatch(const ScanResult& batch) { return CountRecords(batch.records, {}); }
  // Each record counts as often as its element of `weights` says. For records that are mostly
  // distinct: if they are small enough, it stores each one, and leaves the merging to Finish.
  Status AddCountedRecords(std::span<const Record> records, std::span<const std::uint64_t> weights);
  // Returns the groups in ascending order, with null cells last, or the error of AddBatch. They
  // point into the counter.
  Result<std::vector<CellTable>> Finish();

  // A scan may pass records to this instead of AddBatch. Null if the groups depend on the keys.
  const std::shared_ptr<ValueCounter>& value_counter() const { return value_counter_; }
  // The columns of the query, and "count".
  const std::vector<std::string>& names() const { return names_; }
  // Returns the columns that no record has, or none without records. Call it after Finish.
  std::vector<std::string> ListAbsentColumns() const;

 private:
  // The groups that one thread has counted.
  struct alignas(64) Counts {
    void AddGroup(absl::string_view encoded_cells, std::uint64_t count);

    absl::flat_hash_map<std::string, std::uint64_t> by_encoded_cells;
    std::size_t cell_bytes = 0;
    std::optional<IntervalGrid> intervals;
    std::vector<bool> is_filled;  // For each column, once it has counted a record.
  };
  // Receives the weight of each row, or no weights if all are 1.
  using RowConsumer = std::function<void(std::size_t chunk_index, Counts& counts, const CellTable&,
                                         std::span<const std::uint64_t> weights)>;

  Status CountRecords(std::span<const Record> records, std::span<const std::uint64_t> weights);
  // Checks the limits every few chunks, since a row may be far larger than its record.
  Status SplitChunks(std::span<const RecordChunk> chunks, std::span<const std::uint64_t> weights,
                     const RowConsumer& consume);
  Status CheckSize() const;

  // Writes the cells of `row` to `buffer` at `offset`, growing it if necessary. Returns their end.
  std::size_t EncodeRow(const CellTable& table, std::size_t row, Counts& counts,
                        std::string& buffer, std::size_t offset) const;

  TableSplitter splitter_;
  MemoryCheck check_memory_;
  std::shared_ptr<ValueCounter> value_counter_;
  std::vector<std::string> names_;
  std::optional<std::size_t> interval_column_;
  std::array<Counts, kMaxParallelWorkers> counts_;
  // For each chunk of counted records, the weight and then the encoded cells of each row.
  std::deque<std::string> counted_chunks_;
  std::size_t counted_row_count_ = 0;
  std::deque<std::string> merged_cells_;  // Of the groups that Finish has merged.
};

}  // namespace rpstore::query
