#include "query/member_filter.h"

#include <algorithm>
#include <charconv>

namespace rpstore::query {
namespace {

using format::FieldKind;

constexpr std::uint64_t kCostPerPackedCell = 2;
constexpr std::uint64_t kCostPerComparison = 40;

// Has no branch that depends on the result of `is_match`.
template <typename IsMatch>
std::span<RowIndex> KeepMatches(std::span<RowIndex> indexes, IsMatch is_match) {
  std::size_t count = 0;
  for (const RowIndex index : indexes) {
    indexes[count] = index;
    count += is_match(index) ? 1 : 0;
  }
  return indexes.first(count);
}

// Keeps the rows whose `get_code(index)` is, or with `is_negated` is not, in the sorted `codes`.
template <typename GetCode>
std::span<RowIndex> KeepListedCodes(std::span<RowIndex> indexes,
                                    std::span<const std::uint64_t> codes, bool is_negated,
                                    GetCode get_code) {
  if (codes.empty()) return is_negated ? indexes : indexes.first(0);
  if (codes.size() == 1) {
    return KeepMatches(indexes, [&, code = codes.front()](RowIndex index) {
      return (get_code(index) == code) != is_negated;
    });
  }
  return KeepMatches(indexes, [&](RowIndex index) {
    const std::uint64_t code = get_code(index);
    const std::uint64_t* position = codes.data();
    for (std::size_t size = codes.size(); size > 1; size -= size / 2)
      position += position[size / 2] <= code ? size / 2 : 0;
    return (*position == code) != is_negated;
  });
}

// Returns whether `predicate` compares the only field of `member` as an integer.
bool ComparesInteger(const Predicate& predicate, const MemberTemplate& member) {
  const std::span<const TextSegment> segments = member.segments;
  if (segments.size() != 2 || segments[0].field->kind != FieldKind::kNumber ||
      segments[0].constant != segments[1].constant) {
    return false;
  }
  return segments[0].constant.empty() ||
         (segments[0].constant == "\"" && predicate.IsNumericOrdering());
}

std::span<RowIndex> FilterIntegers(const Predicate& predicate,
                                   std::span<const std::uint64_t> values,
                                   std::span<RowIndex> indexes) {
  if (predicate.comparison() <= Comparison::kNotEqual) {
    return KeepListedCodes(indexes, predicate.integers(),
                           predicate.comparison() == Comparison::kNotEqual,
                           [values](RowIndex index) { return values[index]; });
  }
  return KeepMatches(indexes, [values, range = predicate.integer_range()](RowIndex index) {
    return values[index] - range.begin < range.end - range.begin;
  });
}

// Returns the first `count` symbols of `text` as the field would pack them.
std::optional<std::uint64_t> PackSymbols(const FieldView& field, std::string_view text,
                                         std::size_t count) {
  if (text.size() < count) return std::nullopt;
  std::uint64_t packed = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t code = field.text.find(text[index]);
    if (code == std::string_view::npos) return std::nullopt;
    packed |= code << (index * GetSymbolBits(field));
  }
  return packed;
}

std::optional<std::uint64_t> ParseLeadingNumber(std::string_view text) {
  std::uint64_t number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc())
    return std::nullopt;
  return number;
}

}  // namespace

std::span<RowIndex> MemberFilter::FilterRows(const Predicate& predicate, const FieldList& shape,
                                             const MemberTemplate& member,
                                             std::span<RowIndex> indexes) {
  const auto& [constant, field] = member.segments.front();
  if (field == nullptr) return MatchesText(predicate, constant) ? indexes : indexes.first(0);
  reader_.AddCost(indexes.size() * kCostPerPackedCell);
  if (ComparesInteger(predicate, member))
    return FilterIntegers(predicate, reader_.view().UnpackIntegers(field->values), indexes);
  if (member.segments.size() == 2 && field->kind == FieldKind::kDictionary &&
      field->lengths.count < indexes.size()) {
    return FilterByDictionary(predicate, member, indexes);
  }
  if (member.is_plain_string && predicate.comparison() == Comparison::kEqual &&
      predicate.texts().size() < indexes.size()) {
    indexes = FilterByFirstField(predicate, member, indexes);
  }
  reader_.PrepareText(member.segments, indexes.size());
  return KeepMatches(indexes, [&](RowIndex index) {
    return MatchesText(predicate, reader_.ReadText(shape, member.segments, index));
  });
}

