#include "cluster_report/report_collection.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <memory>
#include <set>
#include <utility>
#include <vector>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Gossip is only a hint, so a node that it calls down is asked too, but delays the report less.
constexpr Duration kDownNodeReportTimeout = 250ms;
constexpr Duration kRelayInterval = 400ms;
// A node that opened a TLS connection to each of hundreds of others would spend the timeout on
// their handshakes, and delay its own requests meanwhile.
constexpr std::size_t kMaxNewConnections = 64;

// The control lane usually has a connection already, but a bucket list can be large.
Lane SelectLane(const wire::NodeReportRequest& request) {
  return request.max_buckets() > 0 ? Lane::kBulk : Lane::kControl;
}

// Owned by its pending calls.
class ReportCollection : public std::enable_shared_from_this<ReportCollection> {
 public:
  ReportCollection(const NodeContext& context, Duration timeout, ReportObserver observer,
                   Callback<std::map<NodeId, wire::NodeReport>> done)
      : context_(context),
        timeout_(timeout),
        observer_(std::move(observer)),
        done_(std::move(done)) {}

  void SendRequests(const std::map<NodeId, wire::NodeReportRequest>& requests) {
    const std::map<NodeId, const Peer*> relays = SelectFirstRelays(requests);
    for (const auto& [id, request] : requests) {
      const auto node = context_.membership.nodes().find(id);
      if (node == context_.membership.nodes().end()) continue;
      pending_[id].request = request;
      const auto relay = relays.find(id);
      CallNode(id, relay == relays.end() ? node->second.peer : *relay->second,
               node->second.up ? timeout_ : std::min(timeout_, kDownNodeReportTimeout));
    }
    FinishIfComplete();
  }

 private:
  struct PendingReport {
    wire::NodeReportRequest request;
    std::size_t call_count = 0;
    bool is_called_directly = false;
    bool is_retried = false;
    std::set<NodeId> relays;
  };

  // Returns nothing unless `requests` need over kMaxNewConnections. Then each run of about sqrt(N)
  // nodes in id order is reached through its first, so all collections use the same connections.
  std::map<NodeId, const Peer*> SelectFirstRelays(
      const std::map<NodeId, wire::NodeReportRequest>& requests) const {
    if (requests.size() <= kMaxNewConnections) return {};
    const auto& nodes = context_.membership.nodes();
    const auto run_length = static_cast<std::size_t>(std::sqrt(nodes.size()));
    std::map<NodeId, const Peer*> relays;
    const Peer* relay = nullptr;
    std::size_t index = 0;
    for (const auto& [id, node] : nodes) {
      if (index++ % run_length == 0) relay = nullptr;
      if (!node.up || node.mode != NodeMode::kActive || id == context_.membership.self().peer.id)
        continue;
      if (relay == nullptr) relay = &node.peer;
      const auto request = requests.find(id);
      if (request != requests.end() && SelectLane(request->second) == Lane::kControl &&
          !context_.transport.GetHandshakeTime(node.peer)) {
        relays[id] = relay;
      }
    }
    if (relays.size() <= kMaxNewConnections) relays.clear();
    return relays;
  }

  void CallNode(NodeId subject, const Peer& recipient, Duration timeout) {
    PendingReport& pending = pending_.at(subject);
    ++pending.call_count;
    pending.is_called_directly |= recipient.id == subject;
    pending.request.set_relay_to(recipient.id == subject ? 0 : ToInteger(subject));
    context_.transport.Call(
        recipient, MessageType::kNodeReport, pending.request, {SelectLane(pending.request)},
        timeout,
        [self = shared_from_this(), subject, recipient,
         deadline = context_.runtime.Now() + timeout](const Result<Incoming>& reply) {
          if (!reply && recipient.id == subject) self->RetryOnce(recipient, deadline);
          if (!reply) self->CallDirectlyOnce(subject);
          self->RecordReply(subject, reply);
        });
  }

  void CallDirectlyOnce(NodeId subject) {
    const auto pending = pending_.find(subject);
    const auto node = context_.membership.nodes().find(subject);
    const Duration timeout = deadline_ - context_.runtime.Now();
    if (pending != pending_.end() && !pending->second.is_called_directly &&
        node != context_.membership.nodes().end() && timeout > Duration::zero()) {
      CallNode(subject, node->second.peer, timeout);
    }
  }

  // A connection from before the node's last reboot is reset at its first use.
  void RetryOnce(const Peer& node, TimePoint deadline) {
    const auto pending = pending_.find(node.id);
    const Duration timeout = deadline - context_.runtime.Now();
    if (pending == pending_.end() || timeout <= Duration::zero() ||
        std::exchange(pending->second.is_retried, true)) {
      return;
    }
    context_.runtime.HitProbe("admin.report_retried");
    CallNode(node.id, node, timeout);
  }

