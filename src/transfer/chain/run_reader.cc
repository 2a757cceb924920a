#include "transfer/chain/run_reader.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"
#include "base/error.h"

namespace rpstore::chain {
namespace {

constexpr std::uint64_t kMaxReadBytes = std::uint64_t{8} << 20;
constexpr std::uint64_t kLineageReadBytes = std::uint64_t{32} << 20;

}  // namespace

ChunkReader::ChunkReader(ObjectStore& store, const Run& run, const KeyRange& range,
                         std::uint64_t read_bytes)
    : store_(store),
      run_(run),
      read_bytes_(read_bytes),
      next_index_(run.FindChunk(range.low)),
      end_index_(run.FindChunk(range.high)) {
  if (run.GetChunkRange(end_index_).low < range.high) ++end_index_;
}

Result<Slice> ChunkReader::ReadNext() {
  const wire::BackupChunk& chunk = run_.manifest.chunks(next_index_++);
  if (buffer_.empty()) {
    ByteRange range{chunk.offset(), chunk.size_bytes()};
    for (int index = next_index_; index < end_index_; ++index) {
      const wire::BackupChunk& next = run_.manifest.chunks(index);
      if (next.file_index() != chunk.file_index() ||
          next.offset() != range.offset + range.size_bytes ||
          range.size_bytes + next.size_bytes() > read_bytes_) {
        break;
      }
      range.size_bytes += next.size_bytes();
    }
    Result<Slice> bytes = store_.Read(run_.GetFilePath(chunk.file_index()), range);
    if (!bytes) return MakeReadError(bytes.error());
    buffer_ = std::move(*bytes);
  }
  Slice payload = buffer_.GetSubslice(0, chunk.size_bytes());
  buffer_ = payload.size() == buffer_.size() ? Slice() : buffer_.GetSubslice(payload.size());
  if (ComputeChecksum(payload.view()) == chunk.checksum()) return payload;
  return MakeError(MakeDamageStatus("checksum mismatch"));
}

Status ChunkReader::MakeDamageStatus(std::string_view reason) const {
  const wire::BackupChunk& chunk = run_.manifest.chunks(next_index_ - 1);
  return MakeStatus(StatusCode::kInvalidArgument, "{} is damaged at offset {}: {}",
                    store_.GetLocation(run_.GetFilePath(chunk.file_index())), chunk.offset(),
                    reason);
}

Status RunReader::Advance() {
  if (is_removal_) {
    removals_.pop_front();
  } else if (!entries_.empty()) {
    entries_ = entries_.subspan(1);
  }
  while (entries_.empty()) {
    if (!blocks_.empty()) {
      RP_RETURN_IF_ERROR(DecodeNextBlock());
    } else if (removals_.empty() && chunks_.HasNext()) {
      RP_RETURN_IF_ERROR(LoadChunk());
    } else {
      break;
    }
  }
  is_removal_ = !removals_.empty() && (entries_.empty() || removal().range.low <= record().key);
  return Status::Ok();
}

Status RunReader::LoadChunk() {
  clip_ = range_.Intersect(run_.GetChunkRange(chunks_.next_index()));
  const Result<Slice> payload = chunks_.ReadNext();
  if (!payload) return payload.error();
  wire::BackupPart part;
  if (!part.ParseFromArray(payload->data(), static_cast<int>(payload->size()))) {
    return chunks_.MakeDamageStatus("malformed chunk");
  }
  for (const wire::BackupRemoval& message : part.removals()) {
    RemovedInterval removal{clip_.Intersect({message.low(), message.high()}),
                            SlotMask(message.lost_slots()), SlotMask(message.erased_slots())};
    if (!removal.range.empty()) removals_.push_back(std::move(removal));
  }
  for (std::string& block : *part.mutable_blocks()) blocks_.emplace_back(std::move(block));
  return Status::Ok();
}

Status RunReader::DecodeNextBlock() {
  const Slice block = std::move(blocks_.front());
  blocks_.pop_front();
  const Result<BlockHeader> header = ParseBlockHeader(block.view());
  if (header && (header->last_key < clip_.low || header->first_key >= clip_.high)) {
    return Status::Ok();
  }
  Result<DecodedEntries> decoded = DecodeBlock(block);
  if (!decoded) return chunks_.MakeDamageStatus(decoded.error().message());
  decoded_ = std::move(*decoded);
  entries_ = ClipEntries(decoded_.entries, clip_);
  return Status::Ok();
}

LineageReader::LineageReader(ObjectStore& store, const Lineage& lineage, const KeyRange& range) {
  for (const Run& run : lineage) {
    consumed_runs_.push_back(readers_.size());
    readers_.emplace_back(store, run, range,
                          std::min(kMaxReadBytes, kLineageReadBytes / lineage.size()));
  }
}

Result<const Entry*> LineageReader::ReadRecord() {
  while (true) {
    if (Status status = RefillHeap(); !status.ok()) return MakeError(std::move(status));
    if (heap_.empty()) return nullptr;
    std::ranges::pop_heap(heap_, std::bind_front(&LineageReader::IsAfter, this));
    const std::size_t run_index = consumed_runs_.emplace_back(heap_.back());
    heap_.pop_back();
    const RunReader& reader = readers_[run_index];
    if (reader.is_removal()) {
      last_removals_[run_index] = reader.removal();
    } else if (reader.GetKey() > previous_key_) {
      previous_key_ = reader.GetKey();
      record_state_ = ApplyLaterRemovals(previous_key_, run_index);
      if (record_state_ != RecordState::kErased) return &reader.record();
    }
  }
}

// At one key, the later run comes first: its record replaces, and its interval hides, the others.
bool LineageReader::IsAfter(std::size_t left_run, std::size_t right_run) const {
  const int order = readers_[left_run].GetKey().compare(readers_[right_run].GetKey());
  return order == 0 ? left_run < right_run : order > 0;
}

Status LineageReader::RefillHeap() {
  for (; !consumed_runs_.empty(); consumed_runs_.pop_back()) {
    RunReader& reader = readers_[consumed_runs_.back()];
    RP_RETURN_IF_ERROR(reader.Advance());
    if (reader.IsAtEnd()) continue;
    heap_.push_back(consumed_runs_.back());
    std::ranges::push_heap(heap_, std::bind_front(&LineageReader::IsAfter, this));
  }
  return Status::Ok();
}

// No later run has the key, so the cluster lacked it from the first interval that covers it on.
LineageReader::RecordState LineageReader::ApplyLaterRemovals(std::string_view key,
                                                             std::size_t run_index) {
  RecordState state = RecordState::kLive;
  for (auto entry = last_removals_.upper_bound(run_index); entry != last_removals_.end();) {
    const RemovedInterval& removal = entry->second;
    if (removal.range.high <= key) {
      entry = last_removals_.erase(entry);
      continue;
    }
    if (removal.lost_slots.Contains(key)) {
      state = RecordState::kLost;
    } else if (state == RecordState::kLive || removal.erased_slots.Contains(key)) {
      return RecordState::kErased;
    }
    ++entry;
  }
  return state;
}

Status VerifyRun(ObjectStore& store, const Run& run, const KeyRange& range) {
  for (ChunkReader chunks(store, run, range, kMaxReadBytes); chunks.HasNext();) {
    if (const Result<Slice> payload = chunks.ReadNext(); !payload) return payload.error();
  }
  return Status::Ok();
}

}  // namespace rpstore::chain
