#include "salvage/readable_store.h"

#include <filesystem>

#include "base/error.h"
#include "runtime/posix_file_system.h"
#include "storage/partition/manifest.h"
#include "storage/segment/segment_rebuild.h"

namespace rpstore::salvage {
namespace {

constexpr std::size_t kMaxOpenFiles = 64;

// Gives `file` the contents of `source_path`, with the size that the manifest expects.
Status LinkSegmentFile(const std::string& source_path, const storage::SegmentFile& file) {
  namespace fs = std::filesystem;
  std::error_code error;
  const std::uintmax_t size_bytes = fs::file_size(source_path, error);
  if (error == std::errc::no_such_file_or_directory) return Status::Ok();
  if (!error && size_bytes == file.size_bytes()) {
    fs::create_symlink(fs::absolute(source_path), file.path(), error);
  } else if (!error && fs::copy_file(source_path, file.path(), error)) {
    fs::permissions(file.path(), fs::perms::owner_write, fs::perm_options::add, error);
    fs::resize_file(file.path(), file.size_bytes(), error);
  }
  if (error) {
    return MakeStatus(StatusCode::kIoError, "cannot link {} as {}: {}", source_path, file.path(),
                      error.message());
  }
  // It replaces the link, not its target. FindDamagedRanges finds the damage that remains.
  const Result<bool> rebuilt =
      storage::RebuildSegmentFile(GetPosixFileSystem(), file.path(), nullptr);
  return !rebuilt && rebuilt.error().code() == StatusCode::kDiskFull ? rebuilt.error()
                                                                     : Status::Ok();
}

Result<std::vector<KeyRange>> FindDamagedRanges(const storage::TableRef& table) {
  const auto contents =
      storage::TableContents::Load(table.table->location, storage::IoMode::kBlocking);
  if (!contents) {
    if (contents.error().code() != StatusCode::kCorruption) return MakeError(contents.error());
    return std::vector{table.clip};
  }
  std::vector<KeyRange> ranges;
  const storage::BlockInterval interval = (*contents)->FindOverlappingBlocks(table.clip);
  for (std::size_t index = interval.begin; index < interval.end; ++index) {
    const storage::BlockInfo block = (*contents)->GetBlock(index);
    const auto bytes = (*contents)->ReadBlocks({index, index + 1}, storage::IoMode::kBlocking);
    if (!bytes && bytes.error().code() != StatusCode::kCorruption) return MakeError(bytes.error());
    if (bytes) {
      const auto header = VerifyBlock(bytes->front().view());
      if (header && header->first_key == block.first_key) continue;
    }
    ranges.push_back(table.clip.Intersect(
        {std::string(block.first_key), KeyRange::ForKey(block.last_key).high}));
  }
  return ranges;
}

// A damaged block may have overwritten or erased the records of the older runs, so those go too.
Status RemoveDamagedRanges(storage::PartitionRuns& partition, CoverageSet& unreadable_keys) {
  auto readable_runs = std::make_shared<storage::RunList>(*partition.runs);
  for (const storage::Run& run : partition.runs->runs()) {
    for (const storage::TableRef& table : run.tables) {
      const auto ranges = FindDamagedRanges(table);
      if (!ranges) return ranges.error();
      for (const KeyRange& range : *ranges) {
        readable_runs->EraseRange(range, {.newest = run.sequence});
        unreadable_keys.Add(range);
      }
    }
  }
  partition.runs = std::move(readable_runs);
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
    const Status status = RemoveDamagedRanges(partition, store.unreadable_keys);
    if (!status.ok()) return MakeError(status);
  }
  store.manifest = storage::EncodeCheckpoint(state->partitions).manifest;
  return store;
}

}  // namespace rpstore::salvage
