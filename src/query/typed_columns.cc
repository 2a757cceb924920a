#include "query/typed_columns.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>

#include "base/utf8.h"
#include "query/decimal_number.h"

namespace rpstore::query {
namespace {

constexpr std::size_t kChunkRows = 2000;

constexpr CellKinds kBoolean = 1 << 0;
constexpr CellKinds kSmallInteger = 1 << 1;  // A double holds it too.
constexpr CellKinds kLargeInteger = 1 << 2;
constexpr CellKinds kFloat = 1 << 3;
constexpr CellKinds kTime = 1 << 4;
constexpr CellKinds kText = 1 << 5;
constexpr CellKinds kBinary = 1 << 6;

ColumnType ChooseType(CellKinds kinds) {
  const auto has_only = [kinds](int allowed) { return kinds != 0 && (kinds & ~allowed) == 0; };
  if (has_only(kBoolean)) return ColumnType::kBoolean;
  if (has_only(kSmallInteger | kLargeInteger)) return ColumnType::kInt64;
  if (has_only(kSmallInteger | kFloat)) return ColumnType::kFloat64;
  if (has_only(kTime)) return ColumnType::kTimestamp;
  return (kinds & kBinary) != 0 ? ColumnType::kBinary : ColumnType::kString;
}

// Both types of bytes have the same layout.
ColumnType ChooseLayout(CellKinds kinds) {
  return std::min(ChooseType(kinds), ColumnType::kString);
}

// A number that neither type gives back exactly is text.
CellKinds ClassifyNumber(std::string_view text) {
  constexpr std::size_t kMaxExactDigits = 15;
  constexpr std::int64_t kMaxExactInteger = std::int64_t{1} << 53;
  bool has_point = false;
  bool has_exponent = false;
  for (const char character : text) {
    has_point |= character == '.';
    has_exponent |= character > '9';
  }
  const bool is_integer = !has_point && !has_exponent && text != "-0";
  if (text.size() <= kMaxExactDigits && !has_exponent) return is_integer ? kSmallInteger : kFloat;
  const char* const end = text.data() + text.size();
  if (is_integer) {
    std::int64_t integer = 0;
    if (std::from_chars(text.data(), end, integer).ec != std::errc()) return kText;
    return integer >= -kMaxExactInteger && integer <= kMaxExactInteger ? kSmallInteger
                                                                       : kLargeInteger;
  }
  double number = 0;
  if (std::from_chars(text.data(), end, number).ec != std::errc()) return kText;
  std::array<char, 32> shortest{};
  const char* const shortest_end =
      std::to_chars(shortest.begin(), shortest.end(), number, std::chars_format::scientific).ptr;
  return DecimalNumber::Parse({shortest.data(), shortest_end}) == DecimalNumber::Parse(text)
             ? kFloat
             : kText;
}

struct ColumnSummary {
  CellKinds kinds = 0;  // Without kBinary, which is cheaper to find in the copied bytes.
  std::size_t null_count = 0;
  std::size_t text_bytes = 0;
  bool has_bytes = false;  // Cells that need not be UTF-8.
};

ColumnSummary SummarizeColumn(std::span<const Cell> cells) {
  const auto get_bit = [](CellType type) { return 1U << static_cast<unsigned>(type); };
  unsigned types = 0;
  std::size_t text_bytes = 0;
  for (const Cell& cell : cells) {
    types |= get_bit(cell.type());
    text_bytes += cell.text().size();
  }
  const auto has_type = [&](CellType type) { return (types & get_bit(type)) != 0; };
  ColumnSummary summary{.text_bytes = text_bytes, .has_bytes = has_type(CellType::kBytes)};
  if (has_type(CellType::kMissing) || has_type(CellType::kNull))
    summary.null_count = std::ranges::count_if(cells, [](Cell cell) { return cell.IsNull(); });
  if (has_type(CellType::kBoolean)) summary.kinds |= kBoolean;
  if (has_type(CellType::kTime)) summary.kinds |= kTime;
  if (has_type(CellType::kPlainString) || has_type(CellType::kString) ||
      has_type(CellType::kContainer) || summary.has_bytes)
    summary.kinds |= kText;
  if (!has_type(CellType::kNumber)) return summary;
  for (const Cell& cell : cells) {
    if (cell.type() == CellType::kNumber) summary.kinds |= ClassifyNumber(cell.text());
  }
  return summary;
}

// The sizes of the buffers of a column, each a multiple of the alignment that Arrow requires.
struct BufferSizes {
  BufferSizes(ColumnType layout, std::size_t row_count, std::size_t text_bytes)
      : validity(Align((row_count + 7) / 8)),
        offsets(layout == ColumnType::kString ? Align((row_count + 1) * sizeof(std::int32_t)) : 0),
        data(layout == ColumnType::kString    ? Align(text_bytes)
             : layout == ColumnType::kBoolean ? validity
                                              : row_count * sizeof(std::int64_t)) {}

