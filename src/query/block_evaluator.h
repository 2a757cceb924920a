#pragma once

#include <span>
#include <string>
#include <vector>

#include "format/column/field_writer.h"
#include "query/member_filter.h"
#include "query/record_query.h"
#include "query/shape_parser.h"

namespace rpstore::query {

// Evaluates a query on one block at a time: on the encoded columns for the rows that ShapeParser
// finds regular, and with RecordEvaluator for the others. For one thread.
class BlockEvaluator {
 public:
  // Totals of all blocks.
  struct Counters {
    std::uint64_t row_count = 0;
    std::uint64_t irregular_row_count = 0;  // Only of blocks with columns.
    std::uint64_t match_count = 0;
  };

  // `query` must outlive the evaluator.
  explicit BlockEvaluator(const RecordQuery& query) : query_(query), record_evaluator_(query) {}

  // In both, `header` came from VerifyBlock, and an error is kCorruption.

  // Appends the projected matches to `output`, in ascending order. Pass the same `output` each
  // time.
  Status SelectRecords(const BlockHeader& header, DecodedEntries& output);
  // For a query without conditions. Returns a block with the same keys and tombstones and with the
  // projected values. It copies the encoded keys, and the encoded fields of regular members.
  Result<Slice> ProjectBlock(const BlockHeader& header);

  const Counters& counters() const { return counters_; }
  // As BlockReader::cost.
  std::uint64_t cost() const { return reader_.cost(); }

 private:
  // The projected value of a group of rows.
  struct Projection {
    std::string constants;
    std::vector<TextSegment> segments;  // They point into `constants`.
  };
  struct Match {
    std::size_t row;
    Entry entry;
  };

  bool OpenBlock(const BlockHeader& header);
  // These add to `matches_`.
  void SelectFromEntries();
  void SelectFromShape(FieldList& shape);
  void SelectFromGroup(FieldList& shape, std::span<RowIndex> indexes,
                       std::span<const MemberTemplate> members);
  void ParseRows(FieldList& shape, std::span<const RowIndex> indexes);
  void ParseRecord(std::size_t row, std::string_view key, std::string_view value);
  void AddMatch(std::size_t row, std::string_view key, std::string_view value);
  void SortMatches();

  // `keeps_undecided` applies to the keys that lack the predicate's part.
  std::span<RowIndex> FilterByKey(const Predicate& predicate, const FieldList& shape,
                                  bool keeps_undecided, std::span<RowIndex> indexes);
  void BuildProjection(const FieldList& shape, std::span<const MemberTemplate> members,
                       Projection& projection) const;
  // Returns whether one projection holds for all rows of `shape`, and sets `shape_projection_`.
  bool FindShapeProjection(FieldList& shape);
  // These two return the raw size of what they write.
  std::size_t CopySegment(const TextSegment& segment, std::size_t row_count);
  std::size_t EncodeShape(FieldList& shape);
  Slice ProjectColumns();
  Slice ProjectEntries();

  const RecordQuery& query_;
  BlockReader reader_;
  ShapeParser shape_parser_{reader_};
  MemberFilter member_filter_{reader_};
  RecordEvaluator record_evaluator_;
  format::FieldWriter writer_{0};
  Counters counters_;
  std::size_t irregular_row_count_ = 0;  // Of the current block.
  std::size_t remaining_parsed_block_count_ = 0;
  Projection group_projection_;
  Projection shape_projection_;
  std::vector<Match> matches_;         // Of the current block.
  std::size_t matched_bytes_ = 0;      // Likewise.
  DecodedEntries* storage_ = nullptr;  // Gets the buffers behind `matches_`.
  std::span<char> available_storage_;
};

}  // namespace rpstore::query
