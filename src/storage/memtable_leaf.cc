#include "storage/memtable_leaf.h"

#include <algorithm>
#include <utility>

#include "format/byte_coding.h"

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxSharedBytes = 0x7FFF;
constexpr std::size_t kMaxPrefetchedTies = 16;

// Returns a value that never decreases as `key` increases: 16 bits for where and in which direction
// `key` diverges from `reference`, then its six bytes from there. Unlike a plain prefix, it
// distinguishes the keys near `reference` however much they share and whatever else is in the leaf.
std::uint64_t AbbreviateKey(std::string_view key, std::string_view reference) {
  const std::size_t shared = format::GetCommonPrefixLength(key, reference);
  const std::string_view rest = key.substr(shared);
  std::uint64_t bytes = 0;
  if (rest.size() >= sizeof(bytes)) {
    bytes = format::LoadInteger<std::uint64_t>(rest.data());
  } else {
    rest.copy(reinterpret_cast<char*>(&bytes), rest.size());
  }
  const bool is_below = shared < reference.size() &&
                        (rest.empty() || std::char_traits<char>::lt(rest[0], reference[shared]));
  const std::uint64_t rank = is_below ? shared : 2 * kMaxSharedBytes + 1 - shared;
  return rank << 48 | __builtin_bswap64(bytes) >> 16;
}

// A binary search without unpredictable branches. `values` must not be empty.
std::size_t CountValuesBelow(std::span<const std::uint64_t> values, std::uint64_t bound) {
  constexpr std::size_t kValuesPerCacheLine = 8;
  for (std::size_t index = 0; index < values.size(); index += kValuesPerCacheLine) {
    __builtin_prefetch(&values[index]);
  }
  std::size_t first = 0;
  for (std::size_t count = values.size(); count > 1; count -= count / 2) {
    first += count / 2 & -static_cast<std::size_t>(values[first + count / 2 - 1] < bound);
  }
  return first + (values[first] < bound ? 1 : 0);
}

std::uint64_t SumRawBytes(MemtableLeaf::Records records) {
  std::uint64_t raw_bytes = 0;
  for (const ArenaRecord* record : records) raw_bytes += record->raw_bytes();
  return raw_bytes;
}

}  // namespace

MemtableLeaf::MemtableLeaf(Records records)
    : reference_key_(records[records.size() / 2]->key().substr(0, kMaxSharedBytes)),
      abbreviations_(records.size()),
      records_(records.begin(), records.end()) {
  for (const ArenaRecord* record : records) record->PrefetchKey();
  raw_bytes_ = SumRawBytes(records);
  std::transform(
      records.begin(), records.end(), abbreviations_.begin(),
      [this](const ArenaRecord* record) { return AbbreviateKey(record->key(), reference_key_); });
}

std::size_t MemtableLeaf::Insert(const ArenaRecord* record) {
  const Position position = Search(record->key());
  raw_bytes_ += record->raw_bytes();
  if (position.found) {
    raw_bytes_ -= std::exchange(records_[position.index], record)->raw_bytes();
  } else {
    records_.insert(records_.begin() + position.index, record);
    abbreviations_.insert(abbreviations_.begin() + position.index, position.abbreviation);
  }
  return position.index;
}

const ArenaRecord* MemtableLeaf::Find(std::string_view key) const {
  const Position position = Search(key);
  // An insertion at this index usually follows.
  __builtin_prefetch(records_.data() + position.index);
  return position.found ? records_[position.index] : nullptr;
}

void MemtableLeaf::AppendEntries(std::size_t begin, std::size_t end,
                                 std::vector<Entry>& entries) const {
  for (std::size_t index = begin; index < end; ++index) records_[index]->PrefetchKey();
  for (std::size_t index = begin; index < end; ++index) {
    entries.push_back(records_[index]->ToEntry());
  }
}

std::uint64_t MemtableLeaf::CountRawBytes(const KeyRange& range) const {
  if (range.low <= first_key() && last_key() < range.high) return raw_bytes_;
  if (range.empty()) return 0;
  return SumRawBytes(
      records().first(FindLowerBound(range.high)).subspan(FindLowerBound(range.low)));
}

MemtableLeaf::Position MemtableLeaf::Search(std::string_view key) const {
  const std::uint64_t abbreviation = AbbreviateKey(key, reference_key_);
  const std::size_t first = CountValuesBelow(abbreviations_, abbreviation);
  if (first == size() || abbreviations_[first] != abbreviation) return {first, abbreviation, false};
  const auto first_tie = abbreviations_.begin() + first;
  const Records ties = records().subspan(
      first, std::upper_bound(first_tie, abbreviations_.end(), abbreviation) - first_tie);
  // Ties are typically the keys of one route, and a new key belongs among the last of them.
  const Records last_ties = ties.last(std::min(ties.size(), kMaxPrefetchedTies));
  for (const ArenaRecord* record : last_ties) record->PrefetchKey();
  const Records searched = last_ties.front()->key() <= key ? last_ties : ties;
  const auto bound =
      std::partition_point(searched.begin(), searched.end(),
                           [key](const ArenaRecord* record) { return record->key() < key; });
  return {static_cast<std::size_t>(std::to_address(bound) - records_.data()), abbreviation,
          bound != searched.end() && (*bound)->key() == key};
}

}  // namespace rpstore::storage
