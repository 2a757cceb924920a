#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/segment/segment_checksum.h"
#include "storage/table/table.h"

namespace rpstore::storage {

// Writes tables into new segment files. It blocks, so it is used on one worker thread.
class SegmentWriter {
 public:
  struct Options {
    std::shared_ptr<OpenFileCache> open_files;
    std::string directory;
    std::uint64_t first_file_id = 0;  // Further files have consecutive ids.
    std::size_t block_bytes = 0;
    std::shared_ptr<const std::atomic<bool>> cancelled;  // Once set, FinishTable fails.
    // Unless it is set, the writer offers the CPU to other threads every few blocks.
    std::shared_ptr<const std::atomic<bool>> urgent;
    // If set, a file ends with the table that takes it to this size.
    std::optional<std::uint64_t> max_file_bytes;
    bool writes_parity = true;
    // If set, it counts the finished writes and syncs.
    std::shared_ptr<std::atomic<std::uint64_t>> operation_count;
  };

  explicit SegmentWriter(Options options) : options_(std::move(options)) {}

  // Both extend the current table, whose keys must ascend. The bytes of `entry` must stay valid
  // until FinishTable. `block` is the encoding of `entries`, whose commit times are needed but not
  // their values.
  void AddEntry(const Entry& entry);
  void AddBlock(const Slice& block, std::span<const Entry> entries);
  // Returns false if `block`, or the one that the preceding entries would form, is too small.
  bool ShouldReuseBlock(const Slice& block) const;
  bool IsTableEmpty() const { return unencoded_entries_.empty() && table_.data_bytes == 0; }
  // Ends the current table, which must not be empty. It is readable only after Commit.
  Result<WrittenTable> FinishTable();
  // Ends the current file unless it or the last partition is small. The tables of one partition
  // tend to become garbage together, and a file that holds nothing else is then deleted without
  // being rewritten.
  Status EndPartition();

  // Makes the files and their directory entries durable, and returns them.
  Result<SegmentFiles> Commit();
  // Removes the files after a failure.
  void Abort();

  const Options& options() const { return options_; }

 private:
  struct PendingTable {
    TableIndexBuilder index;
    TableStats stats{.max_key_time = Timestamp::min(), .min_key_time = Timestamp::max()};
    std::uint32_t data_bytes = 0;
    std::string commit_time_columns;
  };

  void EncodeEntries(bool keeps_last_block);
  void AppendBlock(const Slice& block, std::span<const Entry> entries);
  Status CountOperation(Status status) const;
  Status CreateFile();
  Status WriteBytes(std::string_view bytes);
  Status WriteWholePages();
  void AppendParitySection();
  Status SyncAndCloseFile();

  const Options options_;
  std::vector<std::shared_ptr<SegmentFile>> segments_;
  std::shared_ptr<File> file_;  // The open file of segments_.back(), or null.
  std::string buffer_;          // The bytes that follow those written to `file_`.
  SegmentChecksum checksum_;    // Of the bytes written to `file_`.
  // Those bytes, if the file gets parity: its stripes depend on the file's final size.
  std::vector<std::string> written_parts_;
  PendingTable table_;
  std::uint64_t partition_bytes_ = 0;  // Of the blocks since the last EndPartition.
  std::vector<Entry> unencoded_entries_;
  std::size_t unencoded_bytes_ = 0;
  std::size_t raw_bytes_since_yield_ = 0;
  std::vector<std::uint64_t> key_hashes_;
  std::vector<Timestamp> key_times_;
};

}  // namespace rpstore::storage
