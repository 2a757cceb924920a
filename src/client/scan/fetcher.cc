#include "client/scan/fetcher.h"

#include <algorithm>
#include <cmath>

#include "client/changes/window_state.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::uint64_t kMinOperationsOfEstablishedClient = 8;
constexpr std::size_t kMaxRequests = 512;
constexpr std::size_t kMaxRequestsOfSmallScan = 32;
// Each range of a list that the image lacks takes a request, and the first replies often teach the
// owners of the others.
constexpr std::size_t kMaxMissesOfLongList = 64;
constexpr std::uint64_t kMinRequestsForIndexFetch = 3;
constexpr std::size_t kMinReplyBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxReplyBytes = std::size_t{768} << 10;
// Divides 50,000 typical records into six stripes, which two or three replicas share evenly.
constexpr std::size_t kStripeBytes = std::size_t{480} << 10;
// A request for stripes gets whole blocks, which would multiply the size of many small regions.
constexpr std::size_t kMaxRegionsForStriping = 2;
// The request of a change window may first wait for a log entry, on whichever replica.
constexpr Duration kWindowHedgeDelay = std::chrono::milliseconds(60);
// Most groups have no change for an incremental window. If all have, this many replies of
// kMinReplyBytes take the default timeout on a link of 3.4 Mbit/s.
constexpr std::size_t kMaxRequestsForEmptyReplies = 32;
constexpr std::size_t kMaxNearlyEmptyReplyBytes = kMinReplyBytes / 8;

// Returns how many of the next `record_limit` records the slots of `regions` are unlikely to
// exceed.
std::uint64_t ScaleLimitToSlots(std::uint64_t record_limit, const std::vector<KeyRegion>& regions) {
  int slot_count = 0;
  for (const KeyRegion& region : regions) slot_count = std::max(slot_count, region.slots.size());
  const double mean = static_cast<double>(record_limit) * slot_count / kSlotCount;
  const double bound = mean + 4 * std::sqrt(mean) + 4;
  return bound < static_cast<double>(record_limit) ? static_cast<std::uint64_t>(bound)
                                                   : record_limit;
}

// No node should work on a request after its scan has failed.
void LimitTimeout(Duration remaining_time, wire::RequestHeader& header) {
  const std::int64_t remaining_ms = remaining_time / std::chrono::milliseconds(1);
  if (remaining_ms < header.timeout_ms())
    header.set_timeout_ms(std::max<std::int64_t>(remaining_ms, 1));
}

}  // namespace

ScanFetcher::ScanFetcher(Context& context, ScanCoverage& coverage, ScanReplyHandler& replies,
                         ScanStatsCollector& stats, Options options, Task on_change)
    : context_(context),
      coverage_(coverage),
      replies_(replies),
      stats_(stats),
      options_(std::move(options)),
      is_client_established_(context.stats.operations >= kMinOperationsOfEstablishedClient),
      is_long_list_(coverage.size() > kMaxMissesOfLongList),
      on_change_(std::move(on_change)),
      planner_(coverage, context.view, context.reads.replicas, is_client_established_,
               options_.has_limit, context.runtime.random()()),
      budget_(&context.reads.small_scan_budget) {}

void ScanFetcher::SwitchToLargeBudget() {
  ReadBudget* const large = &context_.reads.large_scan_budget;
  if (std::exchange(budget_, large) != large) has_used_budget_ = false;
}

bool ScanFetcher::ExpectsEmptyReply(bool is_stripe) const {
  return options_.window != nullptr && options_.window->is_incremental() && !is_stripe &&
         recent_reply_bytes_ <= kMaxNearlyEmptyReplyBytes;
}

bool ScanFetcher::HasRoomForRequest(bool is_stripe) const {
  if (is_long_list_ && planner_.pending_miss_count() >= kMaxMissesOfLongList) return false;
  if (ExpectsEmptyReply(is_stripe))
    return requests_.size() + planner_.planned_count() < kMaxRequestsForEmptyReplies;
  const TransferWindow& window = context_.reads.stream_transfers;
  const std::size_t max_count = std::min(
      kMaxRequests, budget_->capacity_bytes() / context_.reads.reply_sizes.min_reply_bytes());
  return requests_.size() + planner_.planned_count() < max_count &&
         (!options_.is_stream ||
          (planner_.planned_count() + 1) * window.min_reply_bytes() <= window.GetAvailableBytes());
}

