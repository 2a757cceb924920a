#include "server/requests/locate_service.h"

namespace rpstore {

LocateService::LocateService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
                             SharedLookups& lookups, const WriteRelay& relay)
    : context_(context),
      locator_(locator),
      forwarder_(forwarder),
      lookups_(lookups),
      relay_(relay) {
  context.transport.SetHandler(MessageType::kLocate,
                               [this](const Incoming& incoming) { HandleRequest(incoming); });
}

void LocateService::HandleRequest(const Incoming& incoming) {
  wire::LocateRequest request;
  if (!incoming.ParseBody(request) || request.key() >= GetEndKey() ||
      SlotMask(request.excluded_slots()).IsAll()) {
    return context_.transport.ReplyError(
        incoming.reply_token, {StatusCode::kInvalidArgument, "malformed locate request"});
  }
  const RoutingTarget target{.range = KeyRange::ForKey(request.key()),
                             .needs_whole_page = request.needs_whole_page(),
                             .slots = ~SlotMask(request.excluded_slots())};
  if (request.accepts_hint()) {
    const bool is_for_page_holder = request.header().forwards() > 0 && request.group() == 0;
    if (!is_for_page_holder && lookups_.CanAnswer(GroupId{request.group()})) {
      return AnswerPoll(request, incoming.reply_token);
    }
    if (const std::optional<wire::LocateReply> reply = AnswerFromHints(locator_, target)) {
      return context_.transport.Reply(incoming.reply_token, *reply, {});
    }
  }
  if (BucketGroup* group = context_.buckets.FindOwner(request.key(), target.GetFirstSlot())) {
    return AnswerAsOwner(request, *group, incoming.reply_token);
  }
  forwarder_.ForwardToOwner(
      std::make_unique<ForwardedLocate>(std::move(request), target, incoming.reply_token));
}

void LocateService::AnswerPoll(const wire::LocateRequest& request, ReplyToken token) {
  auto send_reply = [this, token](const Result<wire::LocateReply>& reply) {
    if (!reply) return context_.transport.ReplyError(token, reply.error());
    for (const wire::Route& route : reply->header().adjustment().routes()) {
      if (!reply->is_leader_active() || !relay_.IsLeaderSilent(route)) continue;
      context_.runtime.HitProbe("relay.cut_off_from_leader");
      return context_.transport.ReplyError(
          token, {StatusCode::kNotLeader, "the leader answers its followers, but not this relay"});
    }
    context_.transport.Reply(token, *reply, {});
  };
  lookups_.FindOwner({GroupId{request.group()}, request.key()}, request.header(), send_reply);
}

void LocateService::AnswerAsOwner(const wire::LocateRequest& request, BucketGroup& group,
                                  ReplyToken token) {
  wire::LocateReply reply;
  reply.mutable_header()->set_forwards(request.header().forwards());
  reply.set_is_leader_active(IsLeaderActive(group.replica()));
  // No page was on the way, so the group's next buckets stand in for one.
  const std::size_t bucket_count =
      request.needs_whole_page() && request.header().forwards() == 0 ? 64 : 1;
  locator_.adjustments().Append(
      group.ListBuckets({request.key(), GetEndKey()}, bucket_count, false),
      *reply.mutable_header()->mutable_adjustment());
  context_.transport.Reply(token, reply, {});
}

}  // namespace rpstore
