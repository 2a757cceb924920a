#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "membership/cluster_view.h"
#include "membership/join_policy.h"
#include "membership/silence_monitor.h"

namespace rpstore {

// Keeps a ClusterView in step with those of other nodes, and detects their failures.
//
// A node calls four neighbors: its successor in id order, which makes the graph connected and
// leaves no node unmonitored, and three random nodes, which make its diameter logarithmic. Each
// neighbor is sent the changes that it has not acknowledged, in batches, and a heartbeat with load
// samples every second; in an idle cluster the random ones take turns. Digests are compared shard
// by shard only with a new neighbor, or when the root digests keep differing. Suspected nodes and
// unknown seeds are probed, which heals partitions.
class Gossiper {
 public:
  // A node without a cluster whose --join names one.
  struct WaitingNode {
    std::string address;
    ClusterId required_cluster_id{};
  };

  Gossiper(Runtime& runtime, Transport& transport, Metrics& metrics, ClusterView& view,
           const JoinPolicy& join_policy);
  ~Gossiper();

  // Schedules a batch if the view has changes that some neighbor lacks.
  void SchedulePush();
  // See Membership::ReportSilence.
  void ReportSilence(NodeId node, Duration silence);
  std::vector<std::string> ListForeignAddresses() const;
  // The last such node that this one has heard from while it had no cluster itself. Silence does
  // not clear it; only a message without an id from the same address does.
  const std::optional<WaitingNode>& waiting_node() const { return waiting_node_; }

 private:
  struct Neighbor {
    std::uint64_t acknowledged_sequence = 0;
    TimePoint last_agreement_time;  // When the root digests last matched or were reconciled.
    std::size_t node_count_when_selected = 0;
    bool call_pending = false;
    bool heartbeat_due = true;
    bool reconciliation_due = true;
    bool has_replied = false;
    int failure_count = 0;        // Consecutive failed calls.
    int idle_mismatch_count = 0;  // Consecutive differing root digests with nothing to push.
  };

  void HandleRequest(const Incoming& incoming);
  // Merges `message` unless the join policy forbids it. See JoinPolicy::AllowsMessage.
  Status MergeMessage(const wire::GossipMessage& message, NodeId sender,
                      const std::string& called_address);
  void UpdateWaitingNode(const wire::GossipMessage& message);
  void RunRound();
  void RotateNeighbors();
  void SelectNeighbors();
  bool NeedsCall(const Neighbor& neighbor) const;
  bool NeedsUrgentCall(const Neighbor& neighbor) const;
  void StartPushTimer(std::unique_ptr<Timer>& timer, Duration min_delay);
  void CallNeighbors();
  void CallNeighbor(NodeId node, Neighbor& neighbor);
  void CompareRootDigests(Neighbor& neighbor, std::uint64_t root_digest, bool was_idle);
  void RecordFailure(NodeId node, Neighbor& neighbor);
  void CheckSilentNodes();
  void SuspectNode(NodeId node);
  void ProbeUnreachableAddresses();
  void ProbeAddress(const std::string& address);
  void ProbeDuplicates();
  void DescribeSelf(wire::GossipMessage& probe) const;
  // Sends `request`, merges the reply, and sends back what the reply's shards lacked. `done`
  // receives the replier and its root digest, or a zero id after a failure.
  void Exchange(const Peer& peer, wire::GossipMessage& request, Duration timeout,
                Callback<NodeId, std::uint64_t> done);
  void SendMissingEntries(const Peer& peer, const wire::GossipMessage& reply);
  void AddShardDigests(wire::GossipMessage& request) const;
  void FinishMessage(wire::GossipMessage& message);

  Runtime& runtime_;
  Transport& transport_;
  ClusterView& view_;
  const JoinPolicy& join_policy_;
  prometheus::Counter& sent_messages_;
  prometheus::Counter& sent_bytes_;
  prometheus::Gauge& entry_count_;
  std::map<std::string, NodeId> seeds_;  // The node that last answered at each join address.
  std::map<NodeId, Neighbor> neighbors_;
  NodeId successor_{};
  // The nodes that this one has suspected recently and has not reached since.
  std::map<NodeId, TimePoint> suspicion_times_;
  SilenceMonitor silence_monitor_;
  // By address: when a node of another cluster last answered there.
  std::map<std::string, TimePoint> foreign_reply_times_;
  std::optional<WaitingNode> waiting_node_;
  std::uint64_t round_count_ = 0;
  TimePoint last_push_time_;
  TimePoint next_warning_time_;
  TimePoint next_refusal_warning_time_;
  std::unique_ptr<Timer> push_timer_;
  std::unique_ptr<Timer> paced_push_timer_;
  std::unique_ptr<Timer> round_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
