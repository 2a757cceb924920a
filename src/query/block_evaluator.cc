#include "query/block_evaluator.h"

#include <algorithm>

#include "base/error.h"
#include "format/block_builder.h"
#include "format/column/field_splitter.h"

namespace rpstore::query {
namespace {

using format::FieldKind;
using Kind = ColumnSource::Kind;

constexpr std::size_t kMinStorageBytes = std::size_t{4} << 10;
constexpr std::size_t kMaxStorageBytes = std::size_t{64} << 10;
constexpr std::size_t kParsedBlocksPerIrregularBlock = 7;
constexpr std::uint64_t kCostPerPredicate = 30;

const MemberTemplate* FindLastMember(std::span<const MemberTemplate> members,
                                     std::string_view name) {
  const auto member =
      std::ranges::find(members.rbegin(), members.rend(), name, &MemberTemplate::name);
  return member == members.rend() ? nullptr : &*member;
}

// Judges by the first byte of each value.
bool MayHaveObjects(const FieldList& shape) {
  constexpr std::string_view kFirstBytes = "{ \t\r\n";
  const auto may_start_object = [&](std::string_view start) {
    return start.empty() || kFirstBytes.find(start.front()) != std::string_view::npos;
  };
  const FieldView& field = shape.fields.front();
  if (!field.prefix.empty()) return may_start_object(field.prefix);
  if (field.kind == FieldKind::kSymbols)
    return field.max_bytes == 0 || field.text.find_first_of(kFirstBytes) != std::string_view::npos;
  if (field.kind != FieldKind::kDictionary && field.kind != FieldKind::kText)
    return field.kind == FieldKind::kKeyCopy;
  for (std::size_t index = 0; index < field.lengths.count; ++index) {
    if (may_start_object(field.GetString(index))) return true;
  }
  return false;
}

}  // namespace

bool BlockEvaluator::OpenBlock(const BlockHeader& header) {
  matches_.clear();
  matched_bytes_ = 0;
  counters_.row_count += header.entry_count;
  // After a block that had to be parsed, the columns of its neighbors would be read in vain.
  if (4 * std::exchange(irregular_row_count_, 0) > 3 * reader_.header().entry_count)
    remaining_parsed_block_count_ = kParsedBlocksPerIrregularBlock;
  if (remaining_parsed_block_count_ == 0) return reader_.Open(header, /*uses_columns=*/true);
  --remaining_parsed_block_count_;
  counters_.irregular_row_count += header.entry_count;
  return reader_.Open(header, /*uses_columns=*/false);
}

Status BlockEvaluator::SelectRecords(const BlockHeader& header, DecodedEntries& output) {
  if (!OpenBlock(header)) return reader_.status();
  storage_ = &output;
  if (reader_.has_columns()) {
    for (FieldList& shape : reader_.view().value_shapes()) {
      if (!shape.rows.empty()) SelectFromShape(shape);
    }
  } else {
    SelectFromEntries();
  }
  SortMatches();
  for (const Match& match : matches_) output.entries.push_back(match.entry);
  counters_.match_count += matches_.size();
  return reader_.status();
}

void BlockEvaluator::SelectFromEntries() {
  const std::span<const Entry> entries = reader_.entries();
  for (std::size_t row = 0; row < entries.size(); ++row) {
    if (!entries[row].tombstone) ParseRecord(row, entries[row].key, entries[row].value);
  }
}

void BlockEvaluator::SelectFromShape(FieldList& shape) {
  const auto predicates = query_.predicates();
  if (!predicates.empty() && predicates.front().source().kind == Kind::kMember &&
      !MayHaveObjects(shape))
    return;
  const std::span<const RowIndex> irregular_indexes = shape_parser_.ParseShape(
      shape, [&](auto indexes, auto members) { SelectFromGroup(shape, indexes, members); });
  counters_.irregular_row_count += irregular_indexes.size();
  irregular_row_count_ += irregular_indexes.size();
  ParseRows(shape, irregular_indexes);
}

void BlockEvaluator::SelectFromGroup(FieldList& shape, std::span<RowIndex> indexes,
                                     std::span<const MemberTemplate> members) {
  bool needs_parsing = false;
  for (const Predicate& predicate : query_.predicates()) {
    const ColumnSource& source = predicate.source();
    const MemberTemplate* member = FindLastMember(members, source.member);
    if (source.kind == Kind::kMember) {
      if (member == nullptr) return;
      indexes = member_filter_.FilterRows(predicate, shape, *member, indexes);
    } else if (source.kind == Kind::kValue) {
      needs_parsing = true;
    } else {
      indexes = FilterByKey(predicate, shape, member != nullptr, indexes);
      needs_parsing |= member != nullptr;
    }
    if (indexes.empty()) return;
  }
  if (needs_parsing) return ParseRows(shape, indexes);
  if (!query_.members()) {
    reader_.PrepareValues(indexes.size());
    for (const RowIndex index : indexes) {
      const std::string_view key = reader_.ReadKey(shape.rows[index]);
      AddMatch(shape.rows[index], key, reader_.ReadValue(shape, index, key));
    }
    return;
  }
  BuildProjection(shape, members, group_projection_);
  reader_.PrepareKeys(indexes.size());
  for (const RowIndex index : indexes) {
    const std::string_view value = reader_.ReadText(shape, group_projection_.segments, index);
    AddMatch(shape.rows[index], reader_.ReadKey(shape.rows[index]), value);
  }
}

std::span<RowIndex> BlockEvaluator::FilterByKey(const Predicate& predicate, const FieldList& shape,
                                                bool keeps_undecided, std::span<RowIndex> indexes) {
  reader_.PrepareKeys(indexes.size());
  reader_.AddCost(indexes.size() * kCostPerPredicate);
  const auto end = std::remove_if(indexes.begin(), indexes.end(), [&](RowIndex index) {
    return !predicate.MatchesKey(reader_.ReadKey(shape.rows[index])).value_or(keeps_undecided);
  });
  return {indexes.begin(), end};
}

void BlockEvaluator::ParseRows(FieldList& shape, std::span<const RowIndex> indexes) {
  reader_.PrepareValues(indexes.size());
  for (const RowIndex index : indexes) {
    const std::string_view key = reader_.ReadKey(shape.rows[index]);
    ParseRecord(shape.rows[index], key, reader_.ReadValue(shape, index, key));
  }
}

void BlockEvaluator::ParseRecord(std::size_t row, std::string_view key, std::string_view value) {
  reader_.AddCost(value.size() + query_.predicates().size() * kCostPerPredicate);
  if (const auto result = record_evaluator_.EvaluateRecord(key, value)) AddMatch(row, key, *result);
}

void BlockEvaluator::AddMatch(std::size_t row, std::string_view key, std::string_view value) {
  const std::size_t size_bytes = key.size() + value.size();
  matched_bytes_ += size_bytes;
  if (matched_bytes_ > reader_.header().raw_bytes) return reader_.ReportMalformedBlock();
  if (available_storage_.size() <= size_bytes) {
    const std::size_t capacity = std::max(
        size_bytes, std::clamp(storage_->allocated_bytes, kMinStorageBytes, kMaxStorageBytes));
    // EncodeShape passes the values on as cells.
    available_storage_ = {storage_->AllocateBuffer(capacity + format::kCellPaddingBytes), capacity};
  }
  char* const start = available_storage_.data();
  std::ranges::copy(value, std::ranges::copy(key, start).out);
  available_storage_ = available_storage_.subspan(size_bytes);
  matches_.push_back({row, {{start, key.size()}, {start + key.size(), value.size()}}});
  reader_.AddCost(size_bytes);  // For encoding it.
}

void BlockEvaluator::SortMatches() {
  if (!std::ranges::is_sorted(matches_, {}, &Match::row))
    std::ranges::sort(matches_, {}, &Match::row);
}

void BlockEvaluator::BuildProjection(const FieldList& shape,
                                     std::span<const MemberTemplate> members,
                                     Projection& projection) const {
  auto& [constants, segments] = projection;
  segments.clear();
  constants.clear();
  constants.reserve(shape.max_row_bytes);  // The segments must not move.
  std::size_t start = 0;
  if (!query_.IsKeysOnly()) constants += '{';
  for (const MemberTemplate& member : members) {
    if (!query_.IsProjected(member.name)) continue;
    if (constants.size() > 1) constants += ',';
    constants += member.label;
    for (const auto& [constant, field] : member.segments) {
      constants += constant;
      if (field == nullptr) continue;
      segments.push_back({std::string_view(constants).substr(start), field});
      start = constants.size();
    }
  }
  if (!query_.IsKeysOnly()) constants += '}';
  segments.push_back({std::string_view(constants).substr(start)});
}

Result<Slice> BlockEvaluator::ProjectBlock(const BlockHeader& header) {
  if (!OpenBlock(header)) return MakeError(reader_.status());
  DecodedEntries storage;
  storage_ = &storage;
  counters_.match_count += header.entry_count;
  Slice block = reader_.has_columns() ? ProjectColumns() : ProjectEntries();
  storage_ = nullptr;
  available_storage_ = {};
  if (!reader_.status().ok()) return MakeError(reader_.status());
  return block;
}

Slice BlockEvaluator::ProjectEntries() {
  SelectFromEntries();
  std::vector<Entry> entries(reader_.entries().begin(), reader_.entries().end());
  for (const Match& match : matches_) entries[match.row] = match.entry;
  return EncodeBlock(entries, BlockCodec::kColumns);
}

Slice BlockEvaluator::ProjectColumns() {
  format::ColumnView& view = reader_.view();
  BlockHeader header = reader_.header();
  writer_.Reset(header.raw_bytes);
  std::size_t raw_bytes = 0;
  for (FieldView& field : view.keys().fields)
    raw_bytes += CopySegment({field.prefix, &field}, header.entry_count);
  writer_.CopyShapes(view.encoded_shapes());
  for (FieldList& shape : view.value_shapes()) {
    if (shape.rows.empty()) continue;
    if (!FindShapeProjection(shape)) {
      raw_bytes += EncodeShape(shape);
      continue;
    }
    for (const TextSegment& segment : shape_projection_.segments)
      raw_bytes += CopySegment(segment, shape.rows.size());
  }
  if (raw_bytes > header.raw_bytes) reader_.ReportMalformedBlock();
  const std::string payload = writer_.FinishPayload();
  header.raw_bytes = raw_bytes;
  header.payload = payload;
  return Slice(SerializeBlock(header));
}

bool BlockEvaluator::FindShapeProjection(FieldList& shape) {
  if (query_.IsKeysOnly()) {
    BuildProjection(shape, {}, shape_projection_);
    return true;
  }
  std::size_t group_count = 0;
  bool are_groups_equal = true;
  const auto irregular_indexes = shape_parser_.ParseShape(shape, [&](auto, auto members) {
    if (group_count++ == 0) return BuildProjection(shape, members, shape_projection_);
    BuildProjection(shape, members, group_projection_);
    are_groups_equal &= group_projection_.segments == shape_projection_.segments;
  });
  return irregular_indexes.empty() && are_groups_equal;
}

std::size_t BlockEvaluator::CopySegment(const TextSegment& segment, std::size_t row_count) {
  writer_.AddPrefix(segment.constant);
  std::size_t size_bytes = segment.constant.size() * row_count;
  if (FieldView* const field = segment.field) {
    writer_.CopyField(field->kind, field->encoded, field->text);
    size_bytes += reader_.view().CountCellBytes(*field, row_count);
  } else {
    writer_.WriteEnd();
  }
  return size_bytes;
}

std::size_t BlockEvaluator::EncodeShape(FieldList& shape) {
  matches_.clear();
  SelectFromShape(shape);
  if (!reader_.status().ok()) return 0;
  SortMatches();
  std::vector<std::string_view> values;
  std::size_t size_bytes = 0;
  for (const Match& match : matches_) size_bytes += values.emplace_back(match.entry.value).size();
  format::WriteFields(values, {}, writer_);
  return size_bytes;
}

}  // namespace rpstore::query