// Retries and hedges have budgets of their own. If they used this one, the scans of an unreachable
// range would fill it.
void ScanFetcher::PlanSegment(const ScanSegment& segment, TimePoint deadline) {
  if (&segment != &coverage_.front() && !HasRoomForRequest(segment.history.is_stripe)) return;
  if (segment.history.is_stripe || stats_.counters().wire_bytes > kMaxReplyBytes)
    SwitchToLargeBudget();
  if (segment.history.retry.failure_count == 0 && !budget_->HasRoom(deadline)) {
    is_round_over_budget_ = true;
    return;
  }
  context_.view.UnpackEntries(segment.region.range, coverage_.order().reverse,
                              segment.region.slots);
  planner_.PlanSegment(segment);
  if (context_.pushed_adjustments.ClaimAdjustment(segment.region.range)) ++stats_.counters().iams;
}

bool ScanFetcher::SendRound(std::uint64_t record_limit, TimePoint deadline) {
  std::vector<PlannedRequest> round = planner_.TakeRequests();
  if (round.size() > kMaxRequestsOfSmallScan) SwitchToLargeBudget();
  const bool has_room = budget_->HasRoom(deadline);
  // Most replies to small scans are far below their maximum, so that shrinks as the budget fills.
  const std::size_t share_bytes =
      !IsLarge() ? budget_->GetAvailableBytes() / kMaxRequestsOfSmallScan
                 : budget_->capacity_bytes() / (1 + requests_.size() + round.size());
  const std::size_t link_share_bytes =
      options_.is_stream && !round.empty()
          ? context_.reads.stream_transfers.GetAvailableBytes() / round.size()
          : kMaxReplyBytes;
  const std::size_t max_bytes =
      std::clamp(std::min(share_bytes, link_share_bytes), kMinReplyBytes, kMaxReplyBytes);
  const bool is_narrow = requests_.size() + round.size() <= kMaxRequestsOfSmallScan;
  absl::flat_hash_set<NodeId> recipients;
  for (const PlannedRequest& plan : round) recipients.insert(plan.target.id);
  for (PlannedRequest& plan : round) {
    if (has_room || plan.is_repeated) {
      wire::ScanRequest message = BuildMessage(
          plan, record_limit, ExpectsEmptyReply(plan.is_stripe) ? kMinReplyBytes : max_bytes,
          is_narrow && !plan.is_stripe);
      if (!options_.is_stream)  // The deadline of a stream moves.
        LimitTimeout(deadline - context_.runtime.Now(), *message.mutable_header());
      SendRequest(std::move(plan), std::move(message), recipients);
      continue;
    }
    is_round_over_budget_ = true;
    planner_.FinishRequest(plan);
    for (const ScanSegment* segment : replies_.ListUnanswered(plan))
      coverage_.Requeue(*segment, segment->history);
  }
  return !std::exchange(is_round_over_budget_, false);
}

wire::ScanRequest ScanFetcher::BuildMessage(const PlannedRequest& plan, std::uint64_t record_limit,
                                            std::size_t max_bytes, bool asks_for_stripes) const {
  wire::ScanRequest message;
  // The node gives up earlier than the client, whose link may still have to carry the reply.
  context_.FillRequestHeader(plan.epoch, options_.timeout / 2, Suspicion::kSlow,
                             *message.mutable_header());
  const bool reverse = coverage_.order().reverse;
  const std::size_t region_count = plan.regions.size();
  for (std::size_t index = 0; index < region_count; ++index)
    ToWire(plan.regions[reverse ? region_count - 1 - index : index], *message.add_intervals());
  message.set_reverse(reverse);
  message.set_limit(std::max(plan.min_limit, ScaleLimitToSlots(record_limit, plan.regions)));
  message.set_accepts_redirect(plan.accepts_redirect);
  message.set_accepts_pushed_adjustments(is_client_established_ && !options_.is_point_read &&
                                         !context_.view.is_transient());
  message.set_max_bytes(max_bytes);
  if (options_.is_query_revised) {
    message.set_revised_query(options_.encoded_query);
  } else {
    message.set_query(options_.encoded_query);
  }
  if (const std::optional<TimeFilter>& filter = options_.time_filter) {
    message.mutable_time_filter()->set_since_us(filter->since.time_since_epoch().count());
    message.mutable_time_filter()->set_until_us(filter->until.time_since_epoch().count());
  }
  if (options_.window != nullptr)
    options_.window->FillRequest(context_.runtime.Now(), *message.mutable_window());
  if (plan.read_position) *message.mutable_read_position() = *plan.read_position;
  message.set_silent_node(ToInteger(plan.silent_node));
  if (asks_for_stripes && !options_.has_limit && region_count <= kMaxRegionsForStriping) {
    message.set_stripe_bytes(kStripeBytes);
    // The original often arrives first, so a hedge fetches the bulk only in a second round.
    if (plan.hedge_count > 0) message.set_max_bytes(kMinReplyBytes);
  }
  return message;
}

