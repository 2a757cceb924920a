#include "index/locator.h"

#include <absl/algorithm/container.h>

namespace rpstore {
namespace {

constexpr Duration kMaintenancePeriod = std::chrono::seconds(1);
// The number of a page's entries on each side of a request that its IAM also carries.
constexpr std::size_t kNeighborCount = 8;
constexpr std::size_t kMaxNeighborCount = 256;
// A first forward follows only the latest handoffs, or it would retrace the history of a hot tail.
constexpr std::size_t kForwardingPeriodCount = 2;

}  // namespace

prometheus::Counter& GetIndexLookupCounter(Metrics& metrics) {
  return metrics.GetCounter("index_lookups_total",
                            "Requests routed by an index page on this node.");
}

Locator::Locator(Runtime& runtime, Transport& transport, Membership& membership,
                 BucketHost& buckets, Metrics& metrics)
    : context_{runtime, transport, membership, buckets},
      broadcast_(context_, metrics),
      section_cache_(context_, page_store_, metrics),
      summary_cache_(context_, metrics),
      lookups_(GetIndexLookupCounter(metrics)),
      entry_count_(
          metrics.GetGauge("index_entries", "Descriptors in the index pages on this node.")),
      maintenance_timer_(
          runtime.ScheduleRepeating(kMaintenancePeriod, [this] { RunMaintenance(); })) {
  transport.SetHandler(MessageType::kPublishDescriptors,
                       [this](const Incoming& incoming) { OnPublication(incoming); });
  buckets.AddListener([this](const BucketEvent& event) { OnBucketEvent(event); });
  membership.AddListener([this](MembershipChange change) {
    if (change == MembershipChange::kNodes) {
      context_.pages.ClearCache();
      refill_limiter_.ClearFailures();
    }
    if (change == MembershipChange::kPageBounds) context_.pages.TrimCache();
  });
}

bool Locator::IsIndexEnabled() const {
  return context_.membership.settings().addressing == Addressing::kIndex;
}

void Locator::FindNextHop(const RoutingTarget& target, bool was_forwarded,
                          std::span<const NodeId> unresponsive_nodes, Callback<NextHop> done) {
  const bool use_index = IsIndexEnabled();
  const KeyRange page =
      use_index ? context_.pages.FindPage(target.range, target.reverse) : target.range;
  std::vector<NodeId> holders;
  if (use_index) {
    holders = context_.pages.GetHolders(page);
    std::erase_if(holders,
                  [&](NodeId node) { return absl::c_linear_search(unresponsive_nodes, node); });
    if (holders.empty()) {
      // Every node picks the same substitute, so that one broadcast serves all of them.
      context_.runtime.HitProbe("index.all_holders_unresponsive");
      holders = context_.pages.ComputeHolders(page, unresponsive_nodes);
      holders.resize(1, context_.membership.self().peer.id);
    }
  }
  const bool is_holder = absl::c_linear_search(holders, context_.membership.self().peer.id);
  if (is_holder) lookups_.Increment();

  const bool may_have_page = is_holder || (use_index && was_forwarded);
  const std::size_t period_count = was_forwarded ? kRetentionPeriodCount : kForwardingPeriodCount;
  NextHop hop = SelectOwner(target, ListKnownDescriptors(target, may_have_page, period_count));
  if (may_have_page && !is_holder && page_store_.entries().Find(target.range.low) != nullptr) {
    context_.runtime.HitProbe("index.answered_during_page_move");
  }
  if (hop.owner != GroupId{}) return done(std::move(hop));
  if (use_index && !is_holder) return done({.page_holders = std::move(holders)});
  std::erase(holders, context_.membership.self().peer.id);
  if (holders.empty() || !refill_limiter_.TryStartFetch(page, context_.runtime.Now())) {
    return BroadcastQuery(target, page, std::move(done));
  }
  RefillPage(target, page, holders.front(), std::move(done));
}

void Locator::RefillPage(const RoutingTarget& target, const KeyRange& page, NodeId other_holder,
                         Callback<NextHop> done) {
  page_store_.FetchPage(page, other_holder, [this, target, page, done = std::move(done)]() mutable {
    NextHop hop = SelectOwner(target, ListKnownDescriptors(target, true, kForwardingPeriodCount));
    if (hop.owner != GroupId{}) return done(std::move(hop));
    BroadcastQuery(target, page, std::move(done));
  });
}

bool Locator::AdmitBroadcast(const RoutingTarget& target, const KeyRange& page) {
  const auto find_entry = [this](const RoutingTarget& keys) -> std::optional<BucketDescriptor> {
    const NextHop hop = SelectOwner(keys, ListKnownDescriptors(keys, /*from_page=*/true, 0));
    if (hop.owner == GroupId{}) return std::nullopt;
    return *keys.FindNewestOwner(hop.descriptors);
  };
  // A substitute has no other source of the page.
  const bool is_futile = broadcast_.IsClusterBudgetSpent() && context_.pages.IsHeldLocally(page);
  if (broadcast_.HasRecentQuery(page) ||
      (!is_futile &&
       refill_limiter_.TryStartBroadcast(
           page, target, find_entry, context_.membership.nodes().size(), context_.runtime.Now()))) {
    return true;
  }
  context_.runtime.HitProbe("index.broadcast_refused");
  return false;
}

void Locator::BroadcastQuery(const RoutingTarget& target, const KeyRange& range,
                             Callback<NextHop> done) {
  if (IsIndexEnabled() && !AdmitBroadcast(target, range)) return done({.broadcast = true});
  broadcast_.FindOwners(
      range, {range.Intersect(target.range), target.GetNeededSlots()}, target.reverse,
      /*share=*/IsIndexEnabled(),
      [this, target, done = std::move(done)](std::vector<BucketDescriptor> found) mutable {
        NextHop found_hop = SelectOwner(target, std::move(found));
        found_hop.broadcast = true;
        done(std::move(found_hop));
      });
}

std::vector<NodeId> Locator::ListHolders(const RoutingTarget& target) {
  if (!IsIndexEnabled()) return {};
  return context_.pages.GetHolders(context_.pages.FindPage(target.range, target.reverse));
}

std::vector<BucketDescriptor> Locator::ListHints(const RoutingTarget& target) {
  return ListKnownDescriptors(
      target,
      IsIndexEnabled() &&
          context_.pages.IsHeldLocally(context_.pages.FindPage(target.range, target.reverse)),
      kRetentionPeriodCount);
}

std::vector<BucketDescriptor> Locator::ListSiblingHints(const KeyRange& range) {
  std::vector<BucketDescriptor> hints = ListHints({range});
  for (BucketDescriptor& sibling : siblings_.ListSiblings(range)) {
    if (!absl::c_linear_search(hints, sibling)) hints.push_back(std::move(sibling));
  }
  return hints;
}

void Locator::ReportWrongOwner(const RoutingTarget& target) {
  if (!IsIndexEnabled() || page_store_.entries().List(target.range, 1).empty()) return;
  const KeyRange page = context_.pages.FindPage(target.range, target.reverse);
  if (!AdmitBroadcast(target, page)) return;
  broadcast_.FindOwners(page, {}, target.reverse, /*share=*/true, [](const auto&) {});
}

std::vector<BucketDescriptor> Locator::ListKnownDescriptors(
    const RoutingTarget& target, bool from_page, std::size_t handoff_period_count) const {
  std::vector<BucketDescriptor> descriptors;
  const auto append = [&](const Image& image, const KeyRange& range, std::size_t max_count,
                          bool reverse) {
    if (!range.empty())
      absl::c_move(image.List(range, max_count, reverse), std::back_inserter(descriptors));
  };
  if (from_page) {
    const KeyRange page = context_.pages.FindPage(target.range, target.reverse);
    append(page_store_.entries(), page.Intersect(target.range), kMaxDescriptorsPerMessage,
           target.reverse);
    if (!descriptors.empty()) {
      const KeyRange span = GetEnclosingRange(descriptors);
      const std::size_t neighbor_count = target.needs_whole_page  ? kMaxNeighborCount
                                         : target.needs_neighbors ? kNeighborCount
                                                                  : 1;
      append(page_store_.entries(), {page.low, span.low}, neighbor_count, true);
      append(page_store_.entries(), {span.high, page.high}, neighbor_count, false);
    }
  }
  recent_handoffs_.AppendEntries(target.range, target.reverse, handoff_period_count, descriptors);
  return descriptors;
}

NextHop Locator::SelectOwner(const RoutingTarget& target,
                             std::vector<BucketDescriptor> descriptors) const {
  const BucketDescriptor* newest = target.FindNewestOwner(descriptors);
  const bool routable = newest != nullptr && context_.adjustments.FindRoute(newest->group);
  return {.owner = routable ? newest->group : GroupId{}, .descriptors = std::move(descriptors)};
}

void Locator::OnBucketEvent(const BucketEvent& event) {
  recent_handoffs_.RecordEvent(event);
  siblings_.RecordEvent(event);
  if (IsIndexEnabled()) publisher_.PublishEvent(event);
  summary_store_.ReportEvent(event);
}

void Locator::OnPublication(const Incoming& incoming) {
  wire::DescriptorPublication message;
  if (!incoming.ParseBody(message)) return;
  if (message.has_siblings()) return siblings_.HandlePublication(message);
  const auto descriptors = context_.ReceiveDescriptors(message.descriptors());
  if (message.report_hops() != 0)
    return recent_handoffs_.RecordReport(descriptors, message.report_hops());
  if (IsIndexEnabled()) {
    page_store_.Insert(descriptors);
    publisher_.RelayToOtherPages(descriptors, FromWire(message.page()));
  }
  broadcast_.OnAnswer(message.query_id(), descriptors);
  message.set_relayed(true);
  message.clear_page();
  for (const std::uint64_t holder : std::exchange(*message.mutable_further_holders(), {})) {
    context_.SendToNode(NodeId{holder}, MessageType::kPublishDescriptors, message);
  }
}

void Locator::RunMaintenance() {
  recent_handoffs_.StartPeriod();
  section_cache_.EvictUnusedPages();
  summary_cache_.EvictUnusedCopies();
  summary_store_.StartPeriod();
  if (!IsIndexEnabled()) return;
  const std::vector<KeyRange> changed_ranges = context_.pages.TakeChangedRanges();
  page_store_.StartPeriod(changed_ranges);
  refill_limiter_.DropExpiredFailures(context_.runtime.Now());
  page_resizer_.ResizePages();
  publisher_.RefreshPages(changed_ranges);
  entry_count_.Set(static_cast<double>(page_store_.entries().size()));
}

}  // namespace rpstore
