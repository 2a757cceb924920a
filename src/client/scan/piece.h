#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/key_region.h"
#include "base/peer.h"
#include "client/scan/piece_processing.h"
#include "format/block.h"
#include "protocol/client.pb.h"

namespace rpstore::client {

// A piece of a scan reply, still encoded. Immutable, so worker threads can share it.
struct ScanPiece {
  KeyRegion region;
  std::vector<BlockRun> runs;
  GroupId group{};
  std::optional<Peer> source;  // Not known if the request was forwarded.
  bool is_evaluated = false;   // The node has applied the scan's query.
};

// Returns one piece for each of `reply`, or kCorruption if they do not match `attachment`.
Result<std::vector<std::shared_ptr<const ScanPiece>>> ExtractPieces(const wire::ScanReply& reply,
                                                                    const Slice& attachment,
                                                                    const Peer& target);

// A part of a piece that one thread decodes. The sizes are estimates.
struct DecodeChunk {
  KeyRange range;
  std::size_t raw_bytes = 0;
  std::size_t record_count = 0;
};

// Decoding this much takes about as long as waking a worker thread and the event loop again.
inline constexpr std::size_t kMinDecodeChunkBytes = std::size_t{128} << 10;

// Returns ascending chunks of similar size that tile the range of `piece`, even if its blocks are
// corrupt.
std::vector<DecodeChunk> DivideIntoChunks(const ScanPiece& piece);

// Returns the records of `piece` in `region`, decoding only the blocks that overlap it.
Result<DecodedEntries> DecodePiece(const ScanPiece& piece, const KeyRegion& region,
                                   const PieceProcessing& processing);

}  // namespace rpstore::client
