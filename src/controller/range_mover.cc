#include "controller/range_mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "lease/membership_lease.h"
#include "placement/slot_planning.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

// The target does not learn when an accepted move completes, or that it failed.
constexpr Duration kAssumedHandoffTime = std::chrono::milliseconds(500);
constexpr std::size_t kMaxRecentMoves = 128;

wire::RangeOfferRequest EncodeOffer(const placement::RangeOffer& offer) {
  wire::RangeOfferRequest request;
  request.set_reason(ToInteger(offer.reason));
  request.set_target_group(ToInteger(offer.target));
  for (const Peer& member : offer.source.members) request.add_source_members(ToInteger(member.id));
  request.set_source_leader(ToInteger(offer.source.leader));
  request.set_writes_per_second(offer.rates.writes_per_second);
  request.set_reads_per_second(offer.rates.reads_per_second);
  request.set_sent_bytes_per_second(offer.rates.sent_bytes_per_second);
  request.set_size_bytes(offer.size_bytes);
  request.set_max_node_load(offer.max_node_load);
  request.set_source_size_bytes(static_cast<std::uint64_t>(offer.source_size_bytes));
  request.set_source_node_growth_rate(offer.source_node_growth_rate);
  request.set_source_node_data_bytes(static_cast<std::uint64_t>(offer.source_node_data_bytes));
  request.set_source_node_utilization(offer.source_node_utilization);
  for (const GroupId group : offer.subtree) request.add_subtree(ToInteger(group));
  return request;
}

placement::RangeOffer DecodeOffer(const wire::RangeOfferRequest& request) {
  placement::RangeOffer offer{
      .reason = static_cast<placement::MoveReason>(request.reason()),
      .target = GroupId{request.target_group()},
      .source = {.leader = NodeId{request.source_leader()}},
      .rates = {request.writes_per_second(), request.reads_per_second(),
                request.sent_bytes_per_second()},
      .size_bytes = request.size_bytes(),
      .max_node_load = request.max_node_load(),
      .source_size_bytes = static_cast<double>(request.source_size_bytes()),
      .source_node_growth_rate = request.source_node_growth_rate(),
      .source_node_data_bytes = static_cast<double>(request.source_node_data_bytes()),
      .source_node_utilization = request.source_node_utilization()};
  for (const auto node : request.source_members()) offer.source.members.push_back({NodeId{node}});
  for (const auto group : request.subtree()) offer.subtree.push_back(GroupId{group});
  return offer;
}

}  // namespace

RangeMover::RangeMover(ControllerContext& context, const FollowerReads& follower_reads)
    : context_(context), follower_reads_(follower_reads) {
  context_.SetHandler<wire::RangeOfferRequest>(
      MessageType::kOfferRange, [this](const auto& request, const Incoming& incoming) {
        context_.ReplyWithStatus(incoming.reply_token, AdmitRange(DecodeOffer(request)));
      });
}

placement::GroupLoad RangeMover::MeasureGroup(BucketGroup& group) const {
  placement::RequestRates rates = follower_reads_.GetRates(group.replica().group());
  rates.Add({group.GetWritesPerSecond(), group.GetReadsPerSecond(), group.GetSentBytesPerSecond()});
  return {group.replica().GetRoute(), rates, group.EstimateBytes(KeyRange::All())};
}

std::vector<BucketStats> RangeMover::MeasureSpreadTails(BucketGroup& group) const {
  std::vector<BucketStats> buckets = group.ListSpreadBucketStats();
  std::erase_if(buckets, [](const BucketStats& bucket) {
    return !placement::IsSpreadTail(bucket.descriptor);
  });
  follower_reads_.AddRates(group.replica().group(), buckets);
  return buckets;
}

placement::GroupProfile RangeMover::BuildProfile(BucketGroup& group) const {
  placement::GroupProfile profile{
      .buckets = group.ListBucketStats(KeyRange::All()),
      .load_split = context_.membership.settings().load_split,
      .estimate_bytes = [&group](const KeyRange& range) { return group.EstimateBytes(range); }};
  follower_reads_.AddRates(group.replica().group(), profile.buckets);
  profile.spots = placement::FindHotSpots(profile.buckets, group.SampleRecentKeys());
  return profile;
}

void RangeMover::OfferRange(const KeyRegion& region, std::deque<placement::RangeOffer> offers,
                            Callback<Status> done) {
  const Membership& membership = context_.membership;
  while (!offers.empty()) {
    const placement::RangeOffer offer = std::move(offers.front());
    offers.pop_front();
    const auto route = membership.groups().find(offer.target);
    if (route == membership.groups().end() || !membership.nodes().contains(route->second.leader)) {
      continue;
    }
    const auto move =
        forecast_.AddMove(placement::ComputeLoadChanges(offer.source, route->second, offer.rates));
    auto handle_reply = [this, region, reason = offer.reason, source = offer.source.group,
                         target = offer.target, move, offers = std::move(offers),
                         done = TrackMove(offer.source.group, region.range, std::move(done))](
                            const Status& status) mutable {
      if (!status.ok()) {
        forecast_.CancelMove(move);
        context_.runtime.HitProbe("placement.offer_refused");
        return OfferRange(region, std::move(offers), std::move(done));
      }
      MoveRange(reason, source, region, target,
                [this, move, done = std::move(done)](Status result) mutable {
                  result.ok() ? forecast_.CompleteMove(move) : forecast_.CancelMove(move);
                  done(std::move(result));
                });
    };
    return context_.CallForStatus(membership.nodes().at(route->second.leader).peer,
                                  MessageType::kOfferRange, EncodeOffer(offer),
                                  std::move(handle_reply));
  }
  done({StatusCode::kOverloaded, "no group accepted the range"});
}

