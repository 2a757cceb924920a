#include "query/group_counter.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <compare>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/units.h"
#include "format/byte_coding.h"
#include "query/decimal_number.h"
#include "query/naming.h"

namespace rpstore::query {
namespace {

constexpr std::size_t kChunkRows = 2000;
constexpr std::size_t kChunkBytes = std::size_t{256} << 10;
// More cells than this are merged as they are counted, which enforces the limits.
constexpr std::size_t kMaxStoredCells = std::size_t{4} << 20;

// An encoded cell is this header, with its size above its type, and then its text or its time.
using CellHeader = std::uint32_t;

char* EncodeCell(CellType type, std::string_view bytes, char* output) {
  const auto header = static_cast<CellHeader>(bytes.size() << 8 | static_cast<std::size_t>(type));
  std::memcpy(output, &header, sizeof(header));
  return CopyText(bytes, output + sizeof(header));
}

// Removes the first cell of `bytes`. The text of a kTime cell is its Timestamp.
Cell DecodeCell(std::string_view& bytes) {
  const auto header = format::LoadInteger<CellHeader>(bytes.data());
  const Cell cell(static_cast<CellType>(header & 0xff), bytes.substr(sizeof(header), header >> 8));
  bytes.remove_prefix(sizeof(header) + cell.text().size());
  return cell;
}

Timestamp DecodeTime(const Cell& cell) {
  return Timestamp(Timestamp::duration(format::LoadInteger<std::int64_t>(cell.text().data())));
}

struct Group {
  std::string_view encoded_cells;
  std::uint64_t count = 0;
  std::uint64_t sort_key = 0;
};

class GroupOrder {
 public:
  GroupOrder(const std::vector<Group>& groups, std::size_t column_count)
      : is_numeric_(column_count, 1) {
    for (Group group : groups) {
      for (std::uint8_t& is_numeric : is_numeric_) {
        const Cell cell = DecodeCell(group.encoded_cells);
        if (!cell.IsNull() && cell.type() != CellType::kNumber) is_numeric = 0;
      }
    }
  }

  std::weak_ordering CompareGroups(Group left, Group right) const {
    if (left.sort_key != right.sort_key) return left.sort_key <=> right.sort_key;
    for (const std::uint8_t is_numeric : is_numeric_) {
      const std::weak_ordering order = CompareCells(
          DecodeCell(left.encoded_cells), DecodeCell(right.encoded_cells), is_numeric != 0);
      if (std::is_neq(order)) return order;
    }
    return std::weak_ordering::equivalent;
  }

  // Groups with different keys are in the order of their keys, which is far cheaper to compare.
  std::uint64_t ComputeSortKey(Group group) const {
    constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
    const Cell cell = DecodeCell(group.encoded_cells);
    const std::string_view text = cell.text();
    std::uint64_t key = 0;
    if (cell.type() == CellType::kTime) {
      key = format::LoadInteger<std::uint64_t>(text.data()) ^ kSignBit;
    } else if (is_numeric_.front() == 0) {
      for (std::size_t index = 0; index < sizeof(key); ++index)
        key = key << 8 | (index < text.size() ? static_cast<std::uint8_t>(text[index]) : 0);
    } else if (double number = 0; absl::SimpleAtod({text.data(), text.size()}, &number)) {
      key = std::bit_cast<std::uint64_t>(number + 0.0);  // The sum makes a negative zero positive.
      key = (key & kSignBit) != 0 ? ~key : key | kSignBit;
    }
    return static_cast<std::uint64_t>(GetRank(cell)) << 62 | key >> 2;
  }

 private:
  static int GetRank(const Cell& cell) {
    if (cell.IsNull()) return 2;
    return cell.type() == CellType::kTime ? 0 : 1;
  }

  static std::weak_ordering CompareCells(const Cell& left, const Cell& right, bool is_numeric) {
    if (GetRank(left) != GetRank(right) || left.IsNull()) return GetRank(left) <=> GetRank(right);
    if (left.type() == CellType::kTime) return DecodeTime(left) <=> DecodeTime(right);
    if (is_numeric) return DecimalNumber::Parse(left.text()) <=> DecimalNumber::Parse(right.text());
    return left.text() <=> right.text();
  }

