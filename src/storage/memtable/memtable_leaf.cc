#include "storage/memtable/memtable_leaf.h"

#include <algorithm>
#include <utility>

#include <absl/container/fixed_array.h>

#include "format/block_builder.h"
#include "storage/key_abbreviation.h"

namespace rpstore::storage {
namespace {

std::uint64_t SumRawBytes(MemtableLeaf::Records records) {
  std::uint64_t raw_bytes = 0;
  for (const ArenaRecord* record : records) raw_bytes += record->raw_bytes();
  return raw_bytes;
}

}  // namespace

MemtableLeaf::MemtableLeaf(Records records) {
  for (const ArenaRecord* record : records) record->PrefetchKey();
  // A leaf splits at about twice its initial size.
  records_.reserve(records.size() * 9 / 4);
  abbreviations_.reserve(records_.capacity());
  records_.assign(records.begin(), records.end());
  reference_key_ = records[records.size() / 2]->key();
  for (const ArenaRecord* record : records) {
    raw_bytes_ += record->raw_bytes();
    max_commit_time_ = std::max(max_commit_time_, record->commit_time());
    abbreviations_.push_back(AbbreviateKey(record->key(), reference_key_));
  }
}

void MemtableLeaf::InsertSorted(Records records) {
  struct Insertion {
    const ArenaRecord* record;
    std::uint64_t abbreviation;
    std::size_t index;
  };
  // The first pass starts the cache misses that the second one would wait for.
  absl::FixedArray<Insertion, 64> insertions(records.size());
  VisitRecords(records, [this, next = insertions.begin()](const ArenaRecord* record) mutable {
    const std::uint64_t abbreviation = AbbreviateKey(record->key(), reference_key_);
    const std::size_t end = CountValuesUpTo(abbreviations_, abbreviation);
    if (end > 0 && abbreviations_[end - 1] == abbreviation) records_[end - 1]->PrefetchKey();
    *next++ = {record, abbreviation, end};
  });
  std::size_t count = 0;
  for (Insertion insertion : insertions) {
    const Position position =
        ResolveTies(insertion.record->key(), insertion.abbreviation, insertion.index);
    raw_bytes_ += insertion.record->raw_bytes();
    max_commit_time_ = std::max(max_commit_time_, insertion.record->commit_time());
    if (position.found) {
      raw_bytes_ -= std::exchange(records_[position.index], insertion.record)->raw_bytes();
    } else {
      insertion.index = position.index;
      insertions[count++] = insertion;
    }
  }
  std::size_t end = size();
  records_.resize(end + count);
  abbreviations_.resize(end + count);
  for (; count > 0; --count) {
    const Insertion& insertion = insertions[count - 1];
    const auto insert_value = [&](auto* values, auto value) {
      *(std::copy_backward(values + insertion.index, values + end, values + end + count) - 1) =
          value;
    };
    insert_value(records_.data(), insertion.record);
    insert_value(abbreviations_.data(), insertion.abbreviation);
    end = insertion.index;
  }
  if (!encoding.block.empty()) AddNewerRecords(records);
}

void MemtableLeaf::AddNewerRecords(Records records) const {
  encoding.newer_records = MergeRecords(records, encoding.newer_records);
  if (encoding.newer_records.size() > size() / 2) encoding = {};
}

void MemtableLeaf::Encode() const {
  std::vector<Entry> entries;
  AppendEntries(0, size(), entries);
  encoding = {EncodeBlock(entries, kStoredCodec)};
}

void MemtableLeaf::Prefetch() const {
  constexpr std::size_t kValuesPerCacheLine = 8;
  __builtin_prefetch(reference_key_.data());
  __builtin_prefetch(reference_key_.data() + reference_key_.size());
  for (std::size_t index = 0; index < size(); index += kValuesPerCacheLine) {
    __builtin_prefetch(&abbreviations_[index]);
    __builtin_prefetch(&records_[index]);
  }
  // Without an effect, the compiler may remove calls to this function.
  asm volatile("");
}

const ArenaRecord* MemtableLeaf::Find(std::string_view key) const {
  const Position position = Search(key);
  return position.found ? records_[position.index] : nullptr;
}

void MemtableLeaf::AppendEntries(std::size_t begin, std::size_t end,
                                 std::vector<Entry>& entries) const {
  AppendRecordEntries(records().subspan(begin, end - begin), entries);
}

std::uint64_t MemtableLeaf::CountRawBytes(const KeyRange& range) const {
  if (range.low <= first_key() && last_key() < range.high) return raw_bytes_;
  if (range.empty()) return 0;
  return SumRawBytes(
      records().first(FindLowerBound(range.high)).subspan(FindLowerBound(range.low)));
}

MemtableLeaf::Position MemtableLeaf::Search(std::string_view key) const {
  const std::uint64_t abbreviation = AbbreviateKey(key, reference_key_);
  return ResolveTies(key, abbreviation, CountValuesUpTo(abbreviations_, abbreviation));
}

// Ties are typically the keys of one route, and a new key belongs among the last of them. So the
// search moves backwards in growing steps before it bisects.
MemtableLeaf::Position MemtableLeaf::ResolveTies(std::string_view key, std::uint64_t abbreviation,
                                                 std::size_t end) const {
  for (std::size_t begin = 0, step = 1; begin < end; step *= 2) {
    const std::size_t index = end - std::min(step, (end - begin + 1) / 2);
    const int order =
        abbreviations_[index] == abbreviation ? records_[index]->key().compare(key) : -1;
    if (order == 0) return {index, true};
    if (order < 0) {
      begin = index + 1;
    } else {
      end = index;
    }
  }
  return {end, false};
}

}  // namespace rpstore::storage
