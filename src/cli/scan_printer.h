#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/parallel_for.h"
#include "query/table_query.h"
#include "query/value_counter.h"
#include "rpstore/types.h"

namespace rpstore {

// Prints the result of `rpstore scan` to standard output. A result of moderate size is withheld
// until it is complete, and so are groups.
class ScanPrinter {
 public:
  // `format` is "table", "jsonl" or "csv". Without `table`, a row is a key and a value.
  static std::unique_ptr<ScanPrinter> Create(const std::string& format,
                                             const std::optional<query::TableQuery>& table,
                                             ParallelFor parallel_for);
  virtual ~ScanPrinter() = default;

  virtual Status AddBatch(ScanResult batch) = 0;
  // Returns the selected columns that no record has, or none without records. Call it after the
  // last batch.
  virtual std::vector<std::string> ListAbsentColumns() { return {}; }
  // Ends the output of a complete result.
  virtual Status Finish() = 0;
  virtual bool HasPrinted() const = 0;
  // Returns what the scan may pass records to instead of AddBatch, or null.
  virtual std::shared_ptr<query::ValueCounter> GetValueCounter() const { return nullptr; }
};

}  // namespace rpstore
