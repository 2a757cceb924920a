#include "group/read_barriers.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/error.h"
#include "base/planted_bug.h"
#include "group/wire_position.h"
#include "raft/generation.h"

namespace rpstore::replication {
namespace {

constexpr std::size_t kMaxRangesPerBarrier = 16;
// An answer inspects this much of the log's end, and assumes that the entry before it is affecting.
constexpr std::size_t kMaxInspectedBytes = std::size_t{1} << 20;
// A read position need only go back as far as the followers lag.
constexpr std::size_t kMaxSkippedBytes = std::size_t{64} << 10;
constexpr std::int64_t kResendTicks = 3;
constexpr int kRoundTripsPerResend = 2;
// The leader counts as silent if its answer takes half as long again as that of the other follower,
// within these bounds on the difference.
constexpr Duration kMinLeaderAnswerTimeout = std::chrono::milliseconds(2);
constexpr Duration kMaxLeaderAnswerTimeout = std::chrono::milliseconds(5);

// `follower` is null unless this replica leads.
bool IsSuspected(const raft::Progress* follower) {
  return follower != nullptr && (follower->last_support != raft::Support::kVerified ||
                                 follower->ticks_since_reply > kResendTicks);
}

KeyRange ComputeHull(std::span<const KeyRange> ranges) {
  KeyRange hull = ranges.front();
  for (const KeyRange& range : ranges) {
    if (range.low < hull.low) hull.low = range.low;
    if (range.high > hull.high) hull.high = range.high;
  }
  return hull;
}

}  // namespace

const ReadBarriers::Answer* ReadBarriers::Barrier::FindAnswer(NodeId node) const {
  const auto* found =
      absl::c_find_if(answers, [node](const Answer& answer) { return answer.node == node; });
  return found == answers.end() ? nullptr : found;
}

ReadBarriers::ReadBarriers(HostContext& context, GroupId group, raft::Raft& raft,
                           const Applier& applier, Task on_leader_silent)
    : context_(context),
      group_(group),
      raft_(raft),
      applier_(applier),
      on_leader_silent_(std::move(on_leader_silent)),
      incarnation_(context.runtime.random()()) {}

void ReadBarriers::Start(std::vector<KeyRange> ranges, const BarrierOptions& options,
                         Callback<Status> done) {
  if (pending_.size() >= kMaxPendingBarriers) return refused_.push_back(std::move(done));
  if (ranges.size() > kMaxRangesPerBarrier) ranges = {ComputeHull(ranges)};
  Register({.ranges = std::move(ranges),
            .start_time = context_.runtime.Now(),
            .timeout = options.timeout,
            .claim = options.claim,
            .read_position = options.read_position,
            .asks_one_peer = options.asks_one_peer_first,
            .is_leader_silent = options.silent_node != NodeId{} &&
                                options.silent_node == raft_.leader() && !raft_.IsLeader(),
            .done = std::move(done)});
}

const raft::Configuration& ReadBarriers::GetAppliedConfiguration() const {
  return raft_.log().GetConfigurationAt(applier_.applied().index);
}

ReadBarriers::Answer ReadBarriers::ComputeAnswer(std::span<const KeyRange> ranges,
                                                 LogIndex reader_applied_index) const {
  Answer answer{
      .node = context_.self(),
      .required = applier_.applied(),
      .term = raft_.term(),
      .verified = raft_.verified(),
      .established_leader = raft_.IsLeader() && raft_.GetCommitPosition().term == raft_.term(),
      .commit = raft_.GetCommitPosition(),
      .exchanged = raft_.exchanged_position()};
  if (IsBugPlanted("barrier_ignores_unapplied")) return answer;

  const raft::Log& log = raft_.log();
  if (reader_applied_index != LogIndex{} && reader_applied_index < answer.required.index) {
    answer.required = log.GetPosition(std::max(reader_applied_index, log.compaction_point().index));
  }
  std::size_t inspected_bytes = 0;
  for (LogIndex index = answer.established_leader ? raft_.commit_index() : log.GetLastIndex();
       index > answer.required.index; index = index - 1) {
    const raft::Entry& entry = log.GetEntry(index);
    if (inspected_bytes > kMaxInspectedBytes || applier_.IsAffecting(entry, ranges)) {
      answer.required = entry.position;
      break;
    }
    inspected_bytes += raft::GetEntryBytes(entry);
  }
  return answer;
}

LogPosition ReadBarriers::FindRequiredPosition(std::span<const KeyRange> ranges, LogPosition last,
                                               LogIndex floor) const {
  const raft::Log& log = raft_.log();
  if (!log.Contains(last)) return last;
  KeyRange hull;
  if (ranges.size() > kMaxRangesPerBarrier) {
    hull = ComputeHull(ranges);
    ranges = {&hull, 1};
  }
  floor = std::max(floor, log.compaction_point().index);
  LogIndex index = last.index;
  for (std::size_t inspected_bytes = 0; index > floor; index = index - 1) {
    const raft::Entry& entry = log.GetEntry(index);
    inspected_bytes += raft::GetEntryBytes(entry);
    if (inspected_bytes > kMaxSkippedBytes || applier_.IsAffecting(entry, ranges)) break;
  }
  return log.GetPosition(index);
}

void ReadBarriers::Register(Barrier new_barrier) {
  Barrier& barrier =
      pending_.emplace_hint(pending_.end(), ++last_id_, std::move(new_barrier))->second;
  barrier.answers = {ComputeAnswer(barrier.ranges)};
  if (HasReachedReadPosition(barrier)) {
    context_.runtime.HitProbe("group.read_position_reached");
    barrier.request_tick = context_.tick_count;
  } else if (!TryAcceptClaim(barrier)) {
    if (barrier.read_position) context_.runtime.HitProbe("group.read_position_missed");
    SendRequests(last_id_, barrier);
    if (barrier.is_leader_silent && barrier.answers.front().required > applier_.applied())
      on_leader_silent_();
  }
  checked_position_ = {};
}

// The claim says nothing of the follower's log, so only an established leader's answer covers it.
bool ReadBarriers::TryAcceptClaim(Barrier& barrier) const {
  const std::optional<TermClaim>& claim = barrier.claim;
  const Answer own_answer = barrier.answers.front();
  const auto forms_quorum = [&](NodeId follower) {
    return raft::IsQuorum(GetAppliedConfiguration(), raft_.hard_state(), [&](NodeId node) {
      return node == own_answer.node || node == follower ? raft::Support::kVerified
                                                         : raft::Support::kNone;
    });
  };
  if (!claim || !own_answer.established_leader || !own_answer.verified ||
      claim->term != own_answer.term || !forms_quorum(claim->follower) ||
      (claim->alternate != NodeId{} && !forms_quorum(claim->alternate))) {
    return false;
  }
  context_.runtime.HitProbe("group.term_claim_accepted");
  barrier.request_tick = context_.tick_count;
  barrier.answers.push_back({.node = claim->follower,
                             .required = {.term = Term{UINT64_MAX}},
                             .term = claim->term,
                             .verified = true});
  return true;
}

void ReadBarriers::SendRequests(std::uint64_t id, Barrier& barrier) {
  barrier.request_tick = context_.tick_count;
  const raft::Configuration& configuration = GetAppliedConfiguration();
  const bool asks_one_peer =
      std::exchange(barrier.asks_one_peer, false) && raft_.leader() != NodeId{};
  if (asks_one_peer) barrier.request_tick -= kResendTicks - 1;
  for (const auto* voters : {&configuration.voters, &configuration.outgoing_voters}) {
    for (const Peer& voter : *voters) {
      if (barrier.FindAnswer(voter.id) != nullptr || raft_.IsFenced(voter.id)) continue;
      if (asks_one_peer && !raft_.IsLeader() && voter.id != raft_.leader()) continue;
      VoterQueue& queue = voter_queues_[voter.id];
      queue.voter = voter;
      queue.held_ids.push_back(id);
      if (!queue.awaited_request ||
          context_.runtime.Now() < queue.awaited_request->send_time + raft::kTickPeriod) {
        SendHeldRequests(queue);
      }
      if (asks_one_peer && !IsSuspected(raft::FindProgress(raft_.followers(), voter.id))) {
        return context_.runtime.HitProbe("group.barrier_asked_one_peer");
      }
    }
  }
}

void ReadBarriers::SendHeldRequests(VoterQueue& queue) {
  for (const std::uint64_t id : queue.held_ids) {
    const auto barrier = pending_.find(id);
    if (barrier == pending_.end()) continue;
    wire::BarrierRequest& request =
        *context_.AddControlMessage(group_, queue.voter, raft_).mutable_barrier_request();
    request.set_incarnation(incarnation_);
    request.set_id(id);
    request.set_applied_index(ToInteger(applier_.applied().index));
    for (const KeyRange& range : barrier->second.ranges) {
      request.add_bounds(range.low);
      request.add_bounds(range.high);
    }
    queue.last_request = {id, context_.runtime.Now()};
    if (!queue.awaited_request) queue.awaited_request = queue.last_request;
  }
  queue.held_ids.clear();
}

void ReadBarriers::HandleRequest(NodeId sender, const wire::BarrierRequest& request) {
  std::vector<KeyRange> ranges;
  for (int index = 0; index + 1 < request.bounds_size(); index += 2) {
    ranges.push_back({request.bounds(index), request.bounds(index + 1)});
  }
  const Answer answer = ComputeAnswer(ranges, LogIndex{request.applied_index()});
  if (const raft::Progress* reader = raft::FindProgress(raft_.followers(), sender);
      reader != nullptr && reader->next_index <= answer.required.index) {
    context_.runtime.HitProbe("group.read_needs_unsent_entry");
  }
  raft_.ExpediteEntries(sender, answer.required.index);
  wire::BarrierReply& reply =
      *context_.AddControlMessage(group_, sender, raft_).mutable_barrier_reply();
  reply.set_incarnation(request.incarnation());
  reply.set_id(request.id());
  EncodePosition(answer.required, *reply.mutable_required());
  EncodePosition(answer.commit, *reply.mutable_commit());
  EncodePosition(answer.exchanged, *reply.mutable_exchanged());
  reply.set_term(ToInteger(answer.term));
  reply.set_verified(answer.verified);
  reply.set_established_leader(answer.established_leader);
}

void ReadBarriers::HandleReply(NodeId sender, const wire::BarrierReply& reply) {
  if (reply.incarnation() != incarnation_) return;
  VoterQueue& queue = voter_queues_[sender];
  if (reply.id() == queue.last_request.id) {
    queue.awaited_request.reset();
    SendHeldRequests(queue);
  } else if (queue.awaited_request && reply.id() >= queue.awaited_request->id) {
    queue.awaited_request = queue.last_request;
  }
  const auto found = pending_.find(reply.id());
  if (found == pending_.end() || found->second.FindAnswer(sender) != nullptr) return;
  const LogPosition required = DecodePosition(reply.required());
  const LogPosition commit = DecodePosition(reply.commit());
  found->second.answers.push_back({sender, required, Term{reply.term()}, reply.verified(),
                                   reply.established_leader(), commit,
                                   DecodePosition(reply.exchanged())});
  UpdateLeaderTimer(found->second);
  checked_position_ = {};
  // The local log may contain the first position but not yet the second.
  raft_.AdvanceCommit(std::min(required, commit));
  raft_.AdvanceCommit(commit);
}

void ReadBarriers::UpdateLeaderTimer(Barrier& barrier) {
  const bool has_leader_answer =
      raft_.IsLeader() || std::ranges::any_of(barrier.answers, &Answer::established_leader);
  const Duration timeout = barrier.is_leader_silent
                               ? Duration{}
                               : std::clamp((context_.runtime.Now() - barrier.start_time) / 2,
                                            kMinLeaderAnswerTimeout, kMaxLeaderAnswerTimeout);
  barrier.leader_timer = has_leader_answer
                             ? nullptr
                             : context_.runtime.Schedule(timeout, [this] { on_leader_silent_(); });
}

void ReadBarriers::RestartAll() {
  voter_queues_.clear();
  for (auto& entry : std::exchange(pending_, {})) {
    context_.runtime.HitProbe("group.barrier_restarted");
    Register(std::move(entry.second));
  }
}

// The position comes from a client, so it commits nothing. A wrong one harms only that read.
bool ReadBarriers::HasReachedReadPosition(const Barrier& barrier) const {
  if (!barrier.read_position) return false;
  const LogPosition position = *barrier.read_position;
  const LogPosition applied = applier_.applied();
  const raft::Log& log = raft_.log();
  // A forced recovery may have abandoned the history that has the position.
  if (raft::GetGeneration(position.term) != raft::GetGeneration(raft_.term())) return false;
  if (position.index < log.compaction_point().index) return position <= applied;
  return log.Contains(position) &&
         FindRequiredPosition(barrier.ranges, position, applied.index).index <= applied.index;
}

bool ReadBarriers::IsSatisfied(const Barrier& barrier) const {
  if (IsBugPlanted("skip_read_barrier") || HasReachedReadPosition(barrier)) return true;
  const LogPosition applied = applier_.applied();
  // An established leader's answer covers its own commits and those of earlier terms. A member that
  // has seen no later term, and has exchanged no later entry, has taken part in no other commit.
  const auto is_covered = [&](const Answer& member) {
    return absl::c_any_of(barrier.answers, [&](const Answer& leader) {
      return leader.established_leader && leader.required <= applied &&
             member.term <= leader.term && member.exchanged <= leader.commit;
    });
  };
  // Unverified answers never count. Two of them can stem from successive losses of the same write.
  const auto get_support = [&](NodeId node) {
    const Answer* answer = barrier.FindAnswer(node);
    const bool is_satisfied = answer != nullptr && answer->verified &&
                              (answer->required <= applied || is_covered(*answer));
    return is_satisfied ? raft::Support::kVerified : raft::Support::kNone;
  };
  // A fence never shrinks this quorum: a sole survivor may have missed a change of ownership.
  return raft::IsQuorum(GetAppliedConfiguration(), {}, get_support) &&
         (raft_.fenced().empty() ||
          raft::IsQuorum(GetAppliedConfiguration(), raft_.hard_state(), get_support));
}

void ReadBarriers::CompleteSatisfied() {
  for (Callback<Status>& done : std::exchange(refused_, {})) {
    done(MakeStatus(StatusCode::kOverloaded, "{} read barriers are pending", kMaxPendingBarriers));
  }
  if (pending_.empty()) return;
  if (!raft_.verified() || !applier_.is_open() || (applier_.IsLagging() && !raft_.IsLeader())) {
    return FailAll({StatusCode::kUnavailable, "the replica is catching up"});
  }
  if (!applier_.IsAtEntryBoundary() ||
      std::exchange(checked_position_, applier_.applied()) == applier_.applied()) {
    return;
  }
  FinishIf([this](const Barrier& barrier) { return IsSatisfied(barrier); }, Status::Ok());
}

void ReadBarriers::Tick() {
  if (pending_.empty()) {
    for (auto& [node, queue] : voter_queues_) queue.held_ids.clear();
    return;
  }
  const TimePoint now = context_.runtime.Now();
  FinishIf([now](const Barrier& barrier) { return now - barrier.start_time >= barrier.timeout; },
           {StatusCode::kUnavailable, "the read barrier reached no quorum before its timeout"});
  const std::int64_t resend_ticks = std::max<std::int64_t>(
      kResendTicks, kRoundTripsPerResend * context_.transport.GetRoundTrip() / raft::kTickPeriod);
  for (auto& [id, barrier] : pending_) {
    if (context_.tick_count - barrier.request_tick < resend_ticks) continue;
    // A member may have become verified since it answered.
    barrier.answers.erase(std::remove_if(barrier.answers.begin(), barrier.answers.end(),
                                         [](const Answer& answer) { return !answer.verified; }),
                          barrier.answers.end());
    SendRequests(id, barrier);
  }
  for (auto& [node, queue] : voter_queues_) SendHeldRequests(queue);
}

void ReadBarriers::FailAll(const Status& status) {
  for (Callback<Status>& done : std::exchange(refused_, {})) done(status);
  FinishIf([](const Barrier&) { return true; }, status);
}

// The callbacks run last, because they may start new barriers.
void ReadBarriers::FinishIf(absl::FunctionRef<bool(const Barrier&)> predicate,
                            const Status& status) {
  absl::InlinedVector<decltype(pending_)::node_type, 4> finished;
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto current = next++;
    if (predicate(current->second)) finished.push_back(pending_.extract(current));
  }
  for (auto& node : finished) {
    Barrier& barrier = node.mapped();
    if (status.ok()) {
      const std::chrono::duration<double> elapsed = context_.runtime.Now() - barrier.start_time;
      context_.metrics.barrier_latency.Observe(elapsed.count());
    }
    barrier.done(status);
  }
}

}  // namespace rpstore::replication
