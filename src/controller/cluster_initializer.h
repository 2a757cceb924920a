#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "controller/cluster_agreement.h"
#include "controller/group_bootstrapper.h"

namespace rpstore {

// Implements `rpstore init`: founds a group, has the nodes agree on one such group, and publishes
// its id as the cluster id. Only the group whose id is the cluster id creates the first bucket,
// once, so a cluster has exactly one however often and wherever init runs or is interrupted.
class ClusterInitializer {
 public:
  ClusterInitializer(ControllerContext& context, GroupBootstrapper& bootstrapper);

  // See Controller::InitializeCluster.
  void Initialize(const std::map<std::string, std::string>& settings, Duration timeout,
                  Callback<Result<bool>> done);
  // Creates the first bucket if this node leads the first group. Called periodically, it finishes
  // an init whose node crashed after publishing the cluster id.
  void CreateFirstBucket(Callback<Status> done);

 private:
  struct Request {
    wire::ClusterProposal proposal;
    TimePoint deadline;
    Callback<Result<bool>> done;
  };

  // Fails the requests whose deadline is not after `time`.
  void ExpireRequests(TimePoint time, const std::string& cause);
  void Advance();
  void BootstrapCandidateGroup();
  void ProposeCluster();
  void PublishDecision(const ClusterAgreement::Decision& decision);
  void AwaitFirstBucket();
  void SaveClusterId(Callback<Status> done);
  void SaveClusterIdOnTwoMembers(std::vector<Peer> members, Callback<Status> done);
  // Ends a step. After an error, `status` is what the requests are waiting for.
  void FinishStep(const Status& status);

  ControllerContext& context_;
  GroupBootstrapper& bootstrapper_;
  ClusterAgreement agreement_;
  const TimePoint start_time_;
  std::list<Request> requests_;  // Only the first one's proposal is put forward.
  bool step_running_ = false;
  GroupId candidate_group_{};
  bool cluster_id_replicated_ = false;
  bool first_bucket_exists_ = false;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace rpstore
