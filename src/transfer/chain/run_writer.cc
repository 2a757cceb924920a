#include "transfer/chain/run_writer.h"

#include <span>

#include "base/checksum.h"
#include "base/error.h"
#include "format/block_builder.h"

namespace rpstore::chain {
namespace {

// The unit that a restore reads and holds.
constexpr std::uint64_t kChunkRawBytes = std::uint64_t{1} << 20;
constexpr std::size_t kEntryOverheadBytes = 16;
constexpr std::size_t kMaxEncodingChunks = 8;
constexpr std::size_t kMaxFileWrites = 4;

// The manifest has the chunk's key range.
std::string EncodeChunk(Timestamp start_time, const std::vector<RemovedInterval>& removals,
                        const ChunkRecords& records) {
  std::vector<Entry> entries;
  entries.reserve(records.sizes.size());
  std::string_view bytes = records.bytes;
  for (const auto& [key_bytes, value_bytes] : records.sizes) {
    entries.push_back({bytes.substr(0, key_bytes), bytes.substr(key_bytes, value_bytes)});
    bytes.remove_prefix(key_bytes + value_bytes);
  }
  wire::BackupPart part;
  part.set_start_time_us(start_time.time_since_epoch().count());
  for (const RemovedInterval& removal : removals) {
    wire::BackupRemoval& message = *part.add_removals();
    message.set_low(removal.range.low);
    message.set_high(removal.range.high);
    message.set_lost_slots(removal.lost_slots.bits());
    message.set_erased_slots(removal.erased_slots.bits());
    if (removal.cutoff != Timestamp::min()) {
      message.set_cutoff_us(removal.cutoff.time_since_epoch().count());
    }
  }
  part.set_unchanged_records(records.unchanged_bits);
  for (const Slice& block : EncodeBlocks(entries, {.codec = BlockCodec::kColumns})) {
    part.add_blocks(block.data(), block.size());
  }
  return part.SerializeAsString();
}

}  // namespace

RunWriter::RunWriter(ObjectStore& store, const RunName& name, std::uint64_t part_bytes)
    : store_(store), name_(name), part_bytes_(part_bytes) {}

Status RunWriter::AddBatch(const ChangeBatch& batch) {
  manifest_.set_record_count(manifest_.record_count() + batch.records.size());
  std::span<const RemovedInterval> removals;
  if (batch.removals) removals = *batch.removals;
  auto removal = removals.begin();
  for (const Record& record : batch.records) {
    for (; removal != removals.end() && removal->range.low <= record.key; ++removal) {
      RP_RETURN_IF_ERROR(AddRemoval(*removal));
    }
    RP_RETURN_IF_ERROR(CloseChunkIfFull(record.key));
    if (removal != removals.begin() &&
        std::ranges::binary_search(std::prev(removal)->unchanged_keys, record.key)) {
      const std::size_t index = records_.sizes.size();
      records_.unchanged_bits.resize(index / 8 + 1);
      records_.unchanged_bits.back() |= static_cast<char>(1 << index % 8);
    }
    records_.bytes.append(record.key).append(record.value);
    records_.sizes.emplace_back(record.key.size(), record.value.size());
    chunk_raw_bytes_ += record.key.size() + record.value.size() + kEntryOverheadBytes;
  }
  for (; removal != removals.end(); ++removal) RP_RETURN_IF_ERROR(AddRemoval(*removal));
  return Status::Ok();
}

Result<wire::RunManifest> RunWriter::Finish() {
  Status status = CloseChunk(GetEndKey());
  while (status.ok() && !encoding_chunks_.empty()) status = AppendOldestChunk();
  if (status.ok() && !file_.empty()) status = StartFileWrite();
  while (status.ok() && !file_writes_.empty()) status = AwaitOldestFileWrite();
  if (!status.ok()) return MakeError(std::move(status));
  return manifest_;
}

void RunWriter::Discard() {
  file_writes_.clear();
  for (std::uint32_t index = 0; index < file_index_; ++index) {
    if (!store_.Remove(name_.GetPartPath(index)).ok()) return;
  }
}

Status RunWriter::AddRemoval(const RemovedInterval& removal) {
  const KeyRange& range = removal.range;
  RP_RETURN_IF_ERROR(CloseChunkIfFull(range.low));
  removals_.push_back({range, removal.lost_slots, removal.erased_slots, removal.cutoff});
  if (removal.lost_slots.empty()) {
    manifest_.set_erased_count(manifest_.erased_count() + 1);
    if (removal.MayLackUnerasedKey()) manifest_.set_has_expiry(true);
  } else {
    manifest_.set_lost_count(manifest_.lost_count() + 1);
  }
  chunk_raw_bytes_ += range.low.size() + range.high.size() + kEntryOverheadBytes;
  return Status::Ok();
}

Status RunWriter::CloseChunkIfFull(std::string_view key) {
  if (chunk_raw_bytes_ < std::min(kChunkRawBytes, part_bytes_) || key <= low_) return Status::Ok();
  return CloseChunk(std::string(key));
}

Status RunWriter::CloseChunk(std::string high) {
  std::vector<RemovedInterval> removals = std::exchange(removals_, {});
  if (!removals.empty() && removals.back().range.high > high) {
    removals_.emplace_back(removals.back()).range.low = high;
    removals.back().range.high = high;
    if (removals.back().range.empty()) removals.pop_back();
  }
  low_ = high;
  encoding_chunks_.push_back({std::move(high), std::exchange(chunk_raw_bytes_, 0),
                              std::async(std::launch::async, EncodeChunk, name_.start_time,
                                         std::move(removals), std::exchange(records_, {}))});
  return encoding_chunks_.size() < kMaxEncodingChunks ? Status::Ok() : AppendOldestChunk();
}

Status RunWriter::AppendOldestChunk() {
  EncodingChunk encoding = std::move(encoding_chunks_.front());
  encoding_chunks_.pop_front();
  const std::string payload = encoding.payload.get();
  wire::BackupChunk& chunk = *manifest_.add_chunks();
  chunk.set_file_index(file_index_);
  chunk.set_offset(file_.size());
  chunk.set_size_bytes(payload.size());
  chunk.set_checksum(ComputeChecksum(payload));
  if (encoding.high != GetEndKey()) chunk.set_high(std::move(encoding.high));
  file_ += payload;
  file_raw_bytes_ += encoding.raw_bytes;
  return file_raw_bytes_ < part_bytes_ ? Status::Ok() : StartFileWrite();
}

Status RunWriter::StartFileWrite() {
  file_raw_bytes_ = 0;
  file_writes_.push_back(std::async(
      std::launch::async, [&store = store_, path = name_.GetPartPath(file_index_++),
                           file = std::exchange(file_, {})] { return store.Write(path, file); }));
  return file_writes_.size() < kMaxFileWrites ? Status::Ok() : AwaitOldestFileWrite();
}

Status RunWriter::AwaitOldestFileWrite() {
  Status status = file_writes_.front().get();
  file_writes_.pop_front();
  return status;
}

}  // namespace rpstore::chain
