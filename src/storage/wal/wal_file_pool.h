#pragma once

#include <deque>
#include <vector>

#include "storage/wal/wal.h"
#include "storage/wal/wal_file.h"

namespace rpstore {

// Decides which file the WAL writes to, and creates, recycles and removes its files.
class WalFilePool {
 public:
  // `files` is not empty and is ordered by last_sequence.
  WalFilePool(Runtime& runtime, const WalOptions& options, std::vector<WalFile> files);

  WalFile& current() { return live_files_.back(); }
  // Switches to a free file if `batch_bytes` do not fit the current one. If there is none, the
  // current file grows, which is slower but never waits for a new file.
  void ReserveSpace(std::uint64_t batch_bytes);
  // Starts to create a file in the background if one will be needed soon.
  void PrepareSpareFile();
  // See Wal::SetShrinking.
  void SetShrinking(bool is_shrinking);
  // Frees the files whose records all precede `sequence`.
  void ReleaseFilesBefore(WalSequence sequence);
  // See Wal::StartPurge. The next batch after a spare file is ready leaves the current file.
  void StartPurge();

  // Returns whether the files of every StartPurge so far are deleted, or why one was not.
  Result<bool> IsPurgeFinished() const;
  // Returns the sequence up to which records should be released now, or 0.
  WalSequence GetPressureSequence() const;
  bool IsOutOfSpace() const { return retry_timer_ != nullptr && free_files_.empty(); }

 private:
  std::uint64_t GetPressureBytes() const;
  std::uint64_t GetTotalBytes() const;
  void CreateSpareFile(std::uint64_t id);
  void RemoveFile(WalFile file);

  Runtime& runtime_;
  const WalOptions options_;
  std::deque<WalFile> live_files_;  // Oldest first.
  std::vector<WalFile> free_files_;
  std::uint64_t new_file_bytes_;
  TimePoint last_switch_time_;
  std::size_t running_removal_count_ = 0;
  std::vector<WalFile> unremoved_files_;  // Their removal has failed with `removal_error_`.
  Status removal_error_;
  bool creating_file_ = false;
  bool is_shrinking_ = false;
  // Set from a failed creation until one succeeds or is no longer needed.
  std::unique_ptr<Timer> retry_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
