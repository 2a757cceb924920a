#include "transfer/backup_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

#include "base/error.h"
#include "base/units.h"
#include "format/block_builder.h"
#include "routing/wire_conversion.h"
#include "runtime/posix_file_system.h"
#include "transfer/backup.pb.h"

namespace rpstore {
namespace {

constexpr const char* kPartPrefix = "part-";
constexpr const char* kPartSuffix = ".rpbackup";
constexpr std::size_t kMaxCompressingParts = 4;

std::string GetPartPath(const std::string& directory, std::uint64_t index) {
  return directory + "/" + GetPartName(index);
}

// Copying a directory may add files such as "._part-00000000.rpbackup" or "part-00000000
// (1).rpbackup".
bool IsPartName(absl::string_view name) {
  return absl::ConsumePrefix(&name, kPartPrefix) && absl::ConsumeSuffix(&name, kPartSuffix) &&
         std::ranges::all_of(name, absl::ascii_isdigit);
}

Result<wire::BackupPart> ReadPart(const std::string& directory, std::uint64_t index) {
  const std::string path = GetPartPath(directory, index);
  const auto payload =
      ReadCheckedFile(GetPosixFileSystem(), path, kBackupFormatVersion, OpenMode::kReadOnly);
  if (!payload) return MakeUnreadableError(payload.error());
  wire::BackupPart part;
  if (part.ParseFromString(*payload) && part.low() < part.high()) return part;
  return MakeError(StatusCode::kInvalidArgument, "{} is not a part of a backup", path);
}

wire::SalvagedEntry& EncodeEntry(LogPosition position, wire::SalvagedEntry& message) {
  message.set_term(ToInteger(position.term));
  message.set_index(ToInteger(position.index));
  return message;
}

LogPosition DecodeEntryPosition(const wire::SalvagedEntry& message) {
  return {Term{message.term()}, LogIndex{message.index()}};
}

void EncodeOrigin(const SalvageOrigin& origin, wire::SalvageOrigin& message) {
  message.set_group(ToInteger(origin.group));
  message.set_last_term(ToInteger(origin.position.term));
  message.set_last_index(ToInteger(origin.position.index));
  for (const KeyRegion& region : origin.regions) ToWire(region, *message.add_regions());
  for (const KeyRegion& region : origin.unreadable_regions) {
    ToWire(region, *message.add_unreadable_regions());
  }
  for (const KeyRegion& region : origin.erased_regions) {
    ToWire(region, *message.add_erased_regions());
  }
  for (const LogPosition start : origin.term_starts) EncodeEntry(start, *message.add_term_starts());
  for (const auto& [position, region] : origin.uncommitted_writes) {
    ToWire(region, *EncodeEntry(position, *message.add_uncommitted_writes()).mutable_region());
  }
  message.set_checkpoint_index(ToInteger(origin.checkpoint_index));
  message.set_commit_time(origin.commit_time);
  message.set_retention_version(origin.retention_version);
  message.set_checkpoint_retention_version(origin.checkpoint_retention_version);
  if (origin.cutoff) message.set_cutoff_us(origin.cutoff->time_since_epoch().count());
}

SalvageOrigin DecodeOrigin(const wire::SalvageOrigin& message) {
  SalvageOrigin origin{GroupId{message.group()},
                       {Term{message.last_term()}, LogIndex{message.last_index()}}};
  for (const wire::Range& range : message.regions()) origin.regions.push_back(ParseRegion(range));
  for (const wire::Range& range : message.unreadable_regions()) {
    origin.unreadable_regions.push_back(ParseRegion(range));
  }
  for (const wire::Range& range : message.erased_regions()) {
    origin.erased_regions.push_back(ParseRegion(range));
  }
  for (const wire::SalvagedEntry& start : message.term_starts()) {
    origin.term_starts.push_back(DecodeEntryPosition(start));
  }
  for (const wire::SalvagedEntry& write : message.uncommitted_writes()) {
    origin.uncommitted_writes.push_back({DecodeEntryPosition(write), ParseRegion(write.region())});
  }
  origin.checkpoint_index =
      LogIndex{message.has_checkpoint_index() ? message.checkpoint_index() : message.last_index()};
  origin.commit_time = std::min(message.commit_time(), kMaxCommitTime);
  origin.retention_version = message.retention_version();
  origin.checkpoint_retention_version = message.has_checkpoint_retention_version()
                                            ? message.checkpoint_retention_version()
                                            : UINT64_MAX;
  if (message.has_cutoff_us()) {
    origin.cutoff = Timestamp(std::chrono::microseconds(message.cutoff_us()));
  }
  return origin;
}

Result<std::string> EncodePart(wire::BackupPart part, const DecodedEntries& records) {
  for (const Slice& block : EncodeBlocks(records.entries, {.codec = BlockCodec::kZstd})) {
    part.add_blocks(block.data(), block.size());
  }
  if (std::string payload; part.SerializeToString(&payload)) return payload;
  return MakeError(StatusCode::kInvalidArgument, "a part exceeds 2GiB; lower --part-size");
}

}  // namespace

std::string GetPartName(std::uint64_t index) {
  return fmt::format("{}{:08}{}", kPartPrefix, index, kPartSuffix);
}

tl::unexpected<Status> MakeChainGuardError(const std::string& directory) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{0} belongs to a backup chain, but its subdirectory runs has no finished run; "
                   "copy the subdirectories too, or delete {0}/{1} to do without the later points",
                   directory, kChainGuardName);
}

