#include "recovery/repair.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "base/checksum.h"
#include "bucket/bucket.pb.h"
#include "cluster_report/bucket_listing.h"
#include "cluster_report/cluster_collector.h"
#include "cluster_report/dead_leases.h"
#include "controller/controller.h"
#include "recovery/node_removal.h"
#include "recovery/plan/repair_preconditions.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"
#include "settings/retention_suspension.h"

namespace rpstore::admin {
namespace {

// A listing is no snapshot, so a change is made only if this many listings in a row call for it.
constexpr int kConfirmingPasses = 4;
// A replica that lags behind a handoff, or is being opened or deleted, gets this many passes.
constexpr int kMaxObstructedPasses = 10;
constexpr Duration kPassInterval = std::chrono::milliseconds(500);
constexpr Duration kCallTimeout = std::chrono::seconds(5);
// Longer than any call of a pass or a change.
constexpr Duration kMaxStepInterval = 2 * kCallTimeout;

std::string GetChangeId(const OwnershipChange& change) {
  return fmt::format("{:016x}", ComputeChecksum(change.description));
}

// Runs rounds of confirming passes and changes, until a round changes nothing and every key has
// been listed with an owner.
//
// This node may be paused between a listing and a change, while another repair runs. So the last
// pass but one obtains an id from every leader, and a leader logs only the changes that carry
// the id that it has issued last. Of two rounds, one thus lists the changes of the other, or
// finds its id in the last pass.
class Repair : public std::enable_shared_from_this<Repair> {
 public:
  Repair(InvocationPointer invocation, RepairOptions options, Callback<const RepairOutcome&> done)
      : invocation_(std::move(invocation)), options_(std::move(options)), done_(std::move(done)) {}

  void StartPass() {
    if (invocation_->IsAbandoned()) return ReplyWithTimeout();
    step_time_ = invocation_->context.runtime.Now();
    was_paused_ = false;
    wire::NodeReportRequest request;
    request.set_lists_handoffs(true);
    request.set_lists_retained_copies(true);
    request.set_computes_dead_nodes_digest(true);
    for (const OwnershipChange& change : changes_) {
      ToWire(change.region, *request.add_probed_regions());
    }
    request.set_registers_repair(IsRegistrationPass());
    CollectClusterReport(invocation_->context,
                         [self = shared_from_this()](ClusterReportPointer cluster) {
                           self->cluster_ = std::move(cluster);
                           self->groups_ = SelectRepairGroups(*self->cluster_);
                           self->listing_ = {};
                           self->ListNextPage();
                         },
                         {.request = request});
  }

 private:
  void SchedulePass() {
    invocation_->ScheduleStep(kPassInterval, [self = shared_from_this()] { self->StartPass(); });
  }

  void RecordStep() {
    const TimePoint now = invocation_->context.runtime.Now();
    was_paused_ |= now - std::exchange(step_time_, now) > kMaxStepInterval;
  }

  // Returns false, having replied or started over, if the last listing no longer justifies a
  // change. During a pause, an operator may have restored the nodes that it found missing.
  bool BeginChange() {
    if (invocation_->IsAbandoned()) {
      ReplyWithTimeout();
      return false;
    }
    RecordStep();
    if (!was_paused_) return true;
    invocation_->context.runtime.HitProbe("admin.repair_paused");
    StartRound();
    return false;
  }

  void StartRound() {
    pass_count_ = obstructed_pass_count_ = 0;
    changes_.clear();
    ownerless_.Add(KeyRange::All());
    StartPass();
  }

  void ListNextPage() {
    RecordStep();
    if (groups_.live.empty()) return BootstrapFirstGroup();
    for (const auto& [id, group] : groups_.live) {
      if (!group->GetBestReplica().withheld().empty()) {
        // An abandoned handoff withholds its range for a moment.
        if (!executed_.empty()) return SchedulePass();
        const Status leases = CheckDeadLeases();
        return Reply(fmt::format("group {} is still confirming its ranges{}", FormatHexId(id),
                                 leases.ok() ? "" : ", and " + leases.message()));
      }
      if (group->IsAvailable()) continue;
      // The report may have met a transfer of the leadership.
      if (unavailable_groups_.insert(id).second) return SchedulePass();
      return Reply(fmt::format("group {} waits for {}", FormatHexId(id), group->DescribeWait()));
    }
    if (listing_.range.high == GetEndKey()) return FinishPass();
    ListBucketPage(invocation_->context, SelectListingSources(groups_.live),
                   {listing_.range.high, GetEndKey()}, kMaxBucketsPerPage, kReportTimeout,
                   [self = shared_from_this()](const BucketPage& page) { self->AddPage(page); });
  }

  // Nodes bootstrap groups only beside existing ones, so nothing else replaces the last group.
  void BootstrapFirstGroup() {
    if (has_bootstrapped_group_ || !cluster_->unlisted_groups.empty() ||
        !cluster_->ListUnresponsiveHosts().empty()) {
      return Reply("no group is known");
    }
    if (options_.lists_only) {
      executed_.push_back("a new group created an empty bucket for " + KeyRange::All().ToString());
      return Reply("");
    }
    has_bootstrapped_group_ = true;
    invocation_->controller.BootstrapGroup(
        [self = shared_from_this()](const Result<GroupId>& group) {
          group ? self->SchedulePass() : self->Reply(group.error().message());
        });
  }

