#include "server/requests/write_service.h"

#include <absl/algorithm/container.h>

#include "base/error.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxRequestBytes = std::size_t{8} << 20;
// After a larger request, the reused message releases its memory.
constexpr std::size_t kMaxRetainedRequestBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxAdjustmentBuckets = 32;

bool IsRoutingFailure(std::uint32_t code) {
  return code == ToInteger(StatusCode::kMisdirected) || code == ToInteger(StatusCode::kNotLeader);
}

class ForwardedWrite
    : public TypedForwardedRequest<MessageType::kWrite, wire::WriteRequest, wire::WriteReply> {
 public:
  using TypedForwardedRequest::TypedForwardedRequest;

  void SetFailure(const Status& status) override {
    reply().mutable_codes()->Resize(request().mutations_size(), ToInteger(status.code()));
    reply().set_message(status.message());
  }
  bool IsMisdirected() const override {
    return !reply().codes().empty() && reply().codes(0) == ToInteger(StatusCode::kMisdirected);
  }
};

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
      RP_RETURN_IF_ERROR(ValidateValue(mutation.value()));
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

WriteService::WriteService(const NodeContext& context, Locator& locator, Forwarder& forwarder)
    : context_(context),
      locator_(locator),
      forwarder_(forwarder),
      latency_(context.metrics.GetLatencyHistogram(
          "write_request_duration_seconds",
          "Time from a write request's arrival at its leader to the reply.")) {
  context.transport.SetHandler(MessageType::kWrite, [this](const Incoming& incoming) {
    HandleWrite(incoming);
    if (incoming.body.size() > kMaxRetainedRequestBytes) request_ = {};
  });
}

void WriteService::HandleWrite(const Incoming& incoming) {
  Status status;
  if (incoming.body.size() > kMaxRequestBytes) {
    status = MakeStatus(StatusCode::kInvalidArgument, "write request has {} bytes; the limit is {}",
                        incoming.body.size(), kMaxRequestBytes);
  } else {
    status = incoming.ParseBody(request_)
                 ? ValidateWrite(request_)
                 : Status(StatusCode::kInvalidArgument, "malformed write request");
  }
  if (!status.ok()) return context_.transport.ReplyError(incoming.reply_token, status);

  const std::string& key = request_.mutations(0).key();
  BucketGroup* group = context_.buckets.FindOwner(key);
  if (group != nullptr && group->replica().IsLeader()) return ExecuteWrite(incoming, *group);
  auto forwarded = std::make_unique<ForwardedWrite>(request_, RoutingTarget{KeyRange::ForKey(key)},
                                                    incoming.reply_token);
  if (group != nullptr) return forwarder_.ForwardToLeader(std::move(forwarded), *group);
  forwarder_.ForwardToOwner(std::move(forwarded));
}

void WriteService::ExecuteWrite(const Incoming& incoming, BucketGroup& group) {
  const std::string& first_key = request_.mutations(0).key();
  const std::uint32_t forwards = request_.header().forwards();
  const BucketDescriptor* bucket = group.FindBucket(first_key);
  const bool stale_image =
      forwards > 0 || bucket == nullptr || ToInteger(bucket->epoch) != request_.header().epoch();
  std::string last_key = request_.mutations_size() > 1 ? request_.mutations().rbegin()->key() : "";
  group.Write(request_, [this, token = incoming.reply_token, start_time = context_.runtime.Now(),
                         forwards, stale_image, first_key = first_key,
                         last_key = std::move(last_key)](wire::WriteReply& reply) {
    if (stale_image || absl::c_any_of(reply.codes(), IsRoutingFailure)) {
      reply.mutable_header()->set_forwards(forwards);
      AddAdjustment({first_key, std::max(first_key, last_key) + '\0'}, *reply.mutable_header());
    }
    context_.transport.Reply(token, reply, {});
    latency_.Observe(std::chrono::duration<double>(context_.runtime.Now() - start_time).count());
  });
}

void WriteService::AddAdjustment(const KeyRange& range, wire::ReplyHeader& header) {
  for (BucketGroup* group : context_.buckets.FindOwners(range)) {
    locator_.adjustments().Append(group->ListBuckets(range, kMaxAdjustmentBuckets, false),
                                  *header.mutable_adjustment());
  }
  if (context_.buckets.FindOwner(range.low) != nullptr) return;
  locator_.adjustments().Append(locator_.ListHints({range}), *header.mutable_adjustment());
}

}  // namespace rpstore
