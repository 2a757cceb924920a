#pragma once

#include <span>
#include <vector>

#include "index/descriptor_publisher.h"
#include "index/owner_broadcast.h"
#include "index/page_resizer.h"
#include "index/recent_handoffs.h"
#include "index/refill_limiter.h"
#include "index/route_table_service.h"
#include "index/routing_target.h"
#include "index/section_cache.h"
#include "index/sibling_directory.h"
#include "index/summary_cache.h"
#include "index/summary_store.h"

namespace rpstore {

// Where a misdirected request goes next: to `owner`, or else to one of `page_holders`. With
// neither, no owner was found.
struct NextHop {
  GroupId owner{};
  std::vector<NodeId> page_holders;
  std::vector<BucketDescriptor> descriptors;  // For the reply's IAM.
  bool broadcast = false;  // This is the result of a broadcast, perhaps of an earlier, futile one.
};

prometheus::Counter& GetIndexLookupCounter(Metrics& metrics);

// One node's part in addressing: finds the owner of keys that this node does not own, by the
// cluster's RP* variant. Confined to the event loop.
class Locator {
 public:
  Locator(Runtime& runtime, Transport& transport, Membership& membership, BucketHost& buckets,
          Metrics& metrics);

  // If the request `was_forwarded`, its sender took this node for a page holder or the owner. This
  // node then answers from all that it retains of either role, since asking the index again could
  // lead back here. `done` may run inline.
  void FindNextHop(const RoutingTarget& target, bool was_forwarded,
                   std::span<const NodeId> unresponsive_nodes, Callback<NextHop> done);
  // Returns the holders of the page in which `target` starts, or none without an index.
  std::vector<NodeId> ListHolders(const RoutingTarget& target);
  // Returns what this node knows of `target` without asking another, in all slots.
  std::vector<BucketDescriptor> ListHints(const RoutingTarget& target);
  // Like ListHints, for an owner of some slots of `range`. Adds the owners of the other slots.
  std::vector<BucketDescriptor> ListSiblingHints(const KeyRange& range);
  // The owner named for `target` was wrong or unreachable: refills its page if this node holds it.
  void ReportWrongOwner(const RoutingTarget& target);
  // `listener` runs when a range leaves a local group, and when it is reported to have moved again.
  void SetMoveListener(MoveListener listener) { recent_handoffs_.SetListener(std::move(listener)); }

  const AdjustmentBuilder& adjustments() const { return context_.adjustments; }
  const PageDirectory& pages() const { return context_.pages; }

 private:
  bool IsIndexEnabled() const;
  std::vector<BucketDescriptor> ListKnownDescriptors(const RoutingTarget& target, bool from_page,
                                                     std::size_t handoff_period_count) const;
  NextHop SelectOwner(const RoutingTarget& target, std::vector<BucketDescriptor> descriptors) const;
  void RefillPage(const RoutingTarget& target, const KeyRange& page, NodeId other_holder,
                  Callback<NextHop> done);
  // Returns whether a request for `target` may start or join a broadcast that refills `page`.
  bool AdmitBroadcast(const RoutingTarget& target, const KeyRange& page);
  void BroadcastQuery(const RoutingTarget& target, const KeyRange& range, Callback<NextHop> done);
  void OnBucketEvent(const BucketEvent& event);
  void OnPublication(const Incoming& incoming);
  void RunMaintenance();

  IndexContext context_;
  DescriptorPublisher publisher_{context_};
  PageStore page_store_{context_};
  PageResizer page_resizer_{context_, page_store_};
  OwnerBroadcast broadcast_;
  RefillLimiter refill_limiter_;
  SectionCache section_cache_;
  SummaryStore summary_store_{context_};
  SummaryCache summary_cache_;
  RouteTableService route_table_{context_.runtime, context_.transport, context_.membership};
  RecentHandoffs recent_handoffs_{context_};
  SiblingDirectory siblings_{context_};
  prometheus::Counter& lookups_;
  prometheus::Gauge& entry_count_;
  std::unique_ptr<Timer> maintenance_timer_;
};

}  // namespace rpstore