  void AddPage(const BucketPage& page) {
    if (!page.missing_groups.empty()) {
      // A replica has moved or failed since the report.
      return SchedulePass();
    }
    // A bucket that starts earlier was on the previous page too.
    std::copy_if(page.buckets.begin(), page.buckets.end(), std::back_inserter(listing_.buckets),
                 [&](const auto& bucket) { return bucket.descriptor.range.low >= page.range.low; });
    listing_.range.high = page.range.high;
    ListNextPage();
  }

  void FinishPass() {
    const std::optional<std::string> copy = FindStoredCopy(*cluster_, groups_.live, changes_);
    std::deque<OwnershipChange> planned = PlanRepair(groups_.live, listing_);
    std::erase_if(planned, [this](const OwnershipChange& change) {
      return pass_count_ > 0 &&
             std::none_of(changes_.begin(), changes_.end(), [&](const auto& earlier) {
               return earlier.description == change.description;
             });
    });
    changes_ = std::move(planned);
    for (const BucketStats& bucket : listing_.buckets) {
      ownerless_.Remove(bucket.descriptor.range, bucket.descriptor.slots);
    }
    if (changes_.empty() && ownerless_.empty())
      return options_.lists_only ? ReplyWithPlan() : Finish();
    if (changes_.empty()) {
      // A gap is in a handoff, or the passes planned it for different groups.
      invocation_->context.runtime.HitProbe("admin.repair_round_repeated");
      pass_count_ = 0;
      return SchedulePass();
    }
    // After a restart of the other nodes, gossip has no route of a group whose hosts are
    // unresponsive.
    const auto unresponsive_hosts = cluster_->ListUnresponsiveHosts();
    if (!unresponsive_hosts.empty()) {
      return Reply(fmt::format("start or remove the nodes that do not answer: {}",
                               fmt::join(unresponsive_hosts, ", ")));
    }
    if (copy && pass_count_ > 0) {
      invocation_->context.runtime.HitProbe("admin.repair_obstructed");
      return ++obstructed_pass_count_ < kMaxObstructedPasses ? SchedulePass() : Reply(*copy);
    }
    CountPass();
  }

  bool IsRegistrationPass() const {
    return !options_.lists_only && pass_count_ == kConfirmingPasses - 2;
  }

  void CountPass() {
    bool is_superseded = false;
    for (const auto& [id, group] : groups_.live) {
      const std::uint64_t repair_id = group->GetBestReplica().repair_id();
      if (IsRegistrationPass()) {
        if (repair_id == 0) return SchedulePass();
        repair_ids_[id] = repair_id;
      }
      // A new leader reports zero, and accepts no change.
      is_superseded |= repair_id != 0 && repair_id != repair_ids_[id];
    }
    if (++pass_count_ < kConfirmingPasses) return SchedulePass();
    if (options_.lists_only) return ReplyWithPlan();
    if (!is_superseded) return SelectListedChanges();
    invocation_->context.runtime.HitProbe("admin.repair_superseded");
    pass_count_ = 0;
    SchedulePass();
  }

  // `status` looks for keys with no owner only while some route is unavailable.
  void Finish() {
    const std::vector<KeyRegion> gaps = listing_.FindGaps();
    if (!groups_.lost_routes.empty() && !gaps.empty()) {
      return Reply(
          fmt::format("{} is in a handoff, possibly to a group that has lost every replica",
                      gaps.front().ToString()));
    }
    for (const auto& route : groups_.lost_routes)
      invocation_->context.membership.WithdrawGroup(route);
    Reply("");
  }

  void ReplyWithPlan() {
    for (const OwnershipChange& change : changes_) executed_.push_back(change.description);
    Reply("");
  }

  // The commands that declared the other lost nodes dead have checked those.
  Status CheckDepartedNodesAreStopped() const {
    NodeSet nodes;
    for (const NodeInfo& node : cluster_->ListNodes(NodeState::kRestartable)) {
      nodes.insert(node.peer.id);
    }
    return CheckOperatorStatements(*cluster_, options_.statements, nodes,
                                   ListUnleasedHosts(*cluster_, nodes, {}));
  }

  void SelectListedChanges() {
    if (const Status status = CheckDepartedNodesAreStopped(); !status.ok()) {
      return Reply(status.message());
    }
    const auto is_unlisted = [this](const OwnershipChange& change) {
      return options_.listed_change_ids &&
             !options_.listed_change_ids->contains(GetChangeId(change));
    };
    // A listed change may fail in every round, so it postpones the unlisted ones only once.
    if (absl::c_all_of(changes_, is_unlisted) ||
        (has_omitted_changes_ && absl::c_any_of(changes_, is_unlisted))) {
      for (const OwnershipChange& change : changes_) {
        next_changes_.push_back({GetChangeId(change), change.description});
      }
      return Reply("the plan has changes that listed_changes lacks");
    }
    has_omitted_changes_ = std::erase_if(changes_, is_unlisted) > 0;
    DeclareDepartedNodesDead();
  }

