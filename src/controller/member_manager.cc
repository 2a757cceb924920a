#include "controller/member_manager.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "lease/membership_lease.h"
#include "placement/member_selection.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Replicas that one node sends, and receives, at once.
constexpr std::size_t kMaxOutgoingRebuilds = 2;
constexpr std::size_t kMaxIncomingRebuilds = 3;
// A mass failure usually ends by itself, and rebuilding its replicas would load the survivors just
// when they carry the most.
constexpr int kMassFailureDelayFactor = 3;
constexpr Duration kStartupBalancingDelay = 10s;
constexpr Duration kBalancingInterval = 2s;
constexpr Duration kIdleBalancingInterval = 5s;
constexpr Duration kWarningInterval = 30s;
// A node that refused a replica ranks last for this long.
constexpr Duration kRefusalLifetime = 10s;
// Indexed by ReplaceReason.
constexpr std::array kReplaceReasonLabels = {"failure", "drain", "stall", "disk_pressure",
                                             "balance"};

bool IsNodeDown(const Membership& membership, NodeId node) {
  const auto entry = membership.nodes().find(node);
  return entry != membership.nodes().end() && !entry->second.up;
}

bool HasSoleSurvivor(const GroupRoute& route) {
  const auto unfenced_count = std::ranges::count_if(route.members, [&route](const Peer& member) {
    return std::ranges::find(route.fenced, member.id) == route.fenced.end();
  });
  return unfenced_count < 2;
}

// A voter with a full disk makes its group refuse writes. Only the sole survivor of a forced
// recovery gains from one, since it serves nothing without a second voter.
DiskPressure GetMaxRepairPressure(const GroupRoute& route) {
  return HasSoleSurvivor(route) ? DiskPressure::kFull : DiskPressure::kHigh;
}

// A forced recovery may promote a learner beside the voter on its own host that it was to replace.
bool SharesHostWithVoter(const std::map<NodeId, NodeInfo>& nodes, const ReplicaStatus& status,
                         const NodeInfo& node) {
  return std::ranges::any_of(status.members, [&](const MemberStatus& member) {
    const auto other = nodes.find(member.peer.id);
    return !member.learner && member.peer.id != node.peer.id && other != nodes.end() &&
           other->second.up && other->second.host == node.host;
  });
}

}  // namespace

MemberManager::MemberManager(ControllerContext& context)
    : context_(context),
      next_balancing_time_(context.runtime.Now() + kStartupBalancingDelay),
      next_warning_time_(context.runtime.Now()) {
  context_.SetHandler<wire::ReplicaOffer>(
      MessageType::kOfferReplica, [this](const auto& offer, const Incoming& incoming) {
        context_.ReplyWithStatus(incoming.reply_token,
                                 context_.membership.BelongsToCluster(incoming.cluster_id)
                                     ? AdmitReplica(offer)
                                     : Status(StatusCode::kUnavailable, "the node has not joined"));
      });
  context_.SetHandler<wire::LeaveRequest>(
      MessageType::kLeaveGroup, [this](const auto& request, const Incoming& incoming) {
        if (context_.groups.ListStalledLearners().contains(FromWire(request.replacement()).id))
          return;
        ReplaceMember(GroupId{request.group()}, request.route_version(), incoming.sender,
                      FromWire(request.replacement()), ReplaceReason::kBalance);
      });
  context_.SetHandler<wire::NominationRequest>(
      MessageType::kNominateReplica, [this](const auto& request, const Incoming& incoming) {
        context_.ReplyWithStatus(incoming.reply_token, NominateReplica(request));
      });
}

