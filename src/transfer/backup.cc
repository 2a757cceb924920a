#include "transfer/backup.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <deque>
#include <future>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/units.h"
#include "format/block_builder.h"
#include "rpstore/key_codec.h"
#include "runtime/posix_file_system.h"
#include "transfer/backup.pb.h"
#include "transfer/bulk_writer.h"

namespace rpstore {
namespace {

constexpr std::uint32_t kBackupFormatVersion = 1;
constexpr const char* kPartPrefix = "part-";
constexpr const char* kPartSuffix = ".rpbackup";
constexpr std::size_t kMaxCompressingParts = 4;
constexpr std::size_t kMaxRestoringParts = 4;

std::string GetPartPath(const std::string& directory, std::uint64_t index) {
  return fmt::format("{}/{}{:08}{}", directory, kPartPrefix, index, kPartSuffix);
}

// Copying a directory may add files such as "._part-00000000.rpbackup" or "part-00000000
// (1).rpbackup".
bool IsPartName(absl::string_view name) {
  return absl::ConsumePrefix(&name, kPartPrefix) && absl::ConsumeSuffix(&name, kPartSuffix) &&
         std::ranges::all_of(name, absl::ascii_isdigit);
}

// To the caller, a missing or damaged backup is a bad argument and not a fault of the cluster.
tl::unexpected<Status> MakeUnreadableError(const Status& cause) {
  return MakeError(StatusCode::kInvalidArgument, "cannot read the backup: {}", cause.message());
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

// The parts that exist in a directory.
struct BackupPrefix {
  BackupSummary summary;
  std::string high;  // They hold the records below this key.

  bool IsComplete() const { return high == GetEndKey(); }
};

Result<BackupPrefix> VerifyParts(const std::string& directory) {
  const auto names = GetPosixFileSystem().ListDirectory(directory);
  if (!names) return MakeUnreadableError(names.error());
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
  }
  return prefix;
}

// Appends parts to a backup. They are compressed in parallel but written in order, so that the
// files always form a prefix that a later run can continue.
class PartWriter {
 public:
  PartWriter(std::string directory, BackupPrefix prefix, std::uint64_t part_bytes)
      : directory_(std::move(directory)), part_bytes_(part_bytes), prefix_(std::move(prefix)) {}

  Status AddBatch(ScanResult batch) {
    const auto shared_batch = std::make_shared<const ScanResult>(std::move(batch));
    open_part_.buffers.push_back(shared_batch);
    for (const Record& record : shared_batch->records) {
      if (open_bytes_ > 0 && open_bytes_ >= part_bytes_) {
        RP_RETURN_IF_ERROR(ClosePart(std::string(record.key)));
        open_part_.buffers.push_back(shared_batch);
      }
      open_part_.entries.push_back({record.key, record.value});
      open_bytes_ += record.key.size() + record.value.size();
      ++prefix_.summary.record_count;
    }
    return Status::Ok();
  }

  // Writes all added records, which are those below `high`.
  Status Flush(std::string high) {
    if (high > prefix_.high && (open_bytes_ > 0 || high == GetEndKey())) {
      RP_RETURN_IF_ERROR(ClosePart(std::move(high)));
    }
    while (!payloads_.empty()) RP_RETURN_IF_ERROR(WriteOldestPart());
    return Status::Ok();
  }

  const BackupSummary& summary() const { return prefix_.summary; }

 private:
  static Result<std::string> EncodePart(wire::BackupPart part, const DecodedEntries& records) {
    for (const Slice& block : EncodeBlocks(records.entries, {.codec = BlockCodec::kZstd})) {
      part.add_blocks(block.data(), block.size());
    }
    if (std::string payload; part.SerializeToString(&payload)) return payload;
    return MakeError(StatusCode::kInvalidArgument, "a part exceeds 2GiB; lower --part-size");
  }

  Status ClosePart(std::string high) {
    wire::BackupPart part;
    part.set_start_time_us(prefix_.summary.start_time.time_since_epoch().count());
    part.set_cluster_id(prefix_.summary.cluster_id);
    part.set_low(prefix_.high);
    part.set_high(high);
    part.set_total_record_count(prefix_.summary.record_count);
    prefix_.high = std::move(high);
    open_bytes_ = 0;
    payloads_.push_back(
        std::async(std::launch::async, EncodePart, std::move(part), std::exchange(open_part_, {})));
    return payloads_.size() < kMaxCompressingParts ? Status::Ok() : WriteOldestPart();
  }

