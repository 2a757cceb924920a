#include "server/lifecycle/range_mover.h"

#include <algorithm>
#include <utility>

namespace rpstore {
namespace {

// A handoff, plus the time that the smoothed write rate takes to follow it.
constexpr std::chrono::duration<double> kReservationTime = std::chrono::seconds(6);
constexpr std::size_t kMaxReservations = 64;

wire::RangeOfferRequest EncodeOffer(const placement::RangeOffer& offer, GroupId target) {
  wire::RangeOfferRequest request;
  request.set_target_group(ToInteger(target));
  request.set_reason(ToInteger(offer.reason));
  request.set_load(offer.load);
  request.set_size_bytes(offer.size_bytes);
  for (const Peer& member : offer.source.members) request.add_source_members(ToInteger(member.id));
  request.set_source_load(offer.source.load);
  request.set_source_size_bytes(offer.source.size_bytes);
  request.set_source_node_load(offer.source_node_load);
  request.set_source_node_data_bytes(offer.source_node_data_bytes);
  return request;
}

placement::RangeOffer DecodeOffer(const wire::RangeOfferRequest& request) {
  placement::RangeOffer offer{
      .reason = static_cast<placement::MoveReason>(request.reason()),
      .source = {.load = request.source_load(), .size_bytes = request.source_size_bytes()},
      .load = request.load(),
      .size_bytes = request.size_bytes(),
      .source_node_load = request.source_node_load(),
      .source_node_data_bytes = request.source_node_data_bytes()};
  for (const auto node : request.source_members()) offer.source.members.push_back({NodeId{node}});
  return offer;
}

}  // namespace

RangeMover::RangeMover(LifecycleContext& context) : context_(context) {
  context_.SetHandler<wire::RangeOfferRequest>(
      MessageType::kOfferRange, [this](const auto& request, const Incoming& incoming) {
        context_.ReplyWithStatus(incoming.reply_token, AdmitRange(request));
      });
}

placement::GroupLoad RangeMover::MeasureGroup(BucketGroup& group) {
  return {group.replica().GetRoute().members,
          group.GetWritesPerSecond() + placement::kWritesPerRead * group.GetReadsPerSecond(),
          group.EstimateBytes(KeyRange::All())};
}

void RangeMover::OfferRange(GroupId source, const KeyRange& range, placement::RangeOffer offer,
                            std::deque<GroupId> candidates, Callback<Status> done) {
  const Membership& membership = context_.membership;
  while (!candidates.empty()) {
    const GroupId target = candidates.front();
    candidates.pop_front();
    const auto route = membership.groups().find(target);
    if (route == membership.groups().end() || !membership.nodes().contains(route->second.leader)) {
      continue;
    }
    placement::SetSourceNodeFigures(membership.nodes(), route->second.members, offer);
    return context_.CallForStatus(
        membership.nodes().at(route->second.leader).peer, MessageType::kOfferRange,
        EncodeOffer(offer, target),
        [this, source, range, offer, target, candidates = std::move(candidates),
         done = TrackMove(source, range, std::move(done))](const Status& status) mutable {
          if (status.ok()) return MoveRange(source, range, target, std::move(done));
          context_.runtime.HitProbe("placement.offer_refused");
          OfferRange(source, range, offer, std::move(candidates), std::move(done));
        });
  }
  done({StatusCode::kOverloaded, "no group accepted the range"});
}

void RangeMover::MoveRange(GroupId source, const KeyRange& range, GroupId target,
                           Callback<Status> done) {
  auto hand_off = [this, source, range, target,
                   done = TrackMove(source, range, std::move(done))](const Status& status) mutable {
    if (!status.ok()) return done(status);
    BucketGroup* group = context_.FindLedGroup(source);
    if (group == nullptr) return done(MakeNotLeaderStatus(source));
    const auto route = context_.membership.groups().find(target);
    if (route == context_.membership.groups().end()) {
      return done(MakeStatus(StatusCode::kNotFound, "group {:016x} is unknown", ToInteger(target)));
    }
    group->HandOff(range, route->second, std::move(done));
  };
  SplitAtBound(source, range.low,
               [this, source, range, hand_off = std::move(hand_off)](const Status& status) mutable {
                 if (!status.ok()) return hand_off(status);
                 SplitAtBound(source, range.high, std::move(hand_off));
               });
}

bool RangeMover::IsMoveBound(const std::string& key) const {
  return std::any_of(moving_ranges_.begin(), moving_ranges_.end(), [&key](const auto& entry) {
    return entry.second.low == key || entry.second.high == key;
  });
}

Status RangeMover::AdmitRange(const wire::RangeOfferRequest& request) {
  const GroupId id{request.target_group()};
  BucketGroup* group = context_.FindLedGroup(id);
  if (group == nullptr) return MakeNotLeaderStatus(id);
  const TimePoint now = context_.runtime.Now();
  while (!reservations_.empty() && reservations_.front().expiry_time <= now) {
    reservations_.pop_front();
  }
  placement::GroupLoad target = MeasureGroup(*group);
  for (const Reservation& reservation : reservations_) {
    if (reservation.group != id) continue;
    const double weight = (reservation.expiry_time - now) / kReservationTime;
    target.load += weight * reservation.load;
    target.size_bytes += static_cast<std::uint64_t>(weight * reservation.size_bytes);
  }
  const placement::RangeOffer offer = DecodeOffer(request);
  if (reservations_.size() >= kMaxReservations ||
      context_.GetTopology().surplus_groups.contains(id) ||
      !placement::ShouldAcceptOffer(context_.membership.nodes(), offer, target)) {
    return {StatusCode::kOverloaded, "the move would not improve the balance"};
  }
  reservations_.push_back(
      {id, offer.load, offer.size_bytes, now + std::chrono::ceil<Duration>(kReservationTime)});
  return Status::Ok();
}

Callback<Status> RangeMover::TrackMove(GroupId source, const KeyRange& range,
                                       Callback<Status> done) {
  return context_.Guard([this, position = moving_ranges_.emplace(source, range),
                         done = std::move(done)](const Status& status) mutable {
    moving_ranges_.erase(position);
    done(status);
  });
}

void RangeMover::SplitAtBound(GroupId source, const std::string& key, Callback<Status> done) {
  BucketGroup* group = context_.FindLedGroup(source);
  const BucketDescriptor* bucket = group == nullptr ? nullptr : group->FindBucket(key);
  if (bucket == nullptr || bucket->range.low == key) return done(Status::Ok());
  context_.runtime.HitProbe("placement.load_split");
  // The next step is posted because the split may complete inside Apply.
  group->SplitAt(key, context_.Guard([this, done = std::move(done)](const Status& status) mutable {
    context_.runtime.Post(
        context_.Guard([status, done = std::move(done)]() mutable { done(status); }));
  }));
}

}  // namespace rpstore
