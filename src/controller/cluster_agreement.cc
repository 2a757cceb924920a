#include "controller/cluster_agreement.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "runtime/address.h"

namespace rpstore {
namespace {

constexpr std::uint32_t kAcceptorFormatVersion = 1;
// A ballot is a round number followed by this many random bits, which tell proposers apart.
constexpr int kBallotRandomBits = 44;

struct VoteCount {
  std::size_t voters = 0;
  std::size_t granted = 0;
  std::size_t refused = 0;

  bool IsWon() const { return voters == 0 || 2 * granted > voters; }
  bool IsLost() const { return voters > 0 && 2 * refused >= voters; }
};

}  // namespace

struct ClusterAgreement::Phase {
  std::uint64_t ballot = 0;
  Callback<Result<wire::AcceptorState>> done;  // Null once the phase has ended.
  VoteCount self;
  VoteCount nodes;
  VoteCount seeds;
  wire::AcceptorState highest_accepted;
  std::map<std::string, std::uint64_t> times_ms;  // By the address of the host.

  std::uint64_t GetUpperMedianTimeMs() const {
    std::vector<std::uint64_t> sorted;
    sorted.reserve(times_ms.size());
    for (const auto& [address, time_ms] : times_ms) sorted.push_back(time_ms);
    std::sort(sorted.begin(), sorted.end());
    return sorted.at(sorted.size() / 2);
  }
};

ClusterAgreement::ClusterAgreement(ControllerContext& context)
    : context_(context),
      file_(context.runtime, context.metrics, context.data_directory + "/init_ballot",
            kAcceptorFormatVersion),
      read_status_(file_.Read(state_)) {
  context_.SetHandler<wire::BallotRequest>(MessageType::kDecideCluster,
                                           [this](const auto& request, const Incoming& incoming) {
                                             HandleBallot(request, incoming.reply_token);
                                           });
}

void ClusterAgreement::Propose(wire::ClusterProposal proposal, Callback<Result<Decision>> done) {
  const std::uint64_t round = (highest_ballot_ >> kBallotRandomBits) + 1;
  highest_ballot_ =
      round << kBallotRandomBits | context_.runtime.random()() >> (64 - kBallotRandomBits);
  wire::BallotRequest request;
  request.set_ballot(highest_ballot_);
  RunPhase(request, [this, request, proposal = std::move(proposal),
                     done = std::move(done)](Result<wire::AcceptorState> promise) mutable {
    if (!promise) return done(MakeError(promise.error()));
    context_.runtime.HitProbe("init.promised");
    *request.mutable_proposal() = promise->has_accepted() ? promise->accepted() : proposal;
    RunPhase(request, [request, done = std::move(done)](Result<wire::AcceptorState> state) mutable {
      if (!state) return done(MakeError(state.error()));
      done(
          Decision{request.proposal(), WallTime(std::chrono::milliseconds(state->wall_time_ms()))});
    });
  });
}

void ClusterAgreement::HandleBallot(const wire::BallotRequest& request, ReplyToken token) {
  if (const ClusterId cluster = context_.membership.cluster_id(); cluster != ClusterId{}) {
    return context_.transport.ReplyError(
        token, MakeStatus(StatusCode::kAlreadyExists, "{} already belongs to cluster {:016x}",
                          context_.membership.self().peer.address, ToInteger(cluster)));
  }
  if (const Status status = context_.membership.CheckMayInitialize(); !status.ok()) {
    return context_.transport.ReplyError(token, status);
  }
  if (!read_status_.ok()) return context_.transport.ReplyError(token, read_status_);
  if (request.has_proposal()) {
    context_.membership.AddProposedClusterId(ClusterId{request.proposal().first_group()});
  }
  if (request.ballot() >= state_.promised_ballot()) {
    state_.set_promised_ballot(request.ballot());
    if (request.has_proposal()) {
      state_.set_accepted_ballot(request.ballot());
      *state_.mutable_accepted() = request.proposal();
    }
  }
  file_.Write(state_, [this, token, state = state_](const Status& status) mutable {
    if (!status.ok()) return context_.transport.ReplyError(token, status);
    state.set_wall_time_ms(context_.runtime.GetWallTime().time_since_epoch() /
                           std::chrono::milliseconds(1));
    context_.transport.Reply(token, state, {});
  });
}

void ClusterAgreement::RunPhase(const wire::BallotRequest& request,
                                Callback<Result<wire::AcceptorState>> done) {
  const auto phase = std::make_shared<Phase>();
  phase->ballot = request.ballot();
  phase->done = std::move(done);
  std::vector<Peer> acceptors;
  for (const auto& [id, node] : context_.membership.nodes()) acceptors.push_back(node.peer);
  phase->self.voters = 1;
  phase->nodes.voters = acceptors.size();
  for (const std::string& address : context_.membership.GetJoinAddresses()) {
    acceptors.push_back({NodeId{}, address});
    ++phase->seeds.voters;
  }
  for (const Peer& acceptor : acceptors) {
    context_.transport.Call(acceptor, MessageType::kDecideCluster, request, {},
                            ControllerContext::kCallTimeout,
                            context_.Guard([this, phase, acceptor](const Result<Incoming>& reply) {
                              if (phase->done) CountReply(*phase, acceptor, reply);
                            }));
  }
}

void ClusterAgreement::CountReply(Phase& phase, const Peer& acceptor,
                                  const Result<Incoming>& reply) {
  const auto finish = [&phase](Result<wire::AcceptorState> result) {
    std::exchange(phase.done, nullptr)(std::move(result));
  };
  const StatusCode code = reply ? StatusCode::kOk : reply.error().code();
  if (code == StatusCode::kAlreadyExists) return finish(MakeError(reply.error()));

  wire::AcceptorState state;
  const bool granted = reply && reply->ParseBody(state) && state.promised_ballot() == phase.ballot;
  highest_ballot_ = std::max(highest_ballot_, state.promised_ballot());
  if (granted && state.accepted_ballot() > phase.highest_accepted.accepted_ballot()) {
    phase.highest_accepted = state;
  }
  if (granted) {
    // A seed's address may be spelled differently from that of the same node.
    const auto& nodes = context_.membership.nodes();
    const auto node = nodes.find(reply->sender);
    const Peer& peer = node == nodes.end() ? acceptor : node->second.peer;
    phase.times_ms[std::string(GetHostAddress(peer.address))] = state.wall_time_ms();
  }
  const auto add_vote = [granted](VoteCount& count) {
    ++(granted ? count.granted : count.refused);
  };
  if (acceptor.id == context_.GetSelfId()) add_vote(phase.self);
  if (acceptor.id != NodeId{}) {
    add_vote(phase.nodes);
  } else if (code == StatusCode::kUnavailable) {
    --phase.seeds.voters;
  } else {
    add_vote(phase.seeds);
  }

  if (phase.self.IsWon() && phase.nodes.IsWon() && phase.seeds.IsWon()) {
    phase.highest_accepted.set_wall_time_ms(phase.GetUpperMedianTimeMs());
    finish(phase.highest_accepted);
  } else if (phase.self.IsLost() || phase.nodes.IsLost() || phase.seeds.IsLost()) {
    context_.runtime.HitProbe("init.ballot_lost");
    finish(MakeError(StatusCode::kUnavailable,
                     "a majority must agree, but {} of {} known nodes and {} of {} seeds did not",
                     phase.nodes.refused, phase.nodes.voters, phase.seeds.refused,
                     phase.seeds.voters));
  }
}

}  // namespace rpstore
