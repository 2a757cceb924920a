#include "query/value_counter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/error.h"
#include "query/block_reader.h"
#include "query/block_sequence.h"

namespace rpstore::query {
namespace {

using format::FieldKind;

// A tally beyond this size counts no further blocks, and leaves the limits to the scan's consumer.
constexpr std::size_t kMaxTallyBytes = std::size_t{4} << 20;
constexpr std::size_t kBytesPerText = 64;
constexpr std::uint64_t kMaxIndexedNumber = 65535;

// The values that consist of a prefix, a number with a least count of digits, and a suffix.
using NumberPattern = std::tuple<std::string, std::size_t, std::string>;

struct DividedBlocks {
  std::vector<BlockHeader> isolated;  // With columns, and with current records of the range only.
  std::vector<BlockRun> other_runs;
};

Result<DividedBlocks> DivideBlocks(const std::vector<BlockRun>& runs, const KeyRange& range) {
  DividedBlocks divided;
  for (const BlockRun& run : runs) divided.other_runs.push_back({run.clip});
  std::optional<std::string_view> last_key;  // Of all earlier blocks.
  BlockSequence blocks(runs, range, /*reverse=*/false);
  while (!blocks.empty()) {
    const auto [run_index, bytes, header] = blocks.front();
    blocks.PopFront();
    const auto is_inside = [&header = header](const KeyRange& bounds) {
      return bounds.low <= header.first_key && header.last_key < bounds.high;
    };
    if (header.codec == BlockCodec::kColumns && last_key < header.first_key &&
        (blocks.empty() || header.last_key < blocks.front().header.first_key) && is_inside(range) &&
        is_inside(runs[run_index].clip)) {
      divided.isolated.push_back(header);
    } else {
      divided.other_runs[run_index].blocks.push_back(*bytes);
    }
    last_key = std::max(last_key.value_or(""), header.last_key);
  }
  if (!blocks.status().ok()) return MakeError(blocks.status());
  return divided;
}

}  // namespace

// The counts of one thread at a time.
class ValueCounter::Tally {
 public:
  const Status& status() const { return reader_.status(); }
  bool IsFull() const { return size_bytes_ > kMaxTallyBytes; }

  // Returns the number of records that it has counted.
  std::size_t CountBlock(const BlockHeader& header, const KeyFilter& selects_key) {
    if (!reader_.Open(header, /*uses_columns=*/true)) return 0;
    std::size_t record_count = 0;
    for (FieldList& shape : reader_.view().value_shapes()) {
      const std::span<const RowIndex> indexes = SelectRows(shape, selects_key);
      if (!indexes.empty()) CountRows(shape, indexes);
      record_count += indexes.size();
    }
    return record_count;
  }

  void AddNumbers(Tally& other) {
    for (const auto& [pattern, other_counts] : std::exchange(other.number_counts_, {})) {
      std::vector<std::uint64_t>& counts = number_counts_[pattern];
      counts.resize(std::max(counts.size(), other_counts.size()));
      std::ranges::transform(other_counts, counts, counts.begin(), std::plus());
    }
  }

  void AppendTotals(Totals& totals) const {
    const auto append = [&totals](std::string value, std::uint64_t count) {
      totals.records.push_back({{}, totals.values.emplace_back(std::move(value))});
      totals.counts.push_back(count);
    };
    for (const auto& [text, count] : text_counts_) append(text, count);
    for (const auto& [pattern, counts] : number_counts_) {
      const auto& [prefix, min_digits, suffix] = pattern;
      const FieldView field{.min_bytes = min_digits};
      for (std::size_t number = 0; number < counts.size(); ++number) {
        if (counts[number] == 0) continue;
        std::string value(prefix.size() + format::kMaxNumberDigits + suffix.size(), '\0');
        char* const digits = std::ranges::copy(prefix, value.data()).out;
        value.resize(std::ranges::copy(suffix, WriteNumberCell(field, number, digits)).out -
                     value.data());
        append(std::move(value), counts[number]);
      }
    }
  }

 private:
  std::span<const RowIndex> SelectRows(const FieldList& shape, const KeyFilter& selects_key) {
    const std::span<const RowIndex> all_indexes =
        reader_.view().keys().rows.first(shape.rows.size());
    if (!selects_key) return all_indexes;
    reader_.PrepareKeys(all_indexes.size());
    indexes_.clear();
    std::ranges::copy_if(all_indexes, std::back_inserter(indexes_), [&](RowIndex index) {
      return selects_key(reader_.ReadKey(shape.rows[index]));
    });
    return indexes_;
  }

