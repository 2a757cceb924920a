#include "salvage/readable_store.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "base/error.h"
#include "format/commit_time_column.h"
#include "runtime/posix_file_system.h"
#include "storage/bad_sectors.h"
#include "storage/partition/manifest.h"
#include "storage/segment/segment_rebuild.h"

namespace rpstore::salvage {
namespace {

constexpr std::size_t kMaxOpenFiles = 64;
constexpr std::uint64_t kCopyChunkBytes = std::uint64_t{4} << 20;

// Returns nullptr if the file is missing or its inode is damaged. Any other failure, such as a
// missing permission, says nothing about the records.
Result<std::shared_ptr<File>> OpenSourceFile(const std::string& path) {
  if (const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC); descriptor >= 0) {
    close(descriptor);
  } else if (errno == ENOENT || errno == EIO || errno == EUCLEAN || errno == EBADMSG) {
    return nullptr;
  }
  auto file = GetPosixFileSystem().OpenFile(path, OpenMode::kReadOnly);
  if (!file) return MakeError(Status(StatusCode::kCorruption, file.error().message()));
  return file;
}

// Zeros replace the bytes that `source` lacks or cannot read.
Status CopySegmentFile(File& source, std::uint64_t source_bytes, const storage::SegmentFile& file) {
  const auto target = GetPosixFileSystem().OpenFile(file.path(), OpenMode::kCreateOrTruncate);
  if (!target) return target.error();
  BadSectorReader reader(source);
  for (std::uint64_t offset = 0; offset < file.size_bytes(); offset += kCopyChunkBytes) {
    const std::uint64_t length = std::min(kCopyChunkBytes, file.size_bytes() - offset);
    auto bytes = reader.Read(offset, std::min(length, std::max(source_bytes, offset) - offset));
    if (!bytes) return bytes.error();
    bytes->resize(length);
    RP_RETURN_IF_ERROR((*target)->Write(offset, *bytes));
  }
  return Status::Ok();
}

// Gives `file` the contents of `source_path`, with the size that the manifest expects.
Status LinkSegmentFile(const std::string& source_path, const storage::SegmentFile& file) {
  const auto source = OpenSourceFile(source_path);
  if (!source) return source.error();
  if (*source == nullptr) return Status::Ok();
  const std::uint64_t size_bytes = (*source)->GetSize().value_or(0);
  std::error_code error;
  if (size_bytes == file.size_bytes()) {
    std::filesystem::create_symlink(std::filesystem::absolute(source_path), file.path(), error);
  }
  if (size_bytes != file.size_bytes() || error) {
    RP_RETURN_IF_ERROR(CopySegmentFile(**source, size_bytes, file));
  }
  // It replaces the link, not its target. RemoveDamagedRanges finds the damage that remains.
  const Result<bool> rebuilt =
      storage::RebuildSegmentFile(GetPosixFileSystem(), file.path(), /*open_file=*/nullptr);
  return rebuilt || rebuilt.error().code() == StatusCode::kCorruption ? Status::Ok()
                                                                      : rebuilt.error();
}

// `block` is empty if it is damaged.
using BlockVisitor =
    absl::FunctionRef<Status(const KeyRange& range, const Slice& block, bool has_intact_times)>;

Status VisitBlocks(const storage::TableRef& table, const KeyRange& range, BlockVisitor visit) {
  const auto contents =
      storage::TableContents::Load(table.table->location, storage::IoMode::kBlocking);
  if (!contents) {
    if (contents.error().code() != StatusCode::kCorruption) return contents.error();
    return visit(range, {}, /*has_intact_times=*/false);
  }
  const storage::BlockInterval interval = (*contents)->FindOverlappingBlocks(range);
  for (std::size_t index = interval.begin; index < interval.end; ++index) {
    const storage::BlockInfo info = (*contents)->GetBlock(index);
    const auto bytes = (*contents)->ReadBlocks({index, index + 1}, storage::IoMode::kBlocking);
    if (!bytes && bytes.error().code() != StatusCode::kCorruption) return bytes.error();
    Slice block = bytes ? bytes->front() : Slice();
    const auto header = VerifyBlock(block.view());
    if (!header || header->first_key != info.first_key) block = {};
    const auto columns =
        (*contents)->ReadCommitTimeColumns({index, index + 1}, storage::IoMode::kBlocking);
    RP_RETURN_IF_ERROR(
        visit(range.Intersect({std::string(info.first_key), KeyRange::ForKey(info.last_key).high}),
              block, !block.empty() && columns && VerifyCommitTimes(block, columns->front())));
  }
  return Status::Ok();
}

// A damaged block may have overwritten or erased the records of the older runs, so those go too.
Status RemoveDamagedRanges(storage::PartitionRuns& partition, ReadableStore& store) {
  auto readable_runs = std::make_shared<storage::RunList>(*partition.runs);
  for (const storage::Run& run : partition.runs->runs()) {
    for (const storage::TableRef& table : run.tables) {
      const auto inspect_block = [&](const KeyRange& range, const Slice& block, bool has_times) {
        if (block.empty()) {
          readable_runs->EraseRange(range, {.newest = run.sequence});
          store.unreadable_keys.Add(range, table.filter.slots);
        } else if (!has_times) {
          store.keys_without_times.Add(range, table.filter.slots);
        }
        return Status::Ok();
      };
      RP_RETURN_IF_ERROR(VisitBlocks(table, table.clip, inspect_block));
    }
  }
  partition.runs = std::move(readable_runs);
  return Status::Ok();
}

// Requires RemoveDamagedRanges, which leaves only the entries that are newer than the damage.
Status FindErasedKeys(const storage::PartitionRuns& partition, ReadableStore& store) {
  const auto add_tombstones = [&](const KeyRange& range, const Slice& block, bool /*has_times*/) {
    const Result<DecodedEntries> decoded = DecodeBlock(block);
    if (!decoded) return decoded.error();
    for (const Entry& entry : decoded->entries) {
      if (entry.tombstone && range.Contains(entry.key)) {
        store.erased_keys.Add(KeyRange::ForKey(entry.key));
      }
    }
    return Status::Ok();
  };
  for (const KeyRegion& region : store.unreadable_keys.ListCoveredRegions({partition.range})) {
    for (const storage::Run& run : partition.runs->runs()) {
      for (const storage::TableRef& table : run.FindOverlappingTables(region.range)) {
        RP_RETURN_IF_ERROR(VisitBlocks(table, table.clip.Intersect(region.range), add_tombstones));
      }
    }
  }
  return Status::Ok();
}

}  // namespace

Result<ReadableStore> PrepareReadableStore(const std::string& manifest,
                                           const std::string& state_path,
                                           const std::string& work_directory) {
  Result<storage::StoredState> state = storage::DecodeManifest(
      manifest, work_directory,
      std::make_shared<storage::OpenFileCache>(GetPosixFileSystem(), kMaxOpenFiles));
  if (!state) return MakeError(state.error());
  for (const auto& file : state->files) {
    const Status status = LinkSegmentFile(state_path + "/" + file->GetName(), *file);
    if (!status.ok()) return MakeError(status);
  }
  ReadableStore store;
  for (storage::PartitionRuns& partition : state->partitions) {
    Status status = RemoveDamagedRanges(partition, store);
    if (status.ok()) status = FindErasedKeys(partition, store);
    if (!status.ok()) return MakeError(status);
  }
  store.manifest = storage::EncodeCheckpoint(state->partitions).manifest;
  return store;
}

}  // namespace rpstore::salvage
