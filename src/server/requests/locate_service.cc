#include "server/requests/locate_service.h"

namespace rpstore {
namespace {

class ForwardedLocate
    : public TypedForwardedRequest<MessageType::kLocate, wire::LocateRequest, wire::LocateReply> {
 public:
  using TypedForwardedRequest::TypedForwardedRequest;

  // The reply then holds only hints, and the client retries if none contains the key.
  void SetFailure(const Status& /*status*/) override {}
  bool IsMisdirected() const override { return false; }
};

}  // namespace

void RegisterLocateHandler(const NodeContext& context, Locator& locator, Forwarder& forwarder) {
  context.transport.SetHandler(MessageType::kLocate, [&](const Incoming& incoming) {
    wire::LocateRequest request;
    if (!incoming.ParseBody(request) || request.key() >= GetEndKey()) {
      return context.transport.ReplyError(
          incoming.reply_token, {StatusCode::kInvalidArgument, "malformed locate request"});
    }
    const RoutingTarget target{KeyRange::ForKey(request.key())};
    const BucketGroup* group = context.buckets.FindOwner(request.key());
    if (group == nullptr) {
      return forwarder.ForwardToOwner(
          std::make_unique<ForwardedLocate>(std::move(request), target, incoming.reply_token));
    }
    wire::LocateReply reply;
    reply.mutable_header()->set_forwards(request.header().forwards());
    locator.adjustments().Append(group->ListBuckets(target.range, 1, false),
                                 *reply.mutable_header()->mutable_adjustment());
    context.transport.Reply(incoming.reply_token, reply, {});
  });
}

}  // namespace rpstore
