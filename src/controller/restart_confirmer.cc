#include "controller/restart_confirmer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include "lease/membership_lease.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(200);
// Includes this host. Bounds the connections that a restart of a large cluster opens.
constexpr std::size_t kMaxSampleSize = 15;
constexpr std::size_t kMinConfirmingHosts = 3;
// A server that is being started together with this one has this many rounds to begin listening.
constexpr int kStartupRounds = 10;
// Most of the sample may be down although most hosts run, so the other hosts are then asked too.
constexpr int kSampleOnlyRounds = 2 * kStartupRounds;
constexpr int kRoundsPerWarning = 150;

}  // namespace

RestartConfirmer::RestartConfirmer(ControllerContext& context)
    : context_(context),
      round_timer_(context.runtime.ScheduleRepeating(kRoundInterval, [this] { RunRound(); })) {
  for (const auto& [id, node] : context_.membership.nodes()) {
    known_addresses_[id] = node.peer.address;
    if (context_.lease.GetExcludedHosts().contains(node.host)) excluded_nodes_.insert(id);
  }
  for (const Replica* replica : context_.groups.ListReplicas()) {
    for (const MemberStatus& member : replica->GetStatus().members) {
      known_addresses_.try_emplace(member.peer.id, member.peer.address);
      excluded_nodes_.erase(member.peer.id);
    }
  }
  context_.SetHandler<wire::SaveRemovalRequest>(
      MessageType::kSaveRemoval, [this](const auto& request, const Incoming& incoming) {
        SaveRemoval(request, incoming.reply_token);
      });
  context_.SetHandler<wire::AuthorizationRequest>(
      MessageType::kAuthorizeReplicas, [this](const auto& request, const Incoming& incoming) {
        context_.ReplyWithStatus(incoming.reply_token, AuthorizeReplicas(request));
      });
  context_.SetHandler<wire::EmptyBody>(
      MessageType::kCheckRemoval, [this](const auto& /*request*/, const Incoming& incoming) {
        wire::CheckRemovalReply reply;
        reply.set_caller_is_dead(context_.membership.GetNodeMode(incoming.sender) >=
                                 NodeMode::kDead);
        reply.set_is_confirmed(!context_.groups.HasUnconfirmedReplica() &&
                               !context_.groups.ListReplicas().empty());
        context_.transport.Reply(incoming.reply_token, reply, {});
      });
}

void RestartConfirmer::SaveRemoval(const wire::SaveRemovalRequest& request, ReplyToken token) {
  // A forced recovery may follow, and give a range an owner with an older copy than a retained one.
  if (context_.groups.HasDiscardableState()) context_.groups.KeepRetiredState();
  std::set<NodeId> dead_nodes;
  for (const auto& dead : request.nodes()) {
    dead_nodes.insert(NodeId{dead.node()});
    if (const Status status = context_.groups.RemoveWitness(NodeId{dead.node()}); !status.ok()) {
      spdlog::warn("cannot remove the witness of node {:016x}: {}", dead.node(), status.message());
    }
  }
  context_.membership.SaveNodeModes(dead_nodes, NodeMode::kDead,
                                    context_.Guard([this, token](const Status& status) {
                                      context_.ReplyWithStatus(token, status);
                                    }));
}

Status RestartConfirmer::AuthorizeReplicas(const wire::AuthorizationRequest& request) {
  if (context_.membership.self().mode >= NodeMode::kDead) {
    return {StatusCode::kUnavailable, "the node was declared dead"};
  }
  Status result;
  for (const wire::AuthorizationRequest::Group& group : request.groups()) {
    raft::Authorization authorization{.highest_term = Term{group.highest_term()},
                                      .unix_time_s = group.unix_time_s()};
    for (const wire::RaftReplicaId& voter : group.voters()) {
      authorization.voters.push_back({NodeId{voter.node()}, Incarnation{voter.incarnation()}});
    }
    Replica* replica = context_.groups.FindReplica(GroupId{group.group()});
    const Status status = replica != nullptr
                              ? replica->Authorize(std::move(authorization))
                              : Status(StatusCode::kUnavailable, "the node has no replica");
    if (!status.ok()) result = status.AddContext(fmt::format("group {:016x}", group.group()));
  }
  return result;
}