Status ValidatePartSize(std::uint64_t part_bytes) {
  if (part_bytes > 0 && part_bytes <= kMaxBackupPartBytes) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "--part-size is {}; the limit is 1B to {}",
                    FormatSize(part_bytes), FormatSize(kMaxBackupPartBytes));
}

tl::unexpected<Status> MakeUnreadableError(const Status& cause) {
  return MakeError(StatusCode::kInvalidArgument, "cannot read the backup: {}", cause.message());
}

Result<BackupPrefix> VerifyParts(const std::string& directory) {
  const auto names = GetPosixFileSystem().ListDirectory(directory);
  if (!names) return MakeUnreadableError(names.error());
  if (std::ranges::count(*names, kChainGuardName) > 0) return MakeChainGuardError(directory);
  const std::uint64_t part_count = std::ranges::count_if(*names, IsPartName);
  BackupPrefix prefix;
  for (std::uint64_t index = 0; index < part_count; ++index) {
    const Result<wire::BackupPart> part = ReadPart(directory, index);
    if (!part) return MakeError(part.error());
    const Timestamp start_time(std::chrono::microseconds(part->start_time_us()));
    if (part->low() != prefix.high || (index > 0 && start_time != prefix.summary.start_time)) {
      return MakeError(StatusCode::kInvalidArgument, "{} does not continue the previous part",
                       GetPartPath(directory, index));
    }
    prefix = {{start_time, part->total_record_count(), index + 1, part->cluster_id()},
              part->high()};
    if (part->has_salvage_origin()) {
      prefix.summary.salvage_origin = DecodeOrigin(part->salvage_origin());
    }
  }
  return prefix;
}

Result<BackupSummary> VerifyBackup(const std::string& directory) {
  const Result<BackupPrefix> prefix = VerifyParts(directory);
  if (!prefix) return MakeError(prefix.error());
  if (prefix->IsComplete()) return prefix->summary;
  return MakeError(StatusCode::kInvalidArgument, "the backup is incomplete: {} is missing",
                   GetPartPath(directory, prefix->summary.part_count));
}

Status BackupWriter::AddBatch(ScanResult batch) {
  const auto shared_batch = std::make_shared<const ScanResult>(std::move(batch));
  const std::shared_ptr<const void> buffer = shared_batch;
  for (const Record& record : shared_batch->records) {
    RP_RETURN_IF_ERROR(AddEntry({record.key, record.value}, buffer));
  }
  return Status::Ok();
}

