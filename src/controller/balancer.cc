#include "controller/balancer.h"

#include <spdlog/spdlog.h>

#include <array>
#include <cmath>
#include <utility>

#include "runtime/rate_meter.h"

namespace rpstore {
namespace {

constexpr Duration kBusyRoundInterval = std::chrono::milliseconds(250);
constexpr double kBusyWritesPerSecond = 100;
constexpr Duration kPingRetryDelay = 2 * ControllerContext::kCallTimeout;

struct TransferReasonText {
  std::string_view label;
  std::string_view explanation;
};

// Indexed by TransferReason.
constexpr std::array<TransferReasonText, 4> kTransferReasons = {
    {{"ineligible", "this node is not active or has disk pressure"},
     {"congestion", "this node is congested"},
     {"slowdown", "this node has become slower"},
     {"leader_count", "that node leads at least two groups fewer"}}};

}  // namespace

Balancer::Balancer(ControllerContext& context, RangeMover& mover)
    : context_(context), mover_(mover) {
  mover_.SetAcceptanceListener([this](const placement::RangeOffer& offer) {
    history_.groups[offer.target].RecordOffer(offer, context_.runtime.Now());
    if (!busy_timer_) ScheduleBusyRound();
  });
}

void Balancer::RunRound() {
  busy_timer_.reset();
  std::erase_if(unanswered_ping_times_, [this](const auto& entry) {
    return context_.runtime.Now() - entry.second >= kPingRetryDelay;
  });
  UpdateBytesPerWrite();
  const Membership& membership = context_.membership;
  placement::NodeSnapshot snapshot{context_.runtime.Now(),  context_.GetSelfId(),
                                   mover_.BuildLoadModel(), context_.GetTopology(),
                                   membership.groups(),     membership.settings()};
  bool is_busy = mover_.HasRecentMoves();
  for (BucketGroup* group : context_.buckets.groups()) {
    snapshot.groups.push_back(MeasureGroup(*group));
    is_busy |= group->replica().IsLeader() && group->GetWritesPerSecond() >= kBusyWritesPerSecond;
  }
  if (is_busy) ScheduleBusyRound();
  ExecuteActions(
      placement::DecideActions(std::move(snapshot), history_, context_.runtime.random()));
}

void Balancer::ScheduleBusyRound() {
  busy_timer_ = context_.runtime.Schedule(kBusyRoundInterval, [this] { RunRound(); });
}

void Balancer::UpdateBytesPerWrite() {
  const TimePoint now = context_.runtime.Now();
  const std::chrono::duration<double> elapsed = now - ingest_sample_time_;
  if (elapsed < kBusyRoundInterval / 2) return;
  ingest_sample_time_ = now;
  auto previous_bytes = std::exchange(ingested_bytes_, {});
  double added_bytes = 0;
  double writes_per_second = 0;
  for (BucketGroup* group : context_.buckets.groups()) {
    const GroupId id = group->replica().group();
    const std::uint64_t bytes = ingested_bytes_[id] = group->GetCounters().ingested_bytes;
    added_bytes += bytes - std::min(bytes, previous_bytes.try_emplace(id, bytes).first->second);
    writes_per_second += group->GetWritesPerSecond();
  }
  ingested_bytes_per_second_ = std::lerp(added_bytes / elapsed.count(), ingested_bytes_per_second_,
                                         std::exp(-elapsed / RateMeter::kTimeConstant));
  if (writes_per_second < placement::kMinPartLoad) return;
  bytes_per_write_ =
      std::max(placement::kTypicalRecordBytes, ingested_bytes_per_second_ / writes_per_second);
}

placement::GroupSnapshot Balancer::MeasureGroup(BucketGroup& group) const {
  placement::GroupSnapshot snapshot{
      .load = mover_.MeasureGroup(group),
      .is_leader = group.replica().IsLeader(),
      .moving_ranges = mover_.ListMovingRanges(group.replica().group()),
      .spread_tails = mover_.MeasureSpreadTails(group),
      .build_profile = [this, &group] { return mover_.BuildProfile(group); }};
  if (!snapshot.is_leader) return snapshot;
  snapshot.load.bytes_per_write = bytes_per_write_;
  snapshot.has_relays = context_.has_relays(group.replica().group());
  const ReplicaStatus status = group.replica().GetStatus();
  const bool is_draining = context_.IsDraining(context_.GetSelfId());  // It cannot replace itself.
  for (const MemberStatus& member : status.members) {
    // A new leader would abandon a change of members.
    if (!status.changing_members && member.caught_up && !member.learner &&
        member.peer.id != context_.GetSelfId() &&
        (is_draining || !context_.LacksLease(member.peer.id)) &&
        !unanswered_ping_times_.contains(member.peer.id)) {
      snapshot.successors.push_back(member.peer.id);
    }
  }
  return snapshot;
}

void Balancer::ExecuteActions(placement::Actions actions) {
  for (const placement::LeaderTransfer& transfer : actions.transfers) StartTransfer(transfer);
  for (placement::PlannedMove& planned : actions.moves) {
    auto record_move = [this, group = planned.offers.front().source.group,
                        move = planned.move](const Status& status) {
      if (status.ok()) history_.groups[group].RecordMove(move, context_.runtime.Now());
    };
    mover_.OfferRange({planned.move.range, planned.move.slots}, std::move(planned.offers),
                      std::move(record_move));
  }
  for (const placement::SlotMerge& merge : actions.slot_merges) {
    mover_.MoveToOwner(placement::MoveReason::kSlotMerge, merge.group, merge.range,
                       merge.target_key);
  }
  for (const GroupId group : actions.retirements) {
    context_.buckets.FindGroup(group)->Retire([](const Status& /*status*/) {});
  }
}

void Balancer::StartTransfer(const placement::LeaderTransfer& transfer) {
  // A new leader would start the confirmation of withheld ranges over.
  const BucketGroup* group = context_.FindLedGroup(transfer.group);
  if (transfer.reason == placement::TransferReason::kLeaderCount && group != nullptr &&
      group->NeedsConfirmation())
    return;
  unanswered_ping_times_[transfer.target] = context_.runtime.Now();
  context_.CallForStatus(
      context_.membership.nodes().at(transfer.target).peer, MessageType::kPing, wire::EmptyBody(),
      [this, transfer](const Status& status) {
        if (!status.ok()) return context_.runtime.HitProbe("lifecycle.successor_uncallable");
        unanswered_ping_times_.erase(transfer.target);
        Replica* replica = context_.groups.FindReplica(transfer.group);
        if (replica == nullptr || !replica->IsLeader() || replica->GetStatus().changing_members)
          return;
        const TransferReasonText& text = kTransferReasons.at(ToInteger(transfer.reason));
        context_.CountTransfer(text.label);
        spdlog::info("transferring the leadership of group {:016x} to node {:016x}, because {}",
                     ToInteger(transfer.group), ToInteger(transfer.target), text.explanation);
        if (placement::IsForCongestion(transfer.reason)) {
          context_.leadership_shed_time = context_.runtime.Now();
        }
        context_.runtime.HitProbe("lifecycle.leader_transfer");
        replica->TransferLeadership(transfer.target);
      });
}

}  // namespace rpstore
