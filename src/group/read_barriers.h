#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "group/applier.h"
#include "group/host_context.h"

namespace rpstore::replication {

// One replica's pending read barriers, and its answers to those of the other members.
// docs/internals/replication.md states the rule and why it is safe.
class ReadBarriers {
 public:
  static constexpr std::size_t kMaxPendingBarriers = 8192;

  // `on_leader_silent` runs when a barrier keeps waiting although another follower has answered.
  ReadBarriers(HostContext& context, GroupId group, raft::Raft& raft, const Applier& applier,
               Task on_leader_silent);

  // `done` runs from CompleteSatisfied, Tick or FailAll.
  void Start(std::vector<KeyRange> ranges, const BarrierOptions& options, Callback<Status> done);
  void HandleRequest(NodeId sender, const wire::BarrierRequest& request);
  void HandleReply(NodeId sender, const wire::BarrierReply& reply);
  // See Replica::FindRequiredPosition. Inspects no entry up to `floor`.
  LogPosition FindRequiredPosition(std::span<const KeyRange> ranges, LogPosition last,
                                   LogIndex floor = {}) const;

  // Discards all answers, because a configuration entry was applied.
  void RestartAll();
  void CompleteSatisfied();
  // Fails the barriers that timed out, and repeats unanswered requests.
  void Tick();
  void FailAll(const Status& status);

 private:
  struct Answer {
    NodeId node{};
    LogPosition required;
    Term term{};
    bool verified = false;
    bool established_leader = false;
    LogPosition commit;
    LogPosition exchanged;
  };
  struct Barrier {
    std::vector<KeyRange> ranges;
    TimePoint start_time;
    Duration timeout{};
    std::optional<TermClaim> claim;
    std::optional<LogPosition> read_position;
    std::int64_t request_tick = 0;
    absl::InlinedVector<Answer, 3> answers;
    bool asks_one_peer = false;     // Until the first request is sent.
    bool is_leader_silent = false;  // According to the reader.
    Callback<Status> done;
    std::unique_ptr<Timer> leader_timer;

    const Answer* FindAnswer(NodeId node) const;
  };

  struct SentRequest {
    std::uint64_t id = 0;
    TimePoint send_time;
  };
  // While an answer of a voter is over a tick late, its requests leave once per tick, in one
  // packet.
  struct VoterQueue {
    Peer voter;
    std::vector<std::uint64_t> held_ids;
    SentRequest last_request;
    std::optional<SentRequest> awaited_request;  // Unanswered, and not later than `last_request`.
  };

  const raft::Configuration& GetAppliedConfiguration() const;
  Answer ComputeAnswer(std::span<const KeyRange> ranges, LogIndex reader_applied_index = {}) const;
  void Register(Barrier new_barrier);
  // Adds the claim of `barrier` to its answers if no other answer is then needed.
  bool TryAcceptClaim(Barrier& barrier) const;
  void SendRequests(std::uint64_t id, Barrier& barrier);
  void SendHeldRequests(VoterQueue& queue);
  void UpdateLeaderTimer(Barrier& barrier);
  bool HasReachedReadPosition(const Barrier& barrier) const;
  bool IsSatisfied(const Barrier& barrier) const;
  void FinishIf(absl::FunctionRef<bool(const Barrier&)> predicate, const Status& status);

  HostContext& context_;
  const GroupId group_;
  raft::Raft& raft_;
  const Applier& applier_;
  Task on_leader_silent_;
  const std::uint64_t incarnation_;
  std::uint64_t last_id_ = 0;
  std::map<std::uint64_t, Barrier> pending_;
  std::map<NodeId, VoterQueue> voter_queues_;
  std::vector<Callback<Status>> refused_;  // Emptied in every loop iteration.
  // CompleteSatisfied has nothing to do until the applied position differs from this one.
  LogPosition checked_position_;
};

}  // namespace rpstore::replication
