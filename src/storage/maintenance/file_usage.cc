#include "storage/maintenance/file_usage.h"

#include <algorithm>
#include <vector>

#include "storage/segment/segment_checksum.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kMaxRelocatedBytes = std::uint64_t{8} << 20;
constexpr std::uint64_t kSmallFileBytes = std::uint64_t{32} << 10;
constexpr std::uint64_t kUrgentGarbagePercent = 50;

}  // namespace

FileUsage::FileUsage(const SegmentFiles& files) {
  for (const auto& file : files) {
    files_[file->id()] = {file->id(), file->size_bytes() - file->parity_section_bytes()};
  }
}

void FileUsage::AddTable(const TableRef& table) {
  if (!table.table->is_on_disk()) return;
  const TableLocation& location = table.table->location;
  const auto position = files_.find(location.file->id());
  if (position == files_.end()) return;
  Usage& usage = position->second;
  const std::uint64_t table_bytes = table.ScaleToClip(location.data_bytes + location.index_bytes);
  usage.live_bytes =
      std::min(usage.size_bytes, std::max(usage.live_bytes, kSegmentTrailerBytes) + table_bytes);
}

bool FileUsage::IsFileUsed(std::uint64_t id) const {
  const auto position = files_.find(id);
  return position != files_.end() && position->second.live_bytes > 0;
}

FileIdSet FileUsage::ListUnusedFiles() const {
  FileIdSet unused;
  for (const auto& [id, usage] : files_) {
    if (usage.live_bytes == 0) unused.insert(id);
  }
  return unused;
}

FileRewrites FileUsage::SelectRewrites(std::uint64_t max_garbage_percent,
                                       std::size_t max_small_files,
                                       std::optional<std::uint64_t> step_bytes) const {
  Usage total;
  std::vector<Usage> candidates;
  FileIdSet small_files;
  for (const auto& [id, usage] : files_) {
    if (usage.live_bytes == 0) continue;
    total.size_bytes += usage.size_bytes;
    total.live_bytes += usage.live_bytes;
    if (usage.HasGarbageAbove(max_garbage_percent)) candidates.push_back(usage);
    if (usage.size_bytes < kSmallFileBytes) small_files.insert(id);
  }
  if (!total.HasGarbageAbove(max_garbage_percent)) {
    return {small_files.size() > max_small_files ? std::move(small_files) : FileIdSet()};
  }
  std::stable_sort(candidates.begin(), candidates.end(), [](const Usage& left, const Usage& right) {
    return left.live_bytes * right.size_bytes < right.live_bytes * left.size_bytes;
  });
  FileRewrites rewrites{.urgent =
                            total.HasGarbageAbove(kUrgentGarbagePercent) ||
                            (step_bytes && total.size_bytes - total.live_bytes > *step_bytes)};
  std::uint64_t relocated_bytes = 0;
  for (const Usage& usage : candidates) {
    if (relocated_bytes >= step_bytes.value_or(kMaxRelocatedBytes)) break;
    rewrites.files.insert(usage.id);
    relocated_bytes += usage.live_bytes;
  }
  return rewrites;
}

}  // namespace rpstore::storage
