#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rpstore/types.h"

namespace rpstore {

// A scan whose result is a table. docs/guide/queries.md defines the columns and their types.
struct QueryOptions {
  ScanOptions scan;  // The query sets `members` itself.
  // If empty or only "all", the parts of the key and every member of the values.
  std::vector<std::string> columns;
  // With either of these two, the result has one row per group: its `group_by` columns, "time" for
  // the start of its interval, and "count". `columns` must then be empty.
  std::vector<std::string> group_by;
  std::optional<std::chrono::microseconds> interval;
  std::string time_zone = "UTC";  // An IANA name. Intervals follow its clock.
};

// A column has the first type that holds all its cells exactly. In a kString column, a cell that is
// not a JSON string is its JSON text.
enum class ColumnType : std::uint8_t { kBoolean, kInt64, kFloat64, kTimestamp, kString, kBinary };

struct ColumnSchema {
  std::string name;
  ColumnType type = ColumnType::kString;

  bool operator==(const ColumnSchema&) const = default;
};

// The cells of one column of a batch, in the memory layout of Apache Arrow. Each getter requires
// its ColumnType, and returns zero or an empty string for a null cell.
struct Column {
  std::size_t null_count = 0;
  const std::uint8_t* validity = nullptr;  // One bit per row, which is 0 for a null cell.
  const std::int32_t* offsets = nullptr;   // Into `data`, for kString and kBinary.
  const void* data = nullptr;

  bool IsNull(std::size_t row) const { return !GetBit(validity, row); }
  bool GetBoolean(std::size_t row) const { return GetBit(data, row); }
  std::int64_t GetInt64(std::size_t row) const {
    return static_cast<const std::int64_t*>(data)[row];
  }
  double GetFloat64(std::size_t row) const { return static_cast<const double*>(data)[row]; }
  Timestamp GetTimestamp(std::size_t row) const {
    return Timestamp(std::chrono::microseconds(GetInt64(row)));
  }
  // For kString and kBinary.
  std::string_view GetBytes(std::size_t row) const {
    return {static_cast<const char*>(data) + offsets[row],
            static_cast<std::size_t>(offsets[row + 1] - offsets[row])};
  }

 private:
  static bool GetBit(const void* bitmap, std::size_t index) {
    return (static_cast<const std::uint8_t*>(bitmap)[index / 8] >> index % 8 & 1) != 0;
  }
};

struct ColumnBatch {
  std::size_t row_count = 0;
  std::vector<Column> columns;         // In the order of QueryResult::schema.
  std::shared_ptr<const void> buffer;  // The memory behind `columns`.
  std::size_t buffer_bytes = 0;
};

struct QueryResult {
  std::vector<ColumnSchema> schema;
  std::vector<ColumnBatch> batches;  // None is empty.
  ScanStats stats;

  std::size_t CountRows() const {
    std::size_t row_count = 0;
    for (const ColumnBatch& batch : batches) row_count += batch.row_count;
    return row_count;
  }
};

}  // namespace rpstore
