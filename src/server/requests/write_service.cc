#include "server/requests/write_service.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "base/error.h"
#include "base/prefetch.h"
#include "format/block_list.h"
#include "lease/membership_lease.h"
#include "protocol/block_mutations.h"
#include "routing/members_digest.h"
#include "rpstore/limits.h"
#include "server/requests/write_authorization.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxRequestBytes = std::size_t{8} << 20;
// After a larger request, the reused message releases its memory.
constexpr std::size_t kMaxRetainedRequestBytes = std::size_t{256} << 10;
constexpr std::uint32_t kNewLeaderRetryAfterMs = 10;
constexpr std::size_t kMaxAdjustmentBuckets = 32;
constexpr std::size_t kMaxIdleActiveWrites = 2048;

bool IsRoutingFailure(std::uint32_t code) {
  return code == ToInteger(StatusCode::kMisdirected) || code == ToInteger(StatusCode::kNotLeader);
}

// A forced recovery may have replaced the group in which the mutations took effect.
void HideResults(const Status& reason, wire::WriteReply& reply) {
  absl::c_fill(*reply.mutable_codes(), ToInteger(StatusCode::kOutcomeUnknown));
  reply.set_message(reason.message());
}

bool HasManyRecords(const wire::WriteRequest& request) {
  return request.mutations_size() > 1 || HasBlocks(request.mutations(0));
}

std::string_view GetLastKey(const wire::Mutation& mutation) {
  if (!HasBlocks(mutation)) return mutation.key();
  const Result<ListedBlocks> blocks = ParseBlockList(mutation.value());
  return blocks ? blocks->back().header.last_key.substr(0, kMaxKeyBytes) : mutation.key();
}

Status ValidateWrite(const wire::WriteRequest& request) {
  if (request.mutations().empty())
    return {StatusCode::kInvalidArgument, "write request has no mutation"};
  for (const wire::Mutation& mutation : request.mutations()) {
    if (!wire::Mutation::Kind_IsValid(mutation.kind())) {
      return MakeStatus(StatusCode::kInvalidArgument, "unknown mutation kind {}",
                        static_cast<int>(mutation.kind()));
    }
    if (mutation.kind() != wire::Mutation::ERASE_RANGE) {
      RP_RETURN_IF_ERROR(ValidateKey(mutation.key()));
      // The leader validates blocks when it decodes them.
      if (!HasBlocks(mutation)) RP_RETURN_IF_ERROR(ValidateValue(mutation.value()));
    } else if (mutation.key() >= mutation.value() || mutation.value() > GetEndKey()) {
      return {StatusCode::kInvalidArgument, "range to erase is empty or exceeds the key space"};
    } else {
      RP_RETURN_IF_ERROR(ValidateKey(mutation.key()));
      if (mutation.value() != GetEndKey()) RP_RETURN_IF_ERROR(ValidateKey(mutation.value()));
    }
  }
  return Status::Ok();
}

}  // namespace

WriteService::WriteService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
                           SharedLookups& lookups, WriteAdmission& admission)
    : context_(context),
      locator_(locator),
      admission_(admission),
      active_writes_(kMaxIdleActiveWrites),
      redirector_(context, locator, forwarder, lookups),
      latency_(context.metrics.GetLatencyHistogram(
          "write_request_duration_seconds",
          "Time from a write request's arrival at its leader to the reply.")),
      relay_selector_(context, [&lookups](GroupId group) { return lookups.ListDelegates(group); }),
      relay_(context, lookups, [this](const Incoming& incoming) {
        RP_CHECK(ParseRequest(incoming.body.view()).ok());
        DispatchWrite(incoming, /*may_relay=*/false);
      }) {
  context.transport.SetHandler(MessageType::kWrite, [this](const Incoming& incoming) {
    HandleWrite(incoming);
    if (incoming.body.size() > kMaxRetainedRequestBytes) request_ = {};
  });
  context.transport.SetHandler(MessageType::kRelayWrites,
                               [this](const Incoming& incoming) { HandleRelayedWrites(incoming); });
}

Status WriteService::ParseRequest(std::string_view body) {
  if (body.size() > kMaxRequestBytes) {
    return MakeStatus(StatusCode::kInvalidArgument, "write request has {} bytes; the limit is {}",
                      body.size(), kMaxRequestBytes);
  }
  if (!request_.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return {StatusCode::kInvalidArgument, "malformed write request"};
  }
  return ValidateWrite(request_);
}