  void CountRows(FieldList& shape, std::span<const RowIndex> indexes) {
    FieldView& field = shape.fields.front();
    const bool has_one_field = shape.fields.size() == 2;
    if (field.kind == FieldKind::kEnd) return AddText(field.prefix, indexes.size());
    if (has_one_field && field.kind == FieldKind::kNumber && field.values.max <= kMaxIndexedNumber)
      return CountNumbers(shape, indexes);
    if (has_one_field && field.kind == FieldKind::kDictionary) return CountEntries(shape, indexes);
    const bool needs_keys = std::ranges::find(shape.fields, FieldKind::kKeyCopy,
                                              &FieldView::kind) != shape.fields.end();
    if (needs_keys) reader_.PrepareKeys(indexes.size());
    for (const RowIndex index : indexes)
      AddText(reader_.ReadValue(shape, index, needs_keys ? reader_.ReadKey(shape.rows[index]) : ""),
              1);
  }

  void CountNumbers(FieldList& shape, std::span<const RowIndex> indexes) {
    FieldView& field = shape.fields.front();
    const std::string_view suffix = shape.fields.back().prefix;
    std::vector<std::uint64_t>& counts =
        number_counts_[NumberPattern(field.prefix, field.min_bytes, suffix)];
    if (counts.empty()) size_bytes_ += kBytesPerText + field.prefix.size() + suffix.size();
    if (counts.size() <= field.values.max) {
      size_bytes_ += (field.values.max + 1 - counts.size()) * sizeof(std::uint64_t);
      counts.resize(field.values.max + 1);
    }
    const std::span<const std::uint64_t> numbers = reader_.view().UnpackIntegers(field.values);
    for (const RowIndex index : indexes) ++counts[numbers[index]];
  }

  void CountEntries(FieldList& shape, std::span<const RowIndex> indexes) {
    FieldView& field = shape.fields.front();
    const std::span<const std::uint64_t> entries = reader_.view().UnpackIntegers(field.values);
    entry_counts_.assign(field.lengths.count, 0);
    for (const RowIndex index : indexes) ++entry_counts_[entries[index]];
    for (std::size_t entry = 0; entry < entry_counts_.size(); ++entry) {
      if (entry_counts_[entry] == 0) continue;
      text_.assign(field.prefix).append(field.GetString(entry)).append(shape.fields.back().prefix);
      AddText(text_, entry_counts_[entry]);
    }
  }

  void AddText(std::string_view text, std::uint64_t count) {
    const auto [entry, is_new] =
        text_counts_.try_emplace(absl::string_view(text.data(), text.size()), 0);
    entry->second += count;
    if (is_new) size_bytes_ += kBytesPerText + text.size();
  }

  BlockReader reader_;
  absl::flat_hash_map<std::string, std::uint64_t> text_counts_;
  std::map<NumberPattern, std::vector<std::uint64_t>> number_counts_;  // Indexed by the number.
  std::size_t size_bytes_ = 0;
  std::vector<RowIndex> indexes_;
  std::vector<std::uint32_t> entry_counts_;
  std::string text_;
};

ValueCounter::ValueCounter() = default;

ValueCounter::~ValueCounter() = default;

std::unique_ptr<ValueCounter::Tally> ValueCounter::AcquireTally() {
  const std::lock_guard lock(mutex_);
  if (idle_tallies_.empty()) return std::make_unique<Tally>();
  std::unique_ptr<Tally> tally = std::move(idle_tallies_.back());
  idle_tallies_.pop_back();
  return tally;
}

Result<DecodedEntries> ValueCounter::CountRuns(const std::vector<BlockRun>& runs,
                                               const KeyRange& range,
                                               const KeyFilter& selects_key) {
  if (is_full_) return DecodeRuns(runs, range);
  const Result<DividedBlocks> divided = DivideBlocks(runs, range);
  if (!divided) return MakeError(divided.error());
  Result<DecodedEntries> other_records = DecodeRuns(divided->other_runs, range);
  if (!other_records) return other_records;
  std::unique_ptr<Tally> tally = AcquireTally();
  for (const BlockHeader& header : divided->isolated)
    record_count_ += tally->CountBlock(header, selects_key);
  if (tally->IsFull()) is_full_ = true;
  const std::lock_guard lock(mutex_);
  idle_tallies_.push_back(std::move(tally));
  return other_records;
}

Result<ValueCounter::Totals> ValueCounter::TakeTotals() {
  const std::lock_guard lock(mutex_);
  for (const std::unique_ptr<Tally>& tally : idle_tallies_) {
    if (!tally->status().ok())
      return MakeError(StatusCode::kUnavailable, "{}", tally->status().message());
    if (tally != idle_tallies_.front()) idle_tallies_.front()->AddNumbers(*tally);
  }
  Totals totals;
  for (const std::unique_ptr<Tally>& tally : std::exchange(idle_tallies_, {}))
    tally->AppendTotals(totals);
  return totals;
}

}  // namespace rpstore::query
