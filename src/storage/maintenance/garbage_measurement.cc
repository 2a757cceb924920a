#include "storage/maintenance/garbage_measurement.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "format/merge.h"
#include "storage/bloom_filter.h"

namespace rpstore::storage {
namespace {

// These keep a job as short as a compaction.
constexpr std::size_t kMaxJobTables = 1024;
constexpr std::uint64_t kMaxJobRawBytes = std::uint64_t{128} << 20;
constexpr std::uint64_t kRawBytesPerYield = std::uint64_t{1} << 20;

std::uint64_t GetDiskBytes(const TableRef& table) {
  return table.ScaleToClip(table.table->location.data_bytes);
}

// Erased slots need no measurement, because their tables are always rewritten.
bool MayHaveFilteredRecords(const TableRef& table) {
  return table.filter.min_time > table.table->stats.min_key_time ||
         !table.filter.slot_cutoffs.empty();
}

// Decodes the blocks of one table, and keeps the last one.
class BlockCursor {
 public:
  BlockCursor(const ReadSource& source, std::uint64_t& decoded_bytes)
      : source_(source), decoded_bytes_(decoded_bytes) {}

  const ReadSource& source() const { return source_; }
  std::span<const Entry> entries() const { return decoded_.entries; }
  // Returns the share of `entry` in the encoded size of the current block.
  std::uint64_t GetDiskBytes(const Entry& entry) const {
    const BlockInfo block = source_.contents->GetBlock(block_index_);
    return (entry.key.size() + entry.value.size()) * block.encoded_bytes /
           std::max<std::uint32_t>(block.raw_bytes, 1);
  }

  // Appended records lie between the blocks of older tables, even if the tables' bounds overlap.
  bool HasBlockOverlapping(const BlockInfo& other) const {
    if (other.last_key < source_.clip.low || other.first_key >= source_.clip.high) return false;
    const TableContents& contents = *source_.contents;
    const std::size_t index = contents.FindBlock(other.first_key);
    return index < contents.block_count() && contents.GetBlock(index).first_key <= other.last_key;
  }

  Status SeekBlock(std::size_t index, bool skips_values) {
    if (std::exchange(block_index_, index) == index) return {};
    auto decoded = source_.contents->ReadBlocks({index, index + 1}, IoMode::kBlocking)
                       .and_then([skips_values](const std::vector<Slice>& blocks) {
                         return DecodeBlock(blocks.front(), {.skips_values = skips_values});
                       });
    if (!decoded) return decoded.error();
    decoded_ = std::move(*decoded);
    const std::uint64_t previous_bytes =
        std::exchange(decoded_bytes_, decoded_bytes_ + source_.contents->GetBlock(index).raw_bytes);
    // As in SegmentWriter, the worker may share its core with the event loop.
    if (previous_bytes / kRawBytesPerYield != decoded_bytes_ / kRawBytesPerYield)
      std::this_thread::yield();
    return {};
  }

  // Returns nullptr if the table has no live or erasing version of `key`.
  Result<const Entry*> FindVersion(std::string_view key, const FilterProbe& probe) {
    const TableContents& contents = *source_.contents;
    if (!source_.clip.Contains(key) || !probe.Matches(contents.index().filter()) ||
        !source_.filter.Matches(key)) {
      return nullptr;
    }
    const std::size_t index = contents.FindBlock(key);
    if (index == contents.block_count()) return nullptr;
    if (Status status = SeekBlock(index, /*skips_values=*/false); !status.ok())
      return MakeError(std::move(status));
    return FindEntry(entries(), key);
  }

