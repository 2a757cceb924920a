#include "client/scan/planner.h"

#include <absl/algorithm/container.h>

namespace rpstore::client {
namespace {

constexpr int kMaxJoinedEntries = 1024;
constexpr std::size_t kMaxLeaderReadsOfNewClient = 2;
constexpr std::size_t kMinRequestsOfWideScan = 32;
// A request this wide attracts no further regions, or two nodes of a small cluster would get all.
constexpr std::size_t kMaxGatheredRegions = 24;
// One stripe travels while the request for the next does.
constexpr int kMaxPendingStripesPerReplica = 2;
constexpr std::uint32_t kMaxRedirects = 2;

// Returns the owner that `image` names for the lowest slot of `region` at its start, if any.
// Replaces `region` with all slots that have the same owner, or none, for as far as they do.
OwnerHint FindFirstOwner(const Image& image, ScanOrder order, KeyRegion& region) {
  const SlotMask first_slot = region.slots.GetLowest(1);
  std::string_view low = region.range.low;
  std::string_view high = region.range.high;
  std::string_view& cursor = order.reverse ? high : low;
  const auto find_entry = [&](SlotMask slots) {
    return image.FindFirst(low, high, order.reverse, slots);
  };
  const auto is_at_cursor = [&](const BucketDescriptor* entry) {
    return entry != nullptr && !order.Precedes(cursor, order.GetStart(entry->range));
  };

  const BucketDescriptor* entry = find_entry(first_slot);
  if (!is_at_cursor(entry)) {
    region.slots = SlotMask::All();
    while (is_at_cursor(entry = find_entry(region.slots))) region.slots -= entry->slots;
    if (entry != nullptr) order.SetEnd(region.range, order.GetStart(entry->range));
    return {};
  }
  OwnerHint owner{entry->group, entry->epoch, entry->epoch};
  region.slots = entry->slots;
  for (int count = 0; count < kMaxJoinedEntries; ++count) {
    owner.max_epoch = std::max(owner.max_epoch, entry->epoch);
    cursor = order.GetEnd(entry->range);
    entry = find_entry(first_slot);
    if (!is_at_cursor(entry) || entry->group != owner.group || entry->slots != region.slots) break;
  }
  if (low < high) order.SetEnd(region.range, cursor);
  return owner;
}

std::optional<wire::ReadPosition> FindReadPosition(const FetchHistory& history, GroupId group) {
  if (!history.read_positions) return std::nullopt;
  for (const wire::ReadPosition& position : *history.read_positions) {
    if (GroupId{position.group()} == group) return position;
  }
  return std::nullopt;
}

}  // namespace

void RequestPlanner::PlanSegment(const ScanSegment& segment) {
  KeyRegion owned = segment.region;
  const OwnerHint owner = FindFirstOwner(view_.image(), coverage_.order(), owned);
  coverage_.FitToOwner(segment, owned);

  const FetchHistory& history = segment.history;
  // A large scan offers each of its waiting stripes again after every reply.
  const bool is_fresh_stripe =
      history.is_stripe && history.retry.failure_count == 0 && history.retry.failed_peers.empty();
  if (is_fresh_stripe && busy_groups_.contains(owner.group)) return;
  // A refusal that named the new owner counts as one failure, but of no peer.
  const bool has_failed = !history.retry.failed_peers.empty() || history.retry.failure_count > 1;
  const Peer* leader = has_failed ? nullptr : replicas_.FindReadableLeader(owner.group);
  const Peer* target = nullptr;
  if (owner.group == GroupId{}) {
    target = history.redirect ? &*history.redirect : &view_.ChooseNode({}, history.retry, 0);
  } else if (history.is_stripe) {
    target = ChooseStripeReplica(segment, owner.group);
  } else {
    target = ChooseFirstReplica(segment, owner.group, leader);
  }
  if (target == nullptr) {
    if (is_fresh_stripe) busy_groups_.insert(owner.group);
    return;
  }

  const bool is_leader_read = target == leader && AllowsLeaderRead();
  PlannedRequest& request = AddToRequest(segment, owner, *target);
  if (is_leader_read && !request.read_position &&
      !absl::c_linear_search(request.leader_read_groups, owner.group)) {
    request.leader_read_groups.push_back(owner.group);
  }
  coverage_.MarkRequested(segment, request.id, owner);
}

// A term check may cost a new client a connection, which pays off only in a scan of few requests.
bool RequestPlanner::AllowsLeaderRead() const {
  const std::uint64_t request_count = next_request_id_ - redirect_count_;
  return is_client_established_ || (has_limit_ && request_count == 1) ||
         (request_count <= coverage_.size() && coverage_.size() <= kMaxLeaderReadsOfNewClient);
}

// Siblings get separate requests, since a request's limit and cut keys apply to one run of keys.
PlannedRequest* RequestPlanner::FindJoinableRequest(NodeId node, const KeyRegion& region) {
  const auto entry = joinable_indexes_.find(node);
  if (entry == joinable_indexes_.end()) return nullptr;
  PlannedRequest& request = requests_[entry->second];
  if (request.interval_counter.IsFull()) return nullptr;
  return request.regions.back().range.Overlaps(region.range) ? nullptr : &request;
}

const Peer* RequestPlanner::ChooseFirstReplica(const ScanSegment& segment, GroupId group,
                                               const Peer* leader) {
  // The client's thread limits a wide scan, so that prefers replicas that already have a request.
  if (leader != nullptr && AllowsLeaderRead() &&
      (joinable_indexes_.size() < kMinRequestsOfWideScan ||
       joinable_indexes_.contains(leader->id))) {
    return leader;
  }
  const auto replicas =
      replicas_.ListReplicas(group, segment.history.retry, rotation_ ^ ToInteger(group));
  for (const Peer* replica : replicas) {
    const PlannedRequest* request = FindJoinableRequest(replica->id, segment.region);
    if (request != nullptr && request->regions.size() < kMaxGatheredRegions) return replica;
  }
  // A follower may first have to fetch entries, and each further replica costs a connection.
  return leader != nullptr ? leader : replicas.front();
}

const Peer* RequestPlanner::ChooseStripeReplica(const ScanSegment& segment, GroupId group) {
  const RetryState& retry = segment.history.retry;
  const Peer* best = nullptr;
  int best_count = retry.failure_count > 0 ? INT_MAX : kMaxPendingStripesPerReplica;
  bool has_pending_stripe = false;
  const auto replicas = replicas_.ListReplicas(group, retry, rotation_ ^ ToInteger(group));
  for (const Peer* replica : replicas) {
    const ReplicaState& state = replica_states_[replica->id];
    has_pending_stripe |= state.pending_stripe_count > 0;
    const int count =
        state.pending_stripe_count + kMaxPendingStripesPerReplica * state.suspension_count;
    if (count < best_count) {
      best = replica;
      best_count = count;
    }
  }
  // A stripe may wait only for another stripe, since nothing hedges the end of a suspension.
  return best != nullptr || has_pending_stripe ? best : replicas.front();
}

PlannedRequest& RequestPlanner::AddToRequest(const ScanSegment& segment, const OwnerHint& owner,
                                             const Peer& target) {
  const FetchHistory& history = segment.history;
  const bool is_miss = owner.group == GroupId{};
  // A node forwards a request by its first key only, so each miss needs its own request.
  const bool is_joinable = !is_miss && !history.is_stripe && target.id != NodeId{};
  PlannedRequest* request = is_joinable ? FindJoinableRequest(target.id, segment.region) : nullptr;
  if (request == nullptr) {
    if (is_joinable) joinable_indexes_[target.id] = requests_.size();
    if (history.is_stripe) ++replica_states_[target.id].pending_stripe_count;
    if (is_miss) ++pending_miss_count_;
    requests_.push_back({next_request_id_++, target, owner.epoch, is_miss, history.is_stripe});
    request = &requests_.back();
    request->group = owner.group;
    if (history.is_stripe) request->read_position = FindReadPosition(history, owner.group);
    if (history.hedge_count > 0 && !history.retry.failed_peers.empty())
      request->silent_node = history.retry.failed_peers.back().id;
  }
  request->regions.push_back(segment.region);
  request->interval_counter.AddInterval(segment.region.range);
  request->is_repeated &= history.retry.failure_count > 0;
  request->forward_count = std::max(request->forward_count, history.forward_count);
  request->hedge_count = std::max(request->hedge_count, history.hedge_count);
  request->min_limit = std::max(request->min_limit, history.min_limit);
  // A redirect takes as many hops as a forward, but on the client's connections instead of rarely
  // used ones between servers. After a failure the servers forward, since they know better which
  // nodes are up. See journal/scan-latency.md.
  request->accepts_redirect =
      is_client_established_ && !view_.is_transient() && request->regions.size() == 1 &&
      history.forward_count < kMaxRedirects && history.retry.failed_peers.empty();
  return *request;
}

std::vector<PlannedRequest> RequestPlanner::TakeRequests() {
  joinable_indexes_.clear();
  busy_groups_.clear();
  return std::exchange(requests_, {});
}

void RequestPlanner::SuspendStripes(NodeId node) { ++replica_states_[node].suspension_count; }

void RequestPlanner::ResumeStripes(NodeId node) { --replica_states_[node].suspension_count; }

void RequestPlanner::FinishRequest(const PlannedRequest& request, bool is_redirected) {
  if (request.is_stripe) --replica_states_[request.target.id].pending_stripe_count;
  if (request.is_miss) --pending_miss_count_;
  if (is_redirected) ++redirect_count_;
}

void RequestPlanner::RecordStripeReply(NodeId node, TimePoint send_time, TimePoint reply_time) {
  ReplicaState& state = replica_states_[node];
  const TimePoint start_time = std::max(send_time, state.stripe_reply_time);
  state.stripe_reply_time = reply_time;
  state.max_stripe_duration = std::max(state.max_stripe_duration, reply_time - start_time);
}

SpareCapacity RequestPlanner::FindSpareCapacity(const PlannedRequest& request,
                                                NodeId slow_node) const {
  // Any contact can take a miss, but thousands of new clients must not hedge theirs early.
  if (request.is_miss) return is_client_established_ ? SpareCapacity{1} : SpareCapacity{};
  SpareCapacity spare;
  for (const Peer* replica : replicas_.ListSpareReplicas(request.group, slow_node)) {
    const auto entry = replica_states_.find(replica->id);
    const ReplicaState state =
        entry == replica_states_.end() || !request.is_stripe ? ReplicaState() : entry->second;
    if (state.suspension_count > 0 || state.pending_stripe_count >= kMaxPendingStripesPerReplica)
      continue;
    const double factor = replicas_.GetHedgeDelayFactor(replica->id);
    spare.delay_factor = std::min(spare.delay_factor.value_or(factor), factor);
    if (request.is_stripe && state.pending_stripe_count == 0) {
      spare.takeover_time =
          std::min(spare.takeover_time, state.stripe_reply_time + state.max_stripe_duration);
    }
  }
  return spare;
}

}  // namespace rpstore::client
