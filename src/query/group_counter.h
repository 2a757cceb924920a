#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <deque>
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
  // Requires query.has_groups().
  GroupCounter(const TableQuery& query, ParallelFor parallel_for);

  // Returns kInvalidArgument beyond the limits above.
  Status AddBatch(const ScanResult& batch);
  // Each record counts as often as its element of `weights` says. For records that are mostly
  // distinct: it stores each one, and leaves the merging and the limits to Finish.
  void AddCountedRecords(std::span<const Record> records, std::span<const std::uint64_t> weights);
  // Returns the groups in ascending order, with null cells last, or the error of AddBatch. They
  // point into the counter.
  Result<std::vector<CellTable>> Finish();

  // A scan may pass records to this instead of AddBatch. Null if the groups depend on the keys.
  const std::shared_ptr<ValueCounter>& value_counter() const { return value_counter_; }
  // The columns of the query, and "count".
  const std::vector<std::string>& names() const { return names_; }
  // Includes the memory that Finish will need.
  std::size_t EstimateMemoryBytes() const;

 private:
  // The groups that one thread has counted.
  struct alignas(64) Counts {
    void AddGroup(absl::string_view encoded_cells, std::uint64_t count);

    absl::flat_hash_map<std::string, std::uint64_t> by_encoded_cells;
    std::size_t cell_bytes = 0;
    std::optional<IntervalGrid> intervals;
  };

  // Writes the cells of `row` to `buffer` at `offset`, growing it if necessary. Returns their end.
  std::size_t EncodeRow(const CellTable& table, std::size_t row, Counts& counts,
                        std::string& buffer, std::size_t offset) const;

  TableSplitter splitter_;
  std::shared_ptr<ValueCounter> value_counter_;
  std::vector<std::string> names_;
  std::optional<std::size_t> interval_column_;
  std::array<Counts, kMaxParallelWorkers> counts_;
  // For each chunk of counted records, the weight and then the encoded cells of each row.
  std::deque<std::string> counted_chunks_;
  std::deque<std::string> merged_cells_;  // Of the groups that Finish has merged.
};

}  // namespace rpstore::query
