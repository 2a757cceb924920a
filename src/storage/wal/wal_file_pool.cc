#include "storage/wal/wal_file_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::chrono::seconds kFastFillTime{2};
constexpr std::chrono::milliseconds kCreationRetryDelay{500};
constexpr std::uint64_t kFilesUntilPressure = 8;

}  // namespace

WalFilePool::WalFilePool(Runtime& runtime, const WalOptions& options, std::vector<WalFile> files)
    : runtime_(runtime),
      options_(options),
      live_files_(std::make_move_iterator(files.begin()), std::make_move_iterator(files.end())),
      new_file_bytes_(options.initial_file_bytes),
      last_switch_time_(runtime.Now()) {}

void WalFilePool::ReserveSpace(std::uint64_t batch_bytes) {
  const bool fits = current().write_offset + batch_bytes <= current().size_bytes;
  if (current().write_offset == 0 || (fits && (!current().is_purged || free_files_.empty())))
    return;
  if (free_files_.empty()) return runtime_.HitProbe("wal.file_extended");

  const Duration fill_time = runtime_.Now() - std::exchange(last_switch_time_, runtime_.Now());
  if (fill_time * (1.0 * new_file_bytes_ / current().size_bytes) < kFastFillTime) {
    new_file_bytes_ = std::min(2 * new_file_bytes_, options_.max_file_bytes);
  }
  live_files_.push_back(std::move(free_files_.back()));
  free_files_.pop_back();
  if (std::exchange(current().write_offset, 0) > 0) runtime_.HitProbe("wal.file_recycled");
}

void WalFilePool::PrepareSpareFile() {
  const bool is_needed = current().is_purged || current().write_offset >= current().size_bytes / 4;
  if (is_needed && !creating_file_ && free_files_.empty()) CreateSpareFile(runtime_.random()());
}

void WalFilePool::SetShrinking(bool is_shrinking) {
  is_shrinking_ = is_shrinking;
  if (is_shrinking) new_file_bytes_ = options_.initial_file_bytes;
}

// Retries keep `id`, so failed attempts leave at most one file behind.
void WalFilePool::CreateSpareFile(std::uint64_t id) {
  creating_file_ = free_files_.empty();
  if (!creating_file_) return retry_timer_.reset();
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [&file_system = runtime_.file_system(), options = options_, id,
       size_bytes = new_file_bytes_] {
        return CreateWalFile(file_system, *options.inventory, options.directory, id, size_bytes);
      },
      guard_.Wrap([this, id](Result<WalFile> file) {
        if (file) {
          free_files_.push_back(std::move(*file));
          creating_file_ = false;
          return retry_timer_.reset();
        }
        if (!retry_timer_) spdlog::warn("Cannot create a WAL file: {}", file.error().ToString());
        new_file_bytes_ = options_.initial_file_bytes;
        retry_timer_ = runtime_.Schedule(kCreationRetryDelay, [this, id] { CreateSpareFile(id); });
      }));
}

void WalFilePool::ReleaseFilesBefore(WalSequence sequence) {
  // The newest batch must survive until the current file holds a newer one.
  const std::size_t min_live_count = current().write_offset == 0 ? 2 : 1;
  while (live_files_.size() > min_live_count && live_files_.front().last_sequence < sequence) {
    WalFile& file = live_files_.front();
    file.is_purged ? RemoveFile(std::move(file)) : free_files_.push_back(std::move(file));
    live_files_.pop_front();
  }
  while (free_files_.size() > 1 &&
         (is_shrinking_ || GetTotalBytes() > GetPressureBytes() + 3 * new_file_bytes_)) {
    RemoveFile(std::move(free_files_.back()));
    free_files_.pop_back();
  }
}

// A file whose removal fails is recycled after the next restart, or removed by the next purge.
void WalFilePool::RemoveFile(WalFile file) {
  ++running_removal_count_;
  auto on_removed = [this, path = file.path](const Status& status) {
    --running_removal_count_;
    if (status.ok()) return;
    unremoved_files_.push_back({.path = path});
    removal_error_ = status;
  };
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [&file_system = runtime_.file_system(), options = options_,
       file = std::move(file)]() mutable {
        file.handle.reset();
        Status status = options.inventory->Remove(file.path);
        if (!status.ok() && status.code() != StatusCode::kNotFound) return status;
        return file_system.SyncDirectory(options.directory);
      },
      guard_.Wrap(std::move(on_removed)));
}

void WalFilePool::StartPurge() {
  for (WalFile& file : live_files_) file.is_purged = true;
  for (WalFile& file : std::exchange(free_files_, {})) RemoveFile(std::move(file));
  for (WalFile& file : std::exchange(unremoved_files_, {})) RemoveFile(std::move(file));
  PrepareSpareFile();
}

Result<bool> WalFilePool::IsPurgeFinished() const {
  if (!unremoved_files_.empty()) return MakeError(removal_error_);
  return !live_files_.front().is_purged && running_removal_count_ == 0;
}

WalSequence WalFilePool::GetPressureSequence() const {
  const std::uint64_t limit_bytes = is_shrinking_ || IsOutOfSpace() ? 0 : GetPressureBytes();
  std::uint64_t used_bytes = live_files_.back().write_offset;
  for (auto file = std::next(live_files_.rbegin()); file != live_files_.rend(); ++file) {
    used_bytes += file->size_bytes;
    if (used_bytes > limit_bytes || file->is_purged) return file->last_sequence;
  }
  return 0;
}

std::uint64_t WalFilePool::GetPressureBytes() const {
  return std::min(options_.pressure_bytes, kFilesUntilPressure * new_file_bytes_);
}

std::uint64_t WalFilePool::GetTotalBytes() const {
  std::uint64_t total_bytes = 0;
  for (const WalFile& file : live_files_) total_bytes += file.size_bytes;
  for (const WalFile& file : free_files_) total_bytes += file.size_bytes;
  return total_bytes;
}

}  // namespace rpstore
