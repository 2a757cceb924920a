#include "client/rpc/hedged_call.h"

#include <algorithm>

#include "base/error.h"
#include "base/units.h"
#include "client/rpc/contact_probe.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

// Repeats an idempotent call on different nodes, whenever an attempt fails or is slow, until one
// succeeds or the deadline passes. The delays are those of a scan's hedges.
template <typename T>
class HedgedCall final : public Operation {
 public:
  using Sender = Callback<const Peer&, Callback<Result<T>>>;

  // The first attempts go to the members of `group`, if it is known.
  HedgedCall(Context& context, GroupId group, TimePoint deadline, Sender send,
             Callback<Result<T>> done)
      : Operation(context),
        group_(group),
        deadline_(deadline),
        send_(std::move(send)),
        done_(std::move(done)) {}

 private:
  void Start() override {
    deadline_timer_ = context_.runtime.Schedule(deadline_ - context_.runtime.Now(), [this] {
      Finish(done_, MakeError(StatusCode::kUnavailable, "no answer within {} (last error: {})",
                              FormatDuration(context_.timeout), last_error_));
    });
    SendAttempt();
  }

  void SendAttempt() {
    const Peer peer = context_.view.ChooseNode(group_, retry_, context_.runtime.random()());
    retry_.AddFailedPeer(peer);
    send_(peer, guard_.Wrap([this](Result<T> result) { HandleResult(std::move(result)); }));
    const Duration delay = context_.reads.hedge_policy.GetLateDelay(
        RequestClass::kFirst, doubling_count_, context_.timeout);
    attempt_timer_ = context_.runtime.Schedule(delay, [this, peer] {
      context_.health.SuspectNode(peer, Suspicion::kSlow);
      ProbeContactsIfMostAreGone(context_, group_, peer, retry_.failure_count);
      retry_.CountFailure(context_.runtime.Now());
      ++doubling_count_;
      SendAttempt();
    });
  }

  void HandleResult(Result<T> result) {
    if (result || IsPermanentError(result.error().code())) return Finish(done_, std::move(result));
    last_error_ = result.error().ToString();
    ++context_.stats.retries;
    const Backoff backoff =
        ComputeBackoff(context_.runtime, context_.retry_budget, result.error().code(), retry_);
    attempt_timer_ = context_.runtime.Schedule(backoff.delay, [this] { SendAttempt(); });
  }

  const GroupId group_;
  const TimePoint deadline_;
  Sender send_;
  Callback<Result<T>> done_;
  RetryState retry_;
  std::uint32_t doubling_count_ = 1;  // As for a scan that may be forwarded.
  std::string last_error_ = "no reply";
  std::unique_ptr<Timer> attempt_timer_;
  std::unique_ptr<Timer> deadline_timer_;
};

Result<LocatedBucket> FindBucket(const wire::ImageAdjustment& adjustment, const std::string& key,
                                 SlotMask slot) {
  std::optional<BucketDescriptor> bucket;
  for (const wire::Bucket& message : adjustment.buckets()) {
    BucketDescriptor candidate = FromWire(message);
    if (candidate.range.Contains(key) && candidate.slots.Overlaps(slot) &&
        (!bucket || candidate.epoch > bucket->epoch ||
         (candidate.epoch == bucket->epoch && bucket->range.Covers(candidate.range)))) {
      bucket = std::move(candidate);
    }
  }
  if (!bucket) return MakeError(StatusCode::kMisdirected, "the reply names no owner of the key");
  GroupRoute route;
  for (const wire::Route& message : adjustment.routes()) {
    if (GroupId{message.group()} == bucket->group) MergeGroupRoute(route, FromWire(message));
  }
  return LocatedBucket{std::move(*bucket), std::move(route)};
}

Location ConvertToLocation(const LocatedBucket& located) {
  const auto& [bucket, route] = located;
  Location location{
      .low = bucket.range.low, .epoch = ToInteger(bucket.epoch), .group = ToInteger(bucket.group)};
  if (bucket.range.high != GetEndKey()) location.high = bucket.range.high;
  for (const Peer& member : route.members) {
    auto& replicas = location.replicas;
    replicas.insert(member.id == route.leader ? replicas.begin() : replicas.end(), member.address);
  }
  location.slots = bucket.slots.bits();
  return location;
}

bool IsInspection(std::string_view command) {
  return command == "ping" || command == "status" || command == "buckets" ||
         command == "config-get" || command == "cert-list";
}

// A recovery must be possible through the last seed. Any other change waits for a second vote.
bool AcceptsSingleVote(std::string_view command) {
  return IsInspection(command) || command.starts_with("node-") || command == "repair" ||
         command == "verify" || command == "copies-list";
}

