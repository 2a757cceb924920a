#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/time/time.h>

#include <span>
#include <string>
#include <vector>

#include "rpstore/types.h"
#include "transfer/json_object_parser.h"

namespace rpstore {

// Presents records as the rows of a table. A codec key becomes the columns route, time and id, and
// a value that is a JSON object becomes one column per member. Any other key or value is in the
// column key or value. A member with one of these five names has the column "value.NAME", or none
// if it only repeats that part of the key.
class RecordColumns {
 public:
  // `selection` is "all" or comma-separated column names. Times are formatted in `time_zone`.
  static Result<std::unique_ptr<RecordColumns>> Create(const std::string& selection,
                                                       const std::string& time_zone);

  // For a part of a result, whose other parts may have the selected columns.
  void AllowAbsentColumns() { allows_absent_columns_ = true; }

  // First pass: learns which columns `record` has.
  void DiscoverColumns(const Record& record);
  // Ends the first pass. If `has_more_records`, the columns key and value are added for records
  // that do not fit the others. Otherwise returns the result of CheckSelectedColumns.
  Status FinishDiscovery(bool has_more_records);
  // Returns kInvalidArgument if records exist and none, of either pass, has a selected column.
  Status CheckSelectedColumns() const;

  // The results of these two are valid until the next call, and while `record` is.
  std::span<const std::string_view> GetNames();
  std::span<const std::string_view> GetCells(const Record& record);

 private:
  explicit RecordColumns(absl::TimeZone zone) : zone_(zone) {}

  void AddColumn(const std::string& name);
  // Returns false if there is no column `name`.
  bool SetCell(const std::string& name, std::string_view text);
  // Calls `visit(column_name, text)` for each member of the value. Returns whether it has any.
  template <typename Visitor>
  bool VisitMembers(const Record& record, Visitor visit);

  const absl::TimeZone zone_;
  bool selects_all_ = false;
  bool allows_absent_columns_ = false;
  std::vector<std::string> names_;
  absl::flat_hash_map<std::string, std::size_t> indexes_;  // Into `names_`.
  std::vector<bool> is_filled_;                            // Whether GetCells has set the column.
  // The result of the first pass.
  std::vector<std::string> member_names_;  // In order of first occurrence.
  absl::flat_hash_set<std::string> member_name_set_;
  bool has_codec_key_ = false;
  bool has_other_key_ = false;
  bool has_other_value_ = false;

  JsonObjectParser parser_;
  std::string time_text_;
  std::vector<std::string_view> cells_;
};

}  // namespace rpstore