  std::vector<std::uint8_t> is_numeric_;
};

// Returns the cells of `left`, except that a string of `right` replaces an equal number. A column
// that was ordered as text thus keeps a string, and its readers do not take it for numbers.
std::string MergeCells(std::string_view left, std::string_view right) {
  std::string merged;
  while (!left.empty()) {
    const char* const left_start = left.data();
    const char* const right_start = right.data();
    const bool is_left_number = DecodeCell(left).type() == CellType::kNumber;
    const bool is_right_number = DecodeCell(right).type() == CellType::kNumber;
    if (is_left_number && !is_right_number) {
      merged.append(right_start, right.data());
    } else {
      merged.append(left_start, left.data());
    }
  }
  return merged;
}

// Sorts `groups`, and merges those that differ only in spelling, as 1 and 1.0 do. The merged ones
// refer to `merged_cells`.
void SortAndMergeGroups(std::vector<Group>& groups, std::size_t column_count,
                        std::deque<std::string>& merged_cells) {
  const GroupOrder order(groups, column_count);
  for (Group& group : groups) group.sort_key = order.ComputeSortKey(group);
  std::ranges::sort(groups, [&](const Group& left, const Group& right) {
    if (left.sort_key != right.sort_key) return left.sort_key < right.sort_key;
    const std::weak_ordering result = order.CompareGroups(left, right);
    return std::is_eq(result) ? left.encoded_cells < right.encoded_cells : std::is_lt(result);
  });
  std::size_t size = 0;
  for (const Group& group : groups) {
    if (size > 0 && std::is_eq(order.CompareGroups(groups[size - 1], group))) {
      Group& kept = groups[size - 1];
      kept.count += group.count;
      if (kept.encoded_cells == group.encoded_cells) continue;
      if (std::string cells = MergeCells(kept.encoded_cells, group.encoded_cells);
          cells != kept.encoded_cells) {
        kept.encoded_cells = merged_cells.emplace_back(std::move(cells));
      }
    } else {
      groups[size++] = group;
    }
  }
  groups.resize(size);
}

Status CheckLimits(std::size_t group_count, std::size_t cell_bytes) {
  if (group_count <= kMaxGroups && cell_bytes <= kMaxGroupBytes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "the result has over {} groups or {}; narrow the range, group by fewer columns "
                    "or use a longer interval",
                    kMaxGroups, FormatSize(kMaxGroupBytes));
}

// `chunk` is an element of GroupCounter::counted_chunks_.
void AppendCountedGroups(std::string_view chunk, std::size_t column_count,
                         std::vector<Group>& groups) {
  while (!chunk.empty()) {
    const auto weight = format::LoadInteger<std::uint64_t>(chunk.data());
    chunk.remove_prefix(sizeof(weight));
    const char* const start = chunk.data();
    for (std::size_t column = 0; column < column_count; ++column) DecodeCell(chunk);
    groups.push_back({{start, chunk.data()}, weight});
  }
}

CellTable MakeTable(std::span<const Group> groups, std::size_t column_count,
                    std::size_t first_row) {
  CellTable table;
  table.Reset(column_count + 1, groups.size(), first_row);
  TimeFormatter time_formatter(absl::UTCTimeZone());
  for (std::size_t row = 0; row < groups.size(); ++row) {
    std::string_view bytes = groups[row].encoded_cells;
    for (std::size_t column = 0; column < column_count; ++column) {
      Cell cell = DecodeCell(bytes);
      if (cell.type() == CellType::kTime) {
        table.SetTime(row, DecodeTime(cell));
        cell = {CellType::kTime, table.StoreText(time_formatter.FormatTime(DecodeTime(cell)))};
      }
      table.GetCell(column, row) = cell;
    }
    const fmt::format_int digits(groups[row].count);
    table.GetCell(column_count, row) = {CellType::kNumber,
                                        table.StoreText({digits.data(), digits.size()})};
  }
  return table;
}

}  // namespace

inline void GroupCounter::Counts::AddGroup(absl::string_view encoded_cells, std::uint64_t count) {
  const auto [entry, is_new] = by_encoded_cells.try_emplace(encoded_cells, 0);
  entry->second += count;
  if (is_new) cell_bytes += encoded_cells.size();
}

GroupCounter::GroupCounter(const TableQuery& query, ParallelFor parallel_for,
                           MemoryCheck check_memory)
    : splitter_(query, std::move(parallel_for), kChunkRows),
      check_memory_(std::move(check_memory)),
      names_(query.columns()) {
  if (query.interval()) {
    interval_column_ = absl::c_find(names_, "time") - names_.begin();
    for (Counts& counts : counts_) counts.intervals.emplace(*query.interval(), query.zone());
  }
  const auto is_member = [](const std::string& name) {
    return ResolveColumnName(name).kind == ColumnSource::Kind::kMember;
  };
  if (absl::c_all_of(names_, is_member)) value_counter_ = std::make_shared<ValueCounter>();
  names_.emplace_back("count");
}

inline std::size_t GroupCounter::EncodeRow(const CellTable& table, std::size_t row, Counts& counts,
                                           std::string& buffer, std::size_t offset) const {
  for (std::size_t column = 0; column < table.column_count(); ++column) {
    Cell cell = table.GetCell(column, row);
    Timestamp time = table.GetTime(row);
    if (cell.type() == CellType::kTime) {
      if (counts.intervals) time = counts.intervals->FindIntervalStart(time);
      cell = {CellType::kTime, {reinterpret_cast<const char*>(&time), sizeof(time)}};
    } else if (cell.IsNull() || column == interval_column_) {
      cell = {};
    }
    const std::size_t end = offset + sizeof(CellHeader) + cell.text().size();
    if (end > buffer.size()) buffer.resize(std::max(end, 2 * buffer.size()));
    EncodeCell(cell.type(), cell.text(), &buffer[std::exchange(offset, end)]);
  }
  return offset;
}

Status GroupCounter::SplitChunks(std::span<const RecordChunk> chunks,
                                 std::span<const std::uint64_t> weights,
                                 const RowConsumer& consume) {
  const std::size_t step = check_memory_ ? 2 : 16 * kMaxParallelWorkers;
  for (std::size_t first = 0; first < chunks.size(); first += step) {
    const auto part = chunks.subspan(first, std::min(step, chunks.size() - first));
    splitter_.SplitChunks(part, [&](std::size_t index, std::size_t worker_index,
                                    const CellTable& table) {
      Counts& counts = counts_[worker_index];
      counts.is_filled.resize(table.column_count());
      for (std::size_t column = 0; column < table.column_count(); ++column)
        counts.is_filled[column] = counts.is_filled[column] || table.HasCell(column);
      const std::size_t first_row = part[index].first_row - chunks.front().first_row;
      consume(first + index, counts, table, weights.empty() ? weights : weights.subspan(first_row));
    });
    RP_RETURN_IF_ERROR(CheckSize());
  }
  return Status::Ok();
}

Status GroupCounter::CheckSize() const {
  constexpr std::size_t kGroupOverheadBytes = 200;
  std::size_t row_count = counted_row_count_;
  std::size_t cell_bytes = 0;
  for (const Counts& counts : counts_) {
    RP_RETURN_IF_ERROR(CheckLimits(counts.by_encoded_cells.size(), counts.cell_bytes));
    row_count += counts.by_encoded_cells.size();
    cell_bytes += counts.cell_bytes;
  }
  if (!check_memory_) return Status::Ok();
  for (const std::string& chunk : counted_chunks_) cell_bytes += chunk.capacity();
  return check_memory_(cell_bytes +
                       row_count * (kGroupOverheadBytes + names_.size() * sizeof(Cell)));
}

Status GroupCounter::CountRecords(std::span<const Record> records,
                                  std::span<const std::uint64_t> weights) {
  return SplitChunks(
      splitter_.CutChunks(records), weights,
      [this](std::size_t /*chunk_index*/, Counts& counts, const CellTable& table,
             std::span<const std::uint64_t> row_weights) {
        std::string buffer;
        for (std::size_t row = 0; row < table.row_count(); ++row) {
          const std::size_t size_bytes = EncodeRow(table, row, counts, buffer, 0);
          counts.AddGroup({buffer.data(), size_bytes}, row_weights.empty() ? 1 : row_weights[row]);
        }
      });
}

Status GroupCounter::AddCountedRecords(std::span<const Record> records,
                                       std::span<const std::uint64_t> weights) {
  RP_CHECK(weights.size() == records.size());
  if (records.size() * names_.size() > kMaxStoredCells) return CountRecords(records, weights);
  const std::vector<RecordChunk> chunks = splitter_.CutChunks(records);
  const std::size_t first_chunk_index = counted_chunks_.size();
  counted_chunks_.resize(first_chunk_index + chunks.size());
  counted_row_count_ += records.size();
  return SplitChunks(chunks, weights,
                     [&](std::size_t chunk_index, Counts& counts, const CellTable& table,
                         std::span<const std::uint64_t> row_weights) {
                       std::string buffer;
                       std::size_t offset = 0;
                       for (std::size_t row = 0; row < table.row_count(); ++row) {
                         const std::uint64_t weight = row_weights[row];
                         const std::size_t end =
                             EncodeRow(table, row, counts, buffer, offset + sizeof(weight));
                         std::memcpy(&buffer[std::exchange(offset, end)], &weight, sizeof(weight));
                       }
                       buffer.resize(offset);
                       counted_chunks_[first_chunk_index + chunk_index] = std::move(buffer);
                     });
}

Result<std::vector<CellTable>> GroupCounter::Finish() {
  std::vector<Group> groups;
  if (value_counter_ != nullptr) {
    const Result<ValueCounter::Totals> totals = value_counter_->TakeTotals();
    if (!totals) return MakeError(totals.error());
    if (Status status = AddCountedRecords(totals->records, totals->counts); !status.ok())
      return MakeError(std::move(status));
    groups.reserve(totals->records.size());
  }
  Counts& total = counts_.front();
  for (Counts& counts : std::span(counts_).subspan(1)) {
    for (const auto& [cells, count] : std::exchange(counts.by_encoded_cells, {}))
      total.AddGroup(cells, count);
  }
  if (Status status = CheckLimits(total.by_encoded_cells.size(), total.cell_bytes); !status.ok())
    return MakeError(std::move(status));
  const std::size_t column_count = names_.size() - 1;
  groups.reserve(groups.capacity() + total.by_encoded_cells.size());
  for (const auto& [cells, count] : total.by_encoded_cells) groups.push_back({cells, count});
  for (const std::string& chunk : counted_chunks_) AppendCountedGroups(chunk, column_count, groups);
  SortAndMergeGroups(groups, column_count, merged_cells_);
  std::size_t cell_bytes = 0;
  for (const Group& group : groups) cell_bytes += group.encoded_cells.size();
  if (Status status = CheckLimits(groups.size(), cell_bytes); !status.ok())
    return MakeError(std::move(status));
  std::vector<CellTable> tables;
  for (std::size_t start = 0, end = 0; start < groups.size(); start = end) {
    for (std::size_t size = 0;
         end < std::min(groups.size(), start + kChunkRows) && size < kChunkBytes;)
      size += groups[end++].encoded_cells.size();
    tables.push_back(MakeTable(std::span(groups).subspan(start, end - start), column_count, start));
  }
  return tables;
}

std::vector<std::string> GroupCounter::ListAbsentColumns() const {
  std::vector<std::string> absent_names;
  const auto has_counted = [](const Counts& counts) { return !counts.is_filled.empty(); };
  if (absl::c_none_of(counts_, has_counted)) return absent_names;
  for (std::size_t column = 0; column + 1 < names_.size(); ++column) {
    const auto has_cell = [&](const Counts& counts) {
      return has_counted(counts) && counts.is_filled[column];
    };
    if (absl::c_none_of(counts_, has_cell)) absent_names.push_back(names_[column]);
  }
  return absent_names;
}

}  // namespace rpstore::query
