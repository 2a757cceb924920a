#include "bucket/bucket_host.h"

#include <algorithm>

#include "base/error.h"
#include "bucket/bucket_state_machine.h"
#include "bucket/state/recovery_commands.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace bucket {
namespace {

constexpr Duration kTickInterval = std::chrono::seconds(1);
constexpr Duration kClaimsBarrierTimeout = std::chrono::seconds(1);
constexpr Duration kClaimsForwardTimeout = 2 * kClaimsBarrierTimeout;

class BucketHostImpl final : public BucketHost, private StateMachineRegistry {
 public:
  BucketHostImpl(Runtime& runtime, Transport& transport, Membership& membership,
                 StorageEngine& storage, Metrics& metrics, std::string data_directory,
                 std::uint64_t max_bucket_bytes)
      : context_{runtime,
                 transport,
                 membership,
                 storage,
                 BucketMetrics(metrics),
                 {runtime, metrics, std::move(data_directory)},
                 BucketMemory(max_bucket_bytes)},
        tick_timer_(runtime.ScheduleRepeating(kTickInterval, [this] { Tick(); })) {
    transport.SetHandler(
        MessageType::kHandoff,
        context_.guard.Wrap([this](const Incoming& incoming) { HandleHandoffRequest(incoming); }));
    transport.SetHandler(
        MessageType::kListClaims,
        context_.guard.Wrap([this](const Incoming& incoming) { HandleClaimsRequest(incoming); }));
    transport.SetHandler(
        MessageType::kReadClock, context_.guard.Wrap([this](const Incoming& incoming) {
          context_.transport.Reply(incoming.reply_token, GroupClock::ReadLocal(context_), {});
        }));
    transport.SetHandler(
        MessageType::kAdvanceClock,
        context_.guard.Wrap([this](const Incoming& incoming) { HandleClockRequest(incoming); }));
    membership.AddListener(context_.guard.Wrap([this](MembershipChange change) {
      for (BucketStateMachine* state_machine : state_machines_) {
        Leader* leader = state_machine->leader();
        if (leader == nullptr) continue;
        if (change == MembershipChange::kSettings) leader->OnSettingsChanged();
        if (change == MembershipChange::kClusterVersion) leader->OnClusterVersionChanged();
      }
    }));
    context_.disk_space.StartMeasurement();
  }

  std::unique_ptr<StateMachine> CreateStateMachine(Replica& replica) override {
    StateMachineRegistry& registry = *this;
    return std::make_unique<BucketStateMachine>(context_, registry, replica);
  }

  BucketStateMachine* FindGroup(GroupId group) override {
    for (BucketStateMachine* state_machine : state_machines_) {
      if (state_machine->state().group == group) return state_machine;
    }
    return nullptr;
  }

  const std::vector<BucketGroup*>& groups() const override { return groups_; }

  BucketGroup* FindOwner(std::string_view key, SlotMask slots) override {
    BucketGroup* owner = nullptr;
    Epoch highest_epoch{};
    for (BucketStateMachine* state_machine : state_machines_) {
      const BucketDescriptor* descriptor = state_machine->FindBucketAt(key);
      if (descriptor == nullptr || !descriptor->slots.Overlaps(slots) ||
          descriptor->epoch <= highest_epoch) {
        continue;
      }
      owner = state_machine;
      highest_epoch = descriptor->epoch;
    }
    if (owner != nullptr) return owner;
    // A target without a leader cannot learn that its source has aborted the handoff.
    for (BucketStateMachine* state_machine : state_machines_) {
      if (state_machine->state().IsAnyKeyPrepared(KeyRange::ForKey(key), slots) &&
          state_machine->replica().GetRoute().leader != NodeId{}) {
        return state_machine;
      }
    }
    return nullptr;
  }

  std::vector<BucketGroup*> FindOwners(const KeyRange& range) override {
    std::vector<BucketGroup*> owners;
    for (BucketStateMachine* state_machine : state_machines_) {
      const GroupState& state = state_machine->state();
      if (!state.buckets.GetOverlapping(range).empty() || state.IsAnyKeyPrepared(range)) {
        owners.push_back(state_machine);
      }
    }
    return owners;
  }

