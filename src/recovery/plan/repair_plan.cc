#include "recovery/plan/repair_plan.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/cluster_version.h"
#include "routing/wire_conversion.h"

namespace rpstore::admin {
namespace {

class RepairPlanner {
 public:
  // `listing` covers the whole key space.
  RepairPlanner(const GroupSelection& groups, const BucketPage& listing)
      : groups_(groups), listing_(listing), gaps_(listing.FindGaps()) {}

  std::deque<OwnershipChange> PlanChanges() && {
    PlanReleases();
    for (const auto& [id, group] : groups_) {
      for (const auto& handoff : group->GetBestReplica().open_handoffs()) {
        PlanDecision(id, handoff);
        PlanAbandonment(id, handoff);
      }
    }
    for (const KeyRegion& gap : gaps_) PlanAdoption(gap);
    std::uint64_t highest_clock = 0;
    for (const auto& [id, group] : groups_) {
      highest_clock = std::max(highest_clock, group->GetBestReplica().commit_time());
    }
    for (OwnershipChange& change : changes_) {
      change.request.mutable_command()->set_recovery_time(highest_clock);
      if (change.loss_request)
        change.loss_request->mutable_command()->set_recovery_time(highest_clock);
    }
    return std::move(changes_);
  }

 private:
  wire::BucketCommand& AddChange(GroupId group, const char* action, const KeyRegion& region) {
    changes_.push_back(
        {fmt::format("group {} {} {}", FormatHexId(group), action, region.ToString()), region});
    changes_.back().request.set_target(ToInteger(group));
    return *changes_.back().request.mutable_command();
  }

  // Of two owners, the one with the higher epoch stays, since requests are routed to it.
  void PlanReleases() {
    std::vector<const BucketDescriptor*> earlier_buckets;  // Those that share keys with the next.
    for (const BucketStats& stats : listing_.buckets) {
      const BucketDescriptor& bucket = stats.descriptor;
      std::erase_if(earlier_buckets,
                    [&](const auto* earlier) { return earlier->range.high <= bucket.range.low; });
      for (const BucketDescriptor* earlier : earlier_buckets) {
        const KeyRegion shared = bucket.GetRegion().Intersect(earlier->GetRegion());
        if (shared.empty()) continue;
        const BucketDescriptor& older = bucket.epoch <= earlier->epoch ? bucket : *earlier;
        ToWire(BucketDescriptor{shared.range, older.epoch, older.group, shared.slots},
               *AddChange(older.group, "deleted its copy of", shared).mutable_release());
        PlanLoss((&older == &bucket ? *earlier : bucket).group, shared);
      }
      earlier_buckets.push_back(&bucket);
    }
  }

  // Adds to the last change.
  void PlanLoss(GroupId owner, const KeyRegion& region) {
    // Compatibility with 0.7.0: it stops at the command.
    const ClusterVersion version{groups_.at(owner)->GetBestReplica().cluster_version()};
    if (version < ClusterVersion::kRelease08) return;
    wire::HandoffRequest& request = changes_.back().loss_request.emplace();
    request.set_target(ToInteger(owner));
    ToWire(BucketDescriptor{region.range, Epoch{}, owner, region.slots},
           *request.mutable_command()->mutable_mark_lost());
  }

  // Decides a handoff that `target` has open although its source does not know of it.
  void PlanDecision(GroupId target, const wire::HandoffReport& handoff) {
    if (HasOpenHandoff([&](GroupId group, const wire::HandoffReport& other) {
          return group == GroupId{handoff.source()} && other.source() == handoff.source() &&
                 other.attempt() == handoff.attempt();
        })) {
      return;
    }
    const KeyRegion region = ParseRegion(handoff.range());
    const bool activates = handoff.prepared() &&
                           std::any_of(gaps_.begin(), gaps_.end(),
                                       [&](const KeyRegion& gap) { return gap.Overlaps(region); });
    const std::string action =
        fmt::format("{} the staged copy{} of", activates ? "activated" : "discarded",
                    groups_.contains(GroupId{handoff.source()}) ? "" : " from a lost group");
    wire::HandoffDecision& decision = *AddChange(target, action.c_str(), region).mutable_decision();
    decision.mutable_id()->set_source(handoff.source());
    decision.mutable_id()->set_attempt(handoff.attempt());
    decision.set_committed(activates);
  }

  void PlanAbandonment(GroupId source, const wire::HandoffReport& handoff) {
    if (handoff.target() == 0 || groups_.contains(GroupId{handoff.target()})) return;
    const KeyRegion region = ParseRegion(handoff.range());
    // The source would withhold `region` until the lost group's own handoff of it is decided, and
    // no decision is planned while a range is withheld.
    if (HasOpenHandoff([&](GroupId /*group*/, const wire::HandoffReport& other) {
          return !groups_.contains(GroupId{other.source()}) &&
                 ParseRegion(other.range()).Overlaps(region);
        })) {
      return;
    }
    AddChange(source, "abandoned its handoff to a lost group of", region);
    changes_.back().request.set_abandoned_attempt(handoff.attempt());
  }

  void PlanAdoption(const KeyRegion& gap) {
    if (HasOpenHandoff([&](GroupId /*group*/, const wire::HandoffReport& handoff) {
          return ParseRegion(handoff.range()).Overlaps(gap);
        })) {
      return;
    }
    Epoch highest{};
    std::vector<const BucketDescriptor*> siblings;
    for (const BucketStats& bucket : listing_.buckets) {
      highest = std::max(highest, bucket.descriptor.epoch);
      if (bucket.descriptor.range.Overlaps(gap.range)) siblings.push_back(&bucket.descriptor);
    }
    const auto add_adoption = [&](GroupId group, const KeyRange& range) {
      const BucketDescriptor bucket{range, highest + kRecoveryEpochStep, group, gap.slots};
      ToWire(bucket,
             *AddChange(group, "created an empty bucket for", bucket.GetRegion()).mutable_adopt());
    };
    // A group holds one mask per key, so a new bucket needs a group without a sibling. A group
    // without buckets has no current retention cutoff.
    for (const auto& entry : groups_) {
      if (entry.second->GetBestReplica().bucket_count() == 0 && !listing_.buckets.empty()) continue;
      if (absl::c_none_of(siblings,
                          [&](const auto* other) { return other->group == entry.first; })) {
        return add_adoption(entry.first, gap.range);
      }
    }
    // Otherwise the siblings add the slots to their masks.
    KeyRange rest = gap.range;
    for (const BucketDescriptor* sibling : siblings) {
      const KeyRange part = sibling->range.Intersect(rest);
      if (part.empty()) continue;
      add_adoption(sibling->group, part);
      rest.low = part.high;
    }
  }

  template <typename Predicate>
  bool HasOpenHandoff(Predicate predicate) const {
    for (const auto& [id, group] : groups_) {
      for (const wire::HandoffReport& handoff : group->GetBestReplica().open_handoffs()) {
        if (predicate(id, handoff)) return true;
      }
    }
    return false;
  }

  const GroupSelection& groups_;
  const BucketPage& listing_;
  const std::vector<KeyRegion> gaps_;
  std::deque<OwnershipChange> changes_;
};

}  // namespace

std::deque<OwnershipChange> PlanRepair(const GroupSelection& groups, const BucketPage& listing) {
  return RepairPlanner(groups, listing).PlanChanges();
}

}  // namespace rpstore::admin
