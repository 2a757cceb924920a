#include "storage/segment/segment_writer.h"

#include <thread>

#include "base/error.h"
#include "format/block_builder.h"
#include "format/commit_time_column.h"
#include "format/key_time_reader.h"
#include "storage/bloom_filter.h"
#include "storage/segment/segment_parity.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kMaxSegmentBytes = std::uint64_t{16} << 20;
constexpr std::uint64_t kMinSegmentBytes = std::uint64_t{1} << 20;
constexpr std::size_t kMaxLimitedFilesPerJob = 12;
constexpr std::size_t kWriteBufferBytes = std::size_t{512} << 10;
constexpr std::size_t kKeyTimeSamplePeriod = 16;
// Entries are encoded a few blocks at a time, while they are still in the CPU cache.
constexpr std::size_t kMaxUnencodedBlocks = 4;
// About 0.5 ms of work. Without yielding, a worker that shares its core with the event loop keeps
// it until a scheduler tick, whatever its priority: see journal/background-work.md.
constexpr std::size_t kRawBytesPerYield = std::size_t{256} << 10;

// Small tables are mostly overlay runs. They hold few of the keys but receive most of the filter
// queries, so a lower false-positive rate (0.02% instead of 0.13%) costs little memory there.
std::size_t ChooseFilterBitsPerKey(const TableStats& stats) {
  return stats.raw_bytes < kTableRawBytes / 2 ? 24 : 16;
}

Timestamp ComputeMedian(std::vector<Timestamp> times) {
  const auto median = times.begin() + std::ssize(times) / 2;
  std::nth_element(times.begin(), median, times.end());
  return *median;
}

}  // namespace

void SegmentWriter::AddEntry(const Entry& entry) {
  unencoded_entries_.push_back(entry);
  unencoded_bytes_ += entry.key.size() + entry.value.size();
  if (unencoded_bytes_ >= kMaxUnencodedBlocks * options_.block_bytes)
    EncodeEntries(/*keeps_last_block=*/true);
}

void SegmentWriter::AddBlock(const Slice& block, std::span<const Entry> entries) {
  EncodeEntries(/*keeps_last_block=*/false);
  AppendBlock(block, entries);
}

bool SegmentWriter::ShouldReuseBlock(const Slice& block) const {
  const std::size_t min_bytes = options_.block_bytes / 2;
  return (unencoded_entries_.empty() || unencoded_bytes_ >= min_bytes) &&
         ParseBlockHeader(block.view()).value().raw_bytes >= min_bytes;
}

// Keeping the last block's entries prevents a tiny block if only a few more follow.
void SegmentWriter::EncodeEntries(bool keeps_last_block) {
  auto groups = DivideIntoBlocks(unencoded_entries_, options_.block_bytes);
  if (keeps_last_block && groups.size() > 1) groups.pop_back();
  auto end = unencoded_entries_.begin();
  for (const auto group : groups) {
    AppendBlock(EncodeBlock(group, kStoredCodec), group);
    end += std::ssize(group);
  }
  unencoded_entries_.erase(unencoded_entries_.begin(), end);
  unencoded_bytes_ = CountRawBytes(unencoded_entries_);
}

void SegmentWriter::AppendBlock(const Slice& block, std::span<const Entry> entries) {
  const BlockHeader header = ParseBlockHeader(block.view()).value();
  table_.data_bytes += block.size();
  partition_bytes_ += block.size();
  buffer_.append(block.view());
  CommitTime max_commit_time = 0;
  KeyTimeReader time_reader;
  for (const Entry& entry : entries) {
    max_commit_time = std::max(max_commit_time, CommitTime{entry.commit_time});
    const Timestamp key_time = time_reader.ReadTime(entry.key);
    table_.stats.max_key_time = std::max(table_.stats.max_key_time, key_time);
    table_.stats.min_key_time = std::min(table_.stats.min_key_time, key_time);
    if (key_hashes_.size() % kKeyTimeSamplePeriod == 0) key_times_.push_back(key_time);
    key_hashes_.push_back(HashFilterKey(entry.key));
  }
  const Slice column = EncodeCommitTimes(block, entries);
  table_.commit_time_columns.append(column.view());
  table_.index.AddBlock(header, block.size(), column.size(), max_commit_time);
  table_.stats.AddBlock(header, max_commit_time);
  raw_bytes_since_yield_ += header.raw_bytes;
  if (raw_bytes_since_yield_ >= kRawBytesPerYield && !*options_.urgent) {
    raw_bytes_since_yield_ = 0;
    std::this_thread::yield();
  }
}