  void DeclareDepartedNodesDead() {
    invocation_->context.runtime.HitProbe("admin.repair_confirmed");
    if (!BeginChange()) return;
    if (MayRetentionBeOutdated(groups_.live)) SuspendRetention(invocation_->context.membership);
    NodeSet dead_nodes;
    // The dead ones too, since an earlier run may have failed to save their removal.
    for (const NodeInfo& node : cluster_->ListLostNodes()) dead_nodes.insert(node.peer.id);
    absl::c_move(DescribeNodes(cluster_->ListNodes(NodeState::kRestartable)),
                 std::back_inserter(departed_nodes_));
    if (dead_nodes.empty()) return ExecuteChangesAfterDeadLeases();
    SaveRemoval(invocation_->context, dead_nodes, [self = shared_from_this()](const auto& failed) {
      if (failed.size() <= 1) return self->ExecuteChangesAfterDeadLeases();
      self->Reply(fmt::format("{} nodes did not save a removal, among them {}", failed.size(),
                              *failed.begin()));
    });
  }

  // The check also fails if this round has declared a node dead, since the report preceded that.
  void ExecuteChangesAfterDeadLeases() {
    lease_status_ = CheckDeadLeases();
    if (lease_status_.ok()) return ExecuteNextChange();
    invocation_->context.runtime.HitProbe("admin.repair_awaits_lease");
    has_omitted_changes_ = false;  // No listed change has had its turn.
    StartRound();
  }

  void ExecuteNextChange() {
    if (changes_.empty()) return StartRound();
    spdlog::warn("an operator's repair requests this change: {}", changes_.front().description);
    SendRequests(changes_.front().ListRequests());
  }

  // Sends the remaining `requests` of the first change. The next round plans a failed change again.
  void SendRequests(std::deque<wire::HandoffRequest> requests) {
    if (requests.empty()) {
      changes_.pop_front();
      return ExecuteNextChange();
    }
    if (!BeginChange()) return;
    wire::HandoffRequest request = std::move(requests.front());
    requests.pop_front();
    const GroupReport& group = *groups_.live.at(GroupId{request.target()});
    request.set_repair_id(repair_ids_.at(group.route.group));
    invocation_->context.transport.Call(
        {NodeId{group.GetBestReplica().node()}, group.ListAddresses().front()},
        MessageType::kHandoff, request, {}, kCallTimeout,
        [self = shared_from_this(), is_mark = request.command().has_mark_lost(),
         requests = std::move(requests)](const Result<Incoming>& incoming) mutable {
          const std::string& description = self->changes_.front().description;
          wire::HandoffReply reply;
          if (!incoming || !incoming->ParseBody(reply) || reply.code() != 0) {
            requests.clear();
          } else if (!is_mark && !absl::c_linear_search(self->executed_, description)) {
            self->executed_.push_back(description);
          }
          self->SendRequests(std::move(requests));
        });
  }

  void ReplyWithTimeout() {
    Reply(lease_status_.ok() ? "the timeout expired"
                             : "the timeout expired, and " + lease_status_.message());
  }

  void Reply(const std::string& error) {
    done_({error, executed_, next_changes_, departed_nodes_, cluster_});
  }

  // The removals that this command has saved count too.
  Status CheckDeadLeases() const {
    return CheckDeadLeasesHaveExpired(*cluster_,
                                      ComputeDeadNodesDigest(invocation_->context.membership));
  }

  const InvocationPointer invocation_;
  const RepairOptions options_;
  Callback<const RepairOutcome&> done_;
  bool has_omitted_changes_ = false;  // In the previous round.
  std::vector<PlannedChange> next_changes_;
  ClusterReportPointer cluster_ = std::make_shared<ClusterReport>();
  RepairGroups groups_;  // The lost routes are withdrawn once every key has an owner.
  BucketPage listing_;
  std::deque<OwnershipChange> changes_;  // Planned by every pass of this round.
  int pass_count_ = 0;
  int obstructed_pass_count_ = 0;
  bool has_bootstrapped_group_ = false;
  Status lease_status_;  // Of the last round that had changes.
  TimePoint step_time_;
  bool was_paused_ = false;                      // Since the last pass began.
  std::map<GroupId, std::uint64_t> repair_ids_;  // Of this round. Not zero for a planned target.
  CoverageSet ownerless_{KeyRange::All()};       // In every listing since the last change.
  std::set<GroupId> unavailable_groups_;         // In an earlier pass.
  std::vector<std::string> executed_;            // With `lists_only`, the planned changes.
  std::vector<std::string> departed_nodes_;      // Declared dead by this command.
};

}  // namespace

void RepairOwnership(const InvocationPointer& invocation, RepairOptions options,
                     Callback<const RepairOutcome&> done) {
  std::make_shared<Repair>(invocation, std::move(options), std::move(done))->StartPass();
}

}  // namespace rpstore::admin
