#include "server/requests/query_execution.h"

#include <absl/algorithm/container.h>

#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// A filter on regular columns examines this much in about half a millisecond.
constexpr std::uint64_t kExaminedBytes = std::uint64_t{1} << 20;
// About 1.5 ms: a request ends before the client hedges it, and delays other queries only briefly.
constexpr std::uint64_t kMaxCost = 1'500'000;

std::vector<BlockRun> TakeRuns(wire::ScanPiece& piece, std::span<Slice>& blocks) {
  std::vector<BlockRun> runs;
  for (const wire::Run& run : piece.runs()) {
    const std::span<Slice> run_blocks = blocks.first(run.block_sizes_size());
    runs.push_back(
        {FromWire(run.clip()),
         {std::move_iterator(run_blocks.begin()), std::move_iterator(run_blocks.end())}});
    blocks = blocks.subspan(run_blocks.size());
  }
  piece.clear_runs();
  return runs;
}

void AppendRuns(std::vector<BlockRun> runs, wire::ScanPiece& piece,
                std::vector<Slice>& attachment) {
  for (BlockRun& run : runs) {
    ToWire(run, *piece.add_runs());
    absl::c_move(run.blocks, std::back_inserter(attachment));
  }
}

// The client confirms a group's read position only together with one of its pieces.
void RemoveUnconfirmedPositions(wire::ScanReply& reply) {
  auto& positions = *reply.mutable_read_positions();
  const auto has_no_piece = [&reply](const wire::ReadPosition& position) {
    return absl::c_none_of(reply.pieces(), [&](const wire::ScanPiece& piece) {
      return piece.group() == position.group();
    });
  };
  positions.erase(std::remove_if(positions.begin(), positions.end(), has_no_piece),
                  positions.end());
}

}  // namespace

QueryExecution::QueryExecution(std::shared_ptr<const query::RecordQuery> query,
                               const ReadOptions& read_budget)
    : query_(std::move(query)),
      budget_{read_budget.reverse, read_budget.limit, read_budget.max_bytes, kMaxCost} {}

ReadOptions QueryExecution::AdjustReadBudget(ReadOptions read_budget) const {
  if (!query_->predicates().empty()) read_budget.limit = 0;
  // A stripe of the planned size must fit, although the cut at a block makes it a little larger.
  read_budget.max_bytes = kExaminedBytes + kExaminedBytes / 4;
  if (read_budget.stripe_bytes != 0) read_budget.stripe_bytes = kExaminedBytes;
  return read_budget;
}

void QueryExecution::EvaluateReply(wire::ScanReply& reply, std::vector<Slice>& attachment) const {
  std::vector<Slice> stored_blocks = std::exchange(attachment, {});
  std::span<Slice> remaining_blocks = stored_blocks;
  query::ReplyBudget budget = budget_;
  SlotMask finished_slots = SlotMask::None();
  google::protobuf::RepeatedPtrField<wire::ScanPiece> pieces;
  pieces.Swap(reply.mutable_pieces());
  for (wire::ScanPiece& piece : pieces) {
    const KeyRegion region = ParseRegion(piece.range());
    std::vector<BlockRun> runs = TakeRuns(piece, remaining_blocks);
    if (piece.code() == 0 && finished_slots.Covers(region.slots)) continue;
    auto result = runs.empty() ? query::EvaluatedRuns{region.range}
                               : query::EvaluateRuns(runs, region.range, *query_, budget);
    if (!result) result = {.covered = region.range, .runs = std::move(runs), .is_evaluated = false};
    budget.max_cost -= std::min(result->cost, budget.max_cost);
    budget.max_bytes -= std::min(CountBlockBytes(result->runs), budget.max_bytes);
    if (budget.max_cost == 0 || budget.max_bytes == 0) finished_slots = SlotMask::All();
    if (result->covered != region.range) {
      finished_slots |= region.slots;
      ToWire(KeyRegion{result->covered, region.slots}, *piece.mutable_range());
      // The stripe that the read has left out starts at the former end of the piece.
      if (!reply.cut_keys().empty())
        reply.add_cut_keys(budget.reverse ? region.range.low : region.range.high);
      for (std::string& key : result->cut_keys) reply.add_cut_keys(std::move(key));
    }
    if (result->has_reached_limit) reply.clear_cut_keys();
    piece.set_is_evaluated(result->is_evaluated);
    AppendRuns(std::move(result->runs), piece, attachment);
    *reply.add_pieces() = std::move(piece);
  }
  RemoveUnconfirmedPositions(reply);
}

}  // namespace rpstore