void RestartConfirmer::RunRound() {
  if (!context_.groups.HasUnconfirmedReplica() ||
      context_.membership.self().mode >= NodeMode::kDead) {
    return round_timer_.reset();
  }
  ++round_count_;
  const std::set<std::string> hosts = SelectHosts(kMaxSampleSize);
  const bool asks_all_hosts = round_count_ > kSampleOnlyRounds;
  // A dead node must not get further chances from other small samples.
  const std::set<std::string> all_hosts = asks_all_hosts ? SelectHosts(SIZE_MAX) : hosts;
  if (IsConfirmed(hosts) || IsConfirmed(all_hosts)) {
    context_.runtime.HitProbe("lifecycle.restart_confirmed");
    return context_.groups.ConfirmRestart();
  }
  for (const std::string& address : hosts) PollHost(address);
  if (asks_all_hosts) PollNextHosts(all_hosts);
  if (round_count_ % kRoundsPerWarning != 2 * kStartupRounds) return;
  context_.runtime.HitProbe("lifecycle.restart_unconfirmed");
  spdlog::warn("some replicas wait until more of {} confirm that this node was not removed",
               fmt::join(hosts, ", "));
}

// Node ids are random, so the successors of this node are a sample that differs for every node.
std::set<std::string> RestartConfirmer::SelectHosts(std::size_t max_count) const {
  const Membership& membership = context_.membership;
  const std::string own_address(GetHostAddress(membership.self().peer.address));
  std::set<std::string> hosts = {own_address};
  auto next = known_addresses_.find(context_.GetSelfId());
  for (std::size_t count = 1; count < known_addresses_.size() && hosts.size() < max_count;
       ++count) {
    if (++next == known_addresses_.end()) next = known_addresses_.begin();
    if (membership.GetNodeMode(next->first) >= NodeMode::kRemoved ||
        excluded_nodes_.contains(next->first)) {
      continue;
    }
    const auto current = membership.nodes().find(next->first);
    hosts.emplace(GetHostAddress(
        current == membership.nodes().end() ? next->second : current->second.peer.address));
  }
  hosts.erase(own_address);
  return hosts;
}

// The first call starts after this node's own address, so that nodes do not all ask the same hosts.
void RestartConfirmer::PollNextHosts(const std::set<std::string>& hosts) {
  auto next = hosts.upper_bound(last_polled_address_);
  std::size_t call_count = 0;
  for (std::size_t count = 0; count < hosts.size() && call_count < kMaxSampleSize;
       ++count, ++next) {
    if (next == hosts.end()) next = hosts.begin();
    const Poll& poll = polls_[*next];
    if (poll.call_pending || poll.answer >= Answer::kUnknownNode) continue;
    PollHost(last_polled_address_ = *next);
    ++call_count;
  }
}

void RestartConfirmer::PollHost(const std::string& address) {
  Poll& poll = polls_[address];
  if (poll.answer == Answer::kNotRemovedAndConfirmed || std::exchange(poll.call_pending, true))
    return;
  context_.transport.Call({NodeId{}, address}, MessageType::kCheckRemoval, wire::EmptyBody(), {},
                          ControllerContext::kCallTimeout,
                          context_.Guard([this, &poll](const Result<Incoming>& incoming) {
                            poll = {.answer = ReadAnswer(incoming)};
                          }));
}

RestartConfirmer::Answer RestartConfirmer::ReadAnswer(const Result<Incoming>& incoming) {
  if (!incoming) {
    const bool is_refused = incoming.error().cause() == std::errc::connection_refused;
    return is_refused ? Answer::kStopped : Answer::kNone;
  }
  wire::CheckRemovalReply reply;
  if (!incoming->ParseBody(reply)) return Answer::kNone;
  if (reply.caller_is_dead()) {
    context_.membership.PublishNodeMode(context_.GetSelfId(), NodeMode::kDead);
    return Answer::kNone;
  }
  if (!known_addresses_.contains(incoming->sender)) return Answer::kUnknownNode;
  return reply.is_confirmed() ? Answer::kNotRemovedAndConfirmed : Answer::kNotRemoved;
}

bool RestartConfirmer::IsConfirmed(const std::set<std::string>& hosts) {
  const auto count_answers = [&](Answer answer) -> std::size_t {
    return absl::c_count_if(hosts, [&](const auto& host) { return polls_[host].answer == answer; });
  };
  const std::size_t confirmed_count = count_answers(Answer::kNotRemovedAndConfirmed);
  const std::size_t confirming_count = 1 + confirmed_count + count_answers(Answer::kNotRemoved);
  const std::size_t silent_count = count_answers(Answer::kNone);
  const std::size_t stopped_count = count_answers(Answer::kStopped);
  if (confirming_count <= silent_count + stopped_count) return false;
  // Three restarted hosts may be a whole group that was declared dead. The loss of a single machine
  // must not stop them, though.
  const bool has_outside_evidence = confirming_count > kMinConfirmingHosts || confirmed_count > 0 ||
                                    silent_count + stopped_count <= 1;
  return (confirming_count >= kMinConfirmingHosts && has_outside_evidence) ||
         (silent_count == 0 && (stopped_count == 0 || round_count_ > kStartupRounds));
}

}  // namespace rpstore
