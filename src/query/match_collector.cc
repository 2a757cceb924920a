#include "query/match_collector.h"

#include <algorithm>

#include "base/error.h"
#include "format/block_builder.h"
#include "format/merge.h"

namespace rpstore::query {

Status MatchCollector::AddBlock(const RunBlock& block, const KeyRange& range) {
  std::vector<Entry>& entries = matches_.entries;
  const std::size_t first_index = entries.size();
  RP_RETURN_IF_ERROR(evaluator_.SelectRecords(block.header, matches_));
  if (entries.size() == first_index) {
    // A block of the oldest run hides nothing.
    if (block.run_index + 1 < runs_.size()) blocks_.push_back({block, first_index});
    return Status::Ok();
  }
  const std::span<const Entry> selected = ClipEntries(
      ClipEntries(std::span(entries).subspan(first_index), range), runs_[block.run_index].clip);
  estimated_encoded_bytes_ +=
      CountRawBytes(selected) * block.bytes->size() / std::max(block.header.raw_bytes, 1U);
  const std::ptrdiff_t selected_index = selected.data() - entries.data();
  entries.resize(selected_index + selected.size());
  entries.erase(entries.begin() + static_cast<std::ptrdiff_t>(first_index),
                entries.begin() + selected_index);
  blocks_.push_back({block, first_index, selected.size()});
  return Status::Ok();
}

std::vector<MatchCollector::Candidate> MatchCollector::SortCandidates(const KeyRange& range) {
  const auto get_first_key = [](const AddedBlock& added) { return added.block.header.first_key; };
  if (!std::ranges::is_sorted(blocks_, {}, get_first_key))
    std::ranges::sort(blocks_, {}, get_first_key);
  const auto is_before = [](const Candidate& left, const Candidate& right) {
    return left.entry.key < right.entry.key;
  };
  std::vector<Candidate> candidates;
  candidates.reserve(matches_.entries.size());
  for (const auto& [block, first_index, count] : blocks_) {
    const std::ptrdiff_t earlier_count = std::ssize(candidates);
    for (const Entry& entry :
         ClipEntries(std::span(matches_.entries).subspan(first_index, count), range))
      candidates.push_back({entry, block.run_index});
    const auto middle = candidates.begin() + earlier_count;
    if (middle == candidates.end()) continue;
    std::inplace_merge(std::upper_bound(candidates.begin(), middle, *middle, is_before), middle,
                       candidates.end(), is_before);
  }
  return candidates;
}

Status MatchCollector::HideOlderVersions(const RunBlock& block,
                                         std::span<Candidate> candidates) const {
  const KeyRange& clip = runs_[block.run_index].clip;
  const auto get_key = [](const Candidate& candidate) { return candidate.entry.key; };
  DecodedEntries keys;
  for (auto candidate = std::ranges::lower_bound(candidates, block.header.first_key, {}, get_key);
       candidate != candidates.end() && candidate->entry.key <= block.header.last_key;
       ++candidate) {
    if (candidate->run_index <= block.run_index || !clip.Contains(candidate->entry.key)) continue;
    if (keys.entries.empty()) {
      const auto decoded = DecodeVerifiedBlock(block.header, {.skips_values = true}, keys);
      if (!decoded) return decoded.error();
    }
    if (FindEntry(keys.entries, candidate->entry.key) != nullptr) candidate->entry.tombstone = true;
  }
  return Status::Ok();
}

Result<DecodedEntries> MatchCollector::TakeRecords(const KeyRange& range) {
  if (matches_.entries.empty()) return std::move(matches_);
  std::vector<Candidate> candidates = SortCandidates(range);
  for (const AddedBlock& added : blocks_) {
    if (added.block.run_index + 1 == runs_.size()) continue;
    if (Status status = HideOlderVersions(added.block, candidates); !status.ok())
      return MakeError(std::move(status));
  }
  std::vector<Entry>& entries = matches_.entries;
  entries.clear();
  for (const Candidate& candidate : candidates) {
    if (candidate.entry.tombstone) continue;
    if (!entries.empty() && entries.back().key >= candidate.entry.key)
      return MakeError(StatusCode::kCorruption, "the keys of a block are not in ascending order");
    entries.push_back(candidate.entry);
  }
  return std::move(matches_);
}

}  // namespace rpstore::query
