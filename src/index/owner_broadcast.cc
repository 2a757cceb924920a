#include "index/owner_broadcast.h"

#include <absl/algorithm/container.h>

#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr int kFanOut = 12;
constexpr std::size_t kMaxQueries = 1024;
constexpr Duration kMinQueryTimeout = std::chrono::milliseconds(250);
// Three levels of the tree and the answer, each on a new connection, take six.
constexpr int kRoundTripsPerQuery = 8;
// Owners publish to a page's new holders within this time after a node has joined or failed.
constexpr Duration kPublicationTime = std::chrono::seconds(3);
constexpr Duration kBudgetPerQuery = std::chrono::milliseconds(1500);
constexpr int kMaxQueryBurst = 4;

}  // namespace

OwnerBroadcast::OwnerBroadcast(IndexContext& context, Metrics& metrics)
    : context_(context),
      broadcasts_(metrics.GetCounter("broadcasts_total",
                                     "Owner queries that this node sent to all nodes.")) {
  context_.transport.SetHandler(MessageType::kFindOwners, [this](const Incoming& incoming) {
    wire::OwnerQuery query;
    if (incoming.ParseBody(query)) HandleQuery(std::move(query));
  });
  context_.membership.AddListener([this](MembershipChange change) {
    if (change != MembershipChange::kNodes) return;
    const bool is_any_node_down = absl::c_any_of(
        context_.membership.nodes(), [](const auto& entry) { return !entry.second.up; });
    limit_start_time_ =
        is_any_node_down ? context_.runtime.Now() + kPublicationTime : TimePoint::max();
  });
}

bool OwnerBroadcast::IsClusterBudgetSpent() const {
  const TimePoint now = context_.runtime.Now();
  return now >= limit_start_time_ &&
         budget_refill_time_ > now + (kMaxQueryBurst - 1) * kBudgetPerQuery;
}

void OwnerBroadcast::FindOwners(const KeyRange& range, const KeyRegion& needed, bool reverse,
                                bool share, Callback<std::vector<BucketDescriptor>> done) {
  const std::optional<std::uint64_t> recent_id = share ? FindRecentQuery(range) : std::nullopt;
  if (!recent_id && queries_.size() >= kMaxQueries) return done({});
  const std::uint64_t query_id = recent_id ? *recent_id : StartQuery(range, reverse);
  Query& query = queries_.at(query_id);
  CoverageSet uncovered;
  uncovered.Add(needed.range, needed.slots);
  for (const BucketDescriptor& answer : query.answers.List(needed.range, SIZE_MAX)) {
    uncovered.Remove(answer.range, answer.slots);
  }
  query.waiters.push_back({needed.range, std::move(uncovered), reverse, std::move(done)});
  CompleteWaiters(query_id, /*timed_out=*/false);
}

std::optional<std::uint64_t> OwnerBroadcast::FindRecentQuery(const KeyRange& range) const {
  for (const auto& [query_id, query] : queries_) {
    if (query.range == range) return query_id;
  }
  return std::nullopt;
}

std::uint64_t OwnerBroadcast::StartQuery(const KeyRange& range, bool reverse) {
  context_.runtime.HitProbe("index.broadcast");
  broadcasts_.Increment();
  const std::uint64_t query_id = context_.runtime.random()() | 1;
  Query& query = queries_[query_id];
  query.range = range;
  query.timer = context_.runtime.Schedule(
      context_.transport.ScaleDelay(kMinQueryTimeout, kRoundTripsPerQuery),
      [this, query_id] { CompleteWaiters(query_id, /*timed_out=*/true); });

  const Peer& self = context_.membership.self().peer;
  wire::OwnerQuery message;
  message.set_query_id(query_id);
  message.set_reverse(reverse);
  ToWire(self, *message.mutable_origin());
  ToWire(range, *message.mutable_range());
  for (const auto& [id, node] : context_.membership.nodes()) {
    if (node.up && id != self.id) message.add_subtree(ToInteger(id));
  }
  absl::c_shuffle(*message.mutable_subtree(), context_.runtime.random());
  HandleQuery(std::move(message));
  return query_id;
}

void OwnerBroadcast::HandleQuery(wire::OwnerQuery query) {
  const KeyRange range = FromWire(query.range());
  if (range.empty()) return;
  const TimePoint now = context_.runtime.Now();
  budget_refill_time_ = std::min(std::max(budget_refill_time_, now) + kBudgetPerQuery,
                                 now + kMaxQueryBurst * kBudgetPerQuery);
  const auto subtree = query.subtree();
  const int child_count = std::min(kFanOut, subtree.size());
  for (int child = 0; child < child_count; ++child) {
    query.clear_subtree();
    for (int index = child + child_count; index < subtree.size(); index += child_count) {
      query.add_subtree(subtree[index]);
    }
    context_.SendToNode(NodeId{subtree[child]}, MessageType::kFindOwners, query);
  }

  wire::DescriptorPublication answer;
  answer.set_query_id(query.query_id());
  for (BucketGroup* group : context_.buckets.FindOwners(range)) {
    context_.adjustments.Append(
        group->ListBuckets(range, kMaxDescriptorsPerMessage, query.reverse()),
        *answer.mutable_descriptors());
  }
  if (answer.descriptors().buckets().empty()) return;
  context_.transport.Send(FromWire(query.origin()), MessageType::kPublishDescriptors, answer, {});
}

void OwnerBroadcast::OnAnswer(std::uint64_t query_id,
                              std::span<const BucketDescriptor> descriptors) {
  const auto query = queries_.find(query_id);
  if (query == queries_.end()) return;
  for (const BucketDescriptor& descriptor : descriptors) {
    query->second.answers.Insert(descriptor);
    for (Waiter& waiter : query->second.waiters) {
      waiter.uncovered.Remove(descriptor.range, descriptor.slots);
    }
  }
  CompleteWaiters(query_id, /*timed_out=*/false);
}

void OwnerBroadcast::CompleteWaiters(std::uint64_t query_id, bool timed_out) {
  Query& query = queries_.at(query_id);
  std::vector<std::pair<Waiter, std::vector<BucketDescriptor>>> completed;
  for (Waiter& waiter : std::exchange(query.waiters, {})) {
    if (timed_out || waiter.uncovered.empty()) {
      auto descriptors =
          query.answers.List(waiter.needed, kMaxDescriptorsPerMessage, waiter.reverse);
      completed.emplace_back(std::move(waiter), std::move(descriptors));
    } else {
      query.waiters.push_back(std::move(waiter));
    }
  }
  if (timed_out) queries_.erase(query_id);
  for (auto& [waiter, descriptors] : completed) waiter.done(std::move(descriptors));
}

}  // namespace rpstore
