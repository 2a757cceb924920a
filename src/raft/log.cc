#include "raft/log.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/error.h"
#include "raft/codec.h"

namespace rpstore::raft {
namespace {

// `history` maps the index of an entry to the value that it introduces.
template <typename History>
auto FindValueAt(History& history, LogIndex index) {
  return std::prev(history.upper_bound(index));
}

// Returns the checksum at `entry`, given that at the position before it. Each term starts anew, so
// a log whose base has no checksum regains one.
TermChecksum ExtendChecksum(TermChecksum checksum, LogPosition previous, const Entry& entry) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const bool starts_term = entry.position.term != previous.term;
  if (checksum == 0 && !starts_term) return 0;
  const std::uint64_t sum = (starts_term ? 0 : checksum * kMultiplier) +
                            ComputeChecksum(entry.payload.view()) + ToInteger(entry.type);
  return std::max<std::uint64_t>(sum, 1);
}

}  // namespace

Log::Log(const LogBase& base, std::vector<Entry> entries)
    : compaction_point_(base.position),
      checksums_{base.checksum},
      term_history_(base.term_history) {
  term_history_.Append(base.position);
  configurations_[base.configuration_index] = base.configuration;
  verification_records_[base.position.index] = base.verification_records;
  for (Entry& entry : entries) Append(std::move(entry));
}

const Entry& Log::GetEntry(LogIndex index) const {
  RP_CHECK(index > compaction_point_.index && index <= GetLastIndex());
  return entries_[index - compaction_point_.index - 1];
}

LogPosition Log::GetPosition(LogIndex index) const {
  return index == compaction_point_.index ? compaction_point_ : GetEntry(index).position;
}

TermChecksum Log::GetChecksum(LogIndex index) const {
  RP_CHECK(index >= compaction_point_.index && index <= GetLastIndex());
  return checksums_[index - compaction_point_.index];
}

const Configuration& Log::GetConfigurationAt(LogIndex index) const {
  RP_CHECK(index >= compaction_point_.index);
  return FindValueAt(configurations_, index)->second;
}

LogIndex Log::GetConfigurationIndexAt(LogIndex index) const {
  RP_CHECK(index >= compaction_point_.index);
  return FindValueAt(configurations_, index)->first;
}

LogBase Log::GetBaseAt(LogIndex index) const {
  const LogPosition position = GetPosition(index);
  const auto current = FindValueAt(configurations_, index);
  LogBase base{position,
               current->second,
               current->first,
               FindValueAt(verification_records_, index)->second,
               term_history_.GetPrefix(index),
               GetChecksum(index)};
  std::erase_if(base.verification_records, [&base](const auto& record) {
    return base.configuration.FindMember(record.first) == nullptr;
  });
  return base;
}

Verification Log::GetVerificationRecord(NodeId node) const {
  const VerificationRecords& records = verification_records_.rbegin()->second;
  const auto found = records.find(node);
  return found == records.end() ? Verification{} : found->second;
}

void Log::UpdateVerificationRecords(const Entry& entry) {
  const VerificationEntry decoded = DecodeVerificationEntry(entry.payload.view()).value();
  const Verification verification{decoded.earlier_position.value_or(entry.position),
                                  decoded.replica.incarnation};
  const Verification previous = GetVerificationRecord(decoded.replica.node);
  // Successive leaders can repeat the entry for one incarnation, which the first one verifies.
  if (!decoded.is_recorded || verification.incarnation == previous.incarnation ||
      verification.position <= previous.position) {
    return;
  }
  VerificationRecords records = verification_records_.rbegin()->second;
  // A read barrier uses the applied configuration, which may not be the latest.
  std::erase_if(records, [this](const auto& record) {
    return std::ranges::none_of(configurations_, [&record](const auto& configuration) {
      return configuration.second.FindMember(record.first) != nullptr;
    });
  });
  records[decoded.replica.node] = verification;
  verification_records_[entry.position.index] = std::move(records);
}

bool Log::Contains(LogPosition position) const {
  return position.index >= compaction_point_.index && position.index <= GetLastIndex() &&
         GetPosition(position.index) == position;
}

std::optional<LogPosition> Log::FindFork(LogPosition position, TermChecksum checksum,
                                         std::span<const Entry> entries) const {
  while (true) {
    const TermChecksum own_checksum = Contains(position) ? GetChecksum(position.index) : 0;
    if (checksum != 0 && own_checksum != 0 && checksum != own_checksum) return position;
    if (entries.empty() || position.index >= GetLastIndex()) return std::nullopt;
    checksum = ExtendChecksum(checksum, position, entries.front());
    position = entries.front().position;
    entries = entries.subspan(1);
  }
}

std::vector<Entry> Log::CopyEntries(LogIndex first, std::size_t max_bytes) const {
  std::vector<Entry> entries;
  std::size_t total_bytes = 0;
  for (LogIndex index = first; index <= GetLastIndex() && total_bytes < max_bytes;
       index = index + 1) {
    entries.push_back(GetEntry(index));
    total_bytes += GetEntryBytes(entries.back());
  }
  return entries;
}

LogPosition Log::FindLastPossibleMatch(LogPosition limit) const {
  const auto end = std::partition_point(entries_.begin(), entries_.end(), [&](const Entry& entry) {
    return entry.position.term <= limit.term && entry.position.index <= limit.index;
  });
  return end == entries_.begin() ? compaction_point_ : std::prev(end)->position;
}

void Log::Append(Entry entry) {
  RP_CHECK(entry.position.index == GetLastIndex() + 1);
  if (entry.type == EntryType::kConfiguration) {
    Result<Configuration> configuration = DecodeConfiguration(entry.payload.view());
    RP_CHECK(configuration.has_value());  // The codec validates entries from a network or a disk.
    configurations_[entry.position.index] = std::move(*configuration);
  }
  if (entry.type == EntryType::kVerification) UpdateVerificationRecords(entry);
  term_history_.Append(entry.position);
  checksums_.push_back(ExtendChecksum(checksums_.back(), GetLastPosition(), entry));
  size_bytes_ += GetEntryBytes(entry);
  entries_.push_back(std::move(entry));
}

void Log::TruncateFrom(LogIndex first) {
  RP_CHECK(first > compaction_point_.index);
  while (GetLastIndex() >= first) {
    size_bytes_ -= GetEntryBytes(entries_.back());
    entries_.pop_back();
    checksums_.pop_back();
  }
  term_history_.TruncateFrom(first);
  configurations_.erase(configurations_.lower_bound(first), configurations_.end());
  verification_records_.erase(verification_records_.lower_bound(first),
                              verification_records_.end());
}

void Log::CompactThrough(LogIndex last) {
  RP_CHECK(last <= GetLastIndex());
  while (compaction_point_.index < last) {
    compaction_point_ = entries_.front().position;
    size_bytes_ -= GetEntryBytes(entries_.front());
    entries_.pop_front();
    checksums_.pop_front();
  }
  term_history_.CompactThrough(compaction_point_.index);
  configurations_.erase(configurations_.begin(),
                        FindValueAt(configurations_, compaction_point_.index));
  verification_records_.erase(verification_records_.begin(),
                              FindValueAt(verification_records_, compaction_point_.index));
}

}  // namespace rpstore::raft
