#pragma once

#include <span>
#include <vector>

#include "query/block_evaluator.h"
#include "query/block_sequence.h"

namespace rpstore::query {

// Filters each block of several runs by itself, and then drops the matches whose key a newer run
// has. That equals filtering the merged runs, but decodes only keys, and only those of newer blocks
// that overlap a match.
class MatchCollector {
 public:
  // Both must outlive the collector.
  MatchCollector(std::span<const BlockRun> runs, BlockEvaluator& evaluator)
      : runs_(runs), evaluator_(evaluator) {}

  // Keeps only the matches in `range`.
  Status AddBlock(const RunBlock& block, const KeyRange& range);
  // These include overwritten and erased matches.
  std::size_t match_count() const { return matches_.entries.size(); }
  std::uint64_t estimated_encoded_bytes() const { return estimated_encoded_bytes_; }

  // Returns the current records among the matches in `range`, in ascending order. Every block with
  // a key in `range` must have been added.
  Result<DecodedEntries> TakeRecords(const KeyRange& range);

 private:
  struct AddedBlock {
    RunBlock block;
    std::size_t first_match_index = 0;
    std::size_t match_count = 0;
  };
  struct Candidate {
    Entry entry;  // A tombstone once a newer version is known.
    std::size_t run_index = 0;
  };

  std::vector<Candidate> SortCandidates(const KeyRange& range);
  Status HideOlderVersions(const RunBlock& block, std::span<Candidate> candidates) const;

  const std::span<const BlockRun> runs_;
  BlockEvaluator& evaluator_;
  std::vector<AddedBlock> blocks_;
  DecodedEntries matches_;  // In the order of `blocks_`.
  std::uint64_t estimated_encoded_bytes_ = 0;
};

}  // namespace rpstore::query
