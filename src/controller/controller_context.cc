#include "controller/controller_context.h"

#include "placement/unconfirmed_nodes.h"

namespace rpstore {
namespace {

constexpr Duration kMeansLifetime = std::chrono::milliseconds(500);

}  // namespace

ControllerContext::ControllerContext(const NodeContext& context)
    : NodeContext(context), means_expiry_time_(runtime.Now()) {
  membership.AddListener(Guard([this](MembershipChange change) {
    if (change == MembershipChange::kNodes || change == MembershipChange::kGroups) {
      topology_.reset();
    }
  }));
}

const placement::Topology& ControllerContext::GetTopology() {
  if (topology_) return *topology_;
  topology_ = placement::ComputeTopology(membership.nodes(), membership.groups());
  // Before the first group exists, no predecessor has records, and no operator can remove one.
  if (membership.groups().empty()) return *topology_;
  for (const placement::UnconfirmedNode& entry : placement::ListUnconfirmedNodes(membership)) {
    topology_->unconfirmed_nodes.insert(entry.node.peer.id);
  }
  for (const NodeInfo& node : placement::ListNodesWithoutVolumes(membership)) {
    topology_->unconfirmed_nodes.insert(node.peer.id);
  }
  return *topology_;
}

const placement::ClusterMeans& ControllerContext::GetMeans() {
  if (runtime.Now() >= means_expiry_time_) {
    means_ = placement::ComputeClusterMeans(membership.nodes(), GetTopology());
    means_expiry_time_ = runtime.Now() + kMeansLifetime;
  }
  return means_;
}

NodeLoad ControllerContext::MeasureRates() const {
  NodeLoad load;
  for (BucketGroup* group : buckets.groups()) {
    const auto writes_per_second = static_cast<std::uint64_t>(group->GetWritesPerSecond());
    load.writes_per_second += writes_per_second;
    if (group->replica().IsLeader()) load.leader_writes_per_second += writes_per_second;
    load.reads_per_second += static_cast<std::uint64_t>(group->GetReadsPerSecond());
    load.sent_bytes_per_second += static_cast<std::uint64_t>(group->GetSentBytesPerSecond());
  }
  // Otherwise the sample of an idle node would keep changing, and be sent every second.
  if (load.writes_per_second + load.reads_per_second > 0) {
    load.busy_percent = runtime.GetLoad().GetBusyPercent();
  }
  return load;
}

BucketGroup* ControllerContext::FindLedGroup(GroupId group) const {
  BucketGroup* found = buckets.FindGroup(group);
  return found != nullptr && found->replica().IsLeader() ? found : nullptr;
}

bool ControllerContext::LacksLease(NodeId node) const {
  const auto entry = membership.nodes().find(node);
  return entry != membership.nodes().end() && entry->second.load.lacks_lease;
}

void ControllerContext::CountTransfer(std::string_view reason) const {
  metrics
      .GetCounter("placement_leadership_transfers_total",
                  "Transfers of a leadership that this node started.",
                  {{"reason", std::string(reason)}})
      .Increment();
}

void ControllerContext::CallForStatus(const Peer& peer, MessageType type,
                                      const MessageBody& request, Callback<Status> done) {
  transport.Call(peer, type, request, {}, kCallTimeout,
                 Guard([done = std::move(done)](const Result<Incoming>& reply) mutable {
                   done(reply ? Status::Ok() : reply.error());
                 }));
}

void ControllerContext::ReplyWithStatus(ReplyToken token, const Status& status) const {
  if (!status.ok()) return transport.ReplyError(token, status);
  transport.Reply(token, wire::EmptyBody(), {});
}

}  // namespace rpstore
