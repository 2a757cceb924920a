#include "query/shape_parser.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>

#include "base/utf8.h"
#include "format/column/decimal.h"

namespace rpstore::query {
namespace {

using format::FieldKind;

// Fewer rows are faster to parse one by one.
constexpr std::size_t kMinGroupRows = 6;
constexpr std::size_t kMaxCombinations = 64;
constexpr std::uint64_t kCostPerSample = 500;

bool StartsInsideCharacter(std::string_view text) {
  return !text.empty() && (static_cast<unsigned char>(text.front()) & 0xC0) == 0x80;
}

bool IsPlainAscii(std::string_view text) { return IsAscii(text) && IsPlainJsonText(text); }

// Any such cells are valid after a decimal point. Leading zeros keep them from being a kNumber.
bool HasOnlyDigits(const FieldView& field) {
  return field.kind != FieldKind::kKeyCopy && field.min_bytes > 0 &&
         std::ranges::all_of(field.text, [](char byte) { return byte >= '0' && byte <= '9'; });
}

// Returns whether each cell of a number field is valid wherever `digits` are.
bool IsAsValidAs(const FieldView& field, std::string_view digits) {
  const bool has_leading_zero = format::CountDigits(field.values.min) < field.min_bytes;
  return !has_leading_zero ||
         (digits.front() == '0' && (digits.size() > 1 || field.min_bytes == 1));
}

// Returns whether each string of a dictionary or text field satisfies IsPlainJsonText.
bool HasOnlyPlainStrings(const FieldView& field) {
  if (!IsPlainJsonText(field.text)) return false;
  for (std::size_t index = 0; index < field.lengths.count; ++index) {
    if (StartsInsideCharacter(field.GetString(index))) return false;
  }
  return true;
}

}  // namespace

std::span<const RowIndex> ShapeParser::ParseShape(FieldList& shape, GroupVisitor visit) {
  shape_ = &shape;
  irregular_indexes_.clear();
  const std::span<const RowIndex> all_indexes = reader_.view().keys().rows.first(shape.rows.size());
  indexes_.assign(all_indexes.begin(), all_indexes.end());
  CanReuseMembers() ? visit(indexes_, members_) : ParseGroup(indexes_, {}, visit);
  return irregular_indexes_;
}

bool ShapeParser::CanReuseMembers() {
  const std::span<const FieldView> fields = shape_->fields;
  if (fields.data() != reusable_fields_ || fields.size() != sample_cells_.size() + 1) return false;
  const std::string_view sample(sample_.data(), sample_bytes_);
  std::size_t position = 0;
  for (const auto& [field, begin, end, is_number] : sample_cells_) {
    if (field->prefix != sample.substr(position, begin - position) ||
        (field->kind == FieldKind::kNumber) != is_number ||
        !(is_number ? IsAsValidAs(*field, sample.substr(begin, end - begin))
                    : HasOnlyPlainCells(*field))) {
      return false;
    }
    position = end;
  }
  return fields.back().prefix == sample.substr(position);
}

// NOLINTBEGIN(misc-no-recursion): each level makes another field constant.
void ShapeParser::ParseGroup(std::span<RowIndex> indexes, FieldSet constant_fields,
                             GroupVisitor visit) {
  const bool has_sample = indexes.size() >= kMinGroupRows &&
                          sample_reader_.ReadObject(WriteSample(indexes.front(), constant_fields));
  FieldView* const spanning_field = has_sample ? AssignFieldsToMembers() : nullptr;
  if (spanning_field != nullptr && spanning_field->kind == FieldKind::kDictionary)
    return DivideGroup(indexes, *spanning_field, constant_fields, visit);
  if (!has_sample || spanning_field != nullptr) {
    irregular_indexes_.insert(irregular_indexes_.end(), indexes.begin(), indexes.end());
    return;
  }
  if (constant_fields.none()) reusable_fields_ = shape_->fields.data();
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (ProveValidity(members_[index], sample_reader_.members()[index].value.type)) continue;
    reusable_fields_ = nullptr;
    indexes = RemoveInvalidRows(members_[index], indexes);
  }
  if (!indexes.empty()) visit(indexes, members_);
}

void ShapeParser::DivideGroup(std::span<RowIndex> indexes, FieldView& dictionary,
                              FieldSet constant_fields, GroupVisitor visit) {
  constant_fields.set(&dictionary - shape_->fields.data());
  const std::span<const std::uint64_t> entries = reader_.view().UnpackIntegers(dictionary.values);
  // A counting sort, which keeps each group ascending.
  std::vector<RowIndex> group_ends(dictionary.lengths.count);
  for (const RowIndex index : indexes) ++group_ends[entries[index]];
  std::exclusive_scan(group_ends.begin(), group_ends.end(), group_ends.begin(), RowIndex{0});
  std::vector<RowIndex> sorted(indexes.size());
  for (const RowIndex index : indexes) sorted[group_ends[entries[index]]++] = index;
  std::size_t begin = 0;
  for (const std::size_t end : group_ends) {
    ParseGroup(std::span(sorted).subspan(begin, end - begin), constant_fields, visit);
    begin = end;
  }
}
// NOLINTEND(misc-no-recursion)

