#include "storage/memtable/write_buffer.h"

#include <algorithm>
#include <optional>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "storage/key_abbreviation.h"

namespace rpstore::storage {
namespace {

constexpr std::size_t kPrefetchDistance = 32;

// A sort key is an abbreviation whose low bits are replaced by the index of its record.
using SortKey = std::uint64_t;
constexpr SortKey kIndexMask = WriteBuffer::kCapacity - 1;
static_assert(std::has_single_bit(WriteBuffer::kCapacity));

SortKey MakeSortKey(std::uint64_t abbreviation, std::size_t index) {
  return (abbreviation & ~kIndexMask) | index;
}

// Orders `sort_keys` by the keys of their records, and then by index. Each group of equal
// abbreviations is abbreviated again, relative to one of its own keys.
void SortByKey(std::span<SortKey> sort_keys, std::span<const ArenaRecord* const> records,
               bool is_nested = false) {
  const auto get_key = [records](SortKey sort_key) {
    return records[sort_key & kIndexMask]->key();
  };
  boost::sort::pdqsort_branchless(sort_keys.begin(), sort_keys.end());
  for (auto begin = sort_keys.begin(); begin != sort_keys.end();) {
    const auto end = std::find_if(begin + 1, sort_keys.end(),
                                  [last = *begin | kIndexMask](SortKey key) { return key > last; });
    const std::span<SortKey> ties(std::exchange(begin, end), end);
    if (ties.size() == 1) continue;
    for (const SortKey tie : ties) records[tie & kIndexMask]->PrefetchKey();
    if (ties.size() == 2 || (is_nested && ties.size() == sort_keys.size())) {
      std::sort(ties.begin(), ties.end(), [&get_key](SortKey left, SortKey right) {
        return std::pair(get_key(left), left) < std::pair(get_key(right), right);
      });
      continue;
    }
    const std::string_view reference = get_key(ties[ties.size() / 2]);
    for (SortKey& tie : ties) {
      tie = MakeSortKey(AbbreviateKey(get_key(tie), reference), tie & kIndexMask);
    }
    SortByKey(ties, records, /*is_nested=*/true);
  }
}

// Tests records against a range, and reads their keys only where the abbreviations do not decide.
class AbbreviatedRange {
 public:
  AbbreviatedRange(const KeyRange& range, std::string_view reference_key)
      : range_(range),
        low_(AbbreviateKey(range.low, reference_key)),
        high_(AbbreviateKey(range.high, reference_key)) {}

  bool MayContain(std::uint64_t abbreviation) const { return abbreviation - low_ <= high_ - low_; }
  bool Contains(std::uint64_t abbreviation, const ArenaRecord* record) const {
    return MayContain(abbreviation) &&
           ((abbreviation != low_ && abbreviation != high_) || range_.Contains(record->key()));
  }

 private:
  const KeyRange& range_;
  const std::uint64_t low_;
  const std::uint64_t high_;
};

}  // namespace

void WriteBuffer::AddRecord(const ArenaRecord* record, std::uint64_t key_hash) {
  if (empty()) reference_key_ = record->key();
  AppendRow(record, AbbreviateKey(record->key(), reference_key_), key_hash);
}

WriteBuffer WriteBuffer::TakeRange(const KeyRange& range) {
  WriteBuffer taken;
  if (empty() || range.empty()) return taken;
  taken.reference_key_ = reference_key_;
  const AbbreviatedRange bounds(range, reference_key_);
  std::size_t kept_count = 0;
  for (std::size_t index = 0, count = size(); index < count; ++index) {
    const std::size_t ahead = std::min(index + kPrefetchDistance, count - 1);
    if (bounds.MayContain(abbreviations_[ahead])) records_[ahead]->PrefetchKey();
    const std::uint64_t abbreviation = abbreviations_[index];
    const ArenaRecord* const record = records_[index];
    if (bounds.Contains(abbreviation, record)) {
      taken.AppendRow(record, abbreviation, hashes_[index]);
    } else {
      abbreviations_[kept_count] = abbreviation;
      hashes_[kept_count] = hashes_[index];
      records_[kept_count++] = record;
    }
  }
  abbreviations_.resize(kept_count);
  hashes_.resize(kept_count);
  records_.resize(kept_count);
  raw_bytes_ -= taken.raw_bytes_;
  return taken;
}

const ArenaRecord* WriteBuffer::Find(std::string_view key, std::uint64_t key_hash) const {
  const auto hash = static_cast<std::uint32_t>(key_hash);
  for (auto position = hashes_.rbegin();
       (position = std::find(position, hashes_.rend(), hash)) != hashes_.rend(); ++position) {
    const ArenaRecord* const record = records_[hashes_.rend() - position - 1];
    if (record->key() == key) return record;
  }
  return nullptr;
}

std::uint64_t WriteBuffer::EstimateRawBytes(const KeyRange& range) const {
  constexpr std::size_t kSampleCount = 512;
  if (empty() || range.empty()) return 0;
  const AbbreviatedRange bounds(range, reference_key_);
  const std::size_t stride = (size() / kSampleCount) | 1;
  std::uint64_t sampled_bytes = 0;
  for (std::size_t index = stride / 2; index < size(); index += stride) {
    if (bounds.Contains(abbreviations_[index], records_[index]))
      sampled_bytes += records_[index]->raw_bytes();
  }
  return sampled_bytes * stride;
}

std::vector<const ArenaRecord*> WriteBuffer::SortRecords() const {
  std::vector<SortKey> sort_keys(size());
  for (std::size_t index = 0; index < size(); ++index) {
    sort_keys[index] = MakeSortKey(abbreviations_[index], index);
  }
  SortByKey(sort_keys, records_);
  std::vector<const ArenaRecord*> sorted;
  sorted.reserve(size());
  std::optional<std::uint32_t> previous_hash;
  for (const SortKey sort_key : sort_keys) {
    const std::size_t index = sort_key & kIndexMask;
    if (previous_hash == hashes_[index] && sorted.back()->key() == records_[index]->key()) {
      sorted.pop_back();
    }
    sorted.push_back(records_[index]);
    previous_hash = hashes_[index];
  }
  return sorted;
}

KeyRange WriteBuffer::FindBounds() const {
  std::uint64_t least = abbreviations_.front();
  std::uint64_t greatest = least;
  for (const std::uint64_t abbreviation : abbreviations_) {
    least = std::min(least, abbreviation);
    greatest = std::max(greatest, abbreviation);
  }
  std::vector<const ArenaRecord*> candidates;
  for (std::size_t index = 0; index < size(); ++index) {
    if (abbreviations_[index] != least && abbreviations_[index] != greatest) continue;
    records_[index]->PrefetchKey();
    candidates.push_back(records_[index]);
  }
  const auto [first, last] = std::minmax_element(candidates.begin(), candidates.end(), HasLowerKey);
  return {std::string((*first)->key()), KeyRange::ForKey((*last)->key()).high};
}

void WriteBuffer::AppendRow(const ArenaRecord* record, std::uint64_t abbreviation,
                            std::uint32_t hash) {
  records_.push_back(record);
  abbreviations_.push_back(abbreviation);
  hashes_.push_back(hash);
  raw_bytes_ += record->raw_bytes();
  max_commit_time_ = std::max(max_commit_time_, record->commit_time());
}

}  // namespace rpstore::storage