void MemberManager::RunRound() {
  RenewDiskReservations();
  std::erase_if(down_times_, [this](const auto& entry) {
    return !IsNodeDown(context_.membership, entry.first);
  });
  const auto has_expired = [this](const auto& entry) {
    return context_.runtime.Now() - entry.second >= kRefusalLifetime;
  };
  std::erase_if(refusal_times_, has_expired);
  std::erase_if(space_refusal_times_, has_expired);
  std::size_t rebuild_count = offering_groups_.size();
  std::vector<Repair> repairs;
  std::vector<Repair> evacuations;
  bool is_settled = offering_groups_.empty();
  for (Replica* replica : context_.groups.ListReplicas()) {
    const ReplicaStatus status = replica->GetStatus();
    FenceDeadMembers(*replica, status);
    RecordDownMembers(status);
    is_settled &= !status.changing_members;
    if (!replica->IsLeader() || offering_groups_.contains(replica->group())) continue;
    for (const MemberStatus& member : status.members) {
      if (!member.learner) context_.membership.ReportSilence(member.peer.id, member.silence);
    }
    if (status.changing_members) {
      ++rebuild_count;
    } else if (const NodeId leaving = FindMemberToReplace(status); leaving != NodeId{}) {
      repairs.push_back(
          {replica->GetRoute(), leaving,
           context_.IsDraining(leaving) ? ReplaceReason::kDrain : ReplaceReason::kFailure});
    } else if (const NodeId stalled = FindStalledMember(status); stalled != NodeId{}) {
      repairs.push_back({replica->GetRoute(), stalled, ReplaceReason::kStall});
    } else if (const NodeId pressured = FindMemberWithDiskPressure(status); pressured != NodeId{}) {
      evacuations.push_back({replica->GetRoute(), pressured, ReplaceReason::kDiskPressure});
    }
  }
  std::shuffle(repairs.begin(), repairs.end(), context_.runtime.random());
  std::shuffle(evacuations.begin(), evacuations.end(), context_.runtime.random());
  for (const Repair& repair : repairs) {
    const std::size_t limit = context_.GetTopology().is_mass_failure ? 1 : kMaxOutgoingRebuilds;
    if (rebuild_count++ < limit) StartRepair(repair, GetMaxRepairPressure(repair.route));
  }
  for (const Repair& evacuation : evacuations) {
    if (rebuild_count++ < kMaxOutgoingRebuilds) StartRepair(evacuation, DiskPressure::kNone);
  }
  const TimePoint now = context_.runtime.Now();
  if (!is_settled || !repairs.empty()) {
    next_balancing_time_ = std::max(next_balancing_time_, now + kBalancingInterval);
  } else if (now >= next_balancing_time_) {
    LeaveOneGroup();
  }
}

void MemberManager::FenceDeadMembers(Replica& replica, const ReplicaStatus& status) {
  std::vector<NodeId> dead_members;
  for (const MemberStatus& member : status.members) {
    if (context_.membership.GetNodeMode(member.peer.id) < NodeMode::kDead) continue;
    if (member.peer.id == context_.GetSelfId()) return;
    dead_members.push_back(member.peer.id);
  }
  const Status result = replica.FenceMembers(dead_members);
  if (result.ok()) {
    unfenced_groups_.erase(replica.group());
    return;
  }
  // The first attempt only asks the other survivor for its state.
  if (unfenced_groups_.insert(replica.group()).second ||
      context_.runtime.Now() < next_warning_time_) {
    return;
  }
  next_warning_time_ = context_.runtime.Now() + kWarningInterval;
  spdlog::warn("group {:016x} cannot fence its dead members: {}", ToInteger(replica.group()),
               result.message());
}

Status MemberManager::NominateReplica(const wire::NominationRequest& request) {
  Replica* replica = context_.groups.FindReplica(GroupId{request.group()});
  if (replica == nullptr) return {StatusCode::kNotFound, "the node has no such replica"};
  if (request.cancel()) {
    replica->CancelNomination();
    return Status::Ok();
  }
  raft::Nomination nomination{.highest_term = Term{request.highest_term()}};
  for (const wire::Member& node : request.dead_nodes()) {
    nomination.dead_nodes.push_back(FromWire(node));
  }
  // A replica that has a leader reports only its committed voters.
  for (const MemberStatus& member : replica->GetStatus().members) {
    if (context_.membership.GetNodeMode(member.peer.id) >= NodeMode::kDead) {
      nomination.dead_nodes.push_back(member.peer);
    }
  }
  for (const std::uint64_t node : request.absent_voters()) {
    nomination.absent_voters.push_back(NodeId{node});
  }
  return replica->Nominate(Incarnation{request.incarnation()}, std::move(nomination));
}

void MemberManager::RecordDownMembers(const ReplicaStatus& status) {
  for (const MemberStatus& member : status.members) {
    if (IsNodeDown(context_.membership, member.peer.id)) {
      down_times_.try_emplace(member.peer.id, context_.runtime.Now());
    }
  }
}

Duration MemberManager::GetDowntime(const MemberStatus& member) const {
  const auto down_time = down_times_.find(member.peer.id);
  if (down_time == down_times_.end() || member.silence < std::chrono::seconds(1))
    return member.silence;
  return std::max(member.silence, context_.runtime.Now() - down_time->second);
}

