#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/block_reader.h"
#include "query/json_members.h"

namespace rpstore::query {

// A top-level member that all rows of a group have, with a valid JSON value.
struct MemberTemplate {
  std::string_view name;
  std::string_view label;  // The source from the name's opening quote up to the value.
  // The source of the value. Only the last segment has no field.
  std::span<const TextSegment> segments;
  bool is_plain_string = false;  // In every row it is a string without escapes.
};

// Finds the JSON members in the fields of a shape, which the encoder chose without knowing JSON.
//
// It parses one sample row. If each field lies inside the value of one member, every row is the
// sample with other values, and has the same members provided that those values are valid. The
// kinds of a member's fields usually prove that for all rows at once; otherwise each row's value is
// validated. A dictionary that spans members divides the rows into groups, in which it is constant.
class ShapeParser {
 public:
  // Receives the ascending indexes of some rows of the shape, which it may overwrite, and their
  // members. The arguments are valid during the call.
  using GroupVisitor =
      absl::FunctionRef<void(std::span<RowIndex>, std::span<const MemberTemplate>)>;

  // `reader` must outlive the parser.
  explicit ShapeParser(BlockReader& reader) : reader_(reader) {}

  // `shape` has rows, and belongs to the reader's block. Returns the indexes of its irregular rows,
  // which are in no group, and of which nothing is known. They are valid until the next call.
  std::span<const RowIndex> ParseShape(FieldList& shape, GroupVisitor visit);

 private:
  using FieldSet = std::bitset<format::kMaxFields>;

  // A field that varies within the group, and where its cell lies in `sample_`.
  struct SampleCell {
    FieldView* field;
    std::size_t begin;
    std::size_t end;
    bool is_number;
  };

  // Returns whether `members_`, from an earlier block, describe every row of `shape_` too.
  bool CanReuseMembers();
  void ParseGroup(std::span<RowIndex> indexes, FieldSet constant_fields, GroupVisitor visit);
  void DivideGroup(std::span<RowIndex> indexes, FieldView& dictionary, FieldSet constant_fields,
                   GroupVisitor visit);
  std::string_view WriteSample(RowIndex index, const FieldSet& constant_fields);
  // Sets `members_` from the parsed sample. Returns null if every field lies inside a value.
  // Otherwise returns one that does not, a dictionary only if all of those are.
  FieldView* AssignFieldsToMembers();
  // Returns whether the value of `member` is valid in every row, and sets its is_plain_string.
  bool ProveValidity(MemberTemplate& member, JsonType sample_type);
  bool IsEveryCombinationValid(std::span<const TextSegment> segments,
                               std::span<const FieldView* const> dictionaries);
  bool HasOnlyPlainCells(const FieldView& field);
  bool AreKeysPlainAscii();
  // Moves the rows in which `member` is invalid to `irregular_indexes_`, and returns the others.
  std::span<RowIndex> RemoveInvalidRows(const MemberTemplate& member, std::span<RowIndex> indexes);

  BlockReader& reader_;
  FieldList* shape_ = nullptr;
  std::vector<RowIndex> indexes_;
  std::vector<RowIndex> irregular_indexes_;
  std::string sample_;
  std::size_t sample_bytes_ = 0;
  std::vector<SampleCell> sample_cells_;
  // The fields of the last sample, if all its cells were numbers or plain text in strings.
  const FieldView* reusable_fields_ = nullptr;
  JsonMemberReader sample_reader_;
  JsonMemberReader value_reader_;
  std::vector<MemberTemplate> members_;
  std::vector<TextSegment> segments_;  // Of `members_`.
  std::string combination_;
};

// Returns the text of `segments` in `buffer`, with `get_cell(field)` for each field.
template <typename GetCell>
std::string_view JoinSegments(std::span<const TextSegment> segments, std::string& buffer,
                              GetCell get_cell) {
  buffer.clear();
  for (const auto& [constant, field] : segments) {
    buffer += constant;
    if (field != nullptr) buffer += get_cell(*field);
  }
  return buffer;
}

}  // namespace rpstore::query
