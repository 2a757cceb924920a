#pragma once

#include <functional>
#include <map>
#include <vector>

#include "node_context/node_context.h"
#include "protocol/client.pb.h"

namespace rpstore {

struct RequestOrigin {
  NodeId relay{};  // Zero if the request was not relayed.
  bool is_closed_loop = false;
  std::uint32_t relay_busy_percent = 0;
  bool shares_batch = false;  // With other relayed requests.
};

// Decides which groups led by this node need relays, and assigns their clients to them.
//
// A client's id selects one of the group's delegates. Each relay thus gets an equal share from the
// first request on, with no feedback that an overload could delay. Clients then drift away from the
// busy ones.
class RelaySelector {
 public:
  using DelegateLister = std::function<std::vector<const Peer*>(GroupId)>;

  RelaySelector(const NodeContext& context, DelegateLister list_delegates);

  // Records a small request that `group` has answered after `latency`, and sets the relay fields of
  // `reply`.
  void RecordRequest(GroupId group, std::uint64_t client_id, RequestOrigin origin, TimePoint now,
                     Duration latency, wire::WriteReply& reply);
  void RecordBatch(NodeId relay, std::uint32_t busy_percent, std::size_t size_bytes);
  // Returns whether this node currently assigns the clients of `group` to relays.
  bool HasRelays(GroupId group) const;
  // Returns the time between one relay's batches that limits this node's total rate of batches.
  Duration GetBatchInterval(GroupId group) const;
  // Returns the size of a batch that limits the bytes that all relays have in flight to this node.
  std::size_t GetMaxBatchBytes() const;

 private:
  struct Contact {
    TimePoint time;
    std::uint32_t busy_percent = 0;
  };
  struct GroupTraffic {
    bool IsMostlyRelayed() const { return 2 * relayed_count > request_count; }

    std::size_t request_count = 0;  // In the current window, as are the next two.
    std::size_t relayed_count = 0;
    Duration total_latency{};
    int window_count = 0;
    double pending_count = 0;        // The mean of the last window.
    double requests_per_second = 0;  // Likewise.
    std::vector<Peer> relays;        // Empty unless the group needs them.
    TimePoint release_time;          // The relays stay until then.
    std::size_t relay_limit = 0;
    TimePoint shrink_time;  // The limit does not fall before then.
    // After the limit has risen, clients move to the relays from this index on.
    std::size_t first_new_index = 0;
    TimePoint rebalance_end_time;
  };

  void AssignRelays(const GroupTraffic& traffic, std::uint64_t client_id, RequestOrigin origin,
                    wire::WriteReply& reply) const;
  const Peer* SelectLessBusyRelay(const std::vector<Peer>& relays, RequestOrigin origin) const;
  bool NeedsRelays(GroupId group, const GroupTraffic& traffic, Duration window) const;
  // Returns whether relayed clients should wait with their TLS handshakes.
  bool ShouldDeferConnections() const;
  // Like ShouldDeferConnections, for one client whose request cost few packets.
  bool DrawDeferral() const;
  void FinishWindow(TimePoint now);
  // Returns whether the group uses fewer relays than it could.
  bool UpdateRelays(GroupId group, GroupTraffic& traffic, TimePoint now) const;
  static void UpdateRelayLimit(GroupTraffic& traffic, TimePoint now);
  std::vector<Peer> ListRelays(GroupId group) const;
  void PingIfUnconfirmed(const Peer& relay);

  const NodeContext& context_;
  DelegateLister list_delegates_;
  TimePoint window_start_;
  bool has_limited_relays_ = false;  // Of every group that has relays.
  bool defers_connections_ = false;
  std::uint32_t tls_busy_percent_ = 0;      // As of the last window. Zero without TLS.
  double min_rate_;                         // In requests per second, as of the last window.
  std::map<GroupId, GroupTraffic> groups_;  // Those with a request in this or the last window.
  // These hold recent times only. A contact is a batch or the answer to a ping.
  std::map<NodeId, TimePoint> last_batch_times_;
  std::map<NodeId, TimePoint> last_large_batch_times_;  // Of those above half of the limit.
  std::map<NodeId, Contact> contacts_;
  CallbackGuard guard_;
};

}  // namespace rpstore