void WriteService::ExecuteWrite(BucketGroup& group, std::size_t size_bytes, TimePoint arrival_time,
                                TimePoint start_time, RequestOrigin origin, ReplyTarget target) {
  if (!context_.lease.IsHeld()) {
    if (size_bytes > kMaxUncreditedWriteBytes)
      admission_.DeclineWrite(request_.client_id(), size_bytes);
    wire::WriteReply refusal;
    SetRefusal(request_, context_.lease.MakeRefusal(), refusal);
    return SendReply(target, refusal);
  }
  ActiveWrite& write = active_writes_.AcquireObject();
  write.admitted = {group.replica().group(),
                    request_.client_id(),
                    size_bytes,
                    request_.requested_credit_bytes(),
                    arrival_time,
                    context_.runtime.Now(),
                    origin.relay != NodeId{},
                    arrival_time - start_time};
  write.origin = origin;
  write.target = std::move(target);
  if (wire::WriteReply refusal;
      !admission_.AdmitWrite(write.admitted, GetRequestTimeout(request_.header()), refusal)) {
    refusal.mutable_codes()->Resize(request_.mutations_size(), ToInteger(StatusCode::kOverloaded));
    return FinishWrite(write, refusal);
  }
  const std::string& first_key = request_.mutations(0).key();
  const BucketDescriptor* bucket = group.FindBucket(first_key);
  write.forwards = request_.header().forwards();
  write.has_stale_image = write.forwards > 0 || bucket == nullptr ||
                          ToInteger(bucket->epoch) != request_.header().epoch() ||
                          HasStaleMembers(write.admitted.group);
  write.first_key.assign(first_key.begin(), first_key.end());
  write.last_key.clear();
  if (HasManyRecords(request_)) write.last_key = GetLastKey(*request_.mutations().rbegin());
  group.Write(request_, [this, &write](wire::WriteReply& reply) { CompleteReply(write, reply); });
}

void WriteService::CompleteReply(ActiveWrite& write, wire::WriteReply& reply) {
  PrefetchObject(&write);
  if (write.has_stale_image || absl::c_any_of(reply.codes(), IsRoutingFailure)) {
    reply.mutable_header()->set_forwards(write.forwards);
    const std::string first_key(write.first_key.begin(), write.first_key.end());
    AddAdjustment({first_key, std::max(first_key, write.last_key) + '\0'}, *reply.mutable_header());
  }
  admission_.FinishWrite(write.admitted, reply);
  if (!context_.lease.IsHeld()) HideResults(context_.lease.MakeRefusal(), reply);
  FinishWrite(write, reply);
}

void WriteService::FinishWrite(ActiveWrite& write, wire::WriteReply& reply) {
  const WriteAdmission::AdmittedWrite& admitted = write.admitted;
  const TimePoint now = context_.runtime.Now();
  const Duration latency = now - admitted.arrival_time;
  if (admitted.size_bytes <= kMaxRelayedWriteBytes) {
    relay_selector_.RecordRequest(admitted.group, admitted.client_id, write.origin, now, latency,
                                  reply);
  }
  SendReply(std::exchange(write.target, {}), reply);
  latency_.Observe(std::chrono::duration<double>(latency).count());
  active_writes_.ReleaseObject(write);
}

void WriteService::SendReply(const ReplyTarget& target, const wire::WriteReply& reply) {
  if (!target.batch) return context_.transport.DeferReply(target.token, reply);
  *target.batch->message.mutable_replies(target.index) = reply;
  if (--target.batch->unanswered_count > 0) return;
  context_.transport.Reply(target.token, target.batch->message, {});
}

bool WriteService::HasStaleMembers(GroupId group) const {
  if (request_.members_digest() == 0) return false;
  const std::optional<GroupRoute> route = locator_.adjustments().FindRoute(group);
  return route && ComputeMembersDigest(*route) != request_.members_digest();
}

void WriteService::HandleWrite(const Incoming& incoming) {
  Status status = ParseRequest(incoming.body.view());
  if (status.ok()) {
    status = AuthorizeWrite(context_.transport, incoming, request_);
    // An unspent credit would count against other clients until it expires.
    if (!status.ok() && incoming.body.size() > kMaxUncreditedWriteBytes) {
      admission_.DeclineWrite(request_.client_id(), incoming.body.size());
    }
  }
  if (!status.ok()) return context_.transport.ReplyError(incoming.reply_token, status);
  // A relay retains the whole frame, so an attachment counts toward the limit.
  const std::size_t size_bytes = incoming.body.size() + incoming.attachment.size();
  DispatchWrite(incoming, /*may_relay=*/size_bytes <= kMaxRelayedWriteBytes);
}

void WriteService::DispatchWrite(const Incoming& incoming, bool may_relay) {
  const TimePoint start_time = GetStartTime(incoming, request_.header().waited_ms());
  BucketGroup* group = FindWriteOwner(context_.buckets, request_);
  if (group != nullptr && group->replica().IsLeader()) {
    // A client that takes the leader for a relay or a follower needs an IAM.
    if (request_.relay_leader() != 0 || request_.bypasses_leader()) {
      request_.mutable_header()->clear_epoch();
    }
    RequestOrigin origin{.is_closed_loop = request_.is_closed_loop()};
    if (request_.relay_leader() != 0) {
      origin.relay = context_.membership.self().peer.id;
      origin.relay_busy_percent = context_.runtime.GetLoad().GetBusyPercent();
    }
    return ExecuteWrite(*group, incoming.body.size(), incoming.arrival_time, start_time, origin,
                        {incoming.reply_token});
  }
  // An unspent credit would count against other writes until it expires.
  if (incoming.body.size() > kMaxUncreditedWriteBytes)
    admission_.DeclineWrite(request_.client_id(), incoming.body.size());
  // A single large record is forwarded, since its client cannot cut it into smaller requests.
  const std::size_t max_bytes = group != nullptr && request_.bypasses_leader()
                                    ? kMaxBypassingWriteBytes
                                    : kMaxUncreditedWriteBytes;
  if (incoming.body.size() > max_bytes && HasManyRecords(request_)) {
    return DeclineLargeWrite(incoming, group);
  }
  if (group != nullptr &&
      group->replica().GetRoute().leader == context_.membership.self().peer.id) {
    // Without retry_after the client would try the other members, of which one may be silent.
    wire::WriteReply reply;
    SetRefusal(request_, {StatusCode::kNotLeader, "the new leader has not applied its log yet"},
               reply);
    reply.set_retry_after_ms(kNewLeaderRetryAfterMs);
    return context_.transport.Reply(incoming.reply_token, reply, {});
  }
  if (may_relay && request_.relay_leader() != 0 && relay_.EnqueueRequest(incoming, request_))
    return;
  redirector_.RouteWrite(request_, incoming.body.size() <= kMaxRelayedWriteBytes,
                         {incoming.reply_token, start_time});
}