NodeId MemberManager::FindMemberToReplace(const ReplicaStatus& status) {
  const auto& nodes = context_.membership.nodes();
  const Duration replace_after = context_.membership.settings().replace_after;
  // The group accepts no command meanwhile, so this precedes even the replacement of a dead voter.
  for (const MemberStatus& member : status.members) {
    const auto node = nodes.find(member.peer.id);
    if (!member.learner && node != nodes.end() && node->first != context_.GetSelfId() &&
        SharesHostWithVoter(nodes, status, node->second)) {
      return member.peer.id;
    }
  }
  NodeId departing{};
  for (const MemberStatus& member : status.members) {
    if (member.learner) continue;
    const Duration downtime = GetDowntime(member);
    if (downtime >= replace_after && (downtime >= kMassFailureDelayFactor * replace_after ||
                                      !context_.GetTopology().is_mass_failure)) {
      return member.peer.id;
    }
    const auto node = nodes.find(member.peer.id);
    if (node == nodes.end() || node->first == context_.GetSelfId()) continue;
    const bool is_departing = node->second.mode != NodeMode::kActive;
    if (!node->second.up && (is_departing || IsNodeSuperseded(nodes, node->second))) {
      return member.peer.id;
    }
    if (is_departing) departing = member.peer.id;
  }
  return departing;
}

// The leader is the source of the new copy, so it must be intact.
NodeId MemberManager::FindStalledMember(const ReplicaStatus& status) const {
  if (status.damaged) return {};
  for (const MemberStatus& member : status.members) {
    if (!member.learner && member.stall_time > Duration{} &&
        member.stall_time >= context_.membership.settings().replace_after) {
      return member.peer.id;
    }
  }
  return {};
}

NodeId MemberManager::FindMemberWithDiskPressure(const ReplicaStatus& status) const {
  const auto& nodes = context_.membership.nodes();
  for (const MemberStatus& member : status.members) {
    const auto node = nodes.find(member.peer.id);
    if (!member.learner && member.peer.id != context_.GetSelfId() && node != nodes.end() &&
        node->second.up && placement::HasDiskPressure(node->second)) {
      return member.peer.id;
    }
  }
  return {};
}

std::optional<MemberManager::Replacement> MemberManager::FindReplacement(const Repair& repair,
                                                                         bool is_surplus,
                                                                         bool requires_headroom) {
  const placement::NodeMap& nodes = context_.membership.nodes();
  std::set<NodeId> stalled_nodes = context_.groups.ListStalledLearners();
  for (const auto& entry : refusal_times_) stalled_nodes.insert(entry.first);
  const std::uint64_t replica_bytes = GetReplicaBytes(repair.route.group);
  std::optional<Replacement> fallback;
  for (const bool skips_small_disks : {true, false}) {
    if (requires_headroom && !skips_small_disks) break;
    // The headroom of a new node is zero at first, and its zone may be the right one.
    if (skips_small_disks && !requires_headroom &&
        !space_refusal_times_.contains(repair.route.group))
      continue;
    fallback.reset();
    for (const std::size_t limit :
         {placement::kMaxMembershipsPerNode, placement::kMaxRepairMembershipsPerNode}) {
      const std::optional<Peer> peer = placement::SelectReplacement(
          nodes, context_.GetTopology(), repair.route.members, repair.leaving,
          context_.runtime.random(), limit, stalled_nodes, skips_small_disks ? replica_bytes : 0);
      if (peer) {
        fallback = Replacement{*peer, limit};
        const NodeLoad& load = nodes.at(peer->id).load;
        if (!stalled_nodes.contains(peer->id) && !load.has_disk_fault &&
            load.disk_pressure != DiskPressure::kFull) {
          return fallback;
        }
      }
      if (is_surplus) break;
    }
  }
  return fallback;
}

