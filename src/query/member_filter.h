#pragma once

#include <span>
#include <string>
#include <vector>

#include "query/predicate.h"
#include "query/shape_parser.h"

namespace rpstore::query {

// Applies a predicate to one member of a group of rows, on its packed fields where it can.
class MemberFilter {
 public:
  // `reader` must outlive the filter.
  explicit MemberFilter(BlockReader& reader) : reader_(reader) {}

  // Moves the matching ones of `indexes` to the front, and returns them.
  std::span<RowIndex> FilterRows(const Predicate& predicate, const FieldList& shape,
                                 const MemberTemplate& member, std::span<RowIndex> indexes);

 private:
  bool MatchesText(const Predicate& predicate, std::string_view json);
  std::span<RowIndex> FilterByDictionary(const Predicate& predicate, const MemberTemplate& member,
                                         std::span<RowIndex> indexes);
  // For equality with a plain string. Keeps the rows whose first field agrees with some constant.
  std::span<RowIndex> FilterByFirstField(const Predicate& predicate, const MemberTemplate& member,
                                         std::span<RowIndex> indexes);

  BlockReader& reader_;
  JsonMemberReader json_reader_;
  std::string text_;
  std::vector<std::uint8_t> is_entry_matching_;
  std::vector<std::uint64_t> codes_;
};

}  // namespace rpstore::query