void WriteService::DeclineLargeWrite(const Incoming& incoming, const BucketGroup* owner) {
  context_.runtime.HitProbe("admission.large_write_declined");
  wire::WriteReply reply;
  SetRefusal(request_,
             {owner == nullptr ? StatusCode::kMisdirected : StatusCode::kNotLeader,
              "a large write must be sent to its owner's leader"},
             reply);
  AddAdjustment(KeyRange::ForKey(request_.mutations(0).key()), *reply.mutable_header());
  context_.transport.Reply(incoming.reply_token, reply, {});
}

void WriteService::HandleRelayedWrites(const Incoming& incoming) {
  if (!incoming.ParseBody(relayed_writes_) || relayed_writes_.requests().empty() ||
      relayed_writes_.waited_ms_size() != relayed_writes_.requests_size()) {
    return context_.transport.ReplyError(
        incoming.reply_token, {StatusCode::kInvalidArgument, "malformed batch of relayed writes"});
  }
  relay_selector_.RecordBatch(incoming.sender, relayed_writes_.busy_percent(),
                              incoming.body.size());
  const auto batch = std::make_shared<RelayedBatch>();
  batch->message.set_max_batch_bytes(relay_selector_.GetMaxBatchBytes());
  batch->unanswered_count = relayed_writes_.requests_size();
  for (int index = 0; index < relayed_writes_.requests_size(); ++index) {
    const std::string& body = relayed_writes_.requests(index);
    batch->message.add_replies();
    ReplyTarget target{incoming.reply_token, batch, index};
    BucketGroup* group =
        ParseRequest(body).ok() ? FindWriteOwner(context_.buckets, request_) : nullptr;
    if (index == 0) {  // All requests of a batch address one group.
      batch->message.set_batch_interval_us(
          relay_selector_.GetBatchInterval(GroupId{request_.relay_group()}) /
          std::chrono::microseconds(1));
    }
    if (group != nullptr && group->replica().IsLeader()) {
      ExecuteWrite(*group, body.size(), incoming.arrival_time,
                   GetStartTime(incoming, relayed_writes_.waited_ms(index)),
                   {incoming.sender, request_.is_closed_loop(), relayed_writes_.busy_percent(),
                    relayed_writes_.requests_size() > 1},
                   std::move(target));
    } else {
      SendReply(target, DeclineRelayedWrite(group));
    }
  }
}

wire::WriteReply WriteService::DeclineRelayedWrite(BucketGroup* owner) {
  wire::WriteReply reply;
  // A replica that hears from no leader may be cut off, so the relay must ask the others.
  if (owner != nullptr && !IsLeaderActive(owner->replica())) return reply;
  if (owner == nullptr &&
      !AnswerFromHints(locator_, {KeyRange::ForKey(request_.mutations(0).key())}))
    return reply;
  context_.runtime.HitProbe("relay.write_refused_by_member");
  SetRefusal(request_, {StatusCode::kNotLeader, "the key has a new owner or leader"}, reply);
  reply.set_keeps_relay(true);
  AddAdjustment(KeyRange::ForKey(request_.mutations(0).key()), *reply.mutable_header());
  return reply;
}

void WriteService::AddAdjustment(const KeyRange& range, wire::ReplyHeader& header) {
  for (BucketGroup* group : context_.buckets.FindOwners(range)) {
    locator_.adjustments().Append(group->ListBuckets(range, kMaxAdjustmentBuckets, false),
                                  *header.mutable_adjustment());
  }
  // A client that learns only one sibling misses on the other slots, possibly much later.
  const BucketGroup* owner = context_.buckets.FindOwner(range.low);
  const BucketDescriptor* bucket = owner == nullptr ? nullptr : owner->FindBucket(range.low);
  if (bucket != nullptr && bucket->slots.IsAll()) return;
  locator_.adjustments().Append(
      bucket != nullptr ? locator_.ListSiblingHints(range) : locator_.ListHints({range}),
      *header.mutable_adjustment());
}

}  // namespace rpstore