void MemberManager::StartRepair(const Repair& repair, DiskPressure max_pressure) {
  const GroupRoute& route = repair.route;
  // A sole survivor cannot hand off its buckets, and so cannot retire, without a second replica.
  // Nor can a group whose expiry is suspended.
  const BucketGroup* group = context_.FindLedGroup(route.group);
  const bool is_surplus = context_.GetTopology().surplus_groups.contains(route.group) &&
                          !HasSoleSurvivor(route) &&
                          (group == nullptr || !group->GetRetention().IsExpirySuspended());
  // A member with a full disk makes its group refuse writes, so any node without pressure is
  // better.
  const bool requires_headroom =
      max_pressure == DiskPressure::kNone &&
      context_.membership.nodes().at(repair.leaving).load.disk_pressure != DiskPressure::kFull;
  const std::optional<Replacement> replacement =
      FindReplacement(repair, is_surplus, requires_headroom);
  if (!replacement) return;
  const NodeLoad& load = context_.membership.nodes().at(replacement->peer.id).load;
  if (load.disk_pressure > max_pressure ||
      (repair.reason == ReplaceReason::kStall && load.has_disk_fault))
    return;
  // In a mass drain, surplus groups would otherwise take every membership that the remaining nodes
  // have, and no retained group could move there to receive their buckets.
  const bool is_optional = is_surplus && !IsNodeDown(context_.membership, repair.leaving);
  const DiskPressure max_resulting_pressure =
      requires_headroom ? DiskPressure::kNone : std::max(max_pressure, DiskPressure::kHigh);
  OfferReplica(route.group, replacement->peer,
               replacement->membership_limit / (is_optional ? 2 : 1), max_resulting_pressure,
               [this, repair, replacement] {
                 ReplaceMember(repair.route.group, repair.route.version, repair.leaving,
                               replacement->peer, repair.reason);
               });
}

void MemberManager::LeaveOneGroup() {
  next_balancing_time_ = context_.runtime.Now() + kIdleBalancingInterval;
  const auto& nodes = context_.membership.nodes();
  const auto is_eligible = [&nodes](const Peer& member) {
    return placement::IsEligible(nodes, member.id);
  };
  // The group with the least data is the cheapest to rebuild elsewhere.
  std::multimap<std::uint64_t, GroupRoute> routes_by_size;
  for (BucketGroup* group : context_.buckets.groups()) {
    routes_by_size.emplace(group->EstimateBytes(KeyRange::All()), group->replica().GetRoute());
  }
  const placement::Topology& topology = context_.GetTopology();
  for (const auto& [size_bytes, route] : routes_by_size) {
    if (route.leader == context_.GetSelfId() || !nodes.contains(route.leader) ||
        placement::FindMember(route.members, context_.GetSelfId()) == nullptr ||
        topology.surplus_groups.contains(route.group) ||
        !std::all_of(route.members.begin(), route.members.end(), is_eligible)) {
      continue;
    }
    const std::optional<Peer> replacement = placement::SelectBalancingReplacement(
        nodes, topology, route.members, context_.GetSelfId(), context_.runtime.random(),
        GetReplicaBytes(route.group));
    if (!replacement) continue;
    wire::LeaveRequest request;
    request.set_group(ToInteger(route.group));
    request.set_route_version(route.version);
    ToWire(*replacement, *request.mutable_replacement());
    next_balancing_time_ = context_.runtime.Now() + kBalancingInterval;
    const std::size_t membership_limit =
        std::max(topology.GetMembershipCount(replacement->id) + 1,
                 static_cast<std::size_t>(topology.mean_membership_count));
    return OfferReplica(route.group, *replacement, membership_limit, DiskPressure::kNone,
                        [this, request, leader = nodes.at(route.leader).peer] {
                          context_.runtime.HitProbe("lifecycle.leave_requested");
                          context_.transport.Send(leader, MessageType::kLeaveGroup, request, {});
                        });
  }
}

std::uint64_t MemberManager::GetReplicaBytes(GroupId group) const {
  const BucketGroup* buckets = context_.buckets.FindGroup(group);
  return buckets == nullptr ? 0 : buckets->GetDiskBytes();
}

void MemberManager::OfferReplica(GroupId group, const Peer& node, std::size_t membership_limit,
                                 DiskPressure max_pressure, Task on_accepted) {
  wire::ReplicaOffer offer;
  offer.set_group(ToInteger(group));
  offer.set_disk_bytes(GetReplicaBytes(group));
  if (const BucketGroup* buckets = context_.buckets.FindGroup(group)) {
    offer.set_unflushed_bytes(buckets->GetUnflushedBytes());
  }
  offer.set_requires_headroom(max_pressure == DiskPressure::kNone);
  offer.set_may_use_reserve(max_pressure == DiskPressure::kFull);
  offer.set_membership_limit(membership_limit);
  offering_groups_.insert(group);
  context_.CallForStatus(node, MessageType::kOfferReplica, offer,
                         [this, group, id = node.id,
                          on_accepted = std::move(on_accepted)](const Status& status) mutable {
                           offering_groups_.erase(group);
                           if (status.ok()) return on_accepted();
                           RecordRefusal(group, id, status);
                         });
}

