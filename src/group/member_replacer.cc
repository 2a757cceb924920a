#include "group/member_replacer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"

namespace rpstore::replication {
namespace {

constexpr std::int64_t kStallTicks = ToTicks(std::chrono::seconds(5));
constexpr std::int64_t kRoundTicks = ToTicks(std::chrono::seconds(5));
constexpr int kMaxFutileRounds = 6;

}  // namespace

bool MemberReplacer::IsChangingMembers() const {
  const raft::Log& log = raft_.log();
  return attempt_.has_value() || log.configuration().IsJoint() ||
         !log.configuration().learners.empty() || log.configuration_index() > raft_.commit_index();
}

Status MemberReplacer::Start(NodeId member, const Peer& replacement) {
  if (IsChangingMembers()) {
    return {StatusCode::kUnavailable, "another membership change is in progress"};
  }
  const raft::Configuration& configuration = raft_.log().configuration();
  if (!configuration.IsVoter(member) || configuration.IsVoter(replacement.id) ||
      raft_.IsFenced(replacement.id)) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "member {:016x} must be a voter, and replacement {:016x} neither a voter nor "
                      "fenced",
                      ToInteger(member), ToInteger(replacement.id));
  }
  const auto proposed = raft_.ProposeConfiguration(configuration.voters, {replacement});
  if (!proposed) return proposed.error();
  BeginAttempt(member, replacement);
  context_.runtime.HitProbe("group.learner_proposed");
  return Status::Ok();
}

void MemberReplacer::BeginAttempt(NodeId member, const Peer& replacement) {
  attempt_ = {.member = member,
              .replacement = replacement,
              .start_index = raft_.log().GetLastIndex(),
              .progress_tick = context_.tick_count};
  last_attempt_term_ = raft_.term();
  spdlog::info("group {:016x} is replacing node {:016x} with {}", ToInteger(group_),
               ToInteger(member), replacement.address);
}

// The learner of a sole unfenced voter has the only other copy, and the voter's files may have
// undetected damage. An attempt that was abandoned in this term is not resumed.
void MemberReplacer::AdoptInheritedLearner() {
  if (!raft_.IsLeader() || last_attempt_term_ == raft_.term()) return;
  const raft::Configuration& configuration = raft_.log().configuration();
  const auto is_unfenced = [this](const Peer& peer) { return !raft_.IsFenced(peer.id); };
  const auto learner = absl::c_find_if(configuration.learners, is_unfenced);
  const auto fenced_voter = absl::c_find_if_not(configuration.voters, is_unfenced);
  if (learner == configuration.learners.end() || fenced_voter == configuration.voters.end() ||
      absl::c_count_if(configuration.voters, is_unfenced) >= 2) {
    return;
  }
  // The two would be a quorum with one disk.
  if (auto& find_host = context_.options.find_host) {
    const HostId host = find_host(learner->id);
    if (host == HostId{} || host == find_host(context_.self())) return;
  }
  BeginAttempt(fenced_voter->id, *learner);
  context_.runtime.HitProbe("group.learner_adopted");
}

void MemberReplacer::Tick(const MemberTracker& members) {
  if (!raft_.IsLeader() || last_attempt_term_ != raft_.term()) attempt_.reset();
  AdoptInheritedLearner();
  if (attempt_) return AdvanceLearner(members);
  const raft::Configuration& configuration = raft_.log().configuration();
  if (raft_.IsLeader() && !configuration.learners.empty() &&
      raft_.ProposeConfiguration(configuration.voters, {})) {
    context_.runtime.HitProbe("group.learner_abandoned");
  }
}

