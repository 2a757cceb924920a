#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "query/table_encoder.h"
#include "rpstore/query.h"

namespace rpstore::query {

// A set of the kinds of cells that decide a ColumnType, such as integers above 2^53.
using CellKinds = std::uint8_t;

struct TypedChunk {
  ColumnBatch batch;
  std::vector<CellKinds> kinds;  // For each column, those that its encoding allows for.
};

// Builds typed columns from the batches of a scan. A chunk is encoded with the types that are known
// by then, and again if another chunk needs a wider one. The result depends only on the records.
class TypedTableBuilder {
 public:
  TypedTableBuilder(const TableQuery& query, ParallelFor parallel_for);
  TypedTableBuilder(const TypedTableBuilder&) = delete;
  TypedTableBuilder& operator=(const TypedTableBuilder&) = delete;

  void AddBatch(ScanResult batch) { encoder_.AddBatch(std::move(batch)); }
  // Returns the rows since the last call, with the columns and types that all rows so far need.
  QueryResult TakeResult();

 private:
  std::vector<CellKinds> ListKinds(const std::vector<std::string>& names) const;

  absl::flat_hash_map<std::string, CellKinds> kinds_by_name_;
  TableEncoder<TypedChunk> encoder_;
};

// The arguments are the results of a GroupCounter.
QueryResult ConvertGroupsToTypedColumns(const std::vector<std::string>& names,
                                        std::span<const CellTable> tables);

}  // namespace rpstore::query
