#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <map>
#include <utility>

#include "controller/aborted_handoff_collector.h"
#include "controller/balancer.h"
#include "controller/bucket_merger.h"
#include "controller/bucket_scatterer.h"
#include "controller/cluster_initializer.h"
#include "controller/damaged_range_mover.h"
#include "controller/leadership_releaser.h"
#include "controller/load_reporter.h"
#include "controller/member_manager.h"
#include "controller/ownership_confirmer.h"
#include "controller/restart_confirmer.h"
#include "controller/retired_state_collector.h"
#include "controller/route_collector.h"
#include "raft/generation.h"

namespace rpstore {
namespace {

constexpr Duration kRoundInterval = std::chrono::seconds(1);
constexpr Duration kMinPauseDuration = 3 * kRoundInterval;

class NodeController final : public Controller {
 public:
  explicit NodeController(const NodeContext& context)
      : context_(context),
        round_timer_(context.runtime.ScheduleRepeating(kRoundInterval, [this] { RunRound(); })) {
    context_.membership.AddListener(context_.Guard([this](MembershipChange change) {
      if (change == MembershipChange::kClusterId) bootstrapper_.BootstrapMissingGroups();
    }));
    // If all nodes have restarted, these may be the only records of a retirement, and the source of
    // an aborted handoff may still wait for it.
    for (const auto& [group, generation] : context_.groups.ListRetiredGroups()) {
      context_.membership.PublishGroupRetired(group, generation);
    }
    for (const Replica* replica : context_.groups.ListReplicas()) {
      for (const MemberStatus& member : replica->GetStatus().members) {
        context_.membership.AddReplicaPeer(member.peer);
      }
    }
    PublishRoutes();
  }

  void InitializeCluster(std::map<std::string, std::string> settings, Duration timeout,
                         Callback<Result<bool>> done) override {
    initializer_.Initialize(settings, timeout, std::move(done));
  }

  void BootstrapGroup(Callback<Result<GroupId>> done) override {
    bootstrapper_.BootstrapGroup(std::move(done));
  }

  // A group that has never had a leader is not published, because its bootstrap may still fail.
  void OnRouteChanged(GroupId group) override {
    const Replica* replica = context_.groups.FindReplica(group);
    if (replica == nullptr) return;
    const GroupRoute route = replica->GetRoute();
    if (replica->GetStatus().has_had_leader) {
      context_.membership.PublishGroup(route);
    }
  }

  Duration GetContinuousUptime() const override {
    const TimePoint now = context_.runtime.Now();
    return now - last_round_time_ >= kMinPauseDuration ? Duration::zero() : now - resume_time_;
  }

  void PrepareShutdown(Task done) override {
    round_timer_.reset();
    releaser_.ReleaseLeaderships(std::move(done));
  }

 private:
  void RunRound() {
    resume_time_ = context_.runtime.Now() - GetContinuousUptime();
    last_round_time_ = context_.runtime.Now();
    DeleteRetiredReplicas();
    PublishRoutes();
    load_reporter_.ReportLoad();
    follower_reads_.SendReports();
    if (context_.membership.cluster_id() == ClusterId{}) return;
    retired_state_collector_.RunRound();
    aborted_handoff_collector_.RunRound();
    initializer_.CreateFirstBucket([](const Status& /*status*/) {});
    bootstrapper_.BootstrapMissingGroups();
    releaser_.ReleaseLeadershipsWithoutLease();
    member_manager_.RunRound();
    confirmer_.RunRound();
    balancer_.RunRound();
    merger_.RunRound();
    damaged_range_mover_.RunRound();
  }

  void PublishRoutes() {
    for (const Replica* replica : context_.groups.ListReplicas()) OnRouteChanged(replica->group());
  }

  // Gossip evicts old tombstones, and a member that had not yet deleted its replica then publishes
  // the route again.
  void RepublishRetirements() {
    const std::map<GroupId, GroupRoute>& routes = context_.membership.groups();
    for (const auto& [group, generation] : context_.groups.ListRetiredGroups()) {
      const auto route = routes.find(group);
      if (route == routes.end() || raft::GetRouteGeneration(route->second.version) > generation)
        continue;
      context_.runtime.HitProbe("lifecycle.retirement_republished");
      context_.membership.PublishGroupRetired(group, generation);
    }
  }

  void DeleteRetiredReplicas() {
    std::map<GroupId, std::uint64_t> retired_generations;
    for (BucketGroup* group : context_.buckets.groups()) {
      if (!group->IsRetired()) continue;
      const Replica& replica = group->replica();
      const std::uint64_t generation = replica.GetStatus().generation;
      context_.membership.PublishGroupRetired(replica.group(), generation);
      // Gossip ignores the retirement if it has the route of a later generation.
      retired_generations[replica.group()] = generation;
    }
    RepublishRetirements();
    for (const GroupId group : context_.groups.ListHeldGroups()) {
      const auto generation = context_.membership.FindRetiredGeneration(group);
      if (!generation) continue;
      const Replica* replica = context_.groups.FindReplica(group);
      // Without a replica, the files have a damaged checkpoint unless one is being created.
      if (replica != nullptr ? replica->GetStatus().generation <= *generation
                             : context_.groups.IsReplicaAbsent(group)) {
        retired_generations[group] = *generation;
      }
    }
    for (const auto& [group, generation] : retired_generations) {
      spdlog::info("deleting the replica of retired group {:016x}", ToInteger(group));
      context_.runtime.HitProbe("lifecycle.group_retired");
      context_.groups.DeleteReplica(group, generation);
    }
  }

  ControllerContext context_;
  TimePoint resume_time_ = context_.runtime.Now();
  TimePoint last_round_time_ = resume_time_;
  LoadReporter load_reporter_{context_};
  GroupBootstrapper bootstrapper_{context_};
  ClusterInitializer initializer_{context_, bootstrapper_};
  MemberManager member_manager_{context_};
  OwnershipConfirmer confirmer_{context_};
  RestartConfirmer restart_confirmer_{context_};
  RouteCollector route_collector_{context_};
  RetiredStateCollector retired_state_collector_{context_};
  AbortedHandoffCollector aborted_handoff_collector_{context_};
  LeadershipReleaser releaser_{context_};
  FollowerReads follower_reads_{context_};
  RangeMover mover_{context_, follower_reads_};
  Balancer balancer_{context_, mover_};
  BucketScatterer scatterer_{context_, mover_};
  BucketMerger merger_{context_, mover_};
  DamagedRangeMover damaged_range_mover_{context_, mover_};
  std::unique_ptr<Timer> round_timer_;
};

}  // namespace

std::unique_ptr<Controller> Controller::Start(const NodeContext& context) {
  return std::make_unique<NodeController>(context);
}

}  // namespace rpstore
