#include "client/scan/piece.h"

#include <algorithm>

#include "base/error.h"
#include "format/block_header.h"
#include "query/run_evaluation.h"
#include "routing/wire_conversion.h"
#include "rpstore/types.h"

namespace rpstore::client {
namespace {

// A damaged header could wrongly exclude blocks. Blocks ascend, so verifying the nearest excluded
// block on each side proves that all excluded blocks lie outside `range`.
Result<BlockRun> SelectOverlappingBlocks(const BlockRun& run, const KeyRange& range) {
  const auto begin = std::find_if(run.blocks.begin(), run.blocks.end(), [&](const Slice& block) {
    const auto header = ParseBlockHeader(block.view());
    return !header || header->last_key >= range.low;
  });
  const auto end = std::find_if(begin, run.blocks.end(), [&](const Slice& block) {
    const auto header = ParseBlockHeader(block.view());
    return header && header->first_key >= range.high;
  });
  if (begin != run.blocks.begin()) {
    if (auto header = VerifyBlock((begin - 1)->view()); !header) return MakeError(header.error());
  }
  if (end != run.blocks.end()) {
    if (auto header = VerifyBlock(end->view()); !header) return MakeError(header.error());
  }
  return BlockRun{run.clip, {begin, end}};
}

std::vector<BlockHeader> ListHeadersByFirstKey(const ScanPiece& piece) {
  std::vector<BlockHeader> headers;
  for (const BlockRun& run : piece.runs) {
    for (const Slice& block : run.blocks) {
      if (const auto header = ParseBlockHeader(block.view())) headers.push_back(*header);
    }
  }
  std::sort(headers.begin(), headers.end(), [](const BlockHeader& left, const BlockHeader& right) {
    return left.first_key < right.first_key;
  });
  return headers;
}

// The Entry and the Record of a tiny record take far more memory than its bytes.
std::size_t GetDecodedBytes(const BlockHeader& header) {
  return std::max<std::size_t>(header.raw_bytes,
                               header.entry_count * (sizeof(Entry) + sizeof(Record)));
}

std::size_t ChooseChunkCount(std::size_t raw_bytes, std::size_t run_count) {
  constexpr std::size_t kTypicalThreadCount = 4;
  // At each cut, one block of every other run is decoded twice.
  const std::size_t max_chunk_bytes =
      kMinDecodeChunkBytes * std::clamp<std::size_t>(run_count, 3, 8);
  return std::max(
      (raw_bytes + max_chunk_bytes - 1) / max_chunk_bytes,
      std::clamp<std::size_t>(raw_bytes / kMinDecodeChunkBytes, 1, kTypicalThreadCount));
}

// Blocks also hold unselected, overwritten and erased records, whose memory a result must not keep.
void ReleaseSparseBuffers(DecodedEntries& decoded) {
  constexpr std::size_t kMaxAllocatedPerLiveByte = 4;
  std::size_t live_bytes = 0;
  for (const Entry& entry : decoded.entries) live_bytes += entry.key.size() + entry.value.size();
  if (decoded.allocated_bytes <= kMaxAllocatedPerLiveByte * live_bytes) return;
  DecodedEntries compact;
  compact.entries.reserve(decoded.entries.size());
  char* cursor = live_bytes > 0 ? compact.AllocateBuffer(live_bytes) : nullptr;
  const auto copy_bytes = [&cursor](std::string_view bytes) {
    const char* start = cursor;
    cursor = std::copy(bytes.begin(), bytes.end(), cursor);
    return std::string_view(start, bytes.size());
  };
  for (const Entry& entry : decoded.entries) {
    compact.entries.push_back({copy_bytes(entry.key), copy_bytes(entry.value)});
  }
  decoded = std::move(compact);
}

Result<DecodedEntries> ProcessRuns(const std::vector<BlockRun>& runs, const ScanPiece& piece,
                                   const KeyRegion& region, const PieceProcessing& processing) {
  if (processing.query != nullptr && !piece.is_evaluated)
    return query::SelectFromRuns(runs, region.range, *processing.query);
  query::ValueCounter* const counter = processing.counter.get();
  if (counter == nullptr || counter->is_full() || !region.slots.Covers(piece.region.slots))
    return DecodeRuns(runs, region.range);
  const Status status = counter->CountRuns(runs, region.range, processing.selects_key);
  return status.ok() ? Result<DecodedEntries>() : MakeError(status);
}

}  // namespace

Result<std::vector<std::shared_ptr<const ScanPiece>>> ExtractPieces(const wire::ScanReply& reply,
                                                                    const Slice& attachment,
                                                                    const Peer& target) {
  std::vector<std::shared_ptr<const ScanPiece>> pieces;
  std::size_t offset = 0;
  for (const wire::ScanPiece& message : reply.pieces()) {
    ScanPiece piece{.region = ParseRegion(message.range()), .group = GroupId{message.group()}};
    piece.is_evaluated = message.is_evaluated();
    if (reply.header().forwards() == 0) piece.source = target;
    for (const wire::Run& run : message.runs()) {
      piece.runs.push_back(FromWire(run, attachment, offset));
    }
    pieces.push_back(std::make_shared<const ScanPiece>(std::move(piece)));
  }
  if (offset == attachment.size()) return pieces;
  return MakeError(StatusCode::kCorruption, "{} declared {} bytes of blocks but sent {}",
                   target.address, offset, attachment.size());
}

std::vector<DecodeChunk> DivideIntoChunks(const ScanPiece& piece) {
  const std::vector<BlockHeader> headers = ListHeadersByFirstKey(piece);
  std::size_t total_bytes = 0;
  for (const BlockHeader& header : headers) total_bytes += GetDecodedBytes(header);
  const std::size_t chunk_bytes = total_bytes / ChooseChunkCount(total_bytes, piece.runs.size());
  std::vector<DecodeChunk> chunks = {{piece.region.range}};
  std::size_t offset = 0;
  for (const BlockHeader& header : headers) {
    const bool is_past_cut = offset + GetDecodedBytes(header) / 2 > chunks.size() * chunk_bytes;
    offset += GetDecodedBytes(header);
    if (is_past_cut && chunks.back().range.low < header.first_key &&
        header.first_key < piece.region.range.high) {
      chunks.back().range.high = header.first_key;
      chunks.push_back({{std::string(header.first_key), piece.region.range.high}});
    }
    chunks.back().raw_bytes += GetDecodedBytes(header);
    chunks.back().record_count += header.entry_count;
  }
  return chunks;
}

Result<DecodedEntries> DecodePiece(const ScanPiece& piece, const KeyRegion& region,
                                   const PieceProcessing& processing) {
  std::vector<BlockRun> runs;
  runs.reserve(piece.runs.size());
  for (const BlockRun& run : piece.runs) {
    Result<BlockRun> selected = SelectOverlappingBlocks(run, region.range);
    if (!selected) return MakeError(selected.error());
    runs.push_back(std::move(*selected));
  }
  Result<DecodedEntries> decoded = ProcessRuns(runs, piece, region, processing);
  if (!decoded) return decoded;
  // Other pieces have covered the remaining slots.
  if (!region.slots.Covers(piece.region.slots)) {
    std::erase_if(decoded->entries,
                  [&](const Entry& entry) { return !region.slots.Contains(entry.key); });
  }
  if (processing.selects_key) {
    std::erase_if(decoded->entries,
                  [&](const Entry& entry) { return !processing.selects_key(entry.key); });
  }
  ReleaseSparseBuffers(*decoded);
  return decoded;
}

}  // namespace rpstore::client
