#include "storage/block_fetch.h"

#include <iterator>

#include "base/error.h"
#include "format/block_builder.h"

namespace rpstore::storage {
namespace {

// Encoding this much occupies the event loop for about 0.3 ms.
constexpr std::uint64_t kMaxInlineEncodeBytes = std::uint64_t{384} << 10;

}  // namespace

BlockFetch::BlockFetch(std::span<const ReadSource> sources, const KeyRange& range) {
  for (const ReadSource& source : sources) {
    Part part{.contents = source.contents, .run = {.clip = source.clip.Intersect(range)}};
    part.interval = source.contents->FindOverlappingBlocks(part.run.clip);
    for (std::size_t index = part.interval.begin; index < part.interval.end; ++index) {
      const BlockInfo block = source.contents->GetBlock(index);
      const bool inner = block.IsInside(part.run.clip);
      raw_bytes_ += block.raw_bytes;
      if (inner) inner_raw_bytes_ += block.raw_bytes;
      if (!source.contents->has_leaves()) continue;
      part.run.blocks.push_back(inner ? source.contents->leaves()[index]->encoded : Slice());
      if (part.run.blocks.back().empty()) unencoded_bytes_ += block.raw_bytes;
    }
    if (!part.interval.empty()) parts_.push_back(std::move(part));
  }
}

Status BlockFetch::Fetch(IoMode mode) {
  if (mode == IoMode::kCachedOnly && unencoded_bytes_ > kMaxInlineEncodeBytes) {
    return {StatusCode::kUnavailable, "not encoded"};
  }
  for (Part& part : parts_) {
    if (part.contents->has_leaves()) {
      EncodeLeaves(part);
    } else if (part.run.blocks.empty()) {
      auto blocks = part.contents->ReadBlocks(part.interval, mode);
      if (!blocks) return blocks.error();
      part.run.blocks = std::move(*blocks);
    }
  }
  return {};
}

void BlockFetch::EncodeLeaves(Part& part) const {
  std::vector<Entry> entries;
  for (std::size_t index = part.interval.begin; index < part.interval.end; ++index) {
    Slice& block = part.run.blocks[index - part.interval.begin];
    if (!block.empty()) continue;
    const MemtableLeaf& leaf = *part.contents->leaves()[index];
    entries.clear();
    leaf.AppendEntries(leaf.FindLowerBound(part.run.clip.low),
                       leaf.FindLowerBound(part.run.clip.high), entries);
    if (entries.empty()) continue;
    // Part of a leaf is used only once, which does not repay compression.
    block = EncodeBlock(entries, entries.size() == leaf.size() ? leaf_codec_ : BlockCodec::kNone);
  }
}

std::vector<BlockRun> BlockFetch::TakeRuns() {
  std::vector<BlockRun> runs;
  bool previous_is_extensible = false;
  for (Part& part : parts_) {
    const TableContents& contents = *part.contents;
    BlockRun& run = part.run;
    if (contents.has_leaves()) {
      for (std::size_t index = part.interval.begin; index < part.interval.end; ++index) {
        Slice& encoded = contents.leaves()[index]->encoded;
        if (leaf_codec_ == kStoredCodec && encoded.empty() &&
            contents.GetBlock(index).IsInside(run.clip)) {
          encoded = run.blocks[index - part.interval.begin];
        }
      }
      std::erase_if(run.blocks, [](const Slice& block) { return block.empty(); });
      if (run.blocks.empty()) continue;
    }
    // Consecutive parts form one run unless a clip bound between them hides entries.
    const bool joins_previous = previous_is_extensible && runs.back().clip.high <= run.clip.low &&
                                run.clip.low <= contents.GetBlock(part.interval.begin).first_key;
    previous_is_extensible = contents.GetBlock(part.interval.end - 1).last_key < run.clip.high;
    if (joins_previous) {
      runs.back().clip.high = std::move(run.clip.high);
      std::move(run.blocks.begin(), run.blocks.end(), std::back_inserter(runs.back().blocks));
    } else {
      runs.push_back(std::move(run));
    }
  }
  return runs;
}

}  // namespace rpstore::storage
