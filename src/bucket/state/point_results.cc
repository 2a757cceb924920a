#include "bucket/state/point_results.h"

#include <algorithm>

namespace rpstore::bucket {
namespace {

constexpr std::uint64_t kPageBits = 64;

std::uint64_t GetBit(std::uint64_t sequence) { return std::uint64_t{1} << sequence % kPageBits; }

// Returns the bits of the page `index` whose sequence numbers are below `sequence`.
std::uint64_t GetBitsBelow(std::uint64_t index, std::uint64_t sequence) {
  if (index == sequence / kPageBits) return GetBit(sequence) - 1;
  return index < sequence / kPageBits ? ~std::uint64_t{0} : 0;
}

std::uint64_t GetBitsInside(std::uint64_t index, std::uint64_t begin, std::uint64_t end) {
  return GetBitsBelow(index, end) & ~GetBitsBelow(index, begin);
}

}  // namespace

std::optional<StatusCode> PointResults::FindResult(std::uint64_t sequence) const {
  const auto page = std::ranges::lower_bound(pages_, sequence / kPageBits, {}, &Page::index);
  if (page == pages_.end() || page->index != sequence / kPageBits ||
      (page->executed_bits & GetBit(sequence)) == 0) {
    return std::nullopt;
  }
  return (page->conflict_bits & GetBit(sequence)) == 0 ? StatusCode::kOk
                                                       : StatusCode::kAlreadyExists;
}

void PointResults::AddResult(std::uint64_t sequence, StatusCode code) {
  AddPage({sequence / kPageBits, GetBit(sequence), code == StatusCode::kOk ? 0 : GetBit(sequence)});
}

bool PointResults::HasResults(std::uint64_t begin, std::uint64_t end) const {
  auto page = std::ranges::lower_bound(pages_, begin / kPageBits, {}, &Page::index);
  for (; page != pages_.end() && page->index <= end / kPageBits; ++page) {
    if ((page->executed_bits & GetBitsInside(page->index, begin, end)) != 0) return true;
  }
  return false;
}

void PointResults::AddResults(std::uint64_t begin, std::uint64_t end) {
  for (std::uint64_t index = begin / kPageBits; index <= end / kPageBits; ++index) {
    AddPage({index, GetBitsInside(index, begin, end)});
  }
}

void PointResults::AddPage(const Page& added) {
  if (added.executed_bits == 0) return;
  auto page = std::ranges::lower_bound(pages_, added.index, {}, &Page::index);
  if (page == pages_.end() || page->index != added.index) page = pages_.insert(page, {added.index});
  page->executed_bits |= added.executed_bits;
  page->conflict_bits |= added.conflict_bits & added.executed_bits;
}

void PointResults::RemoveResults(std::uint64_t begin, std::uint64_t end) {
  const auto first = std::ranges::lower_bound(pages_, begin / kPageBits, {}, &Page::index);
  auto last = first;
  for (; last != pages_.end() && last->index <= end / kPageBits; ++last) {
    last->executed_bits &= ~GetBitsInside(last->index, begin, end);
    last->conflict_bits &= last->executed_bits;
  }
  const auto is_empty = [](const Page& page) { return page.executed_bits == 0; };
  pages_.erase(std::remove_if(first, last, is_empty), last);
}

}  // namespace rpstore::bucket
