#pragma once

#include <string>

#include "query/json_members.h"
#include "transfer/record_input.h"

namespace rpstore {

// Returns whether `mapping` builds the keys that a scan has split into route, time and id.
bool MapsExportedRows(const ColumnMapping& mapping);

// Reverses what `--columns all` does to the members that cannot have a column of their own name.
class ExportedRowDecoder {
 public:
  // `row` is a JSON object. If it starts with route, time and id as an export writes them, this
  // replaces it by the whole value that its column `value` holds, or else renames each column
  // `value.NAME` to NAME. Any other row is not changed.
  void RestoreValue(std::string& row);

 private:
  // Whether the last cell is a JSON object that has another cell of the row, and contradicts none.
  bool DoesValueRepeatCells();

  query::JsonMemberReader row_reader_;
  query::JsonMemberReader value_reader_;
};

}  // namespace rpstore
