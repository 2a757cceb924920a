#include "client/scan/term_check.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {

void TermCheck::AddClaims(const Context& context, GroupId group, bool asks_both_followers,
                          absl::flat_hash_set<NodeId>& recipients, wire::ScanRequest& request) {
  const GroupRoute& route = *context.view.FindRoute(group);
  // By default the same follower every time, so that one connection serves all checks of a group.
  const Peer& usual = context.reads.replicas.ChooseFollower(group, 0);
  const Peer& other = context.reads.replicas.ChooseFollower(group, 1);
  const auto add_claim = [&](const Peer& follower) {
    if (recipients.size() >= kMaxRecipients && !recipients.contains(follower.id)) return;
    recipients.insert(follower.id);
    Claim& claim = claims_.emplace_back();
    claim.follower = follower;
    wire::TermClaim& message = *claim.request.mutable_claim();
    message.set_group(ToInteger(group));
    message.set_follower(ToInteger(follower.id));
    message.set_term(ToInteger(route.term));
    message.set_compares_verification(true);
    claim.request.set_leader(ToInteger(route.leader));
    claim.request.set_route_version(route.version);
    *request.add_term_claims() = message;
  };
  // A follower that was slow a moment ago may be the faster one now.
  const auto second = absl::c_find_if(route.members, [&](const Peer& member) {
    return member.id != usual.id && member.id != route.leader &&
           context.health.GetSuspicion(member) <= Suspicion::kSlow;
  });
  if (asks_both_followers && second != route.members.end()) {
    add_claim(usual);
    add_claim(other.id != usual.id ? other : *second);
  } else {
    add_claim(!recipients.contains(usual.id) && recipients.contains(other.id) ? other : usual);
  }
}

void TermCheck::SendRequests(Context& context, Duration timeout) {
  for (Claim& claim : claims_) {
    context.transport->Call(
        claim.follower, MessageType::kCheckTerm, claim.request, {}, timeout,
        [&context, &claim, check = shared_from_this()](const Result<Incoming>& answer) {
          check->RecordResult(claim, check->ParseResult(context, claim, answer));
        });
  }
}

void TermCheck::RecordResult(Claim& claim, const Status& result) {
  if (on_answer_) on_answer_(claim.follower.id);
  if (!std::exchange(claim.is_awaited, false)) return;
  auto* const alternate = absl::c_find_if(claims_, [&](const Claim& other) {
    return other.is_awaited && other.request.claim().group() == claim.request.claim().group();
  });
  if (alternate != claims_.end()) {
    alternate->is_awaited = !result.ok();
  } else if (first_error_.ok()) {
    first_error_ = result;
  }
  ReportResultIfKnown();
}

void TermCheck::AwaitResult(Callback<Status> done) {
  if (IsBugPlanted("skip_term_check")) return done(Status::Ok());
  on_result_ = std::move(done);
  ReportResultIfKnown();
}

Status TermCheck::CheckLeaderReply(Context& context, const wire::ScanReply& reply) const {
  for (const Claim& claim : claims_) {
    for (const wire::FollowerRecord& record : reply.follower_records()) {
      if (record.group() == claim.request.claim().group() &&
          NodeId{record.follower()} == claim.follower.id && claim.verification &&
          claim.verification->IsSupersededBy(DecodeVerification(record))) {
        context.runtime.HitProbe("client.confirmation_superseded");
        return MakeStatus(
            StatusCode::kUnavailable,
            "{} confirmed the leader's term, but another run of that node was verified later",
            claim.follower.address);
      }
    }
    for (const wire::ScanPiece& piece : reply.pieces()) {
      if (piece.group() == claim.request.claim().group() &&
          piece.applied_index() < claim.min_applied_index) {
        return MakeStatus(StatusCode::kUnavailable,
                          "the leader had applied entry {}, but {} requires {}",
                          piece.applied_index(), claim.follower.address, claim.min_applied_index);
      }
    }
  }
  return Status::Ok();
}

const Peer* TermCheck::FindAwaitedFollower() const {
  return on_result_ ? FindFirstAwaited() : nullptr;
}

bool TermCheck::AwaitsBothFollowers() const {
  const auto are_both_awaited = [](const Claim& left, const Claim& right) {
    return left.is_awaited && right.is_awaited &&
           left.request.claim().group() == right.request.claim().group();
  };
  return absl::c_adjacent_find(claims_, are_both_awaited) != claims_.end();
}

const Peer* TermCheck::FindFirstAwaited() const {
  for (const Claim& claim : claims_) {
    if (claim.is_awaited) return &claim.follower;
  }
  return nullptr;
}

void TermCheck::ReportResultIfKnown() {
  if (!on_result_ || (first_error_.ok() && FindFirstAwaited() != nullptr)) return;
  std::exchange(on_result_, nullptr)(first_error_);
}

Status TermCheck::ParseResult(Context& context, Claim& claim,
                              const Result<Incoming>& answer) const {
  const Peer& follower = claim.follower;
  wire::CheckTermReply reply;
  const Status status = context.ParseReply(follower, answer, reply);
  if (status.ok() && reply.has_route()) context.view.MergeRoute(FromWire(reply.route()));
  if (status.ok() && reply.confirmed()) {
    claim.min_applied_index = reply.min_applied_index();
    claim.verification = DecodeVerification(reply);
    context.reads.replicas.RecordLoad(follower.id, reply.header());
    if (is_overdue_) context.health.ClearSuspicion(follower, Suspicion::kSlow);
    return Status::Ok();
  }
  context.runtime.HitProbe("client.term_check_failed");
  if (!reply.has_route()) context.health.SuspectNode(follower, Suspicion::kSlow);
  return MakeStatus(StatusCode::kUnavailable, "{} did not confirm the leader's term{}",
                    follower.address, status.ok() ? "" : ": " + status.ToString());
}

}  // namespace rpstore::client
