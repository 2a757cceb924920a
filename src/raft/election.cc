// Pre-votes and votes (sections 3.4 and 9.6 of Ongaro's dissertation).
#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "raft/generation.h"
#include "raft/raft.h"

namespace rpstore::raft {
namespace {

// Simultaneous pre-votes are resolved by rank, so the timeout needs little randomness.
constexpr int kElectionJitterTicks = 3;
// For this long a pre-candidate refuses rivals of lower rank. Afterwards it yields to them, since
// it may itself be unable to reach a quorum.
constexpr int kTieBreakTicks = 2;
// Each failed election doubles the next one's timeout and jitter, in case a sync or a link is slow.
constexpr int kMaxBackoffExponent = 4;

}  // namespace

void Raft::ResetElectionDeadline() {
  // A voter waits as long as its candidate, or it would start a new term before a slow vote
  // arrives.
  const bool is_in_election = role_ == ReplicaRole::kCandidate || pending_vote_reply_;
  const int exponent =
      is_in_election ? std::clamp(leaderless_term_count_ - 1, 0, kMaxBackoffExponent) : 0;
  election_deadline_tick_ = tick_count_ + (options_.election_ticks << exponent) +
                            static_cast<int>(random_() % (kElectionJitterTicks << exponent));
}

void Raft::Nominate(const Peer& nominee, const Nomination& nomination) {
  const bool is_current_leader =
      IsLeader() && term() >= nomination.highest_term && nomination.absent_voters.empty();
  Configuration configuration =
      BuildRecoveryConfiguration(log_.configuration(), nominee, nomination);
  for (const Peer& dead : nomination.dead_nodes) {
    if (configuration.IsVoter(dead.id) || log_.configuration().IsVoter(dead.id)) {
      FenceNode(dead.id, FenceKind::kFinal);
    }
  }
  // The term is durable, so the generation also holds if another survivor wins the election.
  if (!is_current_leader && (!is_nominated_ || term() < nomination.highest_term)) {
    BecomeFollower(GetNextGenerationTerm(std::max(term(), nomination.highest_term)), NodeId{});
  }
  is_nominated_ = true;
  if (IsLeader()) return;
  BecomeFollower(term(), NodeId{});  // Votes for another configuration must not count.
  recovery_configuration_ = std::move(configuration);
}

void Raft::CancelNomination() {
  is_nominated_ = false;
  recovery_configuration_.reset();
  if (role_ == ReplicaRole::kPreCandidate || role_ == ReplicaRole::kCandidate) {
    BecomeFollower(term(), NodeId{});
  }
}

const Configuration& Raft::GetCampaignConfiguration() const {
  return recovery_configuration_ ? *recovery_configuration_ : log_.configuration();
}

bool Raft::CanCampaign() const {
  if (IsCampaignSuspended()) return false;
  // Such a quorum overlaps no earlier one, so nothing would detect an old disk or a second lineage.
  if (!is_nominated_ && !HasUnfencedMajority(log_.configuration(), hard_state_)) return false;
  // A replica whose removal is uncommitted may hold the only log that can win an election.
  const bool is_voter = GetCampaignConfiguration().IsVoter(self()) ||
                        (log_.configuration_index() > commit_index_ &&
                         log_.GetConfigurationAt(log_.configuration_index() - 1).IsVoter(self()));
  return is_voter && !IsLeader() && IsHardStateDurable() && !IsDiskStalled();
}

bool Raft::HasLiveLeader() const {
  // One tick less than the timeout, because the replicas' ticks are not aligned.
  return IsLeader() ||
         (leader_ != NodeId{} && tick_count_ - leader_contact_tick_ < options_.election_ticks - 1);
}

void Raft::StartCampaign() {
  if (IsLeader()) return;
  BecomeFollower(term(), NodeId{});
  if (!CanCampaign()) return;
  role_ = ReplicaRole::kPreCandidate;
  campaign_start_tick_ = tick_count_;
  votes_.clear();
  RequestVotes(MessageKind::kPreVote, term() + 1);
  CountVotes();
}

void Raft::BecomeCandidate(Term min_term) {
  BecomeFollower(std::max(term() + 1, min_term), NodeId{});
  role_ = ReplicaRole::kCandidate;
  hard_state_.vote = options_.self;
  campaign_start_tick_ = tick_count_;
  ResetElectionDeadline();
  votes_.clear();
  // The requests leave while the own vote is being synced. CountVotes waits for the sync.
  RequestVotes(MessageKind::kVote, term());
}

void Raft::RequestVotes(MessageKind kind, Term proposed_term) {
  const Configuration& configuration = GetCampaignConfiguration();
  for (const Peer& peer : configuration.GetMembers()) {
    if (peer.id == self() || !configuration.IsVoter(peer.id) || IsFenced(peer.id)) continue;
    Message request = MakeMessage(kind, peer.id);
    request.term = proposed_term;
    request.position = log_.GetLastPosition();
    effects_.messages.push_back(std::move(request));
  }
}

Message Raft::MakeVoteReply(MessageKind kind, const Message& request, bool granted) const {
  Message reply = MakeMessage(kind, request.from.node);
  if (granted) reply.term = request.term;
  reply.rejected = !granted;
  reply.candidate_incarnation = request.from.incarnation;
  return reply;
}

// When a leader dies, both followers start a pre-vote in the same instant. They are ranked by (last
// position, node id): the lower one yields, and the higher one repeats its request, which the other
// may have refused before it noticed the failure.
void Raft::HandlePreVote(const Message& request) {
  const LogPosition last = log_.GetLastPosition();
  const bool is_timely = request.term > term() && !HasLiveLeader();
  const bool is_competing =
      role_ == ReplicaRole::kPreCandidate && tick_count_ - campaign_start_tick_ < kTieBreakTicks;
  const bool wins_tie = is_competing && request.term == term() + 1 && self() > request.from.node;
  const bool has_higher_priority =
      last > request.position || (last == request.position && wins_tie);
  effects_.messages.push_back(
      MakeVoteReply(MessageKind::kPreVoteReply, request, is_timely && !has_higher_priority));
  if (!is_timely || role_ == ReplicaRole::kCandidate) return;

  if (!has_higher_priority) {
    role_ = ReplicaRole::kFollower;
    election_deadline_tick_ = std::max(election_deadline_tick_, tick_count_ + kTieBreakTicks);
  } else if (is_competing) {
    RequestVotes(MessageKind::kPreVote, term() + 1);
  } else {
    StartCampaign();
  }
}

void Raft::HandleVote(const Message& request) {
  const bool can_vote =
      hard_state_.vote == request.from || (hard_state_.vote == ReplicaId{} && leader_ == NodeId{});
  if (!can_vote || request.position < log_.GetLastPosition()) {
    effects_.messages.push_back(MakeVoteReply(MessageKind::kVoteReply, request, false));
    return;
  }
  BecomeFollower(term(), leader_);
  if (std::exchange(hard_state_.vote, request.from) != request.from) MarkHardStateChanged();
  pending_vote_reply_ = MakeVoteReply(MessageKind::kVoteReply, request, true);
}

void Raft::HandleVoteReply(const Message& reply) {
  const bool is_awaited = reply.kind == MessageKind::kVoteReply
                              ? role_ == ReplicaRole::kCandidate
                              : role_ == ReplicaRole::kPreCandidate && reply.term == term() + 1;
  if (!is_awaited || reply.rejected || reply.candidate_incarnation != options_.self.incarnation) {
    return;
  }
  votes_[reply.from.node] = ApplyAuthorization(reply.from, ToSupport(reply.verified));
  CountVotes();
}

bool Raft::IsElectionForced() {
  const Configuration& configuration = log_.configuration();
  const auto get_vote = [&](NodeId node) { return votes_[node]; };
  const HardState committed{.fenced = hard_state_.committed_fences};
  return !HasUnfencedMajority(configuration, committed) ||
         !IsQuorum(configuration, committed, get_vote);
}

void Raft::CountVotes() {
  votes_[self()] = GetOwnSupport();
  const auto get_vote = [&](NodeId node) { return votes_[node]; };
  if (!IsQuorum(GetCampaignConfiguration(), hard_state_, get_vote)) return;
  if (role_ == ReplicaRole::kPreCandidate) {
    BecomeCandidate(IsElectionForced() ? GetNextGenerationTerm(log_.GetLastPosition().term)
                                       : Term{});
  } else if (IsHardStateDurable()) {
    BecomeLeader();
  }
}

}  // namespace rpstore::raft