bool MemberFilter::MatchesText(const Predicate& predicate, std::string_view json) {
  reader_.AddCost(kCostPerComparison);
  const std::optional<JsonValue> cell = json_reader_.ReadValue(json);
  return cell && predicate.MatchesCell(*cell);
}

std::span<RowIndex> MemberFilter::FilterByDictionary(const Predicate& predicate,
                                                     const MemberTemplate& member,
                                                     std::span<RowIndex> indexes) {
  FieldView& field = *member.segments.front().field;
  is_entry_matching_.resize(field.lengths.count);
  for (std::size_t entry = 0; entry < is_entry_matching_.size(); ++entry) {
    const auto get_cell = [entry](const FieldView& dictionary) {
      return dictionary.GetString(entry);
    };
    is_entry_matching_[entry] =
        MatchesText(predicate, JoinSegments(member.segments, text_, get_cell)) ? 1 : 0;
  }
  if (std::ranges::count(is_entry_matching_, 1) == 0) return indexes.first(0);
  return KeepMatches(indexes, [entries = reader_.view().UnpackIntegers(field.values),
                               is_matching = is_entry_matching_.data()](RowIndex index) {
    return is_matching[entries[index]] != 0;
  });
}

std::span<RowIndex> MemberFilter::FilterByFirstField(const Predicate& predicate,
                                                     const MemberTemplate& member,
                                                     std::span<RowIndex> indexes) {
  FieldView& field = *member.segments.front().field;
  const bool has_symbols = field.kind == FieldKind::kSymbols;
  const bool has_fixed_width = field.min_bytes == field.max_bytes;
  // Digits of a varying count are known to end only at the closing quote.
  if (!has_symbols && (field.kind != FieldKind::kNumber ||
                       !(has_fixed_width || member.segments[1].constant == "\""))) {
    return indexes;
  }
  const std::string_view prefix = member.segments.front().constant.substr(1);
  const std::size_t symbol_count = std::min<std::size_t>(field.max_bytes, format::kPackedBatchSize);
  codes_.clear();
  for (const std::string_view text : predicate.texts()) {
    if (!text.starts_with(prefix)) continue;
    const std::string_view cell = text.substr(prefix.size(), field.max_bytes);
    const auto code =
        has_symbols ? PackSymbols(field, cell, symbol_count) : ParseLeadingNumber(cell);
    if (code) codes_.push_back(*code);
  }
  reader_.AddCost(predicate.texts().size() * kCostPerComparison);
  std::ranges::sort(codes_);
  if (!has_symbols) {
    const std::span<const std::uint64_t> values = reader_.view().UnpackIntegers(field.values);
    // Most blocks lack a rare constant, which is faster to find out than which rows have it.
    if (codes_.size() == 1 &&
        std::find(values.begin(), values.end(), codes_.front()) == values.end())
      return indexes.first(0);
    return KeepListedCodes(indexes, codes_, /*is_negated=*/false,
                           [values](RowIndex index) { return values[index]; });
  }
  const std::size_t cell_bits = field.max_bytes * GetSymbolBits(field);
  const std::uint64_t mask = (std::uint64_t{1} << (symbol_count * GetSymbolBits(field))) - 1;
  return KeepListedCodes(indexes, codes_, /*is_negated=*/false,
                         [packed = field.packed_symbols, cell_bits, mask](RowIndex index) {
                           return format::LoadBits(packed, index * cell_bits) & mask;
                         });
}

}  // namespace rpstore::query
