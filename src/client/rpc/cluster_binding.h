#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "rpstore/types.h"

namespace rpstore::client {

// Returns `options` with one address in each seed, and with the seeds' id in `cluster_id`. Fails
// with kInvalidArgument if either is malformed, or if they name different clusters.
Result<ClientOptions> NormalizeSeeds(ClientOptions options);

// Decides which cluster a client belongs to, before its first request. The transport then refuses
// the nodes of every other cluster.
//
// Three random seeds are pinged, and a further one for each that fails or disagrees.
// The client is bound once two nodes agree, or one has ClientOptions::cluster_id. For some
// operator commands, it suffices that one answer has stayed the only one for 250 ms and that node
// knows another seed as a node of its cluster.
class ClusterBinding {
 public:
  // A single seed needs no vote: the transport can adopt the cluster id of its first reply.
  static bool NeedsVote(const ClientOptions& options);

  // Requires `options` from NormalizeSeeds.
  ClusterBinding(Runtime& runtime, Transport& transport, const ClientOptions& options);

  // Calls `done(Status)` once the client is bound, inline if it already is. The status is
  // kInvalidArgument if the seeds disagree, and kUnavailable if no cluster answers by `deadline`.
  template <typename Done>
  void AwaitBinding(TimePoint deadline, Done done) {
    if (is_bound_) return done(Status::Ok());
    AddWaiter(deadline, /*is_command=*/false,
              [done = std::move(done)](const Result<Peer>& seed) mutable {
                done(seed ? Status::Ok() : seed.error());
              });
  }
  // AwaitBinding for an operator command. Also succeeds if the seeds are not initialized, and then
  // passes one of them to `done`. Otherwise the peer has no address.
  void AwaitBindingOrUninitializedSeed(TimePoint deadline, Callback<Result<Peer>> done);

  bool is_bound() const { return is_bound_; }
  // The seeds that confirmed the cluster, the fastest first. Their connections are open.
  const std::vector<Peer>& confirmed_seeds() const { return confirmed_seeds_; }

 private:
  struct Vote {
    Peer seed;
    ClusterId cluster_id{};  // Zero if the seed is not initialized.
  };
  struct Waiter {
    bool is_command = false;
    Callback<Result<Peer>> done;
  };

  void AddWaiter(TimePoint deadline, bool is_command, Callback<Result<Peer>> done);
  void ScheduleExpiry();
  void StartRound();
  // Pings more seeds now, and again periodically until one answers.
  void PingMoreSeeds();
  std::size_t CountNextPings() const;
  // Returns how long the round now waits for an answer before it turns to further seeds.
  Duration GetConfirmationDelay() const;
  void PingNextSeed();
  void CountReply(const std::string& address, const Result<Incoming>& reply);
  std::vector<Vote> ListInitializedVotes() const;
  // Ends a round in which no two seeds agreed.
  void ConcludeRound();
  std::vector<std::string> ListOtherSeeds(const Vote& vote) const;
  // Accepts the only initialized `vote` if another seed is an address of its cluster.
  void ConfirmSingleVote(const Vote& vote);
  void MatchSeeds(const Vote& vote, const wire::AdminReply& reply);
  void AcceptSingleVote(const Vote& vote);
  // Ends one of the pings and look-ups of `pending_count_`.
  void FinishPendingStep();
  void CancelLateHandshakes();
  void StopRound();
  void AdoptCluster(ClusterId cluster_id);
  void Bind(ClusterId cluster_id);

  Runtime& runtime_;
  Transport& transport_;
  const ClusterId pinned_id_;
  const Duration timeout_;
  std::vector<std::string> seeds_;
  bool is_bound_;
  bool is_bound_for_commands_ = false;  // Reads and writes still need a second vote.
  std::vector<Peer> confirmed_seeds_;
  std::multimap<TimePoint, Waiter> waiters_;  // By deadline.
  std::unique_ptr<Timer> expiry_timer_;

  // The current round, which exists while `round_timer_` does.
  TimePoint round_start_time_;
  std::size_t pinged_count_ = 0;  // A prefix of `seeds_`.
  std::size_t pending_count_ = 0;
  std::vector<Vote> votes_;               // At most one per node.
  std::set<std::string> repeated_seeds_;  // Those that reached a node that had voted.
  bool is_confirmation_started_ = false;
  Status last_error_;
  Status unconfirmed_error_;  // Outlasts the round.
  std::unique_ptr<Timer> round_timer_;
  CallbackGuard round_guard_;
};

}  // namespace rpstore::client
