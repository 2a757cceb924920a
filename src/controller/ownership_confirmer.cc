#include "controller/ownership_confirmer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "base/planted_bug.h"
#include "cluster_report/cluster_collector.h"
#include "cluster_report/completeness.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// Bounds a request, and each list of a resolution.
constexpr int kMaxRangesPerAttempt = 256;

// Returns the groups that have a replica, in any role or state: it may hold a newer copy, or serve
// one later. Fails unless they are all available, and no further group can exist.
Result<GroupSelection> SelectLiveGroups(const ClusterReport& cluster) {
  if (Status status = CheckAllowsConfirmation(cluster); !status.ok()) return MakeError(status);
  GroupSelection groups;
  for (const auto& [id, group] : cluster.groups) {
    if (group.state == QuorumState::kOrphaned && group.recovery_node == NodeId{}) continue;
    if (!group.IsAvailable()) {
      return MakeError(StatusCode::kUnavailable, "group {} waits for {}", FormatHexId(id),
                       group.DescribeWait());
    }
    groups[id] = &group;
  }
  return groups;
}

void AddRegions(const std::vector<KeyRegion>& regions,
                google::protobuf::RepeatedPtrField<wire::Range>& messages) {
  for (const KeyRegion& region : regions) {
    if (messages.size() < kMaxRangesPerAttempt) ToWire(region, *messages.Add());
  }
}

void AddToSet(const KeyRegion& region, CoverageSet& set) { set.Add(region.range, region.slots); }

}  // namespace

class OwnershipConfirmer::Attempt {
 public:
  Attempt(ControllerContext& context, BucketGroup& group)
      : context_(context),
        route_(group.replica().GetRoute()),
        withheld_(group.ListWithheldBuckets()) {
    request_.set_requester(ToInteger(route_.group));
    AddRegions(CoalesceRegions(withheld_), *request_.mutable_ranges());
    SurveyGroups(&Attempt::RecordCursors);
  }

  bool is_finished() const { return is_finished_; }

 private:
  void SurveyGroups(void (Attempt::*next)(const ClusterReport&, const GroupSelection&)) {
    wire::NodeReportRequest request;
    request.set_computes_dead_nodes_digest(true);
    auto check_survey = [this, next](ClusterReportPointer cluster) {
      cluster = IncludeUnlistedGroups(std::move(cluster));
      Result<GroupSelection> groups = SelectLiveGroups(*cluster);
      if (!groups) return Finish(groups.error());
      groups->erase(route_.group);
      (this->*next)(*cluster, *groups);
    };
    CollectClusterReport(context_, guard_.Wrap(check_survey), {.request = request});
  }

  void RecordCursors(const ClusterReport&, const GroupSelection& groups) {
    for (const auto& [id, group] : groups) {
      pending_cursors_[id] = group->GetBestReplica().handoff_cursor();
    }
    SurveyGroups(&Attempt::RequestClaims);
  }

  void RequestClaims(const ClusterReport& survey, const GroupSelection& groups) {
    const auto has_same_id = [](const auto& left, const auto& right) {
      return left.first == right.first;
    };
    if (!absl::c_equal(groups, pending_cursors_, has_same_id)) {
      return Finish({StatusCode::kUnavailable, "a group was founded or retired"});
    }
    if (groups.empty()) return ProposeResolution();
    for (const auto& [id, group] : groups) {
      const Peer& leader = survey.nodes.at(NodeId{group->GetBestReplica().node()}).peer;
      request_.set_group(ToInteger(id));
      request_.set_handoff_cursor(pending_cursors_.at(id));
      context_.transport.Call(leader, MessageType::kListClaims, request_, {},
                              ControllerContext::kCallTimeout,
                              guard_.Wrap([this, other = id, leader](Result<Incoming> incoming) {
                                HandleClaims(other, leader, incoming);
                              }));
    }
    context_.runtime.HitProbe("recovery.claims_requested");
  }

  void HandleClaims(GroupId other, const Peer& leader, const Result<Incoming>& incoming) {
    wire::ClaimsReply reply;
    if (!incoming) return Finish(incoming.error().AddContext("group " + FormatHexId(other)));
    if (!incoming->ParseBody(reply)) return Finish({StatusCode::kCorruption, "malformed claims"});
    for (const wire::Range& range : reply.undecided()) AddToSet(ParseRegion(range), claimed_);
    for (const wire::Range& range : reply.owned()) {
      AddToSet(ParseRegion(range), claimed_);
      AddToSet(ParseRegion(range), superseded_);
    }
    for (const wire::Bucket& bucket : reply.withheld()) AddWithheldClaim(FromWire(bucket));
    for (const std::uint64_t attempt : reply.open_attempts()) AbortIfLost(other, leader, attempt);
    wire::HandoffId& last_attempt = *resolution_.add_last_attempts();
    last_attempt.set_source(ToInteger(other));
    last_attempt.set_attempt(reply.last_attempt());
    pending_cursors_.erase(other);
    if (pending_cursors_.empty()) ProposeResolution();
  }