Result<WrittenTable> SegmentWriter::FinishTable() {
  if (*options_.cancelled) return MakeError(StatusCode::kUnavailable, "the store was closed");
  if (file_ == nullptr) {
    if (Status status = CreateFile(); !status.ok()) return MakeError(std::move(status));
  }
  EncodeEntries(/*keeps_last_block=*/false);
  PendingTable table = std::exchange(table_, {});
  buffer_.append(table.commit_time_columns);
  table.data_bytes += table.commit_time_columns.size();
  table.stats.median_key_time = ComputeMedian(std::exchange(key_times_, {}));
  const SegmentFile& segment = *segments_.back();
  TableLocation location{.file = segments_.back(),
                         .offset = segment.size_bytes() + buffer_.size() - table.data_bytes,
                         .data_bytes = table.data_bytes};
  const std::uint64_t seed = location.GetChecksumSeed();
  const Slice index =
      table.index.Serialize(BuildFilter(key_hashes_, ChooseFilterBitsPerKey(table.stats)), seed);
  key_hashes_.clear();
  location.index_bytes = static_cast<std::uint32_t>(index.size());
  buffer_.append(index.view());

  // The first flush of a busy store may be many times the store's size.
  const std::uint64_t max_file_bytes = segments_.size() < kMaxLimitedFilesPerJob
                                           ? options_.max_file_bytes.value_or(kMaxSegmentBytes)
                                           : kMaxSegmentBytes;
  Status status;
  if (segment.size_bytes() + buffer_.size() >= max_file_bytes) {
    status = SyncAndCloseFile();
  } else if (buffer_.size() >= kWriteBufferBytes) {
    status = WriteWholePages();
  }
  if (!status.ok()) return MakeError(std::move(status));
  return WrittenTable{
      table.stats, location,
      std::make_shared<const TableContents>(TableIndex::Parse(index, seed).value(), location)};
}

Status SegmentWriter::EndPartition() {
  const bool ends_file = std::exchange(partition_bytes_, 0) >= kMinSegmentBytes / 16 &&
                         file_ != nullptr &&
                         segments_.back()->size_bytes() + buffer_.size() >= kMinSegmentBytes;
  return ends_file ? SyncAndCloseFile() : Status::Ok();
}

Result<SegmentFiles> SegmentWriter::Commit() {
  Status status = file_ == nullptr ? Status::Ok() : SyncAndCloseFile();
  if (status.ok() && !segments_.empty()) {
    status = options_.open_files->file_system().SyncDirectory(options_.directory);
  }
  if (!status.ok()) return MakeError(std::move(status));
  return SegmentFiles(segments_.begin(), segments_.end());
}

void SegmentWriter::Abort() {
  file_.reset();
  for (const auto& segment : segments_) segment->Remove();
  segments_.clear();
}

Status SegmentWriter::CountOperation(Status status) const {
  if (options_.operation_count) options_.operation_count->fetch_add(1, std::memory_order_relaxed);
  return status;
}

Status SegmentWriter::CreateFile() {
  segments_.push_back(std::make_shared<SegmentFile>(options_.open_files, options_.directory,
                                                    options_.first_file_id + segments_.size()));
  auto file = options_.open_files->file_system().OpenFile(segments_.back()->path(),
                                                          OpenMode::kCreateOrTruncate);
  if (!file) return file.error();
  file_ = std::move(*file);
  return {};
}

Status SegmentWriter::WriteBytes(std::string_view bytes) {
  SegmentFile& segment = *segments_.back();
  RP_RETURN_IF_ERROR(CountOperation(file_->Write(segment.size_bytes(), bytes)));
  segment.set_size_bytes(segment.size_bytes() + bytes.size());
  return {};
}

Status SegmentWriter::WriteWholePages() {
  const std::string_view pages(buffer_.data(),
                               buffer_.size() - buffer_.size() % ParityBuilder::kPartAlignment);
  checksum_.AddBytes(pages);
  RP_RETURN_IF_ERROR(WriteBytes(pages));
  std::string remainder;
  remainder.reserve(buffer_.size() + buffer_.size() / 8);  // The next table is probably as large.
  remainder.append(buffer_, pages.size());
  buffer_.resize(pages.size());
  std::string part = std::exchange(buffer_, std::move(remainder));
  if (options_.writes_parity) written_parts_.push_back(std::move(part));
  return {};
}

void SegmentWriter::AppendParitySection() {
  SegmentFile& segment = *segments_.back();
  const auto layout = ParityLayout::ForBody(segment.size_bytes() + buffer_.size());
  ParityBuilder builder(layout);
  for (const std::string& part : std::exchange(written_parts_, {})) {
    builder.AddPart(part);
    if (!*options_.urgent) std::this_thread::yield();
  }
  builder.AddPart(buffer_);
  buffer_.append(builder.BuildSection());
  segment.set_parity_section_bytes(layout.GetSectionBytes());
}

// A failed sync is safe to survive here: the file is discarded, and its entries are written again
// from memory or from the compaction's inputs.
Status SegmentWriter::SyncAndCloseFile() {
  if (options_.writes_parity) AppendParitySection();
  checksum_.AddBytes(buffer_);
  buffer_.append(std::exchange(checksum_, {}).GetTrailer());
  RP_RETURN_IF_ERROR(WriteBytes(buffer_));
  buffer_.clear();
  RP_RETURN_IF_ERROR(CountOperation(file_->Sync()));
  options_.open_files->Insert(segments_.back().get(), std::exchange(file_, nullptr));
  return {};
}

}  // namespace rpstore::storage
