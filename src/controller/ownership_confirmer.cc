#include "controller/ownership_confirmer.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "cluster_report/cluster_report.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// Bounds a request, and each list of a resolution.
constexpr int kMaxRangesPerAttempt = 256;
// Every recovered group asks every other group, and all start at once.
constexpr std::size_t kMaxPendingRequests = 32;
// Together they outlast an election.
constexpr std::size_t kMaxRetriesPerGroup = 12;
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
// A leader that stalls for longer has a successor. The timeout grows by this with each retry.
constexpr Duration kFirstClaimsTimeout = std::chrono::seconds(1);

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
  Attempt(ControllerContext& context, CensusClient& census_client, BucketGroup& group)
      : context_(context),
        route_(group.replica().GetRoute()),
        withheld_(group.ListWithheldBuckets()) {
    request_.set_requester(ToInteger(route_.group));
    AddRegions(CoalesceRegions(withheld_), *request_.mutable_ranges());
    census_request_ = census_client.RequestCensus([this](const Result<wire::Census>& census) {
      census ? HandleCensus(*census) : Finish(census.error());
    });
  }

  bool is_finished() const { return is_finished_; }

 private:
  // A group that has not sent its claims.
  struct PendingGroup {
    NodeId leader{};  // According to the census.
    std::uint64_t handoff_cursor = 0;
    std::size_t retry_count = 0;
    std::unique_ptr<Timer> retry_timer;
  };

  void HandleCensus(const wire::Census& census) {
    for (const wire::Census::Group& group : census.groups()) {
      if (GroupId{group.id()} == route_.group) continue;
      pending_groups_[GroupId{group.id()}] = {NodeId{group.leader()}, group.handoff_cursor()};
      unasked_groups_.push_back(GroupId{group.id()});
    }
    if (!pending_groups_.empty()) context_.runtime.HitProbe("recovery.claims_requested");
    AskNextGroups();
  }

  void AskNextGroups() {
    if (pending_groups_.empty()) return ProposeResolution();
    while (!is_finished_ && !unasked_groups_.empty() &&
           pending_groups_.size() - unasked_groups_.size() < kMaxPendingRequests) {
      const GroupId group = unasked_groups_.back();
      unasked_groups_.pop_back();
      RequestClaims(group);
    }
  }

  // Retries alternate between the gossiped leader and the members. Only a leader answers.
  NodeId SelectRecipient(GroupId group, const PendingGroup& pending) const {
    const auto entry = context_.membership.groups().find(group);
    if (pending.retry_count == 0 || entry == context_.membership.groups().end())
      return pending.leader;
    const GroupRoute& route = entry->second;
    if (pending.retry_count % 2 == 1 && route.leader != NodeId{}) return route.leader;
    return route.members.empty() ? pending.leader
                                 : route.members[pending.retry_count / 2 % route.members.size()].id;
  }

  void RequestClaims(GroupId other) {
    const PendingGroup& pending = pending_groups_.at(other);
    const auto node = context_.membership.nodes().find(SelectRecipient(other, pending));
    if (node == context_.membership.nodes().end()) {
      return ScheduleRetry(other, {StatusCode::kUnavailable, "its leader is unknown"});
    }
    request_.set_group(ToInteger(other));
    request_.set_handoff_cursor(pending.handoff_cursor);
    const Duration timeout = std::min<Duration>(ControllerContext::kCallTimeout,
                                                kFirstClaimsTimeout * (pending.retry_count + 1));
    context_.transport.Call(
        node->second.peer, MessageType::kListClaims, request_, {}, timeout,
        guard_.Wrap([this, other, leader = node->second.peer](const Result<Incoming>& incoming) {
          incoming ? HandleClaims(other, leader, *incoming)
                   : ScheduleRetry(other, incoming.error());
        }));
  }

  void ScheduleRetry(GroupId other, const Status& error) {
    PendingGroup& pending = pending_groups_.at(other);
    if (++pending.retry_count > kMaxRetriesPerGroup || FindGroupInSameTerm() == nullptr) {
      return Finish(error.AddContext("group " + FormatHexId(other)));
    }
    context_.runtime.HitProbe("recovery.claims_retried");
    pending.retry_timer = context_.runtime.Schedule(
        kRetryDelay, guard_.Wrap([this, other] { RequestClaims(other); }));
  }

  void HandleClaims(GroupId other, const Peer& leader, const Incoming& incoming) {
    wire::ClaimsReply reply;
    if (!incoming.ParseBody(reply)) return Finish({StatusCode::kCorruption, "malformed claims"});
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
    highest_clock_ = std::max(highest_clock_, reply.commit_time());
    pending_groups_.erase(other);
    AskNextGroups();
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
    group->ResolveOwnership(resolution_, highest_clock_,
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
  std::shared_ptr<CensusClient::Request> census_request_;
  std::map<GroupId, PendingGroup> pending_groups_;
  std::vector<GroupId> unasked_groups_;  // A subset of `pending_groups_`.
  CoverageSet claimed_;
  CoverageSet superseded_;  // A subset of `claimed_`.
  wire::OwnershipResolution resolution_;
  CommitTime highest_clock_ = 0;  // Of the other groups.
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
    if (attempt == nullptr) attempt = std::make_unique<Attempt>(context_, census_client_, *group);
  }
  if (attempts_.empty()) census_client_.ResetCoordinator();
}

}  // namespace rpstore
