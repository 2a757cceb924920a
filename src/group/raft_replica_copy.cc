// The copies that a replica retains before its records are discarded. See docs/forced-recovery.md.
#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "group/raft_replica.h"
#include "raft/generation.h"

namespace rpstore::replication {
namespace {

// Bounds the size of a node report.
constexpr std::size_t kMaxDescribedRanges = 8;
constexpr std::int64_t kCopyRetryTicks = ToTicks(std::chrono::seconds(1));

}  // namespace

CopySource RaftReplica::CaptureCopy(CopyReason reason, LogIndex last_index) const {
  CopySource source{.copy = {.group = group_,
                             .reason = reason,
                             .position = raft_.log().GetPosition(last_index),
                             .ranges = ListCopyRanges(last_index)},
                    .stored = checkpointer_.GetStoredReplica(raft_),
                    .state_path = checkpointer_.GetStatePath(),
                    .checkpoint = checkpointer_.checkpoint()};
  std::erase_if(source.stored.raft_state.entries,
                [&](const raft::Entry& entry) { return entry.position.index > last_index; });
  return source;
}

std::vector<KeyRange> RaftReplica::ListCopyRanges(LogIndex last_index) const {
  if (!applier_.is_open()) return {KeyRange::All()};
  for (LogIndex index = last_index; index > applier_.applied().index; index = index - 1) {
    const raft::Entry& entry = raft_.log().GetEntry(index);
    const bool changes_ownership =
        entry.type == raft::EntryType::kCommand && applier_.IsAffecting(entry, {});
    if (changes_ownership) return {KeyRange::All()};
  }
  std::vector<KeyRange> ranges = applier_.state_machine()->ListStoredRanges();
  if (ranges.size() > kMaxDescribedRanges) {
    ranges[kMaxDescribedRanges - 1].high = ranges.back().high;
    ranges.resize(kMaxDescribedRanges);
  }
  return ranges;
}

bool RaftReplica::RetainCopy(CopyReason reason) {
  const LogPosition last = raft_.log().GetLastPosition();
  if (context_.retained_copies.FindCopy(group_, reason, last) != nullptr ||
      ListCopyRanges(last.index).empty()) {
    return true;
  }
  if (pending_copies_.contains({reason, last.index}) || context_.tick_count < next_copy_tick_) {
    return false;
  }
  StartCopy(reason, last.index);
  return false;
}

void RaftReplica::RetainAppliedState(CopyReason reason) {
  StartCopy(reason, applier_.applied().index);
}

void RaftReplica::StartCopy(CopyReason reason, LogIndex last_index) {
  pending_copies_.insert({reason, last_index});
  context_.retained_copies.AddCopy(
      directory_, CaptureCopy(reason, last_index),
      guard_.Wrap([this, reason, last_index](const Status& status) {
        pending_copies_.erase({reason, last_index});
        if (status.ok()) return;
        next_copy_tick_ = context_.tick_count + kCopyRetryTicks;
        spdlog::error("group {:016x} cannot retain a {} copy of its replica: {}", ToInteger(group_),
                      GetCopyReasonName(reason), status.ToString());
      }));
}

bool RaftReplica::PredatesRecovery(Term term) const {
  return raft::GetGeneration(raft_.log().GetLastPosition().term) < raft::GetGeneration(term);
}

// A restarted replica does not know which of its entries are committed, so Raft would truncate
// acknowledged ones without reporting a divergence.
bool RaftReplica::IsTruncatedByRecovery(const raft::Message& message) const {
  return message.kind == raft::MessageKind::kAppend && PredatesRecovery(message.term) &&
         absl::c_any_of(message.entries, [this](const raft::Entry& entry) {
           const LogIndex index = entry.position.index;
           return index > raft_.commit_index() && index <= raft_.log().GetLastIndex() &&
                  !raft_.log().Contains(entry.position);
         });
}

}  // namespace rpstore::replication