  Status WriteOldestPart() {
    const Result<std::string> payload = payloads_.front().get();
    payloads_.pop_front();
    if (!payload) return payload.error();
    return WriteCheckedFile(GetPosixFileSystem(),
                            GetPartPath(directory_, prefix_.summary.part_count++),
                            kBackupFormatVersion, *payload);
  }

  const std::string directory_;
  const std::uint64_t part_bytes_;
  BackupPrefix prefix_;
  DecodedEntries open_part_;
  std::uint64_t open_bytes_ = 0;
  std::deque<std::future<Result<std::string>>> payloads_;
};

// `client` refuses every other cluster from then on.
Result<std::string> FetchClusterId(Client& client) {
  const Result<std::string> reply = client.Administer("ping", "{}");
  if (!reply) return MakeError(reply.error());
  nlohmann::json result = nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false);
  if (result.is_object() && result["cluster_id"].is_string()) {
    return result["cluster_id"].get<std::string>();
  }
  return MakeError(StatusCode::kCorruption, "the reply to ping has no cluster_id");
}

Status CopyRecords(Client& client, std::string from, PartWriter& writer,
                   const BackupOptions& options) {
  Status write_status;
  const ScanEnd end = client.ScanStream({.from = std::move(from)}, [&](ScanResult batch) {
    write_status = writer.AddBatch(std::move(batch));
    options.report_progress(writer.summary().record_count);
    return write_status.ok();
  });
  RP_RETURN_IF_ERROR(write_status);
  RP_RETURN_IF_ERROR(writer.Flush(end.resume ? end.resume->from : GetEndKey()));
  return end.status;
}

Status WritePartRecords(const std::string& directory, std::uint64_t index, BulkWriter& writer) {
  Result<wire::BackupPart> part = ReadPart(directory, index);
  if (!part) return part.error();
  for (std::string& block : *part->mutable_blocks()) {
    const Result<DecodedEntries> decoded = DecodeBlock(Slice(std::move(block)));
    if (!decoded) return decoded.error().AddContext(GetPartPath(directory, index));
    for (const Entry& entry : decoded->entries) {
      RP_RETURN_IF_ERROR(writer.Add(std::string(entry.key), std::string(entry.value)));
    }
  }
  return writer.Flush();
}

RestoreSummary RestorePart(Client& client, const std::string& directory, std::uint64_t index,
                           Mutation::Kind kind) {
  RestoreSummary summary;
  const auto count_failure = [&](std::string_view key, std::uint64_t /*tag*/, const Status& error) {
    if (error.code() == StatusCode::kAlreadyExists) {
      ++summary.conflict_count;
      summary.first_conflict_part = index;
      return Status::Ok();
    }
    const std::optional<DecodedKey> decoded = DecodeKey(key);
    if (!error.IsKeyExpired() || !decoded) return error;
    ++summary.expired_count;
    summary.first_expired_part = index;
    summary.latest_expired_time = std::max(summary.latest_expired_time, decoded->time);
    return Status::Ok();
  };
  BulkWriter writer(client, kind, count_failure);
  summary.error = WritePartRecords(directory, index, writer);
  if (!summary.error.ok()) summary.failed_part = index;
  summary.stored_count = writer.stored_count();
  summary.may_have_stored = writer.may_have_stored();
  return summary;
}

// Parts are added in ascending order.
void AddPartSummary(const RestoreSummary& part, RestoreSummary& total) {
  total.may_have_stored = total.may_have_stored || part.may_have_stored;
  if (total.failed_part) return;
  total.failed_part = part.failed_part;
  total.error = part.error;
  if (total.failed_part) return;
  total.stored_count += part.stored_count;
  total.conflict_count += part.conflict_count;
  total.expired_count += part.expired_count;
  total.latest_expired_time = std::max(total.latest_expired_time, part.latest_expired_time);
  if (!total.first_conflict_part) total.first_conflict_part = part.first_conflict_part;
  if (!total.first_expired_part) total.first_expired_part = part.first_expired_part;
}

}  // namespace

