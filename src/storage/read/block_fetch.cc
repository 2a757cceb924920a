#include "storage/read/block_fetch.h"

#include <iterator>

#include "base/error.h"
#include "format/block_builder.h"
#include "format/commit_time_column.h"

namespace rpstore::storage {
namespace {

// Encoding this much occupies the event loop for about 0.3 ms.
constexpr std::uint64_t kMaxInlineEncodeBytes = std::uint64_t{384} << 10;
constexpr std::uint64_t kMaxUsualBlockBytes = std::uint64_t{96} << 10;

}  // namespace

BlockFetch::BlockFetch(std::span<const ReadSource> sources, const KeyRange& range,
                       bool includes_commit_times)
    : includes_commit_times_(includes_commit_times) {
  for (const ReadSource& source : sources) {
    Part part{.contents = source.contents,
              .filter = source.filter,
              .run = {.clip = source.clip.Intersect(range)}};
    part.interval = source.contents->FindOverlappingBlocks(part.run.clip);
    for (std::size_t index = part.interval.begin; index < part.interval.end; ++index) {
      const BlockInfo block = source.contents->GetBlock(index);
      raw_bytes_ += block.raw_bytes;
      if (block.raw_bytes > kMaxUsualBlockBytes) large_block_bytes_ += block.raw_bytes;
      if (block.IsInside(part.run.clip)) inner_raw_bytes_ += block.raw_bytes;
      if (source.contents->has_leaves()) AddLeaf(*source.contents->leaves()[index], part);
    }
    if (!part.interval.empty()) parts_.push_back(std::move(part));
  }
}

// A leaf is encoded again once the scans have spent as much on its newer records as that costs.
void BlockFetch::AddLeaf(const MemtableLeaf& leaf, Part& part) {
  LeafEncoding& encoding = leaf.encoding;
  const auto& newer_records = encoding.newer_records;
  if (includes_commit_times_ && !newer_records.empty()) {
    // The leaf no longer has the records that the newer ones replaced in its block.
    part.run.blocks.emplace_back();
    unencoded_bytes_ += leaf.raw_bytes();
    return;
  }
  encoding.resent_count += newer_records.size();
  if (encoding.resent_count > leaf.size()) encoding = {};
  part.run.blocks.push_back(encoding.block);
  part.newer_records.insert(part.newer_records.end(), newer_records.begin(), newer_records.end());
  unencoded_bytes_ += encoding.block.empty()
                          ? leaf.raw_bytes()
                          : leaf.raw_bytes() * newer_records.size() / leaf.size();
}

Status BlockFetch::Fetch(IoMode mode) {
  if (mode == IoMode::kCachedOnly && unencoded_bytes_ > kMaxInlineEncodeBytes) {
    return {StatusCode::kUnavailable, "not encoded"};
  }
  for (const Part& part : parts_) {
    if (mode == IoMode::kBlocking && !part.is_fetched) {
      part.contents->StartReadingBlocks(part.interval);
    }
  }
  for (Part& part : parts_) {
    if (part.is_fetched) continue;
    if (part.contents->has_leaves()) {
      EncodeLeaves(part);
    } else {
      RP_RETURN_IF_ERROR(ReadStoredBlocks(part, mode));
    }
    part.is_fetched = true;
  }
  return {};
}

Status BlockFetch::ReadStoredBlocks(Part& part, IoMode mode) const {
  if (includes_commit_times_) {
    auto columns = part.contents->ReadCommitTimeColumns(part.interval, mode);
    if (!columns) return columns.error();
    part.run.commit_time_columns = std::move(*columns);
  }
  auto blocks = part.contents->ReadBlocks(part.interval, mode);
  if (!blocks) return blocks.error();
  part.run.blocks = std::move(*blocks);
  return {};
}

void BlockFetch::EncodeLeaves(Part& part) const {
  std::vector<Entry> entries;
  std::vector<Slice>& columns = part.run.commit_time_columns;
  if (includes_commit_times_) columns.resize(part.run.blocks.size());
  for (std::size_t index = part.interval.begin; index < part.interval.end; ++index) {
    Slice& block = part.run.blocks[index - part.interval.begin];
    const MemtableLeaf& leaf = *part.contents->leaves()[index];
    entries.clear();
    if (block.empty()) {
      leaf.AppendEntries(leaf.FindLowerBound(part.run.clip.low),
                         leaf.FindLowerBound(part.run.clip.high), entries);
      if (entries.empty()) continue;
      const bool is_whole = entries.size() == leaf.size();
      const bool compresses = is_whole || CountRawBytes(entries) >= kMinCompressedBytes;
      block = EncodeBlock(entries, compresses ? leaf_codec_ : BlockCodec::kNone);
      if (is_whole && leaf_codec_ == kStoredCodec) part.encoded_leaf_indexes.push_back(index);
    } else if (includes_commit_times_) {
      leaf.AppendEntries(0, leaf.size(), entries);
    }
    if (includes_commit_times_)
      columns[index - part.interval.begin] = EncodeCommitTimes(block, entries);
  }
  if (part.newer_records.empty()) return;
  entries.clear();
  AppendRecordEntries(std::exchange(part.newer_records, {}), entries);
  part.newer_blocks = EncodeBlocks(entries, {.codec = leaf_codec_});
}

UnfilteredRuns BlockFetch::TakeRuns(const KeyFilter& filter) {
  UnfilteredRuns result;
  auto& [runs, filters] = result;
  bool previous_is_extensible = false;
  for (Part& part : parts_) {
    const TableContents& contents = *part.contents;
    const KeyFilter run_filter = part.filter.Intersect(filter);
    BlockRun& run = part.run;
    if (contents.has_leaves()) {
      for (const std::size_t index : part.encoded_leaf_indexes) {
        contents.leaves()[index]->encoding = {run.blocks[index - part.interval.begin]};
      }
      if (!part.newer_blocks.empty()) runs.push_back({run.clip, std::move(part.newer_blocks)});
      filters.resize(runs.size(), run_filter);
      RemoveEmptyBlocks(run);
      if (run.blocks.empty()) continue;
    }
    // Consecutive parts form one run unless a clip bound between them hides entries.
    const bool joins_previous = previous_is_extensible && filters.back() == run_filter &&
                                runs.back().clip.high <= run.clip.low &&
                                run.clip.low <= contents.GetBlock(part.interval.begin).first_key;
    previous_is_extensible = contents.GetBlock(part.interval.end - 1).last_key < run.clip.high;
    if (joins_previous) {
      runs.back().clip.high = std::move(run.clip.high);
      std::move(run.blocks.begin(), run.blocks.end(), std::back_inserter(runs.back().blocks));
      std::ranges::move(run.commit_time_columns,
                        std::back_inserter(runs.back().commit_time_columns));
    } else {
      runs.push_back(std::move(run));
    }
    filters.resize(runs.size(), run_filter);
  }
  return result;
}

}  // namespace rpstore::storage
