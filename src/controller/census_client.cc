#include "controller/census_client.h"

#include <utility>
#include <vector>

#include "cluster_report/dead_leases.h"
#include "cluster_report/node_report.h"
#include "controller/census_coordinator.h"

namespace rpstore {
namespace {

// A census can take many seconds, so pings show whether its coordinator still runs.
constexpr Duration kPingInterval = std::chrono::seconds(1);
constexpr Duration kPingTimeout = std::chrono::seconds(2);
// The cause may be one that only this coordinator has, such as a broken link.
constexpr std::size_t kMaxRefusalCount = 8;

Status CheckCensus(const Membership& membership, const wire::Census& census) {
  if (!census.error().empty()) return {StatusCode::kUnavailable, census.error()};
  if (census.node_list_digest() == ComputeNodeListDigest(membership) &&
      census.dead_nodes_digest() == ComputeDeadNodesDigest(membership)) {
    return Status::Ok();
  }
  return {StatusCode::kUnavailable,
          "the coordinator of the census knows other nodes than this node does"};
}

}  // namespace

class CensusClient::Request {
 public:
  Request(CensusClient& client, Callback<Result<wire::Census>> done)
      : client_(client), done_(std::move(done)) {
    client_.context_.transport.Call(
        coordinator_, MessageType::kTakeCensus, wire::EmptyBody(), {},
        CensusCoordinator::kMaxReplyDelay + kPingTimeout,
        guard_.Wrap([this](const Result<Incoming>& reply) { HandleReply(reply); }));
  }

 private:
  void SendPing() {
    client_.context_.transport.Call(coordinator_, MessageType::kPing, wire::EmptyBody(), {},
                                    kPingTimeout,
                                    guard_.Wrap([this](const Result<Incoming>& reply) {
                                      if (!reply) HandleReply(reply);
                                    }));
  }

  void HandleReply(const Result<Incoming>& reply) {
    guard_.CancelAll();
    ping_timer_.reset();
    wire::Census census;
    if (!reply || !reply->ParseBody(census)) {
      SkipCoordinator();
      return done_(MakeError(StatusCode::kUnavailable, "{} did not send a census",
                             DescribeNode(coordinator_)));
    }
    const Status status = CheckCensus(client_.context_.membership, census);
    if (status.ok()) return done_(std::move(census));
    if (++client_.refusal_count_ >= kMaxRefusalCount) SkipCoordinator();
    done_(MakeError(status));
  }

  void SkipCoordinator() {
    // Gossip, or the request of another group, may already have replaced it.
    if (client_.SelectCoordinator().id == coordinator_.id) ++client_.coordinator_index_;
    client_.refusal_count_ = 0;
    client_.context_.runtime.HitProbe("recovery.coordinator_skipped");
  }

  CensusClient& client_;
  Callback<Result<wire::Census>> done_;
  const Peer coordinator_ = client_.SelectCoordinator();
  std::unique_ptr<Timer> ping_timer_ =
      client_.context_.runtime.ScheduleRepeating(kPingInterval, [this] { SendPing(); });
  CallbackGuard guard_;
};

std::shared_ptr<CensusClient::Request> CensusClient::RequestCensus(
    Callback<Result<wire::Census>> done) {
  return std::make_shared<Request>(*this, std::move(done));
}

Peer CensusClient::SelectCoordinator() const {
  const Membership& membership = context_.membership;
  std::vector<const Peer*> candidates;
  for (const auto& [id, node] : membership.nodes()) {
    if (node.up && node.mode == NodeMode::kActive) candidates.push_back(&node.peer);
  }
  if (candidates.empty()) return membership.self().peer;
  return *candidates[coordinator_index_ % candidates.size()];
}

}  // namespace rpstore