// The digits of a number field can only be invalid as a leading zero, which its minimum would have
// too. The sample therefore has the minimum of each.
std::string_view ShapeParser::WriteSample(RowIndex index, const FieldSet& constant_fields) {
  if (sample_.size() < shape_->max_row_bytes) sample_.resize(shape_->max_row_bytes);
  sample_cells_.clear();
  reusable_fields_ = nullptr;
  std::optional<std::string_view> key;
  char* const start = sample_.data();
  char* cursor = start;
  for (FieldView& field : shape_->fields) {
    if (field.kind == FieldKind::kKeyCopy && !key) key = reader_.ReadKey(shape_->rows[index]);
    cursor = std::ranges::copy(field.prefix, cursor).out;
    const std::size_t begin = cursor - start;
    cursor = field.kind == FieldKind::kNumber
                 ? WriteNumberCell(field, field.values.min, cursor)
                 : reader_.view().WriteCell(field, index, key.value_or(""), cursor);
    if (field.kind != FieldKind::kEnd && !constant_fields[&field - shape_->fields.data()])
      sample_cells_.push_back({&field, begin, static_cast<std::size_t>(cursor - start),
                               field.kind == FieldKind::kNumber});
  }
  sample_bytes_ = cursor - start;
  reader_.AddCost(kCostPerSample + 2 * sample_bytes_);
  return {start, cursor};
}

FieldView* ShapeParser::AssignFieldsToMembers() {
  members_.clear();
  segments_.clear();
  segments_.reserve(sample_cells_.size() + sample_reader_.members().size());
  FieldView* spanning_field = nullptr;
  const auto add_spanning_field = [&spanning_field](FieldView* field) {
    if (spanning_field == nullptr || field->kind != FieldKind::kDictionary) spanning_field = field;
  };
  auto cell = sample_cells_.begin();
  for (const JsonMember& member : sample_reader_.members()) {
    const std::size_t first_segment = segments_.size();
    const std::size_t end = member.source.data() + member.source.size() - sample_.data();
    std::size_t position = end - member.source.size() + member.value_offset;
    for (; cell != sample_cells_.end() && cell->end <= end; ++cell) {
      if (cell->begin < position) {
        add_spanning_field(cell->field);
        continue;
      }
      segments_.push_back({{sample_.data() + position, cell->begin - position}, cell->field});
      position = cell->end;
    }
    segments_.push_back({{sample_.data() + position, end - position}});
    members_.push_back({member.name, member.source.substr(0, member.value_offset),
                        std::span(segments_).subspan(first_segment)});
  }
  for (; cell != sample_cells_.end(); ++cell) add_spanning_field(cell->field);
  return spanning_field;
}

// Inside a string, plain text can replace plain text. Outside, numbers are as valid as the
// sample's, and the entries of dictionaries are tried.
bool ShapeParser::ProveValidity(MemberTemplate& member, JsonType sample_type) {
  const bool has_one_field = member.segments.size() == 2;
  absl::InlinedVector<const FieldView*, 4> dictionaries;
  bool has_escapes = false;
  std::size_t quote_count = 0;
  for (const auto& [constant, field] : member.segments) {
    for (const char byte : constant) {
      quote_count += byte == '"' ? 1 : 0;
      has_escapes |= byte == '\\';
    }
    const bool is_inside_string = quote_count % 2 == 1;
    if (has_escapes || StartsInsideCharacter(constant)) return member.segments.size() == 1;
    if (field == nullptr || field->kind == FieldKind::kNumber) continue;
    const bool is_plain = HasOnlyPlainCells(*field);
    if (is_plain && is_inside_string) continue;
    reusable_fields_ = nullptr;
    if (constant.ends_with('.') && HasOnlyDigits(*field)) continue;
    // A quote in an entry would move other fields into or out of a string.
    if (field->kind != FieldKind::kDictionary || (!is_plain && !has_one_field)) return false;
    dictionaries.push_back(field);
  }
  member.is_plain_string = sample_type == JsonType::kString && dictionaries.empty();
  return dictionaries.empty() || IsEveryCombinationValid(member.segments, dictionaries);
}

bool ShapeParser::IsEveryCombinationValid(std::span<const TextSegment> segments,
                                          std::span<const FieldView* const> dictionaries) {
  std::size_t combination_count = 1;
  for (const FieldView* dictionary : dictionaries) {
    combination_count *= dictionary->lengths.count;
    if (combination_count > kMaxCombinations) return false;
  }
  for (std::size_t combination = 0; combination < combination_count; ++combination) {
    std::size_t remainder = combination;
    std::array<char, format::kMaxNumberDigits> digits;
    const auto get_cell = [&](const FieldView& field) -> std::string_view {
      if (field.kind == FieldKind::kNumber)
        return {digits.data(), WriteNumberCell(field, field.values.min, digits.data())};
      // Plain text or a fraction.
      if (std::ranges::find(dictionaries, &field) == dictionaries.end()) return "0";
      const std::size_t size = field.lengths.count;
      return field.GetString(std::exchange(remainder, remainder / size) % size);
    };
    if (!value_reader_.ReadValue(JoinSegments(segments, combination_, get_cell))) return false;
    reader_.AddCost(combination_.size());
  }
  return true;
}

bool ShapeParser::HasOnlyPlainCells(const FieldView& field) {
  if (field.kind == FieldKind::kKeyCopy) return AreKeysPlainAscii();
  return field.kind == FieldKind::kSymbols ? IsPlainAscii(field.text) : HasOnlyPlainStrings(field);
}

bool ShapeParser::AreKeysPlainAscii() {
  return std::ranges::all_of(reader_.view().keys().fields, [](const FieldView& field) {
    return IsPlainAscii(field.prefix) && IsPlainAscii(field.text);
  });
}

std::span<RowIndex> ShapeParser::RemoveInvalidRows(const MemberTemplate& member,
                                                   std::span<RowIndex> indexes) {
  reader_.PrepareText(member.segments, indexes.size());
  std::size_t valid_count = 0;
  for (const RowIndex index : indexes) {
    if (value_reader_.ReadValue(reader_.ReadText(*shape_, member.segments, index))) {
      indexes[valid_count++] = index;
    } else {
      irregular_indexes_.push_back(index);
    }
  }
  return indexes.first(valid_count);
}

}  // namespace rpstore::query