  static std::size_t Align(std::size_t size_bytes) { return (size_bytes + 7) / 8 * 8; }
  std::size_t GetTotal() const { return validity + offsets + data; }

  std::size_t validity;
  std::size_t offsets;
  std::size_t data;
};

template <typename Predicate>
void WriteBitmap(std::span<const Cell> cells, char* output, Predicate is_set) {
  for (std::size_t start = 0; start < cells.size(); start += 8) {
    unsigned bits = 0;
    for (std::size_t bit = 0; bit < 8 && start + bit < cells.size(); ++bit)
      bits |= static_cast<unsigned>(is_set(cells[start + bit])) << bit;
    output[start / 8] = static_cast<char>(bits);
  }
}

// `text` is an integer that int64 holds, so the checks of std::from_chars would be redundant.
std::int64_t ParseValidInteger(std::string_view text) {
  const bool is_negative = text.front() == '-';
  std::uint64_t magnitude = 0;
  for (const char digit : text.substr(is_negative ? 1 : 0))
    magnitude = 10 * magnitude + (digit - '0');
  return static_cast<std::int64_t>(is_negative ? -magnitude : magnitude);
}

void WriteFloats(std::span<const Cell> cells, double* output) {
  for (const Cell& cell : cells) {
    double number = 0;
    const std::string_view text = cell.text();
    if (!cell.IsNull()) std::from_chars(text.data(), text.data() + text.size(), number);
    *output++ = number;
  }
}

// Returns whether each cell is UTF-8.
bool WriteTexts(std::span<const Cell> cells, bool has_bytes, std::int32_t* offsets, char* data) {
  char* cursor = data;
  *offsets = 0;
  for (const Cell cell : cells) {
    if (!cell.IsNull()) cursor = CopyText(cell.text(), cursor);
    *++offsets = static_cast<std::int32_t>(cursor - data);
  }
  return !has_bytes || IsAscii({data, cursor}) ||
         std::ranges::all_of(cells, [](const Cell& cell) { return IsValidUtf8(cell.text()); });
}

// Writes the buffers of a column to `output`. May add kBinary to `kinds`.
Column WriteColumn(const CellTable& table, std::size_t index, const ColumnSummary& summary,
                   const BufferSizes& sizes, CellKinds& kinds, char* output) {
  const std::span<const Cell> cells = table.GetColumn(index);
  auto* const offsets = reinterpret_cast<std::int32_t*>(output + sizes.validity);
  char* const data = output + sizes.validity + sizes.offsets;
  auto* const integers = reinterpret_cast<std::int64_t*>(data);
  std::memset(output, 0xff, sizes.validity);
  if (summary.null_count > 0)
    WriteBitmap(cells, output, [](const Cell& cell) { return !cell.IsNull(); });
  const ColumnType layout = ChooseLayout(kinds);
  if (layout == ColumnType::kBoolean) {
    WriteBitmap(cells, data, [](const Cell& cell) { return cell.text() == "true"; });
  } else if (layout == ColumnType::kInt64) {
    for (std::size_t row = 0; row < cells.size(); ++row)
      integers[row] = cells[row].IsNull() ? 0 : ParseValidInteger(cells[row].text());
  } else if (layout == ColumnType::kFloat64) {
    WriteFloats(cells, reinterpret_cast<double*>(data));
  } else if (layout == ColumnType::kTimestamp) {
    for (std::size_t row = 0; row < cells.size(); ++row)
      integers[row] = cells[row].IsNull() ? 0 : table.GetTime(row).time_since_epoch().count();
  } else if (!WriteTexts(cells, summary.has_bytes, offsets, data)) {
    kinds |= kBinary;
  }
  return {summary.null_count, reinterpret_cast<const std::uint8_t*>(output),
          sizes.offsets > 0 ? offsets : nullptr, data};
}

// The types allow for the cells of `table`, and for `kinds`.
TypedChunk EncodeChunk(const CellTable& table, std::vector<CellKinds> kinds) {
  ColumnBatch batch{.row_count = table.row_count()};
  std::vector<std::pair<ColumnSummary, BufferSizes>> plans;
  for (std::size_t index = 0; index < table.column_count(); ++index) {
    const ColumnSummary summary = SummarizeColumn(table.GetColumn(index));
    kinds[index] |= summary.kinds;
    plans.emplace_back(
        summary, BufferSizes(ChooseLayout(kinds[index]), table.row_count(), summary.text_bytes));
    batch.buffer_bytes += plans.back().second.GetTotal();
  }
  // A small buffer is aligned only to its elements.
  const std::shared_ptr<char[]> buffer = AllocatePooledBuffer(batch.buffer_bytes + 8);
  char* cursor = buffer.get() + (-reinterpret_cast<std::uintptr_t>(buffer.get()) & 7);
  for (std::size_t index = 0; index < table.column_count(); ++index) {
    const auto& [summary, sizes] = plans[index];
    batch.columns.push_back(WriteColumn(table, index, summary, sizes, kinds[index], cursor));
    cursor += sizes.GetTotal();
  }
  batch.buffer = buffer;
  return {std::move(batch), std::move(kinds)};
}

void AddKinds(const std::vector<CellKinds>& source, std::vector<CellKinds>& target) {
  for (std::size_t index = 0; index < source.size(); ++index) target[index] |= source[index];
}

std::vector<ColumnSchema> MakeSchema(const std::vector<std::string>& names,
                                     const std::vector<CellKinds>& kinds) {
  std::vector<ColumnSchema> schema;
  for (std::size_t index = 0; index < names.size(); ++index)
    schema.push_back({names[index], ChooseType(kinds[index])});
  return schema;
}

// A column without cells is text, unless it can only have times.
void AddDefaultKinds(const std::vector<std::string>& names, std::vector<CellKinds>& kinds) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (kinds[index] == 0 && names[index] == "time") kinds[index] = kTime;
  }
}

}  // namespace

