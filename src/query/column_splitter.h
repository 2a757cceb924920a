#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/key_time_reader.h"
#include "query/cell_table.h"
#include "query/cell_time.h"
#include "query/json_members.h"
#include "query/object_layout_cache.h"
#include "rpstore/types.h"

namespace rpstore::query {

// The columns that some records need, if all columns are selected. A key that DecodeKey accepts
// needs route, time and id, and a JSON object one column for each member that does not just repeat
// the key. Any other key or value needs the column key or value.
class RequiredColumns {
 public:
  // A member that cannot have a column needs the column value instead.
  void AddMember(std::string_view member);
  void AddAll(const RequiredColumns& other);
  // Members are in the order of their first occurrence.
  std::vector<std::string> ListNames() const;

  bool has_codec_key = false;
  bool has_other_key = false;
  bool has_other_value = false;

 private:
  std::vector<std::string> members_;
  absl::flat_hash_set<std::string> member_set_;
};

// Splits records into the cells of some columns. For one thread.
class ColumnSplitter {
 public:
  // `names` must not repeat a column. With `selects_all`, the columns key and value show only what
  // the others do not, and a key part never shows a member.
  ColumnSplitter(const std::vector<std::string>& names, bool selects_all, absl::TimeZone zone);

  // The result is valid until the next call, and while `records` are.
  const CellTable& SplitRecords(std::span<const Record> records, std::size_t first_row);
  // With `selects_all`: what the records since the last call need, except the members in `names`.
  RequiredColumns TakeRequiredColumns() { return std::exchange(required_, {}); }

 private:
  static constexpr std::size_t kNoColumn = SIZE_MAX;

  struct MemberColumns {
    std::string member;
    std::size_t column = kNoColumn;
    std::size_t key_part_column = kNoColumn;  // Shows the member if the key has no parts.
    std::size_t successor = 0;  // The index of the member that followed this one last time.
  };

  void SplitRecord(const Record& record, std::size_t row);
  // These two return whether the members' columns show the whole value.
  bool SplitMembers(const Record& record, const std::optional<DecodedKey>& key, std::size_t row);
  bool ParseMembers(const Record& record, const std::optional<DecodedKey>& key, std::size_t row);
  // Returns the index in `members_`, or 0.
  std::size_t FindMember(std::string_view member, std::size_t predecessor);
  // For a member without a column. Returns false if it needs one, since it does not repeat the key.
  bool SkipMember(std::string_view name, JsonValue value, const Record& record,
                  const std::optional<DecodedKey>& key);
  void SetMemberCells(const MemberColumns& member, bool has_key_parts, std::size_t row, Cell cell) {
    SetCell(member.column, row, cell);
    if (!has_key_parts) SetCell(member.key_part_column, row, cell);
  }
  void SetCell(std::size_t column, std::size_t row, Cell cell) {
    if (column != kNoColumn) table_.GetCell(column, row) = cell;
  }

  const std::size_t column_count_;
  const bool selects_all_;
  bool decodes_keys_;
  std::size_t route_column_ = kNoColumn;
  std::size_t time_column_ = kNoColumn;
  std::size_t id_column_ = kNoColumn;
  std::size_t key_column_ = kNoColumn;
  std::size_t value_column_ = kNoColumn;
  // The first stands for the start of an object, and for each member without a column.
  std::vector<MemberColumns> members_{1};
  absl::flat_hash_map<std::string, std::size_t> member_indexes_;
  KeyTimeReader key_reader_;
  JsonMemberReader reader_;
  ObjectLayoutCache layouts_;  // Its tags are indexes in `members_`.
  std::vector<std::uint32_t> tags_;
  TimeFormatter time_formatter_;
  RequiredColumns required_;
  CellTable table_;
};

}  // namespace rpstore::query
