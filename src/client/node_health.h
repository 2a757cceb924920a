#pragma once

#include <map>
#include <string>

#include "client/rpc/retry.h"
#include "protocol/client.pb.h"

namespace rpstore::client {

// In ascending severity.
enum class Suspicion : std::uint8_t {
  kNone,
  kSlow,         // A read was hedged or refused.
  kSilent,       // A stalled write was resent to avoid the node.
  kUnreachable,  // A call timed out or its connection failed.
};

// Remembers for a few seconds which nodes failed, so that only the first request pays for a fault.
class NodeHealth {
 public:
  // A node that failed, was slow or was busy is tried again after this long.
  static constexpr Duration kAvoidanceTime = std::chrono::seconds(3);

  explicit NodeHealth(const Runtime& runtime) : runtime_(runtime) {}

  void SuspectNode(const Peer& peer, Suspicion suspicion);
  // Another node has the address of `peer`. That makes `peer` unreachable, but not its address.
  void RecordWrongNode(const Peer& peer);
  bool IsWrongNode(const Peer& peer) const;
  // Call when `peer` has answered. Clears its suspicion if that is at least `min_suspicion`.
  void ClearSuspicion(const Peer& peer, Suspicion min_suspicion);
  // Call when `peer` has answered a read too late. One stall predicts no other, so that ends a
  // suspicion of being slow. Each further late answer in a row extends it for longer.
  void RecordLateAnswer(const Peer& peer, TimePoint send_time);
  void RecordPromptAnswer(const Peer& peer);
  // Returns whether `peer` has answered within the last moments, while other nodes were suspected.
  bool HasJustAnswered(const Peer& peer) const;
  Suspicion GetSuspicion(const Peer& peer) const;
  // Returns whether another event loop of the process of `peer` is silent or unreachable.
  bool HasSilentSibling(const Peer& peer) const;
  // Returns whether `peer` has not answered since it was unreachable, however long ago that was.
  bool NeedsProbe(const Peer& peer) const { return next_probe_times_.contains(peer.address); }
  // Returns TimePoint::min() unless `peer` needs a probe.
  TimePoint GetNextProbeTime(const Peer& peer) const;
  // Returns true if `peer` needs a probe and has neither failed nor been probed recently. The
  // caller must then send it a request.
  [[nodiscard]] bool TryStartProbe(const Peer& peer);
  // Adds some of the nodes with at least `min_suspicion` to `header`.
  void ListUnresponsiveNodes(Suspicion min_suspicion, wire::RequestHeader& header);

 private:
  struct Suspect {
    NodeId id{};
    Suspicion suspicion = Suspicion::kNone;
    TimePoint expiry_time;
  };

  struct LateAnswers {
    int count = 0;  // In a row. The requests that one stall delays count once.
    TimePoint last_answer_time;
    TimePoint avoidance_end_time;
  };

  void RemoveExpiredSuspects();

  const Runtime& runtime_;
  std::map<std::string, Suspect> suspects_;  // By address, since a seed has no known id.
  std::map<std::string, LateAnswers> late_answers_;
  std::map<std::string, TimePoint> next_probe_times_;
  std::map<std::string, TimePoint> answer_times_;
  std::map<std::pair<NodeId, std::string>, TimePoint> wrong_node_expiry_times_;
};

}  // namespace rpstore::client
