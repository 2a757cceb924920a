#include "group/retained_copy_set.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace rpstore::replication {
namespace {

constexpr Duration kCutoffCopyLifetime = std::chrono::hours(24);
// Only the wall clock tells a copy's age at a start, and such a copy exists for wrong clocks.
constexpr Duration kMinLifetimeAfterStart = std::chrono::hours(1);
constexpr Duration kExpiryRetryDelay = std::chrono::minutes(1);

}  // namespace

RetainedCopySet::RetainedCopySet(Runtime& runtime, Metrics& metrics, std::string data_directory)
    : runtime_(runtime),
      count_gauge_(metrics.GetGauge("retained_copies",
                                    "Copies of replicas that are kept for `rpstore salvage`.")),
      data_directory_(std::move(data_directory)) {}

Status RetainedCopySet::Load() {
  FileSystem& file_system = runtime_.file_system();
  RP_RETURN_IF_ERROR(RecoverCopies(file_system, data_directory_));
  const auto names = ListCopyNames(file_system, data_directory_);
  if (!names) return names.error();
  for (const std::string& name : *names) {
    InsertEntry(ReadCopyDescription(file_system, data_directory_, name));
  }
  return Status::Ok();
}

Status RetainedCopySet::AddCopyNow(CopySource source) {
  if (FindCopy(source.copy.group, source.copy.reason, source.copy.position)) return Status::Ok();
  AssignNameAndTime(source.copy);
  const auto size_bytes = WriteCopy(runtime_.file_system(), data_directory_, source);
  if (!size_bytes) return size_bytes.error();
  OnCopyWritten(std::move(source.copy), *size_bytes);
  return Status::Ok();
}

void RetainedCopySet::AddCopy(GroupDirectory& directory, CopySource source, Callback<Status> done) {
  if (FindCopy(source.copy.group, source.copy.reason, source.copy.position)) {
    return directory.EnqueueWork([](FileSystem& /*file_system*/) { return Status::Ok(); },
                                 std::move(done));
  }
  AssignNameAndTime(source.copy);
  const auto size_bytes = std::make_shared<std::uint64_t>();
  // The pin is released on the event loop.
  auto on_written = [this, copy = source.copy, pin = std::move(source.checkpoint.pin), size_bytes,
                     done = std::move(done)](const Status& status) mutable {
    if (status.ok()) {
      OnCopyWritten(std::move(copy), *size_bytes);
    } else if (copy.reason == CopyReason::kCutoff && status.code() == StatusCode::kDiskFull) {
      spdlog::error("group {:016x} expires records without a cutoff copy: {}",
                    ToInteger(copy.group), status.ToString());
      unwritten_copies_.erase({copy.group, copy.reason, copy.position});
      return done(Status::Ok());
    } else if (!FindCopy(copy.group, copy.reason, copy.position)) {
      unwritten_copies_.emplace(copy.group, copy.reason, copy.position);
    }
    done(status);
  };
  directory.EnqueueWork(
      [path = data_directory_, source = std::move(source), size_bytes](FileSystem& file_system) {
        const Result<std::uint64_t> written = WriteCopy(file_system, path, source);
        *size_bytes = written.value_or(0);
        return written ? Status::Ok() : written.error();
      },
      guard_.Wrap(std::move(on_written)));
}

void RetainedCopySet::DeleteCopy(const std::string& name) {
  const auto found = entries_.find(name);
  if (found == entries_.end() || std::exchange(found->second.is_deleting, true)) return;
  spdlog::info("deleting the retained copy {}", name);
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [&file_system = runtime_.file_system(), path = data_directory_, name] {
        return RemoveCopy(file_system, path, name);
      },
      guard_.Wrap([this, found](const Status& status) {
        if (status.ok()) {
          entries_.erase(found);
          return count_gauge_.Set(static_cast<double>(entries_.size()));
        }
        spdlog::error("cannot delete the retained copy {}: {}", found->first, status.ToString());
        found->second.is_deleting = false;
        found->second.retry_time = runtime_.Now() + kExpiryRetryDelay;
      }));
}

void RetainedCopySet::DeleteExpiredCopies(bool has_disk_pressure) {
  for (auto& [name, entry] : entries_) {
    if (entry.copy.reason != CopyReason::kCutoff || entry.is_deleting) continue;
    const TimePoint now = runtime_.Now();
    if (now < entry.retry_time || (!has_disk_pressure && now < entry.expiry_time)) continue;
    runtime_.HitProbe("group.cutoff_copy_expired");
    DeleteCopy(name);
  }
}

const RetainedCopy* RetainedCopySet::FindCopy(GroupId group, CopyReason reason,
                                              LogPosition position) const {
  for (const auto& [name, entry] : entries_) {
    const RetainedCopy& copy = entry.copy;
    if (copy.group == group && copy.reason == reason && copy.position == position &&
        !entry.is_deleting) {
      return &copy;
    }
  }
  return nullptr;
}

std::vector<RetainedCopy> RetainedCopySet::ListCopies() const {
  std::vector<RetainedCopy> copies;
  for (const auto& [name, entry] : entries_) {
    if (!entry.is_deleting) copies.push_back(entry.copy);
  }
  return copies;
}

void RetainedCopySet::AssignNameAndTime(RetainedCopy& copy) {
  copy.name =
      fmt::format("{:016x}-{}-{:08x}", ToInteger(copy.group), GetCopyReasonName(copy.reason),
                  static_cast<std::uint32_t>(runtime_.random()()));
  copy.time = runtime_.GetWallTime();
}

void RetainedCopySet::InsertEntry(RetainedCopy copy) {
  const Duration lifetime = std::clamp(kCutoffCopyLifetime - (runtime_.GetWallTime() - copy.time),
                                       kMinLifetimeAfterStart, kCutoffCopyLifetime);
  Entry& entry = entries_[copy.name];
  entry = {std::move(copy), runtime_.Now() + lifetime};
  count_gauge_.Set(static_cast<double>(entries_.size()));
}

void RetainedCopySet::OnCopyWritten(RetainedCopy copy, std::uint64_t size_bytes) {
  spdlog::warn("group {:016x} retains a copy of its replica in {}; `rpstore salvage` reads it",
               ToInteger(copy.group), GetCopyPath(data_directory_, copy.name));
  runtime_.HitProbe("group.copy_retained");
  unwritten_copies_.erase({copy.group, copy.reason, copy.position});
  copy.size_bytes = size_bytes;
  InsertEntry(std::move(copy));
}

}  // namespace rpstore::replication
