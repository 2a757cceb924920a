#include "client/term_check.h"

#include "base/error.h"
#include "base/planted_bug.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {

const Peer* TermCheck::FindReadableLeader(const Context& context, GroupId group) {
  const Peer* leader = context.view.FindLeader(group);
  if (leader == nullptr || context.health.IsLeaderBusy(group) ||
      context.health.GetSuspicion(*leader) != Suspicion::kNone) {
    return nullptr;
  }
  // The avoided node is chosen only if all others are suspected.
  return context.view.ChooseNode(group, {}, 0, leader->id).id == leader->id ? nullptr : leader;
}

TermCheck::TermCheck(const Context& context, GroupId group) {
  const GroupRoute& route = *context.view.FindRoute(group);
  // The same follower every time, so that one connection serves all checks of a group.
  follower_ = context.view.ChooseNode(group, {}, context.follower_rotation, route.leader);
  wire::TermClaim& claim = *request_.mutable_claim();
  claim.set_group(ToInteger(group));
  claim.set_follower(ToInteger(follower_.id));
  claim.set_term(ToInteger(route.term));
  request_.set_leader(ToInteger(route.leader));
  request_.set_route_version(route.version);
}

void TermCheck::SendRequest(Context& context, Duration timeout) {
  context.transport->Call(follower_, MessageType::kCheckTerm, request_, {}, timeout,
                          [&context, check = shared_from_this()](const Result<Incoming>& answer) {
                            check->verdict_ = check->ParseVerdict(context, answer);
                            if (auto done = std::exchange(check->on_verdict_, nullptr))
                              done(*check->verdict_);
                          });
}

void TermCheck::AwaitVerdict(Callback<Status> done) {
  if (IsBugPlanted("skip_term_check")) return done(Status::Ok());
  if (verdict_) return done(*verdict_);
  on_verdict_ = std::move(done);
}

Status TermCheck::ParseVerdict(Context& context, const Result<Incoming>& answer) const {
  wire::CheckTermReply reply;
  const Status status = context.ParseReply(follower_, answer, reply);
  if (status.ok() && reply.has_route()) context.view.MergeRoute(FromWire(reply.route()));
  if (status.ok() && reply.confirmed()) {
    // A read that waited for this verdict may have been hedged, but the follower's stall has ended.
    if (on_verdict_) context.health.ClearSuspicion(follower_, Suspicion::kSlow);
    return Status::Ok();
  }
  context.runtime.HitProbe("client.term_check_failed");
  if (!reply.has_route()) context.health.SuspectNode(follower_, Suspicion::kSlow);
  return MakeStatus(StatusCode::kUnavailable, "{} did not confirm the leader's term{}",
                    follower_.address, status.ok() ? "" : ": " + status.ToString());
}

}  // namespace rpstore::client
