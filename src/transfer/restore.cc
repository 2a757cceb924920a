#include "transfer/restore.h"

#include <algorithm>
#include <deque>
#include <future>

#include "base/error.h"
#include "base/units.h"
#include "transfer/backup_format.h"
#include "transfer/bulk_writer.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxRestoringParts = 4;

Status WriteRecords(BackupReader reader, SlotMask slots, BulkWriter& writer) {
  while (true) {
    const Result<const Entry*> entry = reader.ReadRecord();
    if (!entry) return entry.error();
    if (*entry == nullptr) return writer.Flush();
    if (!slots.Contains((*entry)->key)) continue;
    RP_RETURN_IF_ERROR(writer.Add(std::string((*entry)->key), std::string((*entry)->value)));
  }
}

RestoreSummary RestorePart(Client& client, const std::string& directory, std::uint64_t index,
                           const RestoreOptions& options) {
  RestoreSummary summary;
  BulkWriter writer(client, options.overwrite ? Mutation::Kind::kPut : Mutation::Kind::kInsert,
                    [&summary](std::string_view key, std::uint64_t /*tag*/, const Status& error) {
                      return summary.CountRefusal(key, error);
                    });
  summary.error = WriteRecords({directory, index, index + 1, options.range}, options.slots, writer);
  if (summary.conflict_count > 0) summary.first_conflict_part = index;
  if (summary.expired_count > 0) summary.first_expired_part = index;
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

void RestoreSummary::CountExpiredRecord(Timestamp time) {
  ++expired_count;
  latest_expired_time = std::max(latest_expired_time, time);
}

Status RestoreSummary::CountRefusal(std::string_view key, const Status& failure) {
  if (failure.code() == StatusCode::kAlreadyExists) {
    ++conflict_count;
    return Status::Ok();
  }
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  if (!failure.IsKeyExpired() || !decoded) return failure;
  CountExpiredRecord(decoded->time);
  return Status::Ok();
}

Result<RestoreSummary> RestoreBackup(Client& client, const std::string& directory,
                                     std::uint64_t part_count, const RestoreOptions& options) {
  if (options.first_part >= part_count) {
    return MakeError(StatusCode::kInvalidArgument, "--from-part is {}, but the last part is {}",
                     options.first_part, part_count - 1);
  }
  RestoreSummary summary{.is_resumed = options.first_part > 0};
  // Parts hold disjoint keys, so even puts may run concurrently.
  std::deque<std::future<RestoreSummary>> pending;
  for (std::uint64_t index = options.first_part;;) {
    while (!summary.failed_part && index < part_count && pending.size() < kMaxRestoringParts) {
      pending.push_back(std::async(std::launch::async, RestorePart, std::ref(client), directory,
                                   index++, std::cref(options)));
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