// Under steady writes, a learner with a slow disk or link is never caught up. It is a valid copy if
// it stays within one round, and is abandoned if it cannot approach that.
bool MemberReplacer::AdvanceRound(const MemberTracker& members, const raft::Progress& learner) {
  std::optional<CatchUpRound>& round = attempt_->round;
  if (round && context_.tick_count - round->start_tick < kRoundTicks) return false;
  const LogIndex commit_index = raft_.commit_index();
  const std::uint64_t lag =
      ToInteger(commit_index) - ToInteger(std::min(learner.match_index, commit_index));
  const bool is_finished = round && learner.last_support == raft::Support::kVerified &&
                           learner.verified_match_index >= round->commit_index;
  // A completed round is followed by another only if the swap needs a learner that is caught up.
  const bool is_futile =
      round && (is_finished ? !members.IsApplyLagging(learner.node) : lag >= round->lag);
  const int futile_count = is_futile ? round->futile_count + 1 : 0;
  round = {context_.tick_count, commit_index, lag, futile_count};
  return is_finished;
}

bool MemberReplacer::AcceptsSlowLearner(const MemberTracker& members,
                                        const raft::Progress& learner) const {
  const NodeId member = attempt_->member;
  const raft::Progress* leaving = raft::FindProgress(raft_.followers(), member);
  if (leaving != nullptr &&
      (members.IsImpaired(member) ||
       (!members.IsCaughtUp(member) && leaving->match_index < learner.match_index))) {
    return true;
  }
  // A node that was abandoned before is chosen again only if there is no other.
  return context_.stalled_learner_ticks.contains(learner.node) &&
         context_.options.is_node_departing && context_.options.is_node_departing(member);
}

void MemberReplacer::AdvanceLearner(const MemberTracker& members) {
  const Peer& learner = attempt_->replacement;
  if (context_.options.is_node_departing && context_.options.is_node_departing(learner.id)) {
    context_.runtime.HitProbe("group.departing_learner_abandoned");
    return attempt_.reset();
  }
  const raft::Progress& progress = *raft::FindProgress(raft_.followers(), learner.id);
  const LogIndex match_index = progress.match_index;
  const bool has_advanced = std::exchange(attempt_->match_index, match_index) < match_index;
  const bool keeps_pace = has_advanced && AdvanceRound(members, progress) &&
                          AcceptsSlowLearner(members, progress) &&
                          !members.IsApplyLagging(learner.id);
  // A slow learner is caught up whenever its group has been idle for one sync.
  const bool is_slower = attempt_->requires_fast_syncs && members.HasSlowSyncs(learner.id) &&
                         !members.HasSlowSyncs(attempt_->member);
  // Its log may advance, but that does not lead to a swap.
  const bool is_unusable =
      is_slower || (members.IsImpaired(learner.id) &&
                    (attempt_->requires_intact_copy || members.IsApplyLagging(learner.id)));
  // Until a former member stores an entry of this attempt, it may still delete its replica.
  if (!is_unusable && (members.IsCaughtUp(learner.id) || keeps_pace) &&
      match_index >= attempt_->start_index) {
    std::vector<Peer> voters = raft_.log().configuration().voters;
    std::replace_if(
        voters.begin(), voters.end(),
        [this](const Peer& voter) { return voter.id == attempt_->member; }, learner);
    if (raft_.ProposeConfiguration(std::move(voters), {})) {
      context_.runtime.HitProbe("group.swap_proposed");
      context_.metrics.replacements.Increment();
      context_.stalled_learner_ticks.erase(learner.id);
      return attempt_.reset();
    }
  }
  const bool is_too_slow = attempt_->round && attempt_->round->futile_count >= kMaxFutileRounds;
  if ((has_advanced && !is_unusable && !is_too_slow) || members.IsFetchAdvancing(learner.id)) {
    attempt_->progress_tick = context_.tick_count;
  } else if (context_.tick_count - attempt_->progress_tick >= kStallTicks) {
    spdlog::warn("group {:016x} abandons the learner {}, which makes no progress",
                 ToInteger(group_), learner.address);
    context_.stalled_learner_ticks[learner.id] = context_.tick_count;
    attempt_.reset();
  }
}

}  // namespace rpstore::replication
