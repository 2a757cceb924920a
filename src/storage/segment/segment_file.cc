#include "storage/segment/segment_file.h"

#include <tuple>

#include "base/error.h"
#include "storage/read_failure.h"
#include "storage/segment/segment_rebuild.h"

namespace rpstore::storage {

std::shared_ptr<File> OpenFileCache::Find(const SegmentFile* segment) {
  const std::lock_guard lock(mutex_);
  const auto position = positions_.find(segment);
  if (position == positions_.end()) return nullptr;
  files_.splice(files_.begin(), files_, position->second);
  return files_.front().second;
}

void OpenFileCache::Insert(const SegmentFile* segment, std::shared_ptr<File> file) {
  // Reads know their size. The kernel would add up to 8 MiB to each: see journal/large-node.md.
  file->DisableReadahead();
  FileList evicted;  // Closed after the mutex is released.
  const std::lock_guard lock(mutex_);
  if (positions_.contains(segment)) return;
  positions_[segment] = files_.emplace(files_.begin(), segment, std::move(file));
  if (files_.size() > capacity_) {
    positions_.erase(files_.back().first);
    evicted.splice(evicted.end(), files_, std::prev(files_.end()));
  }
}

void OpenFileCache::Erase(const SegmentFile* segment) {
  FileList erased;  // Closed after the mutex is released.
  const std::lock_guard lock(mutex_);
  if (const auto node = positions_.extract(segment)) {
    erased.splice(erased.end(), files_, node.mapped());
  }
}

SegmentFile::SegmentFile(std::shared_ptr<OpenFileCache> open_files, const std::string& directory,
                         std::uint64_t id)
    : open_files_(std::move(open_files)), id_(id), path_(directory + "/" + GetName()) {}

std::string SegmentFile::GetName() const { return fmt::format("{:016x}{}", id_, kSegmentSuffix); }

Result<Slice> SegmentFile::Read(std::uint64_t offset, std::size_t length, IoMode mode) const {
  const auto file = Open(mode);
  if (!file) return MakeError(file.error());
  auto bytes = mode == IoMode::kBlocking ? (*file)->Read(offset, length)
                                         : (*file)->ReadCached(offset, length);
  if (bytes || bytes.error().code() == StatusCode::kUnavailable) return bytes;
  return MakeError(ToUnreadableDataStatus(bytes.error()));
}

void SegmentFile::StartReading(std::uint64_t offset, std::size_t length) const {
  if (const auto file = Open(IoMode::kBlocking)) (*file)->StartReading(offset, length);
}

Status SegmentFile::VerifySize() const {
  const auto file = Open(IoMode::kBlocking);
  return file ? CheckSize(**file) : file.error();
}

Result<std::shared_ptr<File>> SegmentFile::OpenUncached() const {
  auto file = OpenPath(OpenMode::kUncached);
  if (!file) return file;
  if (Status status = CheckSize(**file); !status.ok()) return MakeError(std::move(status));
  return file;
}

Status SegmentFile::Restore() const {
  const auto file = Open(IoMode::kBlocking);
  if (!file) return file.error();
  RP_RETURN_IF_ERROR(CheckSize(**file));
  RP_RETURN_IF_ERROR(RestoreSegmentFile(open_files_->file_system(), path_, **file));
  open_files_->Erase(this);
  return VerifySize();  // Opens the new file.
}

Status SegmentFile::CheckSize(File& file) const {
  const auto size = file.GetSize();
  if (!size) return size.error();
  if (*size == size_bytes_) return {};
  return MakeStatus(StatusCode::kCorruption, "{} has {} bytes, expected {}", path_, *size,
                    size_bytes_);
}

void SegmentFile::Remove() const {
  open_files_->Erase(this);
  std::ignore = open_files_->unremoved_files().Remove(path_);
}

Result<std::shared_ptr<File>> SegmentFile::Open(IoMode mode) const {
  if (std::shared_ptr<File> file = open_files_->Find(this)) return file;
  if (mode == IoMode::kCachedOnly) return MakeError(StatusCode::kUnavailable, "not open");
  auto file = OpenPath(OpenMode::kReadOnly);
  if (file) open_files_->Insert(this, *file);
  return file;
}

Result<std::shared_ptr<File>> SegmentFile::OpenPath(OpenMode mode) const {
  auto file = open_files_->file_system().OpenFile(path_, mode);
  if (file || file.error().code() != StatusCode::kNotFound) return file;
  return MakeError(ToUnreadableDataStatus(file.error()));
}

}  // namespace rpstore::storage
