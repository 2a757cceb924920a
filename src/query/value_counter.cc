#include "query/value_counter.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <tuple>

#include "base/error.h"
#include "query/block_reader.h"
#include "query/block_sequence.h"
#include "query/cell_table.h"

namespace rpstore::query {
namespace {

using format::FieldKind;

constexpr std::size_t kMaxTallyBytes = std::size_t{4} << 20;
constexpr std::size_t kBytesPerText = 64;
constexpr std::uint64_t kMaxIndexedNumber = 65535;

// The values that consist of a prefix, a number with a least count of digits, and a suffix.
using NumberPattern = std::tuple<std::string, std::size_t, std::string>;

// The verified blocks of a run that overlap a range.
struct VerifiedRun {
  KeyRange clip;  // Within the range.
  std::vector<BlockHeader> blocks;
  std::vector<DecodedEntries> keys;  // For each block. Empty until an older block overlaps it.
};

Result<std::vector<VerifiedRun>> VerifyRuns(const std::vector<BlockRun>& runs,
                                            const KeyRange& range) {
  std::vector<VerifiedRun> verified;
  verified.reserve(runs.size());
  for (const BlockRun& run : runs) {
    verified.push_back({run.clip.Intersect(range)});
    verified.back().blocks.reserve(run.blocks.size());
    verified.back().keys.reserve(run.blocks.size());
  }
  BlockSequence blocks(runs, range, /*reverse=*/false);
  for (; !blocks.empty(); blocks.PopFront()) {
    verified[blocks.front().run_index].blocks.push_back(blocks.front().header);
    verified[blocks.front().run_index].keys.emplace_back();
  }
  if (!blocks.status().ok()) return MakeError(blocks.status());
  return verified;
}

// Appends the keys of `run` that lie between the first and the last key of `block`.
Status ListKeysWithin(const BlockHeader& block, VerifiedRun& run,
                      std::vector<std::string_view>& keys) {
  for (auto other =
           std::ranges::lower_bound(run.blocks, block.first_key, {}, &BlockHeader::last_key);
       other != run.blocks.end() && other->first_key <= block.last_key; ++other) {
    DecodedEntries& decoded = run.keys[other - run.blocks.begin()];
    if (decoded.entries.empty()) {
      const auto result = DecodeVerifiedBlock(*other, {.skips_values = true}, decoded);
      if (!result) return result.error();
    }
    const std::span<const Entry> entries = ClipEntries(decoded.entries, run.clip);
    for (const Entry& entry : entries.subspan(CountEntriesBelow(entries, block.first_key))) {
      if (entry.key > block.last_key) break;
      keys.push_back(entry.key);
    }
  }
  return Status::Ok();
}

}  // namespace

// The counts of one thread at a time.
class ValueCounter::Tally {
 public:
  const Status& status() const { return status_; }
  bool IsFull() const { return size_bytes_ > kMaxTallyBytes; }