  void RecordReply(NodeId subject, const Result<Incoming>& reply) {
    if (reply) connected_nodes_.insert(reply->sender);
    const auto pending = pending_.find(subject);
    if (pending == pending_.end()) return;
    if (wire::NodeReport report; reply && reply->ParseBody(report)) {
      const bool is_last = observer_ && observer_(subject, report);
      reports_[subject] = std::move(report);
      if (is_last) {
        pending_.clear();
        return FinishIfComplete();
      }
    } else if (--pending->second.call_count > 0) {
      return;
    }
    pending_.erase(pending);
    FinishIfComplete();
  }

  // A leader is connected to its followers, and every node to its successor in id order.
  void StartRelayRound() {
    if (context_.runtime.Now() >= deadline_) return;
    if (++relay_round_count_ > 1 && pending_.size() <= kMaxNewConnections) {
      for (const auto& [id, pending] : pending_) CallDirectlyOnce(id);
    }
    for (const auto& [group, route] : context_.membership.groups()) {
      for (const Peer& member : route.members) {
        TryRelay(member.id, route.leader);
        TryRelay(route.leader, member.id);
      }
    }
    NodeId predecessor = std::prev(context_.membership.nodes().end())->first;
    for (const auto& [id, node] : context_.membership.nodes()) {
      TryRelay(id, std::exchange(predecessor, id));
    }
    // If none of those has replied, a new connection from another node may still be faster.
    std::vector<NodeId> relays(connected_nodes_.begin(), connected_nodes_.end());
    std::erase(relays, context_.membership.self().peer.id);
    if (relays.empty()) return;
    for (const auto& [id, pending] : pending_) {
      TryRelay(id, relays[context_.runtime.random()() % relays.size()]);
    }
  }

  void TryRelay(NodeId subject, NodeId relay) {
    const auto pending = pending_.find(subject);
    if (pending == pending_.end() || pending->second.relays.size() >= relay_round_count_ ||
        relay == context_.membership.self().peer.id || !connected_nodes_.contains(relay) ||
        !context_.membership.nodes().contains(relay) ||
        !pending->second.relays.insert(relay).second) {
      return;
    }
    context_.runtime.HitProbe("admin.report_relayed");
    CallNode(subject, context_.membership.nodes().at(relay).peer,
             deadline_ - context_.runtime.Now());
  }

  void FinishIfComplete() {
    if (!pending_.empty()) return;
    relay_timer_.reset();
    std::exchange(done_, nullptr)(std::move(reports_));
  }

  const NodeContext& context_;
  const Duration timeout_;
  const ReportObserver observer_;
  Callback<std::map<NodeId, wire::NodeReport>> done_;
  const TimePoint deadline_ = context_.runtime.Now() + timeout_;
  std::map<NodeId, PendingReport> pending_;
  std::map<NodeId, wire::NodeReport> reports_;
  // The nodes that have replied directly. A node whose own report was relayed is no usable relay.
  std::set<NodeId> connected_nodes_;
  std::size_t relay_round_count_ = 0;
  std::unique_ptr<Timer> relay_timer_ =
      context_.runtime.ScheduleRepeating(kRelayInterval, [this] { StartRelayRound(); });
};

}  // namespace

void CollectReports(const NodeContext& context,
                    const std::map<NodeId, wire::NodeReportRequest>& requests,
                    Callback<std::map<NodeId, wire::NodeReport>> done, Duration timeout,
                    ReportObserver observer) {
  std::make_shared<ReportCollection>(context, timeout, std::move(observer), std::move(done))
      ->SendRequests(requests);
}

void RelayReportRequest(const NodeContext& context, wire::NodeReportRequest request,
                        ReplyToken token) {
  Transport& transport = context.transport;
  const auto node = context.membership.nodes().find(NodeId{request.relay_to()});
  if (node == context.membership.nodes().end()) {
    return transport.ReplyError(token, {StatusCode::kNotFound, "relay_to names an unknown node"});
  }
  request.clear_relay_to();
  auto send_reply = [&transport, token](const Result<Incoming>& reply) {
    wire::NodeReport report;
    if (!reply || !reply->ParseBody(report)) {
      return transport.ReplyError(token, {StatusCode::kUnavailable, "the node sent no report"});
    }
    transport.Reply(token, report, {});
  };
  transport.Call(node->second.peer, MessageType::kNodeReport, request, {SelectLane(request)},
                 kReportTimeout, std::move(send_reply));
}

}  // namespace rpstore
