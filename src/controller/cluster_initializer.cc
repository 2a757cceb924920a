#include "controller/cluster_initializer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// A live cluster probes the addresses of its unreachable nodes every second. A node waits for two
// such rounds, so that wiped seed nodes rejoin their cluster instead of starting another.
constexpr Duration kRejoinGracePeriod = 2s;
constexpr Duration kMinRetryDelay = 50ms;
constexpr std::size_t kMaxRequests = 64;
constexpr char kSlowNodeCause[] = "the node was paused or slow; repeat the command to finish it";

ClusterVersion GetCommonVersion(const Membership& membership) {
  ClusterVersion version = kLatestClusterVersion;
  for (const auto& [id, node] : membership.nodes()) {
    version = std::min(version, node.supported_version);
  }
  return version;
}

}  // namespace

ClusterInitializer::ClusterInitializer(ControllerContext& context, GroupBootstrapper& bootstrapper)
    : context_(context),
      bootstrapper_(bootstrapper),
      agreement_(context),
      start_time_(context.runtime.Now()) {
  const auto register_step = [this](MessageType type,
                                    void (ClusterInitializer::*step)(Callback<Status>)) {
    context_.SetHandler<wire::EmptyBody>(
        type, [this, step](const auto& /*request*/, const Incoming& incoming) {
          (this->*step)(context_.Guard([this, token = incoming.reply_token](const Status& status) {
            context_.ReplyWithStatus(token, status);
          }));
        });
  };
  register_step(MessageType::kCreateFirstBucket, &ClusterInitializer::CreateFirstBucket);
  register_step(MessageType::kSaveClusterId, &ClusterInitializer::SaveClusterId);
}

void ClusterInitializer::Initialize(const std::map<std::string, std::string>& settings,
                                    Duration timeout, Callback<Result<bool>> done) {
  if (requests_.size() >= kMaxRequests) {
    return done(MakeError(StatusCode::kOverloaded, "{} init requests are pending", kMaxRequests));
  }
  wire::ClusterProposal proposal;
  for (const auto& [name, value] : settings) {
    const Status status = ClusterSettings().SetValue(name, value);
    if (!status.ok()) return done(MakeError(status));
    wire::ClusterProposal::Setting& setting = *proposal.add_settings();
    setting.set_name(name);
    setting.set_value(value);
  }
  requests_.push_back({std::move(proposal), context_.runtime.Now() + timeout, std::move(done)});
  if (!step_running_) Advance();
}

void ClusterInitializer::CreateFirstBucket(Callback<Status> done) {
  if (first_bucket_exists_) return done(Status::Ok());
  BucketGroup* group = context_.FindLedGroup(GroupId{ToInteger(context_.membership.cluster_id())});
  if (group == nullptr) return done({StatusCode::kNotLeader, "the first group has no leader"});
  if (!cluster_id_replicated_) {
    return SaveClusterIdOnTwoMembers(group->replica().GetRoute().members,
                                     [this, done = std::move(done)](const Status& status) mutable {
                                       if (!status.ok()) return done(status);
                                       cluster_id_replicated_ = true;
                                       CreateFirstBucket(std::move(done));
                                     });
  }
  group->CreateFirstBucket(context_.Guard([this, done = std::move(done)](Status status) mutable {
    first_bucket_exists_ |= status.ok();
    done(std::move(status));
  }));
}

void ClusterInitializer::SaveClusterId(Callback<Status> done) {
  const ClusterId cluster = context_.membership.cluster_id();
  if (cluster == ClusterId{}) return done({StatusCode::kUnavailable, "a member has no cluster id"});
  context_.membership.PublishClusterId(cluster, std::move(done));
}

// Records must never be more durable than the cluster id. Otherwise the loss of one node leaves
// records in a cluster that counts as uninitialized.
void ClusterInitializer::SaveClusterIdOnTwoMembers(std::vector<Peer> members,
                                                   Callback<Status> done) {
  std::erase_if(members, [this](const Peer& member) { return member.id == context_.GetSelfId(); });
  const Peer peer = members.at(context_.runtime.random()() % members.size());
  SaveClusterId(context_.Guard([this, peer, done = std::move(done)](const Status& status) mutable {
    if (!status.ok()) return done(status);
    context_.CallForStatus(peer, MessageType::kSaveClusterId, wire::EmptyBody(), std::move(done));
  }));
}