Status BackupWriter::AddRecord(std::string_view key, std::string_view value) {
  const auto copy = std::make_shared<const std::pair<std::string, std::string>>(key, value);
  return AddEntry({copy->first, copy->second}, copy);
}

Status BackupWriter::AddEntry(const Entry& entry, const std::shared_ptr<const void>& buffer) {
  if (open_bytes_ > 0 && open_bytes_ >= part_bytes_) {
    RP_RETURN_IF_ERROR(ClosePart(std::string(entry.key)));
  }
  if (open_part_.buffers.empty() || open_part_.buffers.back() != buffer) {
    open_part_.buffers.push_back(buffer);
  }
  open_part_.entries.push_back(entry);
  open_bytes_ += entry.key.size() + entry.value.size();
  ++prefix_.summary.record_count;
  return Status::Ok();
}

Status BackupWriter::Flush(std::string high) {
  if (high > prefix_.high && (open_bytes_ > 0 || high == GetEndKey())) {
    RP_RETURN_IF_ERROR(ClosePart(std::move(high)));
  }
  while (!payloads_.empty()) RP_RETURN_IF_ERROR(WriteOldestPart());
  return Status::Ok();
}

Status BackupWriter::Finish(std::string cursor, Timestamp end_time) {
  cursor_ = std::move(cursor);
  end_time_ = end_time;
  return Flush(GetEndKey());
}

Status BackupWriter::FinishSalvage(SalvageOrigin origin) {
  prefix_.summary.salvage_origin = std::move(origin);
  return Flush(GetEndKey());
}

Status BackupWriter::ClosePart(std::string high) {
  wire::BackupPart part;
  part.set_start_time_us(prefix_.summary.start_time.time_since_epoch().count());
  part.set_cluster_id(prefix_.summary.cluster_id);
  part.set_cursor(cursor_);
  part.set_end_time_us(end_time_.time_since_epoch().count());
  part.set_low(prefix_.high);
  part.set_high(high);
  part.set_total_record_count(prefix_.summary.record_count);
  if (prefix_.summary.salvage_origin) {
    EncodeOrigin(*prefix_.summary.salvage_origin, *part.mutable_salvage_origin());
  }
  prefix_.high = std::move(high);
  open_bytes_ = 0;
  payloads_.push_back(
      std::async(std::launch::async, EncodePart, std::move(part), std::exchange(open_part_, {})));
  return payloads_.size() < kMaxCompressingParts ? Status::Ok() : WriteOldestPart();
}

Status BackupWriter::WriteOldestPart() {
  const Result<std::string> payload = payloads_.front().get();
  payloads_.pop_front();
  if (!payload) return payload.error();
  return WriteCheckedFile(GetPosixFileSystem(),
                          GetPartPath(directory_, prefix_.summary.part_count++),
                          kBackupFormatVersion, *payload);
}

Result<const Entry*> BackupReader::ReadRecord() {
  while (true) {
    while (next_entry_ < decoded_.entries.size()) {
      const Entry& entry = decoded_.entries[next_entry_++];
      if (range_.Contains(entry.key)) return &entry;
    }
    if (blocks_.empty()) {
      if (next_part_ >= end_part_) return nullptr;
      if (Status status = LoadNextPart(); !status.ok()) return MakeError(std::move(status));
      continue;
    }
    Result<DecodedEntries> decoded = DecodeBlock(blocks_.front());
    if (!decoded) {
      return MakeError(decoded.error().AddContext(GetPartPath(directory_, next_part_ - 1)));
    }
    blocks_.pop_front();
    decoded_ = std::move(*decoded);
    next_entry_ = 0;
  }
}

Status BackupReader::LoadNextPart() {
  Result<wire::BackupPart> part = ReadPart(directory_, next_part_++);
  if (!part) return part.error();
  if (part->high() >= range_.high) end_part_ = next_part_;
  if (!range_.Overlaps({part->low(), part->high()})) return Status::Ok();
  for (std::string& block : *part->mutable_blocks()) blocks_.emplace_back(std::move(block));
  return Status::Ok();
}

}  // namespace rpstore