void CallCommand(Context& context, const Peer& peer, wire::AdminRequest request, Duration timeout,
                 Callback<Result<std::string>> done) {
  const bool is_read_only = IsInspection(request.command());
  request.set_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  // Not the corrected time, which follows the cluster's clocks.
  request.set_caller_time_us(context.runtime.GetWallTime().time_since_epoch() /
                             std::chrono::microseconds(1));
  context.transport->Call(
      peer, is_read_only ? MessageType::kInspect : MessageType::kAdminister, request, {}, timeout,
      [&context, peer, is_read_only, done = std::move(done)](Result<Incoming> answer) mutable {
        if (answer && answer->cluster_id == ClusterId{} &&
            !context.binding.confirmed_seeds().empty()) {
          return done(
              MakeError(StatusCode::kUnavailable, "{} has not joined the cluster", peer.address));
        }
        wire::AdminReply reply;
        const Status status = context.ParseReply(peer, answer, reply);
        if (status.ok()) return done(std::move(*reply.mutable_result_json()));
        const bool had_no_effect = is_read_only && status.code() == StatusCode::kOutcomeUnknown;
        done(
            MakeError(had_no_effect ? Status(StatusCode::kUnavailable, status.message()) : status));
      });
}

Duration GetRemainingTime(const Context& context, TimePoint deadline) {
  return std::max(deadline - context.runtime.Now(), Duration(1));
}

// Calls the last of `alternates` that answers and runs this release, or fails with `refusal`.
void CallAlternate(Context& context, const wire::AdminRequest& request, TimePoint deadline,
                   std::vector<Peer> alternates, Status refusal,
                   Callback<Result<std::string>> done) {
  constexpr Duration kPingTimeout = std::chrono::seconds(1);
  if (alternates.empty() || context.runtime.Now() >= deadline) return done(MakeError(refusal));
  const Peer peer = alternates.back();
  alternates.pop_back();
  context.transport->Call(
      peer, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
      [=, &context, done = std::move(done)](const Result<Incoming>& answer) mutable {
        if (!answer || context.transport->IsPreviousRelease(peer)) {
          return CallAlternate(context, request, deadline, std::move(alternates),
                               std::move(refusal), std::move(done));
        }
        CallCommand(context, peer, request, GetRemainingTime(context, deadline), std::move(done));
      });
}

// If `peer` runs the previous release and does not know the command, repeats it on another contact.
void CallCommandOfAnyRelease(Context& context, const Peer& peer, const wire::AdminRequest& request,
                             TimePoint deadline, Callback<Result<std::string>> done) {
  CallCommand(context, peer, request, GetRemainingTime(context, deadline),
              [=, &context, done = std::move(done)](Result<std::string> result) mutable {
                if (result || !context.transport->IsPreviousRelease(peer) ||
                    result.error().message().find("unknown command") == std::string::npos) {
                  return done(std::move(result));
                }
                CallAlternate(context, request, deadline, context.view.contacts(),
                              MakeStatus(StatusCode::kUnavailable,
                                         "{} runs the previous release, which has no command "
                                         "\"{}\"; give an upgraded node as a seed",
                                         peer.address, request.command()),
                              std::move(done));
              });
}

// Runs a command that may take hours, and fails once its node stops answering. The kernel of a
// paused process keeps the connection alive.
class MonitoredCommand final : public Operation {
 public:
  MonitoredCommand(Context& context, Peer peer, wire::AdminRequest request, TimePoint deadline,
                   Callback<Result<std::string>> done)
      : Operation(context),
        peer_(std::move(peer)),
        request_(std::move(request)),
        deadline_(deadline),
        done_(std::move(done)) {}

 private:
  static constexpr Duration kPingInterval = std::chrono::seconds(2);
  static constexpr int kMaxUnansweredPings = 5;

  void Start() override {
    ping_timer_ = context_.runtime.ScheduleRepeating(kPingInterval, [this] { SendPing(); });
    CallCommandOfAnyRelease(
        context_, peer_, request_, deadline_,
        guard_.Wrap([this](Result<std::string> result) { Finish(done_, std::move(result)); }));
  }

  // It counts pings instead of time, so that a pause of this process fails nothing.
  void SendPing() {
    if (unanswered_count_++ == kMaxUnansweredPings) {
      return Finish(
          done_, MakeError(StatusCode::kUnavailable, "{}, which runs `{}`, has stopped answering",
                           peer_.address, request_.command()));
    }
    context_.transport->Call(peer_, MessageType::kPing, wire::RequestHeader(), {},
                             kMaxUnansweredPings * kPingInterval,
                             guard_.Wrap([this](const Result<Incoming>& answer) {
                               if (answer) unanswered_count_ = 0;
                             }));
  }

  const Peer peer_;
  const wire::AdminRequest request_;
  const TimePoint deadline_;
  Callback<Result<std::string>> done_;
  int unanswered_count_ = 0;
  std::unique_ptr<Timer> ping_timer_;
};

