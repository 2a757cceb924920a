// The copies that a replica retains before its records are discarded. See docs/guide/salvage.md.
#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "group/raft_replica.h"
#include "raft/generation.h"

namespace rpstore::replication {
namespace {

// Bounds the size of a node report.
constexpr std::size_t kMaxDescribedRanges = 8;
constexpr Duration kCopyRetryDelay = std::chrono::seconds(2);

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
  StartCopy(reason, last.index);
  return false;
}

void RaftReplica::RetainAppliedState(CopyReason reason) {
  const LogIndex index = applier_.applied().index;
  // The nomination has retained the base, unless a restart has interrupted that.
  if (reason == CopyReason::kBase &&
      (index >= checkpointer_.initial_last_index() || ListCopyRanges(index).empty())) {
    return;
  }
  StartCopy(reason, index);
}

void RaftReplica::StartCopy(CopyReason reason, LogIndex last_index) {
  const auto [entry, is_new] = pending_copies_.try_emplace({reason, last_index});
  if (!is_new) return;
  entry->second.source = CaptureCopy(reason, last_index);
  if (pending_copies_.size() == 1) checkpointer_.set_hold(Checkpointer::Hold::kWait);
  WritePendingCopy(entry->first);
}

void RaftReplica::WritePendingCopy(CopyKey key) {
  auto on_written = [this, key](const Status& status) {
    if (status.ok()) {
      pending_copies_.erase(key);
      if (pending_copies_.empty()) checkpointer_.set_hold(Checkpointer::Hold::kNone);
      return;
    }
    spdlog::error("group {:016x} cannot retain a {} copy of its replica: {}", ToInteger(group_),
                  GetCopyReasonName(key.first), status.ToString());
    checkpointer_.set_hold(Checkpointer::Hold::kLogOnly);
    pending_copies_.at(key).retry_timer =
        context_.runtime.Schedule(kCopyRetryDelay, [this, key] { WritePendingCopy(key); });
  };
  context_.retained_copies.AddCopy(directory_, pending_copies_.at(key).source,
                                   guard_.Wrap(std::move(on_written)));
}

std::vector<CopySource> RaftReplica::ListPendingCopies() const {
  std::vector<CopySource> sources;
  sources.reserve(pending_copies_.size());
  for (const auto& [key, copy] : pending_copies_) sources.push_back(copy.source);
  return sources;
}

bool RaftReplica::PredatesRecovery(Term term) const {
  return raft::GetGeneration(raft_.log().GetLastPosition().term) < raft::GetGeneration(term);
}

bool RaftReplica::IsContinuedBy(const raft::TermHistory& history, LogPosition last) const {
  const auto is_forced = [this](LogPosition position) {
    return PredatesRecovery(position.term) && !raft::IsAuthorizedTerm(position.term);
  };
  return history.Includes(raft_.log().GetLastPosition(), last.index) && !is_forced(last) &&
         absl::c_none_of(history.starts(), is_forced);
}

bool RaftReplica::IsContradictedBy(const raft::TermHistory& history, LogIndex last) const {
  return history.Contradicts(raft_.GetKnownCommitPosition(), last);
}

// The commit index of a restarted replica begins at its checkpoint, so Raft would truncate
// acknowledged entries without reporting a divergence.
std::optional<CopyReason> RaftReplica::FindReasonToRetain(const raft::Message& message) const {
  if (message.kind != raft::MessageKind::kAppend) return std::nullopt;
  const auto truncates_log_through = [&](LogIndex last) {
    return absl::c_any_of(message.entries, [&](const raft::Entry& entry) {
      const LogIndex index = entry.position.index;
      return index > raft_.commit_index() && index <= last && !raft_.log().Contains(entry.position);
    });
  };
  if (PredatesRecovery(message.term) && truncates_log_through(raft_.log().GetLastIndex())) {
    return CopyReason::kSuperseded;
  }
  if (message.term >= raft_.term() && truncates_log_through(raft_.GetKnownCommitPosition().index)) {
    return CopyReason::kDiverged;
  }
  return std::nullopt;
}

}  // namespace rpstore::replication