  const BucketMemory& GetBucketMemory() const override { return context_.bucket_memory; }
  DiskPressure GetDiskPressure() const override { return context_.disk_space.pressure(); }
  std::uint64_t GetDiskHeadroom() const override { return context_.disk_space.headroom_bytes(); }
  std::uint64_t GetUsableDiskBytes() const override { return context_.disk_space.usable_bytes(); }

  void AddListener(Callback<const BucketEvent&> listener) override {
    listeners_.push_back(std::move(listener));
  }

 private:
  void AddOpened(BucketStateMachine& state_machine) override {
    state_machines_.push_back(&state_machine);
    groups_.push_back(&state_machine);
  }

  void RemoveOpened(BucketStateMachine& state_machine) override {
    std::erase(state_machines_, &state_machine);
    std::erase(groups_, &state_machine);
  }

  void PublishEvent(BucketEvent event) override {
    context_.DeferCallback(
        [this](const BucketEvent& deferred) {
          for (auto& listener : listeners_) listener(deferred);
        },
        std::move(event));
  }

  void HandleHandoffRequest(const Incoming& incoming) {
    wire::HandoffRequest request;
    if (!incoming.ParseBody(request)) {
      return context_.transport.ReplyError(
          incoming.reply_token, {StatusCode::kInvalidArgument, "malformed handoff request"});
    }
    const GroupId group{request.target()};
    auto reply = [this, group, token = incoming.reply_token](const Status& status) {
      SendHandoffReply(token, group, status);
    };
    if (context_.membership.GetNodeMode(incoming.sender) >= NodeMode::kDead) {
      return reply({StatusCode::kUnavailable, "the sender was declared dead"});
    }
    BucketStateMachine* state_machine = FindGroup(group);
    if (state_machine == nullptr || state_machine->leader() == nullptr) {
      ForwardDecision(state_machine, request);
      return reply(MakeNotLeaderStatus(group));
    }
    if (request.repair_id() != 0 && request.repair_id() != state_machine->GetRepairId()) {
      context_.runtime.HitProbe("recovery.stale_repair_refused");
      return reply({StatusCode::kUnavailable, "the repair has been superseded"});
    }
    if (request.abandoned_attempt() != 0) {
      return reply(state_machine->leader()->AbandonHandoff(request.abandoned_attempt()));
    }
    state_machine->leader()->ReceiveHandoffCommand(request.command(), incoming.attachment,
                                                   /*is_repair=*/request.repair_id() != 0, reply);
  }

  // No group serves a committed range until the target's leader has the decision, and the source's
  // leader may have no link to it. `target` is null unless this node has a replica of the target.
  void ForwardDecision(BucketStateMachine* target, wire::HandoffRequest& request) {
    if (!request.command().has_decision() || request.forwarded()) return;
    const auto& routes = context_.membership.groups();
    const auto gossiped = routes.find(GroupId{request.target()});
    if (target == nullptr && gossiped == routes.end()) return;
    const GroupRoute route = target != nullptr ? target->replica().GetRoute() : gossiped->second;
    request.set_forwarded(true);
    for (const Peer& member : route.members) {
      if (member.id == context_.membership.self().peer.id) continue;
      if (target != nullptr && member.id != route.leader) continue;
      context_.transport.Send(member, MessageType::kHandoff, request, {});
      context_.runtime.HitProbe("handoff.decision_forwarded");
    }
  }

  void SendHandoffReply(ReplyToken token, GroupId group, const Status& status) {
    wire::HandoffReply reply;
    reply.set_code(ToInteger(status.code()));
    reply.set_message(status.message());
    BucketStateMachine* state_machine = FindGroup(group);
    if (status.code() == StatusCode::kNotLeader && state_machine != nullptr) {
      ToWire(state_machine->replica().GetRoute(), *reply.mutable_route());
    }
    context_.transport.Reply(token, reply, {});
  }

  void HandleClockRequest(const Incoming& incoming) {
    auto send_reply = [this, token = incoming.reply_token](const Result<CommitTime>& time) {
      if (!time) return context_.transport.ReplyError(token, time.error());
      wire::AdvanceClockReply reply;
      reply.set_commit_time(*time);
      context_.transport.Reply(token, reply, {});
    };
    wire::AdvanceClockRequest request;
    BucketStateMachine* group =
        incoming.ParseBody(request) ? FindGroup(GroupId{request.group()}) : nullptr;
    group != nullptr ? group->AdvanceClock(send_reply)
                     : send_reply(MakeError(MakeNotLeaderStatus(GroupId{request.group()})));
  }

