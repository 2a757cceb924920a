#include "bucket/leader/group_call.h"

#include <algorithm>

#include "base/error.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {
namespace {

using std::chrono::milliseconds;

// Smaller requests use the control lane, whose connection is usually open already.
constexpr std::size_t kMinBulkBytes = std::size_t{64} << 10;
// After this long without a reply, another member is tried as well.
constexpr Duration kHedgeDelay = milliseconds(400);
constexpr Duration kRetryDelayStep = milliseconds(2);
constexpr Duration kMaxRetryDelay = milliseconds(200);

bool IsRetryable(StatusCode code) {
  return code == StatusCode::kNotLeader || code == StatusCode::kUnavailable ||
         code == StatusCode::kOutcomeUnknown;
}

}  // namespace

GroupCall::GroupCall(HostContext& host, GroupRoute& route, wire::HandoffRequest request,
                     Slice payload, Duration timeout, Callback<Status> done)
    : host_(host),
      route_(route),
      request_(std::move(request)),
      payload_(std::move(payload)),
      done_(std::move(done)),
      next_relay_time_(host.runtime.Now() + kHedgeDelay),
      timeout_(timeout) {
  deadline_timer_ = host_.runtime.Schedule(timeout, [this] {
    Complete(MakeStatus(StatusCode::kUnavailable, "group {:016x} did not answer in time: {}",
                        ToInteger(route_.group), last_error_.message()));
  });
  SendRequest();
}

void GroupCall::SendRequest() {
  const auto& gossiped_routes = host_.membership.groups();
  if (const auto gossiped = gossiped_routes.find(route_.group); gossiped != gossiped_routes.end()) {
    MergeGroupRoute(route_, gossiped->second);
  }
  retry_timer_ = host_.runtime.Schedule(kHedgeDelay, [this] { SendRequest(); });
  RelayOverdueDecision();
  const std::vector<Peer>& members = route_.members;
  if (members.empty()) return;
  auto recipient = std::find_if(members.begin(), members.end(),
                                [&](const Peer& member) { return member.id == route_.leader; });
  // The known leader alternates with each member in turn, any of which may name a newer leader.
  if (recipient == members.end() || recipient->id == last_recipient_) {
    recipient = members.begin() + next_member_index_++ % members.size();
    if (recipient->id == last_recipient_) {
      recipient = members.begin() + next_member_index_++ % members.size();
    }
  }
  last_recipient_ = recipient->id;
  ++send_count_;
  const bool is_bulk = payload_.size() + request_.ByteSizeLong() >= kMinBulkBytes;
  host_.transport.Call(
      *recipient, MessageType::kHandoff, request_,
      {is_bulk ? Lane::kBulk : Lane::kControl, {&payload_, 1}}, timeout_,
      guard_.Wrap([this](const Result<Incoming>& incoming) { HandleReply(incoming); }));
}

// No group serves a committed range until the target has the decision. The source's leader may
// reach no member of the target, but it reaches a follower of its own for as long as it leads.
void GroupCall::RelayOverdueDecision() {
  if (!request_.command().has_decision() || host_.runtime.Now() < next_relay_time_) return;
  next_relay_time_ = host_.runtime.Now() + kHedgeDelay;
  const auto& routes = host_.membership.groups();
  const auto source = routes.find(GroupId{request_.command().decision().id().source()});
  if (source == routes.end()) return;
  for (const Peer& member : source->second.members) {
    if (member.id == host_.membership.self().peer.id) continue;
    host_.transport.Send(member, MessageType::kHandoff, request_, {});
  }
}

void GroupCall::HandleReply(const Result<Incoming>& incoming) {
  wire::HandoffReply reply;
  if (!incoming) {
    last_error_ = incoming.error();
  } else if (host_.membership.GetNodeMode(incoming->sender) >= NodeMode::kDead) {
    // Its group may have been recovered without it, and then lacks whatever it acknowledges.
    last_error_ = {StatusCode::kOutcomeUnknown, "the recipient was declared dead"};
    host_.runtime.HitProbe("handoff.dead_reply_ignored");
  } else if (incoming->ParseBody(reply)) {
    last_error_ = {static_cast<StatusCode>(reply.code()), reply.message()};
    if (!IsRetryable(last_error_.code())) return Complete(last_error_);
  }
  if (reply.has_route()) MergeGroupRoute(route_, FromWire(reply.route()));
  const Duration delay = kRetryDelayStep * static_cast<int>(send_count_ - 1);
  retry_timer_ = host_.runtime.Schedule(std::min(delay, kMaxRetryDelay), [this] { SendRequest(); });
}

void GroupCall::Complete(Status status) {
  guard_.CancelAll();
  retry_timer_.reset();
  deadline_timer_.reset();
  std::exchange(done_, nullptr)(std::move(status));
}

}  // namespace rpstore::bucket
