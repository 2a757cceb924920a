#include "server/requests/write_relay.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "routing/wire_conversion.h"
#include "server/requests/leader_load.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxPendingRequests = 8192;
// The second batch leaves after kSecondBatchDelay, so that one slow request does not delay all that
// arrive after it.
constexpr std::size_t kMaxBatchesInFlight = 2;
constexpr Duration kSecondBatchDelay = std::chrono::milliseconds(25);
// Below the timeout of a client's attempt, which would send the request again.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(500);
constexpr Duration kMinLeaderSilence = std::chrono::milliseconds(200);
// A look-up takes more packets than a batch. If all leaders are late, looking for their successors
// would keep them so.
constexpr int kLatenciesPerLeaderSilence = 4;
constexpr Duration kMaxLeaderSilence = std::chrono::seconds(2);
constexpr Duration kLatencyLifetime = std::chrono::seconds(1);
// Longer than the election that follows a loss of power, during which the clients must not turn to
// the followers, and shorter than a client's attempt.
constexpr Duration kMaxUnacknowledgedTime = std::chrono::milliseconds(600);
constexpr Duration kBatchTimeout = std::chrono::seconds(5);
constexpr int kLookupsPerLeaderSilence = 4;
// In a cold start, relaying takes a third of every node's time, which a hot group's members lack.
constexpr std::uint32_t kMinSheddingBusyPercent = 80;

}  // namespace

WriteRelay::WriteRelay(const NodeContext& context, SharedLookups& lookups,
                       DeclineHandler on_declined)
    : context_(context),
      lookups_(lookups),
      on_declined_(std::move(on_declined)),
      relayed_requests_(context.metrics.GetCounter(
          "relayed_writes_total", "Write requests that this node relayed to a hot group.")),
      relayed_batches_(context.metrics.GetCounter(
          "relayed_batches_total", "Messages that carried the relayed write requests.")) {}

bool WriteRelay::EnqueueRequest(const Incoming& incoming, const wire::WriteRequest& request) {
  const Destination destination(GroupId{request.relay_group()}, NodeId{request.relay_leader()});
  const auto leader = context_.membership.nodes().find(destination.second);
  if (leader == context_.membership.nodes().end() || pending_count_ >= kMaxPendingRequests) {
    return false;
  }
  PendingRequest pending{incoming,
                         request.mutations(0).key(),
                         std::nullopt,
                         request.mutations_size(),
                         request.is_closed_loop(),
                         context_.runtime.Now(),
                         GetStartTime(incoming, request.header().waited_ms())};
  // A range erasure follows one of its remaining slots, and not that of its key.
  if (request.mutations(0).excluded_slots() == 0) pending.epoch = Epoch{request.header().epoch()};
  if (TryRefuseMovedRequest(destination.first, pending)) return true;
  Queue& queue = queues_[destination];
  queue.requests.push_back(std::move(pending));
  ++pending_count_;
  if (queue.requests.size() == 1) {
    queue.leader = leader->second.peer;
    queue.key = request.mutations(0).key();
  }
  RefuseDelayedRequests(queue);
  if (!queue.send_timer) {
    ScheduleBatch(destination, queue.sent_batches.empty()
                                   ? Duration{}
                                   : std::max(kSecondBatchDelay, queue.batch_interval));
  }
  return true;
}

bool WriteRelay::TryRefuseMovedRequest(GroupId group, const PendingRequest& request) {
  if (!request.epoch) return false;
  const BucketDescriptor* owner = image_.Find(request.key);
  if (owner == nullptr || owner->group == group || owner->epoch <= *request.epoch ||
      !context_.membership.groups().contains(owner->group)) {
    return false;
  }
  context_.runtime.HitProbe("relay.moved_key_refused");
  wire::WriteReply reply;
  reply.mutable_codes()->Resize(request.mutation_count, ToInteger(StatusCode::kNotLeader));
  reply.set_message("the key has a new owner");
  reply.set_keeps_relay(true);
  lookups_.adjustments().Append(image_.List(KeyRange::ForKey(request.key), kSlotCount),
                                *reply.mutable_header()->mutable_adjustment());
  context_.transport.Reply(request.incoming.reply_token, reply, {});
  return true;
}

