#include "query/run_evaluation.h"

#include <algorithm>

#include "base/error.h"
#include "format/block_builder.h"
#include "query/match_collector.h"

namespace rpstore::query {
namespace {

// After this many rows, the evaluation decides whether to go on or to return the stored blocks.
constexpr std::uint64_t kSampleRows = 256;
// Stored blocks would multiply the size of a result with a lower limit.
constexpr std::uint64_t kMinLimitForStoredBlocks = 4096;
constexpr std::size_t kMaxCutKeys = 32;

// Builds the result of EvaluateRuns.
class ReplyBuilder {
 public:
  ReplyBuilder(const std::vector<BlockRun>& runs, const KeyRange& range, const RecordQuery& query,
               const ReplyBudget& budget)
      : runs_(runs),
        range_(range),
        query_(query),
        budget_(budget),
        evaluator_(query),
        blocks_(runs, range, budget.reverse),
        result_{.covered = range},
        mode_(query.predicates().empty() ? Mode::kProject : Mode::kSelect) {}

  Result<EvaluatedRuns> BuildReply() {
    for (; !blocks_.empty() && !TryStop(); blocks_.PopFront()) {
      if (Status status = AddBlock(blocks_.front()); !status.ok()) return MakeError(status);
    }
    if (!blocks_.status().ok()) return MakeError(blocks_.status());
    if (mode_ != Mode::kSelect) {
      AssembleRuns();
    } else if (Status status = EncodeMatches(); !status.ok()) {
      return MakeError(status);
    }
    result_.is_evaluated = mode_ != Mode::kSendStored;
    result_.cost = evaluator_.cost();
    if (!result_.has_reached_limit) ListCutKeys();
    return std::move(result_);
  }

 private:
  enum class Mode : std::uint8_t { kSelect, kProject, kSendStored };

  struct AddedBlock {
    std::size_t run_index;
    const Slice* stored;
    Slice projected;
  };

  Status AddBlock(const RunBlock& block) {
    const bool is_sampling = evaluator_.counters().row_count < kSampleRows;
    examined_bytes_ += block.bytes->size();
    added_blocks_.push_back({block.run_index, block.bytes});
    if (mode_ == Mode::kSelect) {
      RP_RETURN_IF_ERROR(collector_.AddBlock(block, range_));
    } else if (mode_ == Mode::kProject) {
      Result<Slice> projected = evaluator_.ProjectBlock(block.header);
      if (!projected) return projected.error();
      projected_bytes_ += projected->size();
      added_blocks_.back().projected = std::move(*projected);
    }
    if (is_sampling && evaluator_.counters().row_count >= kSampleRows && PrefersStoredBlocks())
      mode_ = Mode::kSendStored;
    return Status::Ok();
  }

  // Parsing a record and encoding it again takes about twice as long as the client's parsing.
  bool PrefersStoredBlocks() const {
    if (budget_.limit != 0 && budget_.limit < kMinLimitForStoredBlocks) return false;
    const auto& [row_count, irregular_row_count, match_count] = evaluator_.counters();
    if (4 * irregular_row_count > row_count) return 12 * match_count > row_count;
    return !query_.members() && 2 * match_count > row_count;
  }

  std::uint64_t EstimateReplyBytes() const {
    if (mode_ == Mode::kSendStored) return examined_bytes_;
    return mode_ == Mode::kProject ? projected_bytes_ : collector_.estimated_encoded_bytes();
  }

  std::string& GetFarBound() {
    return budget_.reverse ? result_.covered.low : result_.covered.high;
  }

  // Ends the result before the next block, if the budget is spent.
  bool TryStop() {
    // Without conditions, the caller has read no more than the limit needs.
    const bool has_enough_matches =
        mode_ == Mode::kSelect && budget_.limit != 0 && collector_.match_count() >= budget_.limit;
    if (added_blocks_.empty() || (!has_enough_matches && evaluator_.cost() < budget_.max_cost &&
                                  EstimateReplyBytes() < budget_.max_bytes)) {
      return false;
    }
    std::optional<std::string> frontier = blocks_.FindFrontier();
    if (!frontier) return false;
    GetFarBound() = std::move(*frontier);
    result_.has_reached_limit = has_enough_matches;
    return true;
  }

  // The runs keep their order, so the client's merge still hides the older versions.
  void AssembleRuns() {
    if (budget_.reverse) std::ranges::reverse(added_blocks_);
    result_.runs.resize(runs_.size());
    for (const AddedBlock& block : added_blocks_) {
      BlockRun& run = result_.runs[block.run_index];
      if (run.blocks.empty()) run.clip = runs_[block.run_index].clip.Intersect(result_.covered);
      run.blocks.push_back(mode_ == Mode::kProject ? block.projected : *block.stored);
    }
    std::erase_if(result_.runs, [](const BlockRun& run) { return run.clip.empty(); });
  }

  Status EncodeMatches() {
    const Result<DecodedEntries> records = collector_.TakeRecords(result_.covered);
    if (!records) return records.error();
    std::span<const Entry> entries = records->entries;
    if (budget_.limit != 0 && entries.size() > budget_.limit) {
      GetFarBound() = entries[budget_.reverse ? entries.size() - budget_.limit : budget_.limit].key;
      entries = ClipEntries(entries, result_.covered);
      result_.has_reached_limit = true;
    }
    if (!entries.empty()) {
      result_.runs.push_back(
          {result_.covered, EncodeBlocks(entries, {.codec = BlockCodec::kColumns})});
    }
    return Status::Ok();
  }

  // A part is somewhat smaller than what this budget has covered, so that it leaves no remainder.
  void ListCutKeys() {
    const std::uint64_t part_bytes = examined_bytes_ - examined_bytes_ / 8;
    std::vector<std::string>& keys = result_.cut_keys;
    for (std::uint64_t size_bytes = 0; !blocks_.empty() && keys.size() < kMaxCutKeys;
         blocks_.PopFront()) {
      if (size_bytes >= part_bytes) {
        if (auto frontier = blocks_.FindFrontier()) keys.push_back(std::move(*frontier));
        size_bytes = 0;
      }
      size_bytes += blocks_.front().bytes->size();
    }
    if (budget_.reverse) std::ranges::reverse(keys);
  }

  const std::vector<BlockRun>& runs_;
  const KeyRange& range_;
  const RecordQuery& query_;
  const ReplyBudget budget_;
  BlockEvaluator evaluator_;
  MatchCollector collector_{runs_, evaluator_};
  BlockSequence blocks_;
  EvaluatedRuns result_;
  Mode mode_;
  std::vector<AddedBlock> added_blocks_;
  std::uint64_t examined_bytes_ = 0;  // Of their stored form.
  std::uint64_t projected_bytes_ = 0;
};

}  // namespace

Result<DecodedEntries> SelectFromRuns(const std::vector<BlockRun>& runs, const KeyRange& range,
                                      const RecordQuery& query) {
  BlockEvaluator evaluator(query);
  MatchCollector collector(runs, evaluator);
  BlockSequence blocks(runs, range, /*reverse=*/false);
  for (; !blocks.empty(); blocks.PopFront()) {
    if (Status status = collector.AddBlock(blocks.front(), range); !status.ok())
      return MakeError(std::move(status));
  }
  if (!blocks.status().ok()) return MakeError(blocks.status());
  return collector.TakeRecords(range);
}

Result<EvaluatedRuns> EvaluateRuns(const std::vector<BlockRun>& runs, const KeyRange& range,
                                   const RecordQuery& query, const ReplyBudget& budget) {
  return ReplyBuilder(runs, range, query, budget).BuildReply();
}

}  // namespace rpstore::query
