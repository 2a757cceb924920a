#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "raft/durable_state.h"

namespace rpstore::raft {

// Every entry after the compaction point, in memory, and the configurations and verification
// records that they introduce.
class Log {
 public:
  Log(const LogBase& base, std::vector<Entry> entries);

  LogPosition compaction_point() const { return compaction_point_; }
  LogPosition GetLastPosition() const {
    return entries_.empty() ? compaction_point_ : entries_.back().position;
  }
  LogIndex GetLastIndex() const { return compaction_point_.index + entries_.size(); }
  // The memory that the entries occupy.
  std::size_t size_bytes() const { return size_bytes_; }

  // Requires compaction_point().index < index <= GetLastIndex().
  const Entry& GetEntry(LogIndex index) const;
  // These five require compaction_point().index <= index <= GetLastIndex().
  LogPosition GetPosition(LogIndex index) const;
  TermChecksum GetChecksum(LogIndex index) const;
  const Configuration& GetConfigurationAt(LogIndex index) const;
  LogIndex GetConfigurationIndexAt(LogIndex index) const;
  LogBase GetBaseAt(LogIndex index) const;
  // Returns whether `position` is the compaction point or an entry.
  bool Contains(LogPosition position) const;
  // Returns the first position that this log shares with another one, whose entries up to it
  // differ. The other log has `checksum` at `position`, and then `entries`.
  std::optional<LogPosition> FindFork(LogPosition position, TermChecksum checksum,
                                      std::span<const Entry> entries = {}) const;
  // Returns the entries from `first` up to the one that reaches `max_bytes`.
  std::vector<Entry> CopyEntries(LogIndex first, std::size_t max_bytes = SIZE_MAX) const;
  // Returns the last position whose term and index are both at most those of `limit`, or the
  // compaction point if there is none.
  LogPosition FindLastPossibleMatch(LogPosition limit) const;

  // The latest configuration, which may be uncommitted.
  const Configuration& configuration() const { return configurations_.rbegin()->second; }
  LogIndex configuration_index() const { return configurations_.rbegin()->first; }

  // The latest record of `node`, which may be uncommitted, or an empty value.
  Verification GetVerificationRecord(NodeId node) const;
  bool HasVerificationRecords() const { return !verification_records_.rbegin()->second.empty(); }
  const TermHistory& term_history() const { return term_history_; }

  void Append(Entry entry);
  // Removes the entries at and after `first`.
  void TruncateFrom(LogIndex first);
  // Removes the entries up to and including `last`.
  void CompactThrough(LogIndex last);

 private:
  void UpdateVerificationRecords(const Entry& entry);

  LogPosition compaction_point_;
  std::deque<Entry> entries_;
  std::deque<TermChecksum> checksums_;  // Of the compaction point and of each entry.
  // Never empty. The first key is at most compaction_point_.index.
  std::map<LogIndex, Configuration> configurations_;
  std::map<LogIndex, VerificationRecords> verification_records_;  // Likewise.
  TermHistory term_history_;
  std::size_t size_bytes_ = 0;
};

inline std::size_t GetEntryBytes(const Entry& entry) {
  return sizeof(Entry) + entry.payload.size();
}

}  // namespace rpstore::raft