void WriteRelay::ApplyAdjustments(GroupId group, Queue& queue) {
  for (const wire::WriteReply& reply : replies_.replies()) {
    const wire::ImageAdjustment& adjustment = reply.header().adjustment();
    for (const wire::Bucket& bucket : adjustment.buckets()) image_.Insert(FromWire(bucket));
  }
  pending_count_ -= std::erase_if(queue.requests, [this, group](const PendingRequest& request) {
    return TryRefuseMovedRequest(group, request);
  });
}

void WriteRelay::ScheduleBatch(const Destination& destination, Duration delay) {
  queues_.at(destination).send_timer = context_.runtime.Schedule(
      delay, [this, destination] { SendBatch(Destination(destination)); });
}

void WriteRelay::SendBatch(const Destination& destination) {
  Queue& queue = queues_.at(destination);
  queue.send_timer = nullptr;
  if (queue.requests.empty()) {
    if (queue.sent_batches.empty()) queues_.erase(destination);
    return;
  }
  if (queue.sent_batches.size() == kMaxBatchesInFlight) return;
  if (queue.sent_batches.empty()) {
    ScheduleLookup(destination, KnowsOtherLeader(destination) ? Duration{} : GetMaxLeaderSilence());
  }
  Batch& batch = queue.sent_batches[++last_batch_id_] = TakeBatch(queue);
  batch.front().send_time = queue.last_send_time = context_.runtime.Now();
  message_.Clear();
  message_.set_busy_percent(context_.runtime.GetLoad().GetBusyPercent());
  for (const PendingRequest& request : batch) {
    message_.add_requests(request.incoming.body.data(), request.incoming.body.size());
    message_.add_waited_ms(ComputeWaitedMs(request.start_time, queue.last_send_time));
  }
  relayed_requests_.Increment(static_cast<double>(batch.size()));
  relayed_batches_.Increment();
  context_.runtime.HitProbe("relay.batch_sent");
  context_.transport.Call(
      queue.leader, MessageType::kRelayWrites, message_, {}, kBatchTimeout,
      [this, destination, batch_id = last_batch_id_](const Result<Incoming>& result) {
        FinishBatch(destination, batch_id, result);
      });
}

WriteRelay::Batch WriteRelay::TakeBatch(Queue& queue) {
  auto end = queue.requests.begin();
  for (std::size_t size_bytes = 0;
       end != queue.requests.end() && size_bytes <= queue.max_batch_bytes; ++end) {
    size_bytes += end->incoming.body.size();
  }
  Batch batch(std::make_move_iterator(queue.requests.begin()), std::make_move_iterator(end));
  queue.requests.erase(queue.requests.begin(), end);
  return batch;
}

void WriteRelay::RefuseDelayedRequests(Queue& queue) {
  const TimePoint cutoff = context_.runtime.Now() - kMaxQueueDelay;
  auto request = queue.requests.begin();
  for (; request != queue.requests.end() && request->enqueue_time < cutoff; ++request) {
    context_.runtime.HitProbe("relay.delayed_request_refused");
    wire::WriteReply reply;
    reply.mutable_codes()->Resize(request->mutation_count, ToInteger(StatusCode::kOverloaded));
    reply.set_message("the group accepts relayed writes too slowly");
    reply.set_retry_after_ms(kMaxQueueDelay / 2 / std::chrono::milliseconds(1));
    context_.transport.Reply(request->incoming.reply_token, reply, {});
    --pending_count_;
  }
  queue.requests.erase(queue.requests.begin(), request);
}

bool WriteRelay::KnowsOtherLeader(const Destination& destination) const {
  const auto& groups = context_.membership.groups();
  const auto route = groups.find(destination.first);
  return (route != groups.end() && route->second.leader != destination.second) ||
         absl::c_any_of(queues_, [&destination](const auto& entry) {
           return entry.first.first == destination.first && entry.first != destination;
         });
}