  // The requester's link to the leader may be down. A recipient that forwards the request again is
  // in a later term than this replica, so the request cannot loop.
  void ForwardClaimsRequest(const GroupRoute& route, const wire::ClaimsRequest& request,
                            ReplyToken token) {
    const auto leader = std::ranges::find(route.members, route.leader, &Peer::id);
    if (leader == route.members.end() || leader->id == context_.membership.self().peer.id) {
      return context_.transport.ReplyError(token, MakeNotLeaderStatus(route.group));
    }
    auto relay_reply = [this, token](const Result<Incoming>& incoming) {
      if (!incoming) return context_.transport.ReplyError(token, incoming.error());
      wire::ClaimsReply reply;
      if (!incoming->ParseBody(reply)) {
        return context_.transport.ReplyError(token, {StatusCode::kCorruption, "malformed claims"});
      }
      context_.transport.Reply(token, reply, {});
    };
    context_.transport.Call(*leader, MessageType::kListClaims, request, {}, kClaimsForwardTimeout,
                            context_.guard.Wrap(std::move(relay_reply)));
    context_.runtime.HitProbe("recovery.claims_forwarded");
  }

  void HandleClaimsRequest(const Incoming& incoming) {
    wire::ClaimsRequest request;
    BucketStateMachine* group =
        incoming.ParseBody(request) ? FindGroup(GroupId{request.group()}) : nullptr;
    if (group == nullptr) {
      return context_.transport.ReplyError(
          incoming.reply_token, {StatusCode::kUnavailable, "the node has no such replica"});
    }
    if (group->leader() == nullptr) {
      return ForwardClaimsRequest(group->replica().GetRoute(), request, incoming.reply_token);
    }
    // The requester acts on the claims, which a change that a repair has planned would falsify.
    group->leader()->set_repair_id(0);
    // A barrier succeeds only while the state machine exists.
    auto send_claims = [this, group, request, token = incoming.reply_token](const Status& status) {
      if (!status.ok()) return context_.transport.ReplyError(token, status);
      const Result<wire::ClaimsReply> reply = ListClaims(group->state(), request);
      if (!reply) return context_.transport.ReplyError(token, reply.error());
      context_.transport.Reply(token, *reply, {});
      context_.runtime.HitProbe("recovery.claims_sent");
    };
    group->replica().StartReadBarrier({}, {kClaimsBarrierTimeout},
                                      context_.guard.Wrap(std::move(send_claims)));
  }

  void MeasureBucketMemory() {
    context_.bucket_memory.Clear();
    for (const BucketStateMachine* state_machine : state_machines_) {
      const BucketTable& buckets = state_machine->state().buckets;
      context_.bucket_memory.AddBuckets(buckets.size(), buckets.bound_bytes());
    }
  }

  void Tick() {
    context_.disk_space.StartMeasurement();
    MeasureBucketMemory();
    std::size_t bucket_count = 0;
    std::size_t handoff_count = 0;
    std::size_t deduplication_bytes = 0;
    for (BucketStateMachine* state_machine : state_machines_) {
      deduplication_bytes += state_machine->state().deduplication.size_bytes();
      if (state_machine->leader() == nullptr) continue;
      state_machine->leader()->Tick();
      bucket_count += state_machine->GetBucketCount();
      handoff_count += state_machine->state().outgoing.size();
    }
    context_.metrics.buckets.Set(static_cast<double>(bucket_count));
    context_.metrics.open_handoffs.Set(static_cast<double>(handoff_count));
    context_.metrics.deduplication_bytes.Set(static_cast<double>(deduplication_bytes));
  }

  HostContext context_;
  // The same objects, in the order in which they finished opening.
  std::vector<BucketStateMachine*> state_machines_;
  std::vector<BucketGroup*> groups_;
  std::vector<Callback<const BucketEvent&>> listeners_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace
}  // namespace bucket

std::unique_ptr<BucketHost> BucketHost::Create(Runtime& runtime, Transport& transport,
                                               Membership& membership, StorageEngine& storage,
                                               Metrics& metrics, std::string data_directory,
                                               std::uint64_t max_bucket_bytes) {
  return std::make_unique<bucket::BucketHostImpl>(runtime, transport, membership, storage, metrics,
                                                  std::move(data_directory), max_bucket_bytes);
}

}  // namespace rpstore
