#include "transfer/chain/run_reader.h"

#include <algorithm>
#include <functional>
#include <utility>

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

bool RunReader::IsRecordUnchanged() const {
  const std::size_t index = earlier_record_count_ + (entries_.data() - decoded_.entries.data());
  return index / 8 < unchanged_bits_.size() && (unchanged_bits_[index / 8] >> index % 8 & 1) != 0;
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
    if (message.has_cutoff_us()) {
      removal.cutoff = Timestamp(std::chrono::microseconds(message.cutoff_us()));
    }
    if (!removal.range.empty()) removals_.push_back(std::move(removal));
  }
  unchanged_bits_ = std::move(*part.mutable_unchanged_records());
  earlier_record_count_ = 0;
  decoded_ = {};
  for (std::string& block : *part.mutable_blocks()) blocks_.emplace_back(std::move(block));
  return Status::Ok();
}

Status RunReader::DecodeNextBlock() {
  const Slice block = std::move(blocks_.front());
  blocks_.pop_front();
  const Result<BlockHeader> header = ParseBlockHeader(block.view());
  if (header && unchanged_bits_.empty() &&
      (header->last_key < clip_.low || header->first_key >= clip_.high)) {
    return Status::Ok();
  }
  Result<DecodedEntries> decoded = DecodeBlock(block);
  if (!decoded) return chunks_.MakeDamageStatus(decoded.error().message());
  earlier_record_count_ += decoded_.entries.size();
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
  for (record_ = nullptr; record_ == nullptr;) {
    if (Status status = TakeRunsAtNextKey(); !status.ok()) return MakeError(std::move(status));
    if (consumed_runs_.empty()) return nullptr;
    const std::string_view key = readers_[consumed_runs_.front()].GetKey();
    if (key <= previous_key_) continue;
    previous_key_ = key;
    ReplayKey();
  }
  return record_;
}

// At one key, the intervals come first, and then the records from the oldest run on.
bool LineageReader::IsAfter(std::size_t left_run, std::size_t right_run) const {
  const RunReader& left = readers_[left_run];
  const RunReader& right = readers_[right_run];
  if (const int order = left.GetKey().compare(right.GetKey()); order != 0) return order > 0;
  return left.is_removal() == right.is_removal() ? left_run > right_run : right.is_removal();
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

Status LineageReader::TakeRunsAtNextKey() {
  RP_RETURN_IF_ERROR(RefillHeap());
  while (!heap_.empty()) {
    const std::size_t run_index = heap_.front();
    const RunReader& reader = readers_[run_index];
    if (!consumed_runs_.empty() && reader.GetKey() != readers_[consumed_runs_.front()].GetKey())
      break;
    std::ranges::pop_heap(heap_, std::bind_front(&LineageReader::IsAfter, this));
    heap_.pop_back();
    consumed_runs_.push_back(run_index);
    if (!reader.is_removal()) continue;
    last_removals_[run_index] = reader.removal();
    RP_RETURN_IF_ERROR(RefillHeap());
  }
  return Status::Ok();
}

void LineageReader::ReplayKey() {
  const std::string_view key = previous_key_;
  auto run = consumed_runs_.begin();
  for (auto entry = last_removals_.upper_bound(*run); entry != last_removals_.end();) {
    const auto& [run_index, removal] = *entry;
    if (removal.range.high <= key) {
      entry = last_removals_.erase(entry);
      continue;
    }
    for (; run != consumed_runs_.end() && *run < run_index; ++run) {
      ApplyRecord(readers_[*run], nullptr);
    }
    const bool has_record = run != consumed_runs_.end() && *run == run_index;
    has_record ? ApplyRecord(readers_[*run++], &removal) : ApplyAbsence(key, removal);
    ++entry;
  }
  for (; run != consumed_runs_.end(); ++run) ApplyRecord(readers_[*run], nullptr);
}

void LineageReader::ApplyRecord(const RunReader& reader, const RemovedInterval* removal) {
  const Entry& record = reader.record();
  // A hull repeats the surviving value, which is then no new write.
  const bool is_old =
      removal != nullptr && !removal->erased_slots.Contains(record.key) &&
      (removal->lost_slots.Contains(record.key)
           ? reader.IsRecordUnchanged()
           : surviving_record_ != nullptr && record.value == surviving_record_->value);
  // The key's first record has no `removal`, so here a null `record_` has been erased.
  is_revived_ = is_old && (record_ == nullptr || is_revived_);
  is_lost_ = is_revived_ || (is_old && record.value != record_->value);
  surviving_record_ = is_lost_ ? &record : nullptr;
  if (!is_lost_ || is_revived_) record_ = &record;
}

void LineageReader::ApplyAbsence(std::string_view key, const RemovedInterval& removal) {
  // If the cluster had the key at the previous run, only an erasure is left to explain its absence.
  const bool was_present = !is_lost_ || surviving_record_ != nullptr;
  if (!removal.lost_slots.Contains(key) && !removal.MayHaveExpired(key) &&
      (was_present || removal.erased_slots.Contains(key))) {
    record_ = nullptr;
  }
  if (std::exchange(is_revived_, false)) record_ = nullptr;
  is_lost_ = true;
  surviving_record_ = nullptr;
}

Status VerifyRun(ObjectStore& store, const Run& run, const KeyRange& range) {
  for (ChunkReader chunks(store, run, range, kMaxReadBytes); chunks.HasNext();) {
    if (const Result<Slice> payload = chunks.ReadNext(); !payload) return payload.error();
  }
  return Status::Ok();
}

Status VerifyLineageSample(ObjectStore& store, const Lineage& lineage, std::uint64_t sample_bytes) {
  std::uint64_t total_bytes = 0;
  for (const Run& run : lineage) total_bytes += run.CountBytes();
  const std::uint64_t share_count = std::clamp<std::uint64_t>(
      kLineageSampleCount * sample_bytes / total_bytes, 1, kLineageSampleCount);
  Status refusal;
  for (std::size_t run_index = 0; run_index < lineage.size(); ++run_index) {
    const Run& run = lineage[run_index];
    const std::uint64_t chunk_count = run.manifest.chunks_size();
    for (std::uint64_t offset = 0; offset < share_count; ++offset) {
      const std::uint64_t share = (lineage.size() - run_index + offset) % kLineageSampleCount;
      const int first_index = static_cast<int>(share * chunk_count / kLineageSampleCount);
      const int end_index = static_cast<int>((share + 1) * chunk_count / kLineageSampleCount);
      if (first_index == end_index) continue;
      Status status = VerifyRun(
          store, run, {run.GetChunkRange(first_index).low, run.GetChunkRange(end_index - 1).high});
      if (status.code() == StatusCode::kPermissionDenied) {
        refusal = std::move(status);
        break;
      }
      RP_RETURN_IF_ERROR(status);
    }
  }
  return refusal;
}

}  // namespace rpstore::chain