  // Of two withheld copies, the one with the lower (epoch, group) is deleted first. Only then is
  // the other one confirmed.
  void AddWithheldClaim(const BucketDescriptor& other) {
    claimed_.Add(other.range, other.slots);
    for (const BucketDescriptor& own : withheld_) {
      if (own.range.Overlaps(other.range) &&
          std::pair(own.epoch, own.group) < std::pair(other.epoch, other.group)) {
        AddToSet(own.GetRegion().Intersect(other.GetRegion()), superseded_);
      }
    }
  }

  // An attempt that `target` has open and its source does not know would never be decided. If the
  // call fails, the next confirmation repeats it.
  void AbortIfLost(GroupId target, const Peer& leader, std::uint64_t attempt) {
    const BucketGroup* group = FindGroupInSameTerm();
    if (group == nullptr || absl::c_any_of(group->ListOpenHandoffs(), [&](const auto& handoff) {
          return handoff.source == route_.group && handoff.attempt == attempt;
        })) {
      return;
    }
    wire::HandoffRequest request;
    request.set_target(ToInteger(target));
    wire::HandoffId& id = *request.mutable_command()->mutable_decision()->mutable_id();
    id.set_source(ToInteger(route_.group));
    id.set_attempt(attempt);
    context_.CallForStatus(leader, MessageType::kHandoff, request, [](const Status& /*status*/) {});
    context_.runtime.HitProbe("recovery.lost_attempt_aborted");
  }

  void ProposeResolution() {
    BucketGroup* group = FindGroupInSameTerm();
    if (group == nullptr) return Finish(MakeNotLeaderStatus(route_.group));
    if (IsBugPlanted("recovery_ignores_claims")) claimed_ = superseded_ = {};
    for (const wire::Range& range : request_.ranges()) {
      const KeyRegion region = ParseRegion(range);
      AddRegions(superseded_.ListCoveredRegions(region), *resolution_.mutable_released());
      // The slots of a key are confirmed together, once those with another owner are deleted.
      std::vector<KeyRegion> unclaimed = claimed_.ListGapRegions(region);
      std::erase_if(unclaimed, [&](const KeyRegion& part) { return part.slots != region.slots; });
      AddRegions(unclaimed, *resolution_.mutable_confirmed());
    }
    group->ResolveOwnership(resolution_,
                            guard_.Wrap([this](const Status& status) { Finish(status); }));
  }

  BucketGroup* FindGroupInSameTerm() const {
    BucketGroup* group = context_.FindLedGroup(route_.group);
    return group != nullptr && group->replica().GetRoute().term == route_.term ? group : nullptr;
  }

  void Finish(const Status& status) {
    guard_.CancelAll();
    is_finished_ = true;
    if (status.ok()) return;
    spdlog::info("group {} cannot confirm its withheld ranges yet: {}", FormatHexId(route_.group),
                 status.message());
    context_.runtime.HitProbe("recovery.confirmation_postponed");
  }

  ControllerContext& context_;
  const GroupRoute route_;
  const std::vector<BucketDescriptor> withheld_;
  wire::ClaimsRequest request_;
  std::map<GroupId, std::uint64_t> pending_cursors_;  // Of the groups that have not sent claims.
  CoverageSet claimed_;
  CoverageSet superseded_;  // A subset of `claimed_`.
  wire::OwnershipResolution resolution_;
  bool is_finished_ = false;
  CallbackGuard guard_;
};

OwnershipConfirmer::OwnershipConfirmer(ControllerContext& context) : context_(context) {}

OwnershipConfirmer::~OwnershipConfirmer() = default;

void OwnershipConfirmer::RunRound() {
  std::erase_if(attempts_, [](const auto& entry) { return entry.second->is_finished(); });
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->NeedsConfirmation() || !group->replica().IsLeader()) continue;
    std::unique_ptr<Attempt>& attempt = attempts_[group->replica().group()];
    if (attempt == nullptr) attempt = std::make_unique<Attempt>(context_, *group);
  }
}

}  // namespace rpstore
