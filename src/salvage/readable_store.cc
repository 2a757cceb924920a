#include "salvage/readable_store.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>

#include "base/error.h"
#include "format/commit_time_column.h"
#include "runtime/posix_file_system.h"
#include "storage/bad_sectors.h"
#include "storage/bloom_filter.h"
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
  // It replaces the link, not its target. PartitionInspector finds the damage that remains.
  const Result<bool> rebuilt =
      storage::RebuildSegmentFile(GetPosixFileSystem(), file.path(), /*open_file=*/nullptr);
  return rebuilt || rebuilt.error().code() == StatusCode::kCorruption ? Status::Ok()
                                                                      : rebuilt.error();
}

struct VisitedBlock {
  KeyRange range;
  Slice bytes;  // Empty if the block is damaged.
  bool has_intact_times = false;
  std::shared_ptr<const storage::TableContents> table;  // Null if the index is damaged.
};

Status VisitBlocks(const storage::TableRef& table, const KeyRange& range,
                   absl::FunctionRef<Status(const VisitedBlock&)> visit) {
  const auto contents =
      storage::TableContents::Load(table.table->location, storage::IoMode::kBlocking);
  if (!contents) {
    return contents.error().code() == StatusCode::kCorruption ? visit({range}) : contents.error();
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
        visit({range.Intersect({std::string(info.first_key), KeyRange::ForKey(info.last_key).high}),
               block, !block.empty() && columns && VerifyCommitTimes(block, columns->front()),
               *contents}));
  }
  return Status::Ok();
}

// Removes the damaged blocks from one partition, and finds what they may have changed.
class PartitionInspector {
 public:
  PartitionInspector(storage::PartitionRuns& partition, ReadableStore& store)
      : partition_(partition), store_(store) {}

  Status Inspect() {
    RP_RETURN_IF_ERROR(RemoveDamagedBlocks());
    for (const KeyRegion& region : store_.unreadable_keys.ListCoveredRegions({partition_.range})) {
      RP_RETURN_IF_ERROR(ClassifyKeys(region.range));
    }
    std::ranges::move(damaged_blocks_, std::back_inserter(store_.damaged_blocks));
    return Status::Ok();
  }

 private:
  Status RemoveDamagedBlocks() {
    auto readable_runs = std::make_shared<storage::RunList>(*partition_.runs);
    for (const storage::Run& run : partition_.runs->runs()) {
      for (const storage::TableRef& table : run.tables) {
        RP_RETURN_IF_ERROR(VisitBlocks(table, table.clip, [&](const VisitedBlock& block) {
          if (block.bytes.empty()) {
            readable_runs->EraseRange(block.range, {run.sequence, run.sequence});
            store_.unreadable_keys.Add(block.range, table.filter.slots);
            damaged_blocks_.push_back(
                {run.sequence, {block.range, table.filter.slots}, block.table});
          } else if (!block.has_intact_times) {
            store_.keys_without_times.Add(block.range, table.filter.slots);
          }
          return Status::Ok();
        }));
      }
    }
    partition_.runs = std::move(readable_runs);
    return Status::Ok();
  }

  // Judges the newest readable entry of each key. The runs come newest first.
  Status ClassifyKeys(const KeyRange& range) {
    absl::flat_hash_set<std::string> seen_keys;
    for (const storage::Run& run : partition_.runs->runs()) {
      for (const storage::TableRef& table : run.FindOverlappingTables(range)) {
        const auto classify_block = [&](const VisitedBlock& block) {
          const Result<DecodedEntries> decoded = DecodeBlock(block.bytes);
          if (!decoded) return decoded.error();
          for (const Entry& entry : decoded->entries) {
            if (block.range.Contains(entry.key) && table.filter.Matches(entry.key) &&
                seen_keys.emplace(std::string(entry.key)).second) {
              ClassifyEntry(entry, run.sequence);
            }
          }
          return Status::Ok();
        };
        RP_RETURN_IF_ERROR(VisitBlocks(table, table.clip.Intersect(range), classify_block));
      }
    }
    return Status::Ok();
  }

  void ClassifyEntry(const Entry& entry, storage::RunSequence sequence) {
    const bool may_be_shadowed = MayBeInDamagedBlock(damaged_blocks_, entry.key, sequence + 1);
    if (entry.tombstone && !may_be_shadowed) store_.erased_keys.Add(KeyRange::ForKey(entry.key));
    if (!entry.tombstone && may_be_shadowed) store_.shadowed_keys.emplace(entry.key);
  }

  storage::PartitionRuns& partition_;
  ReadableStore& store_;
  std::vector<DamagedBlock> damaged_blocks_;
};

}  // namespace

bool MayBeInDamagedBlock(std::span<const DamagedBlock> blocks, std::string_view key,
                         storage::RunSequence min_sequence) {
  return std::ranges::any_of(blocks, [&](const DamagedBlock& block) {
    return block.sequence >= min_sequence && block.region.Contains(key) &&
           (block.table == nullptr ||
            storage::MatchesFilter(block.table->GetFilter(), storage::HashFilterKey(key)));
  });
}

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
    const Status status = PartitionInspector(partition, store).Inspect();
    if (!status.ok()) return MakeError(status);
  }
  store.manifest =
      storage::EncodeCheckpoint(storage::PartitionMap(state->partitions).PinAllRuns()).manifest;
  return store;
}

}  // namespace rpstore::salvage
