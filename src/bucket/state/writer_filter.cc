#include "bucket/state/writer_filter.h"

#include <utility>

namespace rpstore::bucket {

WriterFilter WriterFilter::CreateEmpty() {
  WriterFilter filter;
  filter.current_.matches_all = filter.previous_.matches_all = false;
  return filter;
}

void WriterFilter::Merge(const WriterFilter& other) {
  current_.Merge(other.current_);
  previous_.Merge(other.previous_);
}

void WriterFilter::StartGeneration() {
  previous_ = std::exchange(current_, {.matches_all = false});
}

void WriterFilter::Generation::Merge(const Generation& other) {
  matches_all |= other.matches_all;
  if (other.bits.empty()) return;
  bits.resize(kBitCount);
  bits |= other.bits;
}

}  // namespace rpstore::bucket
