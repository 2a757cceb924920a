#include "server/requests/locate_service.h"

#include "routing/wire_conversion.h"

namespace rpstore {

LocateService::LocateService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
                             SharedLookups& lookups)
    : context_(context), locator_(locator), forwarder_(forwarder), lookups_(lookups) {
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
  const TimePoint start_time = GetReadStartTime(incoming, request.header());
  if (context_.runtime.Now() > start_time + GetRequestTimeout(request.header())) {
    context_.runtime.HitProbe("lookup.expired_request_refused");
    return context_.transport.ReplyError(
        incoming.reply_token, {StatusCode::kOverloaded, "the look-up expired in the node's queue"});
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
  BucketGroup* owner = context_.buckets.FindOwner(request.key(), target.GetFirstSlot());
  BucketGroup* presumed_owner = context_.buckets.FindGroup(GroupId{request.group()});
  if (presumed_owner != nullptr && presumed_owner != owner) {
    return AnswerAsFormerOwner(target, *presumed_owner, incoming.reply_token);
  }
  if (owner != nullptr) return AnswerAsOwner(request, *owner, incoming.reply_token);
  forwarder_.ForwardToOwner(std::make_shared<ForwardedLocate>(std::move(request), target,
                                                              incoming.reply_token, start_time));
}

void LocateService::AnswerPoll(const wire::LocateRequest& request, ReplyToken token) {
  auto send_reply = [this, token](const Result<wire::LocateReply>& reply) {
    if (!reply) return context_.transport.ReplyError(token, reply.error());
    context_.transport.Reply(token, *reply, {});
  };
  // A delegate cannot tell why another node asks.
  const bool is_poll = request.header().forwards() == 0;
  lookups_.FindOwner({GroupId{request.group()}, request.key(), is_poll}, request.header(),
                     send_reply);
}

// The sender needs the group's leader now, and the index page may have failed with the old one.
void LocateService::AnswerAsFormerOwner(const RoutingTarget& target, BucketGroup& group,
                                        ReplyToken token) {
  wire::LocateReply reply;
  reply.set_is_leader_active(IsLeaderActive(group.replica()));
  wire::ImageAdjustment& adjustment = *reply.mutable_header()->mutable_adjustment();
  ToWire(group.replica().GetRoute(), *adjustment.add_routes());
  locator_.adjustments().Append(locator_.ListHints(target), adjustment);
  context_.transport.Reply(token, reply, {});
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