 private:
  const ReadSource& source_;
  std::uint64_t& decoded_bytes_;
  std::size_t block_index_ = SIZE_MAX;
  DecodedEntries decoded_;
};

// Adds the newest version of `key` in `older_cursors`. Those hide the further ones themselves.
Status AddHiddenVersion(std::string_view key, std::span<BlockCursor* const> older_cursors,
                        TableGarbage& garbage) {
  const FilterProbe probe(HashFilterKey(key));
  for (BlockCursor* cursor : older_cursors) {
    const Result<const Entry*> version = cursor->FindVersion(key, probe);
    if (!version) return version.error();
    if (*version == nullptr) continue;
    garbage.hidden_bytes += cursor->GetDiskBytes(**version);
    break;
  }
  return {};
}

Status MeasureTable(std::span<ReadSource> sources, std::uint64_t& decoded_bytes,
                    TableGarbage& garbage) {
  RP_RETURN_IF_ERROR(LoadSources(sources, IoMode::kBlocking));
  std::vector<BlockCursor> cursors;
  for (const ReadSource& source : sources) cursors.emplace_back(source, decoded_bytes);
  BlockCursor& cursor = cursors.front();
  const TableContents& contents = *cursor.source().contents;
  const bool has_filter = garbage.filter.HasCutoff();
  const BlockInterval interval = contents.FindOverlappingBlocks(garbage.clip);
  for (std::size_t index = interval.begin; index < interval.end; ++index) {
    const BlockInfo block = contents.GetBlock(index);
    std::vector<BlockCursor*> older_cursors;
    for (BlockCursor& older : std::span(cursors).subspan(1)) {
      if (older.HasBlockOverlapping(block)) older_cursors.push_back(&older);
    }
    if (older_cursors.empty() && !has_filter) continue;
    RP_RETURN_IF_ERROR(cursor.SeekBlock(index, /*skips_values=*/!has_filter));
    for (const Entry& entry : ClipEntries(cursor.entries(), garbage.clip)) {
      if (garbage.filter.Matches(entry.key)) {
        RP_RETURN_IF_ERROR(AddHiddenVersion(entry.key, older_cursors, garbage));
      } else {
        garbage.filtered_bytes += cursor.GetDiskBytes(entry);
      }
    }
  }
  return {};
}

// Returns the sources that measuring `table` needs, or none if it is not due.
std::vector<ReadSource> ListSources(const TableRef& table, std::span<const Run> older_runs) {
  if (FindGarbage(table) != nullptr) return {};
  std::vector<ReadSource> sources;
  for (const Run& run : older_runs) {
    for (const TableRef& older : run.FindOverlappingTables(table.clip))
      sources.push_back(older.ToSource());
  }
  if (!sources.empty() || MayHaveFilteredRecords(table))
    sources.insert(sources.begin(), table.ToSource());
  return sources;
}

}  // namespace

const TableGarbage* FindGarbage(const TableRef& table) {
  for (const TableGarbage& garbage : table.table->garbage) {
    if (garbage.clip == table.clip && garbage.filter == table.filter) return &garbage;
  }
  return nullptr;
}

bool HasHiddenBytesAbove(std::span<const Run> runs, std::uint64_t percent) {
  if (runs.size() < 2) return false;
  std::uint64_t disk_bytes = 0;
  std::uint64_t hidden_bytes = 0;
  for (const Run& run : runs) {
    for (const TableRef& table : run.tables) {
      disk_bytes += GetDiskBytes(table);
      // A table that a merge has moved to the oldest run no longer hides anything.
      const TableGarbage* const garbage = &run == &runs.back() ? nullptr : FindGarbage(table);
      if (garbage != nullptr) hidden_bytes += garbage->hidden_bytes;
    }
  }
  return hidden_bytes * 100 > disk_bytes * percent;
}

bool HasFilteredBytesAbove(const TableRef& table, std::uint64_t percent) {
  const TableGarbage* const garbage = FindGarbage(table);
  return garbage != nullptr && garbage->filtered_bytes * 100 > GetDiskBytes(table) * percent;
}

GarbageMeasurement::GarbageMeasurement(std::span<Partition* const> partitions,
                                       RunSequence max_sequence) {
  for (const Partition* partition : partitions) {
    const std::span<const Run> runs = partition->run_list().GetStoredRuns();
    for (std::size_t index = 0; index < runs.size(); ++index) {
      if (runs[index].sequence > max_sequence) continue;
      for (const TableRef& table : runs[index].tables) {
        std::vector<ReadSource> sources = ListSources(table, runs.subspan(index + 1));
        if (!sources.empty()) items_.push_back({table.table, std::move(sources)});
        if (items_.size() == kMaxJobTables) return;
      }
    }
  }
}

Status GarbageMeasurement::Execute() {
  std::uint64_t decoded_bytes = 0;
  for (Item& item : items_) {
    if (decoded_bytes >= kMaxJobRawBytes) break;
    // Releases the indexes that were loaded for this table.
    std::vector<ReadSource> sources = std::move(item.sources);
    const TableGarbage empty{.clip = sources.front().clip, .filter = sources.front().filter};
    TableGarbage garbage = empty;
    Status status = MeasureTable(sources, decoded_bytes, garbage);
    if (!status.ok() && status.code() != StatusCode::kCorruption) return status;
    results_.push_back(status.ok() ? garbage : empty);
  }
  return {};
}

void GarbageMeasurement::InstallResults() {
  for (std::size_t index = 0; index < results_.size(); ++index) {
    const std::shared_ptr<Table> table = items_[index].table.lock();
    if (table == nullptr) continue;
    std::erase_if(table->garbage, [&](const TableGarbage& previous) {
      return previous.clip.Overlaps(results_[index].clip);
    });
    table->garbage.push_back(std::move(results_[index]));
  }
}

}  // namespace rpstore::storage