// A node sends whole blocks for a bound on the bytes, but exactly the records of a small limit.
void ScanFetcher::LimitToLinkShare(wire::ScanRequest& message) const {
  constexpr double kTypicalRecordBytes = 256;
  constexpr double kMaxExactLimit = 128;
  const auto share_bytes = context_.reads.stream_transfers.FindReducedShareBytes();
  if (!share_bytes) return;
  context_.runtime.HitProbe("client.stream_share_reduced");
  const ScanCoverage::PieceEstimate& estimate = coverage_.estimate();
  const double record_bytes =
      estimate.record_count > 0 ? estimate.raw_bytes / estimate.record_count : kTypicalRecordBytes;
  const auto limit = static_cast<std::uint64_t>(
      std::clamp(static_cast<double>(*share_bytes) / record_bytes, 1.0, kMaxExactLimit));
  if (message.limit() == 0 || limit < message.limit()) message.set_limit(limit);
  message.clear_stripe_bytes();
}

// A forwarded reply is sent by up to three nodes, and a hedge of it reaches the same owner. The
// n-th one therefore gets an n-th of the bytes, and the owner sends the rest directly.
void ScanFetcher::LimitForwardedReply(const PlannedRequest& plan, wire::ScanRequest& message) {
  if (!plan.is_miss || plan.accepts_redirect || options_.has_limit || context_.view.is_transient())
    return;
  if (++forwarded_miss_count_ == 1) return;
  message.set_max_bytes(std::max<std::size_t>(kMinReplyBytes / forwarded_miss_count_, 1));
  message.set_stripe_bytes(kStripeBytes);  // Otherwise max_bytes is also the size of the stripes.
}

std::shared_ptr<TermCheck> ScanFetcher::PrepareTermCheck(const PlannedRequest& plan,
                                                         wire::ScanRequest& message,
                                                         absl::flat_hash_set<NodeId>& recipients) {
  if (plan.leader_read_groups.empty()) return nullptr;
  auto check = std::make_shared<TermCheck>();
  // Gets, wide scans and change windows are too numerous for two further messages each.
  const bool asks_both_followers = is_client_established_ && !options_.is_point_read &&
                                   options_.window == nullptr && (plan.is_stripe || !IsLarge());
  for (const GroupId group : plan.leader_read_groups)
    check->AddClaims(context_, group, asks_both_followers, recipients, message);
  if (message.stripe_bytes() == 0) return check;
  // A follower that is slow or down then gets no stripe that would need a hedge.
  for (const wire::TermClaim& claim : message.term_claims())
    planner_.SuspendStripes(NodeId{claim.follower()});
  check->SetAnswerListener(guard_.Wrap([this](NodeId follower) {
    planner_.ResumeStripes(follower);
    if (IsLarge()) on_change_();
  }));
  return check;
}

void ScanFetcher::SendRequest(PlannedRequest plan, wire::ScanRequest message,
                              absl::flat_hash_set<NodeId>& recipients) {
  const bool uses_link = options_.is_stream && !ExpectsEmptyReply(plan.is_stripe);
  const bool has_next_records =
      uses_link && plan.regions.front().Overlaps(coverage_.front().region);
  if (has_next_records) LimitToLinkShare(message);
  std::shared_ptr<TermCheck> term_check = PrepareTermCheck(plan, message, recipients);
  LimitForwardedReply(plan, message);
  // Not after the reply: in an overload, the clients whose reads fail would keep missing.
  // A wide scan would otherwise discover its owners one index page at a time.
  const bool is_wide = is_long_list_ || (plan.id > kMinRequestsForIndexFetch &&
                                         plan.hedge_count == 0 && !options_.has_limit);
  if (plan.is_miss && (plan.id == 1 || is_wide))
    context_.resolver.RecordReadMiss(plan.regions.front().range.low);
  ++stats_.counters().requests;
  has_used_budget_ = true;
  PendingRequest& request = requests_[plan.id];
  request.max_bytes = std::max<std::size_t>(message.max_bytes(), kMinReplyBytes);
  ReadState& reads = context_.reads;
  if (!plan.is_repeated) {
    request.reservation =
        budget_->Reserve(std::max(request.max_bytes, reads.reply_sizes.min_reply_bytes()));
  }
  if (has_next_records) request.stream_token = reads.stream_transfers.CountStream(plan.is_repeated);
  if (uses_link) request.transfer = reads.stream_transfers.Reserve(message.max_bytes());
  request.call = std::make_shared<ScanCall>(context_, std::move(plan), std::move(term_check));
  request.call->Send(message, options_.timeout, reply_guard_.Wrap([this](const auto&... outcome) {
    HandleOutcome(outcome...);
  }));
  hedger_.ScheduleHedges(request);
  if (options_.window == nullptr) return;
  request.may_hedge_early = false;
  request.early_hedge_time = TimePoint::max();
  request.late_hedge_time += kWindowHedgeDelay;
}