void RangeMover::MoveRange(placement::MoveReason reason, GroupId source, const KeyRegion& region,
                           GroupId target, Callback<Status> done) {
  const KeyRange& range = region.range;
  done = ReportMove(reason, source, region, target, std::move(done));
  auto hand_off = [this, source, region, target,
                   done = TrackMove(source, range, std::move(done))](const Status& status) mutable {
    if (!status.ok()) return done(status);
    BucketGroup* group = context_.FindLedGroup(source);
    if (group == nullptr) return done(MakeNotLeaderStatus(source));
    const auto route = context_.membership.groups().find(target);
    if (route == context_.membership.groups().end()) {
      return done(MakeStatus(StatusCode::kNotFound, "group {:016x} is unknown", ToInteger(target)));
    }
    for (const Peer& member : route->second.members) {
      const Status admission = context_.lease.CheckMoveTarget(member.id);
      if (!admission.ok()) return done(admission);
    }
    group->HandOff(region.range, region.slots, route->second, std::move(done));
  };
  SplitAtBound(source, range.low,
               [this, source, range, hand_off = std::move(hand_off)](const Status& status) mutable {
                 if (!status.ok()) return hand_off(status);
                 SplitAtBound(source, range.high, std::move(hand_off));
               });
}

void RangeMover::MoveToOwner(placement::MoveReason reason, GroupId source, const KeyRange& range,
                             const std::string& key) {
  wire::LocateRequest request;
  request.set_key(key);
  request.mutable_header()->set_timeout_ms(ControllerContext::kCallTimeout /
                                           std::chrono::milliseconds(1));
  auto move_range = [this, reason, source, range, key](const Result<Incoming>& incoming) {
    wire::LocateReply reply;
    if (!incoming || !incoming->ParseBody(reply)) return;
    for (const wire::Bucket& message : reply.header().adjustment().buckets()) {
      const BucketDescriptor owner = FromWire(message);
      if (!owner.Contains(key) || owner.group == source) continue;
      return MoveRange(reason, source, {range}, owner.group, [](const Status& /*status*/) {});
    }
  };
  context_.transport.Call(context_.membership.self().peer, MessageType::kLocate, request, {},
                          ControllerContext::kCallTimeout, context_.Guard(std::move(move_range)));
}

std::vector<KeyRange> RangeMover::ListMovingRanges(GroupId source) const {
  std::vector<KeyRange> ranges;
  for (auto [entry, end] = moving_ranges_.equal_range(source); entry != end; ++entry) {
    ranges.push_back(entry->second);
  }
  return ranges;
}

bool RangeMover::IsMoveBound(const std::string& key) const {
  return std::any_of(moving_ranges_.begin(), moving_ranges_.end(), [&key](const auto& entry) {
    return entry.second.low == key || entry.second.high == key;
  });
}

Status RangeMover::AdmitRange(const placement::RangeOffer& offer) {
  BucketGroup* group = context_.FindLedGroup(offer.target);
  if (group == nullptr) return MakeNotLeaderStatus(offer.target);
  const placement::GroupLoad target = MeasureGroup(*group);
  if (!placement::ShouldAcceptOffer(forecast_.BuildModel(), offer, target) ||
      forecast_.GetMoveCount() >= kMaxRecentMoves ||
      context_.GetTopology().surplus_groups.contains(offer.target)) {
    return {StatusCode::kOverloaded, "the move would not improve the balance"};
  }
  forecast_.CompleteMove(
      forecast_.AddMove(placement::ComputeLoadChanges(offer.source, target.route, offer.rates)),
      kAssumedHandoffTime);
  if (on_accepted_) on_accepted_(offer);
  return Status::Ok();
}

Callback<Status> RangeMover::ReportMove(placement::MoveReason reason, GroupId source,
                                        const KeyRegion& region, GroupId target,
                                        Callback<Status> done) {
  const BucketGroup* group = context_.buckets.FindGroup(source);
  const std::uint64_t size_bytes = group == nullptr ? 0 : group->EstimateBytes(region.range);
  return [this, reason, source, region, target, size_bytes,
          done = std::move(done)](const Status& status) mutable {
    const std::string_view name = placement::GetMoveReasonName(reason);
    spdlog::debug("move of {} from group {:016x}: {}", region.ToString(), ToInteger(source),
                  status.ToString());
    if (status.ok()) {
      spdlog::info("moved a range of {} bytes from group {:016x} to {:016x} for the reason \"{}\"",
                   size_bytes, ToInteger(source), ToInteger(target), name);
      context_.metrics
          .GetCounter(fmt::format("placement_{}_moves_total", name),
                      fmt::format("Ranges handed off for the reason \"{}\".", name))
          .Increment();
      context_.runtime.HitProbe(fmt::format("placement.moved.{}", name));
    }
    done(status);
  };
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
  const BucketDescriptor* bucket = group == nullptr ? nullptr : group->FindBucketAt(key);
  if (bucket == nullptr || bucket->range.low == key) return done(Status::Ok());
  context_.runtime.HitProbe("placement.load_split");
  // The next step is posted because the split may complete inside Apply.
  group->SplitAt(key, context_.Guard([this, done = std::move(done)](const Status& status) mutable {
    context_.runtime.Post(
        context_.Guard([status, done = std::move(done)]() mutable { done(status); }));
  }));
}

}  // namespace rpstore
