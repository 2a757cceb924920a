#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/metrics.h"
#include "group/retained_copy_files.h"

namespace rpstore::replication {

// The retained copies of one data directory. Confined to one event loop.
//
// A copy with CopyReason::kCutoff expires after a day, or as soon as the disk is under pressure.
// Every other copy stays until DeleteCopy.
class RetainedCopySet {
 public:
  RetainedCopySet(Runtime& runtime, Metrics& metrics, std::string data_directory);

  // Lists the complete copies on the disk, and removes the incomplete ones. Blocks.
  Status Load();
  // Writes a copy at once. Blocks.
  Status AddCopyNow(CopySource source);
  // Writes a copy after the earlier operations of `directory`, and before its later ones, unless
  // FindCopy has an equal one. It fills in the name, time and size. `done` does not run inline.
  // On a full disk, it skips a copy with CopyReason::kCutoff, since expiry has to free the space.
  void AddCopy(GroupDirectory& directory, CopySource source, Callback<Status> done);
  // Starts deleting the copy, if it exists. It is listed again if that fails.
  void DeleteCopy(const std::string& name);
  void DeleteExpiredCopies(bool has_disk_pressure);

  // Both return only durable copies.
  const RetainedCopy* FindCopy(GroupId group, CopyReason reason, LogPosition position) const;
  std::vector<RetainedCopy> ListCopies() const;
  // Returns the number of copies whose last AddCopy has failed.
  std::size_t GetUnwrittenCount() const { return unwritten_copies_.size(); }

 private:
  struct Entry {
    RetainedCopy copy;
    TimePoint expiry_time;
    TimePoint retry_time;  // Of the expiry, after a failed deletion.
    bool is_deleting = false;
  };

  void AssignNameAndTime(RetainedCopy& copy);
  void InsertEntry(RetainedCopy copy);
  void OnCopyWritten(RetainedCopy copy, std::uint64_t size_bytes);

  Runtime& runtime_;
  prometheus::Gauge& count_gauge_;
  const std::string data_directory_;
  std::map<std::string, Entry> entries_;  // By name.
  std::set<std::tuple<GroupId, CopyReason, LogPosition>> unwritten_copies_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
