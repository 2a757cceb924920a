#include "query/block_sequence.h"

#include <algorithm>
#include <functional>

#include "base/error.h"

namespace rpstore::query {

BlockSequence::BlockSequence(std::span<const BlockRun> runs, const KeyRange& range, bool reverse)
    : runs_(runs), range_(range), reverse_(reverse) {
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].clip.Overlaps(range)) PushNextBlock(index, nullptr);
  }
}

bool BlockSequence::IsLater(const RunBlock& left, const RunBlock& right) const {
  return reverse_ ? left.header.last_key < right.header.last_key
                  : left.header.first_key > right.header.first_key;
}

void BlockSequence::PopFront() {
  std::ranges::pop_heap(heap_, std::bind_front(&BlockSequence::IsLater, this));
  const RunBlock previous = heap_.back();
  heap_.pop_back();
  PushNextBlock(previous.run_index, &previous);
}

void BlockSequence::PushNextBlock(std::size_t run_index, const RunBlock* previous) {
  const BlockRun& run = runs_[run_index];
  const std::ptrdiff_t step = reverse_ ? -1 : 1;
  std::ptrdiff_t index = reverse_ ? std::ssize(run.blocks) - 1 : 0;
  if (previous != nullptr) index = previous->bytes - run.blocks.data() + step;
  for (; index >= 0 && index < std::ssize(run.blocks) && status_.ok(); index += step) {
    const Result<BlockHeader> header = VerifyBlock(run.blocks[index].view());
    if (!header) {
      status_ = header.error();
    } else if (previous != nullptr && (reverse_ ? header->last_key >= previous->header.first_key
                                                : header->first_key <= previous->header.last_key)) {
      status_ = {StatusCode::kCorruption, "the blocks of a run are not in ascending order"};
    } else if (header->last_key >= std::max(run.clip.low, range_.low) &&
               header->first_key < std::min(run.clip.high, range_.high)) {
      heap_.push_back({run_index, &run.blocks[index], *header});
      std::ranges::push_heap(heap_, std::bind_front(&BlockSequence::IsLater, this));
      return;
    }
  }
}

std::optional<std::string> BlockSequence::FindFrontier() const {
  const BlockHeader& header = front().header;
  std::string bound =
      reverse_ ? KeyRange::ForKey(header.last_key).high : std::string(header.first_key);
  if (range_.low < bound && bound < range_.high) return bound;
  return std::nullopt;
}

}  // namespace rpstore::query