// A sample is capped, so that the replies of one leader that has resumed change little.
void WriteRelay::RecordBatchLatency(Duration latency) {
  constexpr int kSmoothedSampleCount = 16;
  const Duration sample = std::min(latency, GetMaxLeaderSilence());
  const TimePoint now = context_.runtime.Now();
  if (now >= std::exchange(last_reply_time_, now) + kLatencyLifetime) mean_batch_latency_ = {};
  mean_batch_latency_ += (sample - mean_batch_latency_) / kSmoothedSampleCount;
}

Duration WriteRelay::GetMaxLeaderSilence() const {
  const bool is_recent = context_.runtime.Now() < last_reply_time_ + kLatencyLifetime;
  // A batch takes two round trips, with the commit.
  const Duration latency =
      context_.transport.ScaleDelay(is_recent ? mean_batch_latency_ : Duration{}, 2);
  return std::clamp(kLatenciesPerLeaderSilence * latency, kMinLeaderSilence, kMaxLeaderSilence);
}

void WriteRelay::ScheduleLookup(const Destination& destination, Duration delay) {
  queues_.at(destination).lookup_timer = context_.runtime.Schedule(
      delay, [this, destination] { LookUpLeader(Destination(destination)); });
}

void WriteRelay::LookUpLeader(const Destination& destination) {
  const Queue& queue = queues_.at(destination);
  if (queue.sent_batches.empty()) return;
  // A former leader may have failed long ago. The look-ups get time to name its successor, since a
  // refusal makes the client leave this relay.
  const TimePoint now = context_.runtime.Now();
  const TimePoint enqueue_time = queue.sent_batches.begin()->second.front().enqueue_time;
  if (now - enqueue_time >= kMinLeaderSilence &&
      context_.transport.IsUnacknowledgedSince(queue.leader, now - kMaxUnacknowledgedTime)) {
    return RefuseCutOffQueue(destination);
  }
  ScheduleLookup(destination, std::max(GetMaxLeaderSilence(), (now - enqueue_time) / 2) /
                                  kLookupsPerLeaderSilence);
  if (!lookups_.CanAnswer(destination.first)) return;
  lookups_.FindOwner(
      {.group = destination.first, .key = queue.key, .is_poll = true}, wire::RequestHeader(),
      [this, destination](const Result<wire::LocateReply>& answer) {
        const auto has_new_leader = [&](const wire::Route& route) {
          return GroupId{route.group()} == destination.first && route.leader() != 0 &&
                 NodeId{route.leader()} != destination.second;
        };
        if (answer && absl::c_any_of(answer->header().adjustment().routes(), has_new_leader)) {
          AbandonQueue(destination, answer->header());
        }
      });
}

void WriteRelay::AbandonQueue(const Destination& destination, const wire::ReplyHeader& header) {
  auto entry = queues_.extract(destination);
  if (entry.empty()) return;
  context_.runtime.HitProbe("relay.new_leader_found");
  Queue& queue = entry.mapped();
  for (const auto& [id, batch] : queue.sent_batches) {
    pending_count_ -= batch.size();
    for (const PendingRequest& request : batch) {
      ReplyWithUnknownOutcome(request, "the group has a new leader", header);
    }
  }
  pending_count_ -= queue.requests.size();
  for (const PendingRequest& request : queue.requests) on_declined_(request.incoming);
}

void WriteRelay::RefuseCutOffQueue(const Destination& destination) {
  context_.runtime.HitProbe("relay.cut_off");
  const auto entry = queues_.extract(destination);
  // If the addressed leader has been replaced, its clients need the successor and no other relay.
  const std::optional<GroupRoute> route = lookups_.adjustments().FindRoute(destination.first);
  const bool has_other_leader =
      route && route->leader != NodeId{} && route->leader != destination.second;
  const auto refuse_batch = [&](const Batch& batch, StatusCode code) {
    pending_count_ -= batch.size();
    for (const PendingRequest& request : batch) {
      wire::WriteReply reply;
      reply.mutable_codes()->Resize(request.mutation_count, ToInteger(code));
      reply.set_message("the relay cannot reach the leader");
      reply.set_is_relay_cut_off(!has_other_leader);
      if (has_other_leader)
        ToWire(*route, *reply.mutable_header()->mutable_adjustment()->add_routes());
      context_.transport.Reply(request.incoming.reply_token, reply, {});
    }
  };
  for (const auto& [id, batch] : entry.mapped().sent_batches)
    refuse_batch(batch, StatusCode::kOutcomeUnknown);
  refuse_batch(entry.mapped().requests, StatusCode::kUnavailable);
}