void ClusterInitializer::ExpireRequests(TimePoint time, const std::string& cause) {
  std::erase_if(requests_, [&](Request& request) {
    if (time < request.deadline) return false;
    request.done(MakeError(StatusCode::kUnavailable, "init timed out: {}", cause));
    return true;
  });
}

void ClusterInitializer::Advance() {
  ExpireRequests(context_.runtime.Now(), kSlowNodeCause);
  step_running_ = !requests_.empty();
  if (!step_running_) return;
  if (context_.membership.cluster_id() != ClusterId{}) return AwaitFirstBucket();
  if (const Status status = context_.membership.CheckMayInitialize(); !status.ok()) {
    return FinishStep(status);
  }
  if (context_.runtime.Now() < start_time_ + kRejoinGracePeriod) {
    return FinishStep({StatusCode::kUnavailable,
                       "the node has just started and may belong to an existing cluster"});
  }
  if (context_.groups.FindReplica(candidate_group_) == nullptr) return BootstrapCandidateGroup();
  ProposeCluster();
}

// A candidate that is not chosen becomes an ordinary, empty group.
void ClusterInitializer::BootstrapCandidateGroup() {
  bootstrapper_.BootstrapGroup([this](Result<GroupId> group) {
    if (!group) return FinishStep(group.error());
    candidate_group_ = *group;
    context_.runtime.HitProbe("init.group_founded");
    FinishStep(Status::Ok());
  });
}

void ClusterInitializer::ProposeCluster() {
  wire::ClusterProposal& proposal = requests_.front().proposal;
  proposal.set_first_group(ToInteger(candidate_group_));
  proposal.set_cluster_version(ToInteger(GetCommonVersion(context_.membership)));
  agreement_.Propose(proposal, [this](Result<ClusterAgreement::Decision> decided) {
    if (!decided) return FinishStep(decided.error());
    context_.runtime.HitProbe("init.decided");
    PublishDecision(*decided);
  });
}

void ClusterInitializer::PublishDecision(const ClusterAgreement::Decision& decision) {
  const wire::ClusterProposal& decided = decision.proposal;
  if (context_.membership.cluster_id() != ClusterId{}) return FinishStep(Status::Ok());
  // The caller may have given up during a pause. The next init finds the decision and finishes it.
  ExpireRequests(context_.runtime.Now(), kSlowNodeCause);
  if (requests_.empty()) return FinishStep(Status::Ok());
  for (const wire::ClusterProposal::Setting& setting : decided.settings()) {
    // Version 1 cannot override a later `config set`.
    context_.membership.MergeSettings(
        {{setting.name(), SettingEntry::Create(1, setting.value(), decision.time)}}, nullptr);
  }
  spdlog::info("initialized cluster {:016x}", decided.first_group());
  context_.membership.PublishClusterVersion(ClusterVersion{decided.cluster_version()});
  context_.membership.PublishClusterId(ClusterId{decided.first_group()},
                                       context_.Guard([this](const Status& status) {
                                         context_.runtime.HitProbe("init.published");
                                         FinishStep(status);
                                       }));
}

void ClusterInitializer::AwaitFirstBucket() {
  const GroupId first_group{ToInteger(context_.membership.cluster_id())};
  auto finish = [this, first_group](const Status& status) {
    if (status.ok()) {
      for (Request& request : std::exchange(requests_, {})) {
        request.done(request.proposal.first_group() == ToInteger(first_group));
      }
    }
    FinishStep(status);
  };
  const auto& groups = context_.membership.groups();
  const auto route = groups.find(first_group);
  // The first group is absent from a view that has others only if it has retired.
  if (route == groups.end() && !groups.empty() && first_group != candidate_group_) {
    return finish(Status::Ok());
  }
  const Peer* leader = route == groups.end()
                           ? nullptr
                           : placement::FindMember(route->second.members, route->second.leader);
  if (leader == nullptr) return CreateFirstBucket(finish);
  context_.CallForStatus(*leader, MessageType::kCreateFirstBucket, wire::EmptyBody(), finish);
}

void ClusterInitializer::FinishStep(const Status& status) {
  // The random delay separates competing proposers.
  const Duration delay =
      status.ok() ? 0s : kMinRetryDelay * static_cast<int>(1 + context_.runtime.random()() % 4);
  if (!status.ok()) ExpireRequests(context_.runtime.Now() + delay, status.message());
  retry_timer_ = context_.runtime.Schedule(delay, [this] { Advance(); });
}

}  // namespace rpstore
