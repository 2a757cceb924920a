#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/slice.h"
#include "storage/wal/witness.h"

namespace rpstore {

// Batches start at multiples of this, so a torn write cannot damage an earlier batch.
inline constexpr std::uint64_t kWalSectorBytes = 512;

// Names one record of one group.
struct WalLink {
  GroupId group{};
  WalSequence sequence = 0;
};

struct WalRecord {
  // The record's group and that group's previous record, or sequence 0 if that was released.
  WalLink previous;
  std::vector<Slice> parts;

  std::uint64_t GetPayloadBytes() const;
};

// What one sync makes durable. See docs/reference/wal-format.md, and BatchHeader for the layout.
struct WalBatch {
  Incarnation incarnation{};
  // The records have consecutive sequences that end here.
  WalSequence last_sequence = 0;
  // The last record, up to this batch, of every group that has unreleased records.
  std::vector<WalLink> group_tails;
  std::vector<WalRecord> records;

  // Returns the encoded size, a multiple of kWalSectorBytes.
  std::uint64_t GetStoredBytes() const;
  // Returns the bytes to write at `offset` of the file `file_id`. They are padded with zeros to the
  // end of a page, so that the kernel never has to read a page in order to modify it.
  std::string Encode(std::uint64_t file_id, std::uint64_t offset) const;
};

struct StoredWalBatch {
  WalBatch batch;  // Each record has one part, which shares the file's buffer.
  std::uint64_t file_id = 0;
  std::uint64_t offset = 0;
};

// Returns every intact batch in `contents`, including stale ones from before the file was recycled.
// Fails only for an intact batch of an unknown format version.
Result<std::vector<StoredWalBatch>> DecodeWalBatches(std::uint64_t file_id, const Slice& contents);

}  // namespace rpstore