// The event loops of a host share its disk.
void MemberManager::RecordRefusal(GroupId group, NodeId node, const Status& status) {
  if (status.code() == StatusCode::kOverloaded) return;
  refusal_times_[node] = context_.runtime.Now();
  const placement::NodeMap& nodes = context_.membership.nodes();
  if (status.code() != StatusCode::kDiskFull || !nodes.contains(node)) return;
  space_refusal_times_[group] = context_.runtime.Now();
  const HostId host = nodes.at(node).host;
  for (const auto& [id, other] : nodes) {
    if (other.host == host) refusal_times_[id] = context_.runtime.Now();
  }
}

Status MemberManager::AdmitReplica(const wire::ReplicaOffer& offer) {
  const NodeInfo& self = context_.membership.self();
  if (!placement::IsEligible(self)) return {StatusCode::kUnavailable, "the node is not active"};
  const TimePoint now = context_.runtime.Now();
  std::erase_if(reservations_, [&](const auto& entry) {
    return entry.second <= now || context_.groups.FindReplica(entry.first) != nullptr;
  });
  const std::vector<Replica*> replicas = context_.groups.ListReplicas();
  // The learner of a group that lost all its voters stays one forever, but receives nothing.
  const auto is_incoming = [&self](const Replica* replica) {
    const GroupRoute route = replica->GetRoute();
    return route.leader != NodeId{} &&
           placement::FindMember(route.members, self.peer.id) == nullptr;
  };
  const std::size_t incoming_count =
      reservations_.size() + std::count_if(replicas.begin(), replicas.end(), is_incoming);
  if (incoming_count >= kMaxIncomingRebuilds ||
      replicas.size() + reservations_.size() >= offer.membership_limit()) {
    return MakeStatus(StatusCode::kOverloaded, "the node has {} replicas and is receiving {}",
                      replicas.size(), incoming_count);
  }
  // The replicas that are still arriving count as equally large.
  const std::uint64_t headroom_bytes = context_.buckets.GetDiskHeadroom();
  if (offer.requires_headroom() &&
      !placement::HasRoomForReplicas(headroom_bytes, (incoming_count + 1) * offer.disk_bytes())) {
    return MakeStatus(StatusCode::kDiskFull,
                      "a replica of {} bytes may exceed the {} bytes until disk pressure",
                      offer.disk_bytes(), headroom_bytes);
  }
  const GroupId group{offer.group()};
  // A sole survivor's first copy is made on any disk that its segment files fit.
  RP_RETURN_IF_ERROR(offer.may_use_reserve()
                         ? context_.disk_reservations->ReserveSpace(
                               group, offer.disk_bytes(), self.load.disk_available_bytes, now)
                         : context_.disk_reservations->ReserveSpace(
                               group, offer.disk_bytes() + offer.unflushed_bytes(),
                               context_.buckets.GetUsableDiskBytes(), now));
  reservations_[group] = now + ControllerContext::kCallTimeout;
  return Status::Ok();
}

void MemberManager::RenewDiskReservations() {
  for (const GroupId group : context_.groups.ListHeldGroups()) {
    if (context_.groups.FindReplica(group) == nullptr && !context_.groups.IsReplicaAbsent(group)) {
      context_.disk_reservations->RenewReservation(group, context_.runtime.Now());
    }
  }
}

void MemberManager::ReplaceMember(GroupId group, std::uint64_t route_version, NodeId leaving,
                                  const Peer& replacement, ReplaceReason reason) {
  Replica* replica = context_.groups.FindReplica(group);
  if (replica == nullptr || !replica->IsLeader() || replica->GetRoute().version != route_version) {
    return;
  }
  // Nodes that started empty must be drained before their disks, which the lease needs, can return.
  const auto is_draining = [this](const Peer& member) { return context_.IsDraining(member.id); };
  const bool needs_lease = std::ranges::none_of(replica->GetRoute().members, is_draining) ||
                           !context_.lease.CountsNode(replacement.id);
  if (needs_lease && !context_.lease.CheckMoveTarget(replacement.id).ok()) return;
  const auto replace = reason == ReplaceReason::kBalance ? &Replica::ReplaceHealthyMember
                       : reason == ReplaceReason::kStall ? &Replica::ReplaceStalledMember
                                                         : &Replica::ReplaceMember;
  if (!(replica->*replace)(leaving, replacement).ok()) return;
  context_.runtime.HitProbe("lifecycle.replacement_started");
  context_.metrics
      .GetCounter("placement_member_replacements_total",
                  "Replacements of a group's member that this node started.",
                  {{"reason", kReplaceReasonLabels.at(ToInteger(reason))}})
      .Increment();
}

}  // namespace rpstore
