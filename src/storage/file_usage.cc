#include "storage/file_usage.h"

#include <algorithm>

#include <absl/container/btree_map.h>

#include "storage/segment_checksum.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kMaxRelocatedBytes = std::uint64_t{8} << 20;
constexpr std::uint64_t kSmallFileBytes = std::uint64_t{64} << 10;
constexpr std::size_t kMaxSmallFiles = 32;

}  // namespace

FileUsage::FileUsage(PartitionMap& partitions) {
  absl::btree_map<std::uint64_t, UsedFile> files;
  partitions.VisitTables(KeyRange::All(), [&](const TableRef& table) {
    if (!table.table->is_on_disk()) return;
    const TableLocation& location = table.table->location;
    UsedFile& file = files[location.file->id()];
    file.size_bytes = location.file->size_bytes();
    file.live_bytes += table.ScaleToClip(location.data_bytes + location.index_bytes);
  });
  for (const auto& [id, file] : files) {
    files_.push_back(
        {id, file.size_bytes, std::min(file.live_bytes + kSegmentTrailerBytes, file.size_bytes)});
    file_bytes_ += file.size_bytes;
    garbage_bytes_ += file.size_bytes - files_.back().live_bytes;
  }
  std::stable_sort(files_.begin(), files_.end(), [](const UsedFile& left, const UsedFile& right) {
    return left.live_bytes * right.size_bytes < right.live_bytes * left.size_bytes;
  });
}

FileIdSet FileUsage::SelectFilesToRewrite(std::uint64_t max_garbage_percent) const {
  FileIdSet selected;
  if (HasGarbageAbove(max_garbage_percent)) {
    std::uint64_t relocated_bytes = 0;
    for (const UsedFile& file : files_) {
      const std::uint64_t garbage_bytes = file.size_bytes - file.live_bytes;
      if (relocated_bytes >= kMaxRelocatedBytes ||
          garbage_bytes * 100 <= file.size_bytes * max_garbage_percent) {
        break;
      }
      selected.insert(file.id);
      relocated_bytes += file.live_bytes;
    }
    return selected;
  }
  for (const UsedFile& file : files_) {
    if (file.size_bytes < kSmallFileBytes) selected.insert(file.id);
    if (selected.size() > kMaxSmallFiles) return selected;
  }
  return {};
}

}  // namespace rpstore::storage