void ScanFetcher::HandleOutcome(const ScanCall& call, const Status& status,
                                const wire::ScanReply& reply, const Slice& attachment) {
  const PlannedRequest& plan = call.plan();
  // Its reservation outlasts `on_change_`, so that this scan continues before a waiting one does.
  const auto entry = requests_.extract(plan.id);
  const TimePoint now = context_.runtime.Now();
  if (entry) planner_.FinishRequest(plan, reply.has_redirect());
  const ScanTimeline::RequestTimes& times = call.times();
  RecordNodeTime(plan.target.address, times.reply_time - times.send_time, stats_.counters());
  const TransferWindow::Reservation transfer =
      entry ? std::move(entry.mapped().transfer) : hedger_.TakeTransfer(call);
  if (status.ok()) {
    stats_.timeline().AttributeReply(times, reply, now);
    if (plan.is_stripe) planner_.RecordStripeReply(plan.target.id, times.send_time, now);
    recent_reply_bytes_ = (3 * recent_reply_bytes_ + attachment.size()) / 4;
    // Whole blocks take any reply a little beyond its bound.
    if (entry)
      context_.reads.reply_sizes.RecordReply(attachment.size(), 2 * entry.mapped().max_bytes);
    if (transfer) {
      const auto node_time = std::chrono::microseconds(
          std::int64_t{reply.queue_time_us()} + reply.barrier_time_us() + reply.read_time_us());
      // The reply to a filter may have no block, and then only its other bytes open the window.
      context_.reads.stream_transfers.RecordReply(
          transfer, attachment.size() + (options_.HasNodeFilter() ? reply.ByteSizeLong() : 0),
          times.reply_time - times.send_time, node_time, options_.timeout);
    }
    replies_.HandleReply(plan, reply, attachment);
  } else if (entry) {
    stats_.timeline().AttributeUntil(now, &ScanPhases::retry);
    replies_.HandleError(plan, status);
  }
  on_change_();
}

TimePoint ScanFetcher::GetNextHedgeTime() const {
  TimePoint next_time = TimePoint::max();
  for (const auto& [id, request] : requests_)
    next_time = std::min(next_time, hedger_.GetCheckTime(request));
  return next_time;
}

void ScanFetcher::HedgeSlowRequests(TimePoint now, TimePoint deadline) {
  bool has_requeued_stripe = false;
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto entry = next++;
    if (!hedger_.TryAbandonRequest(entry->second, now, deadline, !has_requeued_stripe)) continue;
    const PlannedRequest& plan = entry->second.call->plan();
    has_requeued_stripe |= plan.is_stripe;
    planner_.FinishRequest(plan);
    requests_.erase(entry);
  }
}

void ScanFetcher::CancelRequests() {
  for (const auto& [id, request] : requests_) planner_.FinishRequest(request.call->plan());
  requests_.clear();
  reply_guard_.CancelAll();
}

void ScanFetcher::RecordSuccess() {
  if (!options_.is_point_read) context_.reads.warmer.PingDueNodes();
  hedger_.RefundUsefulHedges();
}

void ScanFetcher::RecordSilentNodes(ScanStats& stats) const {
  const TimePoint now = context_.runtime.Now();
  hedger_.RecordSilentNodes(stats);
  for (const auto& [id, request] : requests_)
    RecordNodeTime(request.call->GetAwaitedPeer().address, now - request.call->times().send_time,
                   stats);
}

}  // namespace rpstore::client