  // Returns the number of records that it has counted.
  std::size_t CountRuns(std::span<VerifiedRun> runs, const KeyFilter& selects_key) {
    std::size_t record_count = 0;
    for (std::size_t index = 0; index < runs.size(); ++index) {
      for (const BlockHeader& block : runs[index].blocks) {
        newer_keys_.clear();
        for (VerifiedRun& newer_run : runs.first(index)) {
          if (status_.ok()) status_ = ListKeysWithin(block, newer_run, newer_keys_);
        }
        if (reader_.Open(block, /*uses_columns=*/true)) {
          ExcludeRows(runs[index].clip, selects_key);
          record_count += CountBlock();
        }
        if (status_.ok()) status_ = reader_.status();
      }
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
    const auto append = [&totals](std::string_view value, std::uint64_t count) {
      totals.records.push_back({{}, value});
      totals.counts.push_back(count);
    };
    for (const auto& [text, count] : text_counts_) append(totals.values.emplace_back(text), count);
    for (const auto& [pattern, counts] : number_counts_) {
      const auto& [prefix, min_digits, suffix] = pattern;
      const FieldView field{.min_bytes = min_digits};
      const std::size_t value_count = counts.size() - std::ranges::count(counts, 0);
      const std::size_t max_value_bytes = prefix.size() + format::kMaxNumberDigits + suffix.size();
      char* cursor = totals.values.emplace_back(value_count * max_value_bytes, '\0').data();
      for (std::size_t number = 0; number < counts.size(); ++number) {
        if (counts[number] == 0) continue;
        char* const start = cursor;
        cursor = CopyText(suffix, WriteNumberCell(field, number, CopyText(prefix, start)));
        append({start, cursor}, counts[number]);
      }
    }
  }

 private:
  // Returns the number of keys of the block that are below `key`.
  std::size_t CountKeysBelow(std::string_view key) {
    std::size_t begin = 0;
    for (std::size_t end = reader_.header().entry_count; begin < end;) {
      const std::size_t middle = (begin + end) / 2;
      reader_.ReadKey(middle) < key ? begin = middle + 1 : end = middle;
    }
    return begin;
  }

  // Sets `is_excluded_` and `has_excluded_rows_` for the rows of the block.
  void ExcludeRows(const KeyRange& clip, const KeyFilter& selects_key) {
    const BlockHeader& block = reader_.header();
    const std::size_t row_count = block.entry_count;
    reader_.PrepareKeys(selects_key ? row_count : newer_keys_.size() * std::bit_width(row_count));
    const std::size_t begin = clip.low <= block.first_key ? 0 : CountKeysBelow(clip.low);
    const std::size_t end = block.last_key < clip.high ? row_count : CountKeysBelow(clip.high);
    is_excluded_.assign(row_count, 1);
    std::fill_n(is_excluded_.data() + begin, std::max(begin, end) - begin, 0);
    for (const std::string_view key : newer_keys_) {
      const std::size_t row = CountKeysBelow(key);
      if (row < row_count && reader_.ReadKey(row) == key) is_excluded_[row] = 1;
    }
    for (std::size_t row = begin; selects_key && row < end; ++row) {
      if (!selects_key(reader_.ReadKey(row))) is_excluded_[row] = 1;
    }
    has_excluded_rows_ = std::memchr(is_excluded_.data(), 1, row_count) != nullptr;
  }

  std::size_t CountBlock() {
    std::size_t record_count = 0;
    if (!reader_.has_columns()) {
      for (std::size_t row = 0; row < is_excluded_.size(); ++row) {
        if (is_excluded_[row] != 0 || reader_.entries()[row].tombstone) continue;
        AddText(reader_.entries()[row].value, 1);
        ++record_count;
      }
      return record_count;
    }
    for (FieldList& shape : reader_.view().value_shapes()) {
      const std::span<const RowIndex> indexes = ListIncludedIndexes(shape);
      if (!indexes.empty()) CountRows(shape, indexes);
      record_count += indexes.size();
    }
    return record_count;
  }

  std::span<const RowIndex> ListIncludedIndexes(const FieldList& shape) {
    if (!has_excluded_rows_) return reader_.view().keys().rows.first(shape.rows.size());
    indexes_.resize(std::max(indexes_.size(), shape.rows.size()));
    std::size_t count = 0;
    for (std::size_t index = 0; index < shape.rows.size(); ++index) {
      indexes_[count] = index;
      count += 1 - is_excluded_[shape.rows[index]];
    }
    return std::span(indexes_).first(count);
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
    pattern_ = std::tie(field.prefix, field.min_bytes, suffix);
    std::vector<std::uint64_t>& counts = number_counts_[pattern_];
    if (counts.empty()) size_bytes_ += kBytesPerText + field.prefix.size() + suffix.size();
    if (counts.size() <= field.values.max) {
      // AppendTotals spells out each value.
      size_bytes_ += (field.values.max + 1 - counts.size()) *
                     std::max(sizeof(std::uint64_t), (field.prefix.size() + suffix.size()) / 4);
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

  Status status_;
  BlockReader reader_;
  std::vector<std::string_view> newer_keys_;
  std::vector<std::uint8_t> is_excluded_;
  bool has_excluded_rows_ = false;
  absl::flat_hash_map<std::string, std::uint64_t> text_counts_;
  std::map<NumberPattern, std::vector<std::uint64_t>> number_counts_;  // Indexed by the number.
  NumberPattern pattern_;  // Reused, so that a lookup allocates nothing.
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

Status ValueCounter::CountRuns(const std::vector<BlockRun>& runs, const KeyRange& range,
                               const KeyFilter& selects_key) {
  Result<std::vector<VerifiedRun>> verified = VerifyRuns(runs, range);
  if (!verified) return verified.error();
  std::unique_ptr<Tally> tally = AcquireTally();
  record_count_ += tally->CountRuns(*verified, selects_key);
  if (tally->IsFull()) is_full_ = true;
  const std::lock_guard lock(mutex_);
  idle_tallies_.push_back(std::move(tally));
  return Status::Ok();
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