// Any other command may change the cluster until its deadline, so its caller waits that long.
void RunCommand(Context& context, const Peer& peer, const wire::AdminRequest& request,
                TimePoint deadline, Callback<Result<std::string>> done) {
  if (request.command() != "compact" && request.command() != "verify") {
    return CallCommandOfAnyRelease(context, peer, request, deadline, std::move(done));
  }
  context.StartOperation(
      std::make_unique<MonitoredCommand>(context, peer, request, deadline, std::move(done)));
}

}  // namespace

void StartLocateBucket(Context& context, std::string key, SlotMask slot, TimePoint deadline,
                       Callback<Result<LocatedBucket>> done) {
  const GroupId group = context.view.FindOwner(key).group;
  auto send = [&context, key = std::move(key), slot](const Peer& peer,
                                                     Callback<Result<LocatedBucket>> on_result) {
    wire::LocateRequest request;
    context.FillRequestHeader(Epoch{}, context.timeout / 2, Suspicion::kSlow,
                              *request.mutable_header());
    request.set_key(key);
    request.set_excluded_slots((~slot).bits());
    context.transport->Call(
        peer, MessageType::kLocate, request, {}, context.timeout,
        [&context, key, slot, peer, send_time = context.runtime.Now(),
         on_result = std::move(on_result)](Result<Incoming> answer) mutable {
          wire::LocateReply reply;
          const Status status = context.ReceiveReply(peer, answer, reply);
          if (status.ok() && reply.is_leader_active()) {
            context.transport->RecordRoundTrip((context.runtime.Now() - send_time) /
                                               (1 + reply.header().forwards()));
          }
          on_result(status.ok() ? FindBucket(reply.header().adjustment(), key, slot)
                                : MakeError(status));
        });
  };
  context.StartOperation(std::make_unique<HedgedCall<LocatedBucket>>(
      context, group, deadline, std::move(send), std::move(done)));
}

void StartLocate(Context& context, std::string key, TimePoint deadline,
                 Callback<Result<Location>> done) {
  const SlotMask slot = SlotMask::ForKey(key);
  StartLocateBucket(context, std::move(key), slot, deadline,
                    [done = std::move(done)](const Result<LocatedBucket>& located) mutable {
                      done(located.map(ConvertToLocation));
                    });
}

void StartAdminister(Context& context, const std::string& command,
                     const std::string& arguments_json, TimePoint deadline,
                     Callback<Result<std::string>> done) {
  auto ping = [&context](const Peer& peer, Callback<Result<Peer>> on_result) {
    wire::AdminRequest request;
    request.set_command("ping");
    request.set_arguments_json("{}");
    CallCommand(context, peer, std::move(request), context.timeout,
                [peer, on_result = std::move(on_result)](Result<std::string> result) mutable {
                  on_result(result.map([&](const std::string&) { return peer; }));
                });
  };
  wire::AdminRequest request;
  request.set_command(command);
  request.set_arguments_json(arguments_json);
  auto run_command = [&context, deadline, request = std::move(request),
                      done = std::move(done)](Result<Peer> peer) mutable {
    if (!peer) return done(MakeError(peer.error()));
    if (context.binding.is_bound() || context.binding.confirmed_seeds().empty() ||
        AcceptsSingleVote(request.command())) {
      return RunCommand(context, *peer, request, deadline, std::move(done));
    }
    context.binding.AwaitBinding(
        deadline, [=, &context, done = std::move(done)](const Status& status) mutable {
          if (!status.ok()) return done(MakeError(status));
          RunCommand(context, *peer, request, deadline, std::move(done));
        });
  };
  context.binding.AwaitBindingOrUninitializedSeed(
      deadline,
      [&context, deadline, ping, run_command = std::move(run_command)](Result<Peer> seed) mutable {
        if (!seed || !seed->address.empty()) {
          return context.DeferCompletion<Result<Peer>>(std::move(run_command), std::move(seed));
        }
        context.StartOperation(std::make_unique<HedgedCall<Peer>>(context, GroupId{}, deadline,
                                                                  ping, std::move(run_command)));
      });
}

void StartPingContacts(Context& context, ContactPings pings, Task done) {
  struct Round {
    std::function<void(const std::string&)> on_reply;
    Task done;
    std::size_t pending_count = 0;
  };
  for (const Peer& peer : pings.new_contacts) context.view.AddContact(peer);
  const std::vector<Peer> contacts = context.view.contacts();
  const std::size_t count = std::min(pings.count, contacts.size());
  if (count == 0) return done();
  const auto round =
      std::make_shared<Round>(Round{std::move(pings.on_reply), std::move(done), count});
  wire::AdminRequest request;
  request.set_command("ping");
  request.set_arguments_json(pings.arguments_json);
  for (std::size_t offset = 0; offset < count; ++offset) {
    CallCommand(context, contacts[(pings.first_index + offset) % contacts.size()], request,
                context.timeout, [round](const Result<std::string>& result) {
                  if (result) round->on_reply(*result);
                  if (--round->pending_count == 0) round->done();
                });
  }
}

}  // namespace rpstore::client