TypedTableBuilder::TypedTableBuilder(const TableQuery& query, ParallelFor parallel_for)
    : encoder_(query, {.parallel_for = std::move(parallel_for),
                       .max_chunk_rows = kChunkRows,
                       .encode = [this](const auto& names, const CellTable& table) {
                         return EncodeChunk(table, ListKinds(names));
                       }}) {}

QueryResult TypedTableBuilder::TakeResult() {
  const std::vector<std::string>& names = encoder_.names();
  std::vector<CellKinds> kinds = ListKinds(names);
  encoder_.VisitOutputs([&](const TypedChunk& chunk) {
    AddKinds(chunk.kinds, kinds);
    return true;
  });
  AddDefaultKinds(names, kinds);
  for (std::size_t index = 0; index < names.size(); ++index)
    kinds_by_name_[names[index]] = kinds[index];
  encoder_.VisitOutputs([&](const TypedChunk& chunk) {
    return std::ranges::equal(chunk.kinds, kinds, {}, ChooseLayout, ChooseLayout);
  });
  QueryResult result{.schema = MakeSchema(names, kinds)};
  for (TypedChunk& chunk : encoder_.TakeOutputs()) result.batches.push_back(std::move(chunk.batch));
  return result;
}

std::vector<CellKinds> TypedTableBuilder::ListKinds(const std::vector<std::string>& names) const {
  std::vector<CellKinds> kinds;
  for (const std::string& name : names) {
    const auto entry = kinds_by_name_.find(name);
    kinds.push_back(entry == kinds_by_name_.end() ? 0 : entry->second);
  }
  return kinds;
}

QueryResult ConvertGroupsToTypedColumns(const std::vector<std::string>& names,
                                        std::span<const CellTable> tables) {
  std::vector<CellKinds> kinds(names.size());
  kinds.back() = kSmallInteger;
  for (const CellTable& table : tables) {
    for (std::size_t index = 0; index < names.size(); ++index)
      kinds[index] |= SummarizeColumn(table.GetColumn(index)).kinds;
  }
  AddDefaultKinds(names, kinds);
  QueryResult result;
  for (const CellTable& table : tables) {
    TypedChunk chunk = EncodeChunk(table, kinds);
    AddKinds(chunk.kinds, kinds);
    result.batches.push_back(std::move(chunk.batch));
  }
  result.schema = MakeSchema(names, kinds);
  return result;
}

}  // namespace rpstore::query
