#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "index/index.pb.h"
#include "index/index_context.h"
#include "routing/coverage_set.h"
#include "routing/image.h"

namespace rpstore {

// RP*N: asks every node who owns a range, over a fan-out tree that is drawn anew for each query.
// Owners answer the origin directly, so no node waits for a slow child.
class OwnerBroadcast {
 public:
  OwnerBroadcast(IndexContext& context, Metrics& metrics);

  // Asks for the owners of `range`, and passes `done` the descriptors of `needed`, in scan order,
  // once they cover it or at a timeout. With `share`, a recent query of the same range is joined
  // instead, which limits the rate of broadcasts per range. `done` may run inline.
  void FindOwners(const KeyRange& range, const KeyRegion& needed, bool reverse, bool share,
                  Callback<std::vector<BucketDescriptor>> done);
  // Returns whether FindOwners with `share` would join a query of `range`.
  bool HasRecentQuery(const KeyRange& range) const { return FindRecentQuery(range).has_value(); }
  // Returns whether all nodes together have spent their broadcasts, while a node has been down and
  // none has changed for seconds. Every group with a leader has then published its buckets, so a
  // broadcast of a page's holder could only ask for a group without a quorum.
  bool IsClusterBudgetSpent() const;
  void OnAnswer(std::uint64_t query_id, std::span<const BucketDescriptor> descriptors);

 private:
  struct Waiter {
    KeyRange needed;
    CoverageSet uncovered;
    bool reverse = false;
    Callback<std::vector<BucketDescriptor>> done;
  };
  struct Query {
    KeyRange range;
    Image answers{16 * kMaxDescriptorsPerMessage};
    std::vector<Waiter> waiters;
    std::unique_ptr<Timer> timer;
  };

  std::optional<std::uint64_t> FindRecentQuery(const KeyRange& range) const;
  std::uint64_t StartQuery(const KeyRange& range, bool reverse);
  void HandleQuery(wire::OwnerQuery query);
  void CompleteWaiters(std::uint64_t query_id, bool timed_out);

  IndexContext& context_;
  prometheus::Counter& broadcasts_;
  std::map<std::uint64_t, Query> queries_;
  TimePoint budget_refill_time_;  // Every node's query postpones it.
  TimePoint limit_start_time_ =
      TimePoint::max();  // Of that budget. The maximum if all nodes are up.
};

}  // namespace rpstore
