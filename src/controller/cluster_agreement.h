#pragma once

#include <cstdint>
#include <memory>

#include "controller/controller_context.h"
#include "membership/state_file.h"

namespace rpstore {

// Single-decree Paxos among the nodes that have no cluster id yet, on which group is the first.
//
// There is no configuration before that, so a quorum is the proposer, a majority of the nodes that
// it knows, and a majority of its join addresses at which a node listens. Proposers whose quorums
// do not intersect create two clusters, which refuse each other's connections.
class ClusterAgreement {
 public:
  struct Decision {
    wire::ClusterProposal proposal;
    WallTime time;  // The upper median of the quorum's clocks, which one slow clock cannot lower.
  };

  explicit ClusterAgreement(ControllerContext& context);

  // Runs one ballot. `done` receives the decided value, which may be another node's; or
  // kAlreadyExists if some node belongs to a cluster; or kUnavailable if the ballot failed.
  void Propose(wire::ClusterProposal proposal, Callback<Result<Decision>> done);

 private:
  struct Phase;

  void HandleBallot(const wire::BallotRequest& request, ReplyToken token);
  // `done` receives the state, among those of a quorum, with the highest accepted ballot.
  // Its time is the upper median of their hosts' clocks.
  void RunPhase(const wire::BallotRequest& request, Callback<Result<wire::AcceptorState>> done);
  void CountReply(Phase& phase, const Peer& acceptor, const Result<Incoming>& reply);

  ControllerContext& context_;
  StateFile file_;
  wire::AcceptorState state_;
  Status read_status_;
  std::uint64_t highest_ballot_ = 0;
};

}  // namespace rpstore
