#pragma once

#include <span>
#include <string_view>

#include "format/column/field_writer.h"

namespace rpstore::format {

// Divides `rows` (at least one) into at most kMaxFields fields, and writes them, ending with kEnd.
// `keys` are the keys of the rows, or empty if the rows are keys. `rows` is overwritten.
void WriteFields(std::span<std::string_view> rows, Cells keys, FieldWriter& writer);

}  // namespace rpstore::format