void WriteRelay::FinishBatch(const Destination& destination, std::uint64_t batch_id,
                             const Result<Incoming>& result) {
  const auto entry = queues_.find(destination);
  if (entry == queues_.end() || !entry->second.sent_batches.contains(batch_id)) return;
  Queue& queue = entry->second;
  const Batch batch = std::move(queue.sent_batches.extract(batch_id).mapped());
  pending_count_ -= batch.size();
  if (!queue.sent_batches.empty()) ScheduleLookup(destination, GetMaxLeaderSilence());
  const bool is_answered =
      result && result->ParseBody(replies_) && replies_.replies_size() == std::ssize(batch);
  const bool is_open_loop =
      2 * absl::c_count_if(batch, std::mem_fn(&PendingRequest::is_closed_loop)) < std::ssize(batch);
  queue.batch_interval =
      std::chrono::microseconds(is_answered && is_open_loop ? replies_.batch_interval_us() : 0);
  if (is_answered) {
    RecordBatchLatency(context_.runtime.Now() - batch.front().send_time);
    queue.max_batch_bytes = replies_.max_batch_bytes();
    ApplyAdjustments(destination.first, queue);
  }
  const Duration delay = queue.last_send_time + queue.batch_interval - context_.runtime.Now();
  // The interval lets a batch fill, so it does not apply after one that was full.
  const bool has_backlog =
      !queue.requests.empty() && queue.requests.front().enqueue_time < queue.last_send_time;
  if (delay > Duration{} && !has_backlog) {
    context_.runtime.HitProbe("relay.batch_delayed");
    ScheduleBatch(destination, delay);
  } else {
    SendBatch(destination);
  }
  ReplyToClients(batch, result, is_answered);
}

bool WriteRelay::IsBusierThanPeers(std::uint32_t busy_percent) {
  constexpr Duration kMeanLifetime = std::chrono::milliseconds(250);
  if (const TimePoint now = context_.runtime.Now(); now >= busy_threshold_time_ + kMeanLifetime) {
    busy_threshold_time_ = now;
    busy_threshold_percent_ = ComputeBusyThresholdPercent(context_.membership);
  }
  return busy_percent > busy_threshold_percent_;
}

void WriteRelay::ReplyToClients(const Batch& batch, const Result<Incoming>& result,
                                bool is_answered) {
  const bool is_undelivered = !result && result.error().code() == StatusCode::kUnavailable;
  const std::uint32_t busy_percent = context_.runtime.GetLoad().GetBusyPercent();
  const bool sheds_clients =
      busy_percent > kMinSheddingBusyPercent && IsBusierThanPeers(busy_percent);
  int index = 0;
  for (const PendingRequest& request : batch) {
    wire::WriteReply* reply = is_answered ? replies_.mutable_replies(index++) : nullptr;
    if (is_undelivered || (reply != nullptr && reply->codes().empty())) {
      context_.runtime.HitProbe("relay.request_declined");
      on_declined_(request.incoming);
    } else if (reply != nullptr) {
      if (sheds_clients) reply->mutable_header()->set_busy_percent(busy_percent);
      context_.transport.Reply(request.incoming.reply_token, *reply, {});
    } else {
      ReplyWithUnknownOutcome(request, result ? "malformed reply" : result.error().message(), {});
    }
  }
}

void WriteRelay::ReplyWithUnknownOutcome(const PendingRequest& request, std::string_view cause,
                                         const wire::ReplyHeader& header) {
  context_.runtime.HitProbe("relay.outcome_unknown");
  wire::WriteReply reply;
  *reply.mutable_header() = header;
  reply.mutable_codes()->Resize(request.mutation_count, ToInteger(StatusCode::kOutcomeUnknown));
  reply.set_keeps_relay(true);
  reply.set_message(fmt::format("relaying failed: {}", cause));
  context_.transport.Reply(request.incoming.reply_token, reply, {});
}

}  // namespace rpstore
