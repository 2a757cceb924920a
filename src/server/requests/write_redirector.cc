#include "server/requests/write_redirector.h"

#include <absl/algorithm/container.h>

#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// Returns this node's share of the misses that one page's holders may have to forward at a time.
std::size_t GetMaxPendingMisses(const Membership& membership) {
  constexpr std::size_t kMaxPerCluster = 256;
  return std::max<std::size_t>(1, kMaxPerCluster / membership.nodes().size());
}

// Returns whether `answer` names the very leader that has declined the relayed `request`.
bool NamesAddressedLeader(const wire::LocateReply& answer, const wire::WriteRequest& request) {
  return absl::c_any_of(answer.header().adjustment().routes(), [&](const wire::Route& route) {
    return route.group() == request.relay_group() && route.leader() == request.relay_leader();
  });
}

void MergeAdjustment(const RecentRedirects::Adjustment& adjustment, wire::WriteReply& reply) {
  if (adjustment) reply.mutable_header()->mutable_adjustment()->MergeFrom(*adjustment);
}

class ForwardedWrite
    : public TypedForwardedRequest<MessageType::kWrite, wire::WriteRequest, wire::WriteReply> {
 public:
  using TypedForwardedRequest::TypedForwardedRequest;

  void SetFailure(const Status& status) override { SetRefusal(request(), status, reply()); }
  void FinishReply() override {
    reply().set_keeps_relay(request().relay_group() != 0);
    MergeAdjustment(other_moves, reply());
    if (on_reply) on_reply();
  }
  bool IsMisdirected() const override {
    return !reply().codes().empty() && reply().codes(0) == ToInteger(StatusCode::kMisdirected);
  }

  Task on_reply;
  RecentRedirects::Adjustment other_moves;
};

RoutingTarget GetRoutingTarget(const wire::WriteRequest& request) {
  const wire::Mutation& first = request.mutations(0);
  RoutingTarget target{KeyRange::ForKey(first.key())};
  if (first.kind() == wire::Mutation::ERASE_RANGE) target.slots = ~SlotMask(first.excluded_slots());
  return target;
}

// Returns the first bucket of a client's `request` if the local replica of `owner`, which may be
// null, has a newer epoch of it than the client.
const BucketDescriptor* FindMovedBucket(BucketGroup* owner, const wire::WriteRequest& request) {
  const Epoch client_epoch{request.header().epoch()};
  if (owner == nullptr || client_epoch == Epoch{} || request.header().forwards() > 0)
    return nullptr;
  const BucketDescriptor* bucket = owner->FindBucket(request.mutations(0).key());
  return bucket != nullptr && bucket->epoch > client_epoch ? bucket : nullptr;
}

}  // namespace

BucketGroup* FindWriteOwner(BucketHost& buckets, const wire::WriteRequest& request) {
  const wire::Mutation& first = request.mutations(0);
  if (first.excluded_slots() == 0) return buckets.FindOwner(first.key());
  return buckets.FindOwner(first.key(), GetRoutingTarget(request).GetFirstSlot());
}

void SetRefusal(const wire::WriteRequest& request, const Status& status, wire::WriteReply& reply) {
  reply.mutable_codes()->Resize(request.mutations_size(), ToInteger(status.code()));
  reply.set_message(status.message());
}

void WriteRedirector::RouteWrite(wire::WriteRequest request, bool is_small, WriteCaller caller) {
  if (TryRefuseMovedWrite(request, caller.token)) return;
  SharedLookups::Query query{GroupId{request.relay_group()}, request.mutations(0).key()};
  if (!is_small || request.mutations(0).excluded_slots() != 0 || request.header().forwards() > 0 ||
      !lookups_.CanAnswer(query.group)) {
    return ForwardWrite(std::move(request), caller);
  }
  if (query.group != GroupId{}) {
    return RedirectWrite(std::move(query), std::move(request), caller);
  }
  if (request.header().epoch() != 0 || request.mutations_size() > 1) {
    return ForwardWrite(std::move(request), caller);
  }
  if (!lookups_.HasLookup(query)) {
    const KeyRange page = locator_.pages().FindPage(KeyRange::ForKey(query.key));
    const auto count = pending_miss_counts_.try_emplace(page.low).first;
    if (count->second < GetMaxPendingMisses(context_.membership)) {
      ++count->second;
      return ForwardWrite(std::move(request), caller, [this, count] {
        if (--count->second == 0) pending_miss_counts_.erase(count);
      });
    }
  }
  RedirectWrite(std::move(query), std::move(request), caller);
}

