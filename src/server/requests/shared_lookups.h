#pragma once

#include <map>
#include <memory>
#include <vector>

#include "server/requests/forwarder.h"

namespace rpstore {

// Answers many clients' queries about one group or one index page with one request. The load on
// a page's holders is then bounded by the number of nodes, and not by the number of clients.
//
// That is still too much for a group that must hold an election. Only its "delegates" therefore ask
// its members, and serve as its relays. They are the 32 nodes that
// follow the group's id in the order of node ids. See journal/hot-route-recovery.md.
class SharedLookups {
 public:
  struct Query {
    GroupId group{};  // The client's presumed owner of `key`. If zero, the index is asked.
    std::string key;
    // The only reason for the query is a late reply, so the known route may answer it.
    bool is_poll = false;
  };
  // The IAM has the route of the query's group, and a bucket only if it contains the key.
  using Completion = Callback<Result<wire::LocateReply>>;

  SharedLookups(const NodeContext& context, Locator& locator, Forwarder& forwarder);

  // Returns whether this node knows whom to ask, and is below its limit of pending queries.
  bool CanAnswer(GroupId group) const;
  // Returns whether a look-up that would answer `query` is in progress or recent.
  bool HasLookup(const Query& query) const;
  // Requires CanAnswer. `header` is the client's. `done` may run inline.
  void FindOwner(Query query, const wire::RequestHeader& header, Completion done);
  std::vector<const Peer*> ListDelegates(GroupId group) const;
  const AdjustmentBuilder& adjustments() const { return locator_.adjustments(); }

 private:
  using LookupId = std::pair<GroupId, std::string>;  // A group, or else the low bound of a page.
  struct Lookup {
    wire::LocateRequest request;
    std::vector<std::pair<Query, Completion>> waiters;
    TimePoint start_time;
    int round_count = 0;
    TimePoint round_start_time;
    bool awaits_index = false;  // The forwarder has not answered this round's query.
    int query_count = 0;
    // Without a header, if the followers are backlogged.
    std::optional<wire::LocateReply> reply;
    std::unique_ptr<Timer> timer;  // Starts the next round or, after the reply, erases the entry.
  };

  LookupId GetLookupId(const Query& query) const;
  // Returns whether a poll may start a look-up of `group` now.
  bool TryAdmitPoll(GroupId group);
  void RecordLatency(Duration latency);
  void StartRound(const LookupId& id);
  // Returns the timeout of a first round.
  Duration GetRoundTimeout() const;
  void AwaitRoundEnd(const LookupId& id);
  // Returns whether the queries to all followers of `group` have been delivered, but are overdue.
  bool AreFollowersBacklogged(GroupId group) const;
  void AskGroup(const LookupId& id, const Lookup& lookup);
  void AskNode(const LookupId& id, const Peer& node, wire::LocateRequest request);
  void AskIndex(const LookupId& id, const Lookup& lookup);
  void HandleReply(const LookupId& id, const wire::LocateReply& reply);
  // Reuses the reply for `lifetime`, and up to `extension_count` times again while queries arrive.
  void ScheduleExpiry(const LookupId& id, Duration lifetime, int extension_count);
  void CompleteWaiters(Lookup& lookup);
  void SetRelay(const Lookup& lookup, GroupId owner, wire::LocateReply& answer) const;
  Result<wire::LocateReply> MakeAnswer(const Lookup& lookup, const Query& query) const;

  const NodeContext& context_;
  Locator& locator_;
  Forwarder& forwarder_;
  prometheus::Counter& shared_answers_;
  std::map<LookupId, Lookup> lookups_;
  // The send times of unanswered queries. A node gets one at a time for each group.
  std::map<std::pair<GroupId, NodeId>, TimePoint> pending_queries_;
  std::size_t waiter_count_ = 0;
  Duration mean_latency_{};  // Of the look-ups that found an active leader.
  TimePoint next_poll_time_;
};

// Returns a reply with the entries of this node's index page, if one of them contains the key.
std::optional<wire::LocateReply> AnswerFromHints(Locator& locator, const RoutingTarget& target);

class ForwardedLocate
    : public TypedForwardedRequest<MessageType::kLocate, wire::LocateRequest, wire::LocateReply> {
 public:
  using TypedForwardedRequest::TypedForwardedRequest;

  // The reply then holds only hints, and the client retries if none contains the key.
  void SetFailure(const Status& /*status*/) override {}
  bool IsMisdirected() const override { return false; }
};

}  // namespace rpstore