Result<BackupSummary> CreateBackup(Client& client, const std::string& directory,
                                   const BackupOptions& options) {
  if (options.part_bytes == 0 || options.part_bytes > kMaxBackupPartBytes) {
    return MakeError(StatusCode::kInvalidArgument, "--part-size is {}; the limit is 1B to {}",
                     FormatSize(options.part_bytes), FormatSize(kMaxBackupPartBytes));
  }
  FileSystem& file_system = GetPosixFileSystem();
  if (Status status = file_system.CreateDirectories(directory); !status.ok()) {
    return MakeError(StatusCode::kInvalidArgument, "{}", status.message());
  }
  const auto lock = file_system.LockFile(directory + "/backup.lock");
  if (!lock) return MakeError(lock.error());
  Result<BackupPrefix> prefix = VerifyParts(directory);
  if (!prefix) return MakeError(prefix.error());
  if (prefix->IsComplete()) {
    return MakeError(StatusCode::kAlreadyExists,
                     "{} already holds a complete backup; choose another directory", directory);
  }
  const Result<std::string> cluster_id = FetchClusterId(client);
  if (!cluster_id) return MakeError(cluster_id.error());
  BackupSummary& summary = prefix->summary;
  if (summary.part_count == 0) {
    summary.start_time = std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
    summary.cluster_id = *cluster_id;
  } else if (summary.cluster_id == *cluster_id) {
    options.report_resume(summary);
  } else {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} holds an incomplete backup of {}, but this is cluster {}; choose another directory",
        directory,
        summary.cluster_id.empty() ? "an unrecorded cluster" : "cluster " + summary.cluster_id,
        *cluster_id);
  }
  PartWriter writer(directory, *prefix, options.part_bytes);
  const Status status = CopyRecords(client, prefix->high, writer, options);
  if (status.ok()) return writer.summary();
  return MakeError(status.AddContext("the backup is incomplete; repeat the command to resume it"));
}

Result<BackupSummary> VerifyBackup(const std::string& directory) {
  const Result<BackupPrefix> prefix = VerifyParts(directory);
  if (!prefix) return MakeError(prefix.error());
  if (prefix->IsComplete()) return prefix->summary;
  return MakeError(StatusCode::kInvalidArgument, "the backup is incomplete: {} is missing",
                   GetPartPath(directory, prefix->summary.part_count));
}

Result<RestoreSummary> RestoreBackup(Client& client, const std::string& directory,
                                     const RestoreOptions& options) {
  const Result<BackupSummary> backup = VerifyBackup(directory);
  if (!backup) return MakeError(backup.error());
  if (options.first_part >= backup->part_count) {
    return MakeError(StatusCode::kInvalidArgument, "--from-part is {}, but the last part is {}",
                     options.first_part, backup->part_count - 1);
  }
  RestoreSummary summary{.is_resumed = options.first_part > 0};
  const auto kind = options.overwrite ? Mutation::Kind::kPut : Mutation::Kind::kInsert;
  // Parts hold disjoint keys, so even puts may run concurrently.
  std::deque<std::future<RestoreSummary>> pending;
  for (std::uint64_t index = options.first_part;;) {
    while (!summary.failed_part && index < backup->part_count &&
           pending.size() < kMaxRestoringParts) {
      pending.push_back(
          std::async(std::launch::async, RestorePart, std::ref(client), directory, index++, kind));
    }
    if (pending.empty()) break;
    AddPartSummary(pending.front().get(), summary);
    pending.pop_front();
    options.report_progress(summary.stored_count);
  }
  return summary;
}

Status CheckExpiredRecords(const RestoreSummary& summary,
                           std::optional<std::chrono::nanoseconds> retention, Timestamp now) {
  if (summary.expired_count == 0) return Status::Ok();
  if (!retention ||
      summary.latest_expired_time >= now - std::chrono::floor<Timestamp::duration>(*retention)) {
    return MakeStatus(
        StatusCode::kUnavailable,
        "the restore is incomplete: `retention` is {}, which keeps some of the skipped records. "
        "A group has not applied that setting yet, or a clock is wrong; repeat the command",
        retention ? FormatDuration(*retention) : "none");
  }
  if (summary.is_resumed || summary.stored_count + summary.conflict_count > 0) return Status::Ok();
  return {StatusCode::kInvalidArgument,
          "every record of the backup is older than the retention cutoff; lengthen `retention` "
          "with `rpstore config set`, and repeat the command"};
}

std::uint64_t FindResumePart(const RestoreSummary& summary, bool is_expiry_explained) {
  const std::uint64_t failed_part = summary.failed_part.value_or(0);
  return std::min(
      summary.first_conflict_part.value_or(failed_part),
      is_expiry_explained ? failed_part : summary.first_expired_part.value_or(failed_part));
}

}  // namespace rpstore