// The client's second request costs the servers two packets, where a forward would cost four, or
// eight through the index. The client also needs its connection to the new owner in any case.
bool WriteRedirector::TryRefuseMovedWrite(const wire::WriteRequest& request, ReplyToken token) {
  const Epoch client_epoch{request.header().epoch()};
  if (client_epoch == Epoch{} || request.header().forwards() > 0 ||
      FindWriteOwner(context_.buckets, request) != nullptr) {
    return false;
  }
  RoutingTarget target = GetRoutingTarget(request);
  target.needs_neighbors = false;
  const std::vector<BucketDescriptor> hints = locator_.ListHints(target);
  const BucketDescriptor* owner = target.FindNewestOwner(hints);
  if (owner == nullptr || owner->epoch <= client_epoch) return false;
  context_.runtime.HitProbe("write.moved_key_refused");
  wire::WriteReply reply;
  SetRefusal(request, {StatusCode::kMisdirected, "the key has a new owner"}, reply);
  reply.set_keeps_relay(request.relay_group() != 0);
  reply.mutable_header()->set_forwards(1);
  locator_.adjustments().Append(hints, *reply.mutable_header()->mutable_adjustment());
  MergeAdjustment(recent_redirects_.RecordRedirect(*owner, context_.runtime.Now()), reply);
  context_.transport.Reply(token, reply, {});
  return true;
}

void WriteRedirector::RedirectWrite(SharedLookups::Query query, wire::WriteRequest request,
                                    WriteCaller caller) {
  const wire::RequestHeader header = request.header();
  auto send_reply = [this, request = std::move(request), caller,
                     is_from_index =
                         query.group == GroupId{}](Result<wire::LocateReply> owner) mutable {
    if (!owner) return context_.transport.ReplyError(caller.token, owner.error());
    const bool has_bucket = !owner->header().adjustment().buckets().empty();
    const bool is_unchanged = NamesAddressedLeader(*owner, request);
    if (is_from_index && (!has_bucket || is_unchanged))
      return ForwardWrite(std::move(request), caller);
    if (!has_bucket && is_unchanged && owner->is_leader_active()) {
      return RedirectMovedWrite(std::move(request), caller);
    }
    context_.runtime.HitProbe("relay.write_redirected");
    wire::WriteReply reply;
    *reply.mutable_header() = std::move(*owner->mutable_header());
    reply.mutable_header()->set_forwards(1);
    SetRefusal(request, {StatusCode::kNotLeader, "redirected to the owner's leader"}, reply);
    if (request.relay_group() == 0 && owner->has_relay()) *reply.add_relays() = owner->relay();
    reply.set_keeps_relay(true);
    context_.transport.Reply(caller.token, reply, {});
  };
  lookups_.FindOwner(std::move(query), header, std::move(send_reply));
}

// Unlike a forwarded write, a look-up can be repeated at another page holder if one is silent.
void WriteRedirector::RedirectMovedWrite(wire::WriteRequest request, WriteCaller caller) {
  if (!lookups_.CanAnswer(GroupId{})) return ForwardWrite(std::move(request), caller);
  context_.runtime.HitProbe("relay.moved_key_looked_up");
  SharedLookups::Query query{.key = request.mutations(0).key()};
  RedirectWrite(std::move(query), std::move(request), caller);
}

void WriteRedirector::ForwardWrite(wire::WriteRequest request, WriteCaller caller, Task on_reply) {
  request.clear_relay_leader();
  RoutingTarget target = GetRoutingTarget(request);
  BucketGroup* group = FindWriteOwner(context_.buckets, request);
  auto forwarded = std::make_shared<ForwardedWrite>(std::move(request), std::move(target),
                                                    caller.token, caller.start_time);
  forwarded->on_reply = std::move(on_reply);
  if (const BucketDescriptor* moved = FindMovedBucket(group, forwarded->request()))
    forwarded->other_moves = recent_redirects_.RecordRedirect(*moved, context_.runtime.Now());
  if (group != nullptr) return forwarder_.ForwardToLeader(forwarded, *group);
  forwarder_.ForwardToOwner(forwarded);
}

}  // namespace rpstore
