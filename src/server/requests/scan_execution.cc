#include "server/requests/scan_execution.h"

#include <absl/algorithm/container.h>

#include "lease/membership_lease.h"
#include "routing/coverage_set.h"
#include "routing/wire_conversion.h"
#include "server/requests/scattered_range.h"
#include "server/requests/window_piece.h"

namespace rpstore {
namespace {

constexpr std::uint64_t kMaxReplyBytes = std::uint64_t{8} << 20;
// Bounds the blocks and the metadata together, since each pending read may exceed its share of the
// budget by the older versions of a large value. The rest of a frame is for the IAM.
constexpr std::uint64_t kMaxContentBytes = kMaxFrameBytes / 2;
// With long keys, the bounds of pieces and runs can be larger than their blocks. No read starts
// beyond this size. The refusals of unowned regions come first, and may take half of it.
constexpr std::uint64_t kMaxMetadataBytes = std::uint64_t{4} << 20;
constexpr std::size_t kMaxPartsPerReply = 4096;
// Parts that wait for the disk overlap, so a scan of many small buckets pays for few disk
// latencies.
constexpr std::size_t kMaxPendingReads = 8;
// A small part takes up to 0.1 ms, since the event loop cuts it out of its blocks.
constexpr std::size_t kMaxReadsPerStep = 8;
constexpr Duration kMaxStepTime = std::chrono::microseconds(500);

// The client may rely on any one of its claims for the group of `replica`, so the result includes
// all, or is empty.
std::optional<TermClaim> FindTermClaim(
    const google::protobuf::RepeatedPtrField<wire::TermClaim>& claims, const Replica& replica) {
  std::optional<TermClaim> found;
  for (const wire::TermClaim& claim : claims) {
    if (GroupId{claim.group()} != replica.group()) continue;
    if (!replica.IsLeader() || Term{claim.term()} < replica.GetAppliedPosition().term)
      return std::nullopt;
    // Compatibility with 0.7.0: it forwards for clients that would accept a superseded follower.
    if (!claim.compares_verification() &&
        !replica.GetVerificationRecord(NodeId{claim.follower()}).IsEmpty()) {
      return std::nullopt;
    }
    if (found && (found->alternate != NodeId{} || found->term != Term{claim.term()}))
      return std::nullopt;
    found = {NodeId{claim.follower()}, Term{claim.term()}, found ? found->follower : NodeId{}};
  }
  return found;
}

void AddFollowerRecords(const Replica& replica, const TermClaim& claim, wire::ScanReply& reply) {
  for (const NodeId follower : {claim.follower, claim.alternate}) {
    const Verification verification = replica.GetVerificationRecord(follower);
    if (verification.IsEmpty()) continue;
    wire::FollowerRecord& record = *reply.add_follower_records();
    record.set_group(ToInteger(replica.group()));
    record.set_follower(ToInteger(follower));
    EncodeVerification(verification, record);
  }
}

std::uint64_t EstimateMetadataBytes(const KeyRange& range) {
  constexpr std::uint64_t kOtherFieldBytes = 64;
  return range.low.size() + range.high.size() + kOtherFieldBytes;
}

std::uint64_t EstimateMetadataBytes(const ReadResult& result) {
  std::uint64_t size_bytes = EstimateMetadataBytes(result.covered);
  for (const BlockRun& run : result.runs) size_bytes += EstimateMetadataBytes(run.clip);
  for (const std::string& key : result.cut_keys) size_bytes += key.size();
  return size_bytes;
}

void CountBucketStarts(std::span<const BucketDescriptor> buckets, const KeyRange& covered,
                       wire::ScanPiece& piece) {
  const auto starts_inside = [&](const auto& bucket) { return covered.Contains(bucket.range.low); };
  const auto starts_at_low = [&](const auto& bucket) { return bucket.range.low == covered.low; };
  piece.set_bucket_starts(absl::c_count_if(buckets, starts_inside));
  piece.set_starts_at_bucket(absl::c_any_of(buckets, starts_at_low));
}

}  // namespace

void AddFailedPiece(const KeyRegion& region, const Status& status, wire::ScanReply& reply) {
  wire::ScanPiece& piece = *reply.add_pieces();
  ToWire(region, *piece.mutable_range());
  piece.set_code(ToInteger(status.code()));
  piece.set_message(status.message());
}

ScanExecution::ScanExecution(const NodeContext& context, Locator& locator, ReadAdmission& admission,
                             ReadScheduler& scheduler, const wire::ScanRequest& request,
                             std::vector<KeyRegion> regions, Completion done)
    : context_(context),
      locator_(locator),
      admission_(admission),
      scheduler_(scheduler),
      regions_(std::move(regions)),
      client_epoch_(Epoch{request.header().epoch()}),
      budget_{
          request.reverse(), request.limit(),
          request.max_bytes() == 0 ? kMaxReplyBytes : std::min(request.max_bytes(), kMaxReplyBytes),
          std::min(request.stripe_bytes(), kMaxReplyBytes)},
      term_claims_(request.term_claims()),
      read_position_(request.read_position()),
      silent_node_(NodeId{request.silent_node()}),
      window_(request.has_window() ? std::optional(request.window()) : std::nullopt),
      is_from_new_client_(request.header().forwards() > 0 && request.header().epoch() == 0 &&
                          request.header().unresponsive_nodes().empty()),
      stale_image_(request.header().forwards() > 0),
      barriers_cover_request_(regions_.front().range.low == request.intervals().begin()->low() &&
                              regions_.back().range.high == request.intervals().rbegin()->high()),
      done_(std::move(done)) {
  if (stale_image_) reply_.mutable_header()->set_forwards(request.header().forwards());
  if (window_) {
    budget_.changed_after = GetChangedAfter(*window_);
    budget_.shard = {window_->shard_index(), std::max(window_->shard_count(), 1U)};
  }
  if (request.has_time_filter()) {
    using std::chrono::microseconds;
    budget_.time_filter = {Timestamp(microseconds(request.time_filter().since_us())),
                           Timestamp(microseconds(request.time_filter().until_us()))};
  }
}

void ScanExecution::SetQuery(std::shared_ptr<const query::RecordQuery> query,
                             CallbackGuard& guard) {
  query_guard_ = &guard;
  budget_ = query_.emplace(std::move(query), budget_).AdjustReadBudget(budget_);
}

void ScanExecution::DeferFirstReads() { step_read_count_ = kMaxReadsPerStep; }

void ScanExecution::Start(std::vector<BucketGroup*> groups, ExecutionTokens tokens,
                          ReplyToken reply_token, TimePoint deadline) {
  reply_token_ = reply_token;
  deadline_ = deadline;
  const Duration timeout = std::max(Duration{}, deadline - context_.runtime.Now());
  if (regions_.size() == 1 && groups.size() > 1 &&
      context_.membership.settings().addressing == Addressing::kIndex) {
    if (const auto scattered = CutScatteredRange(groups, budget_.reverse, regions_.front().range)) {
      context_.runtime.HitProbe("scan.scattered_range_refused");
      barriers_cover_request_ = false;
      RefuseAsMisdirected({*scattered, regions_.front().slots});
      groups = context_.buckets.FindOwners(regions_.front().range);
    }
  }
  for (ExecutionToken& token : tokens) {
    const auto has_token = [&](BucketGroup* group) {
      return group->replica().group() == token.group;
    };
    if (token.group == GroupId{} || absl::c_any_of(groups, has_token))
      tokens_.push_back(std::move(token));
  }
  const std::vector<KeyRange> intervals = ListIntervals();
  pending_barrier_count_ = groups.size();
  reply_.set_ignores_term_claims(!term_claims_.empty());
  for (BucketGroup* group : groups) {
    const BarrierOptions options = MakeBarrierOptions(group->replica(), timeout);
    if (options.claim) {
      reply_.set_ignores_term_claims(false);
      AddFollowerRecords(group->replica(), *options.claim, reply_);
    }
    if (!term_claims_.empty())
      applied_indexes_[group->replica().group()] = group->replica().GetAppliedIndex();
    auto on_pinned = [self = shared_from_this(), id = group->replica().group()](auto pinned) {
      self->OnPinned(id, std::move(pinned));
    };
    window_ ? group->PinWindow(intervals, options, *window_, std::move(on_pinned))
            : group->PinIntervals(intervals, options, std::move(on_pinned));
  }
}

std::vector<KeyRange> ScanExecution::ListIntervals() const {
  std::vector<KeyRange> intervals;
  intervals.reserve(regions_.size());
  for (const KeyRegion& region : regions_) intervals.push_back(region.range);
  return intervals;
}

BarrierOptions ScanExecution::MakeBarrierOptions(const Replica& replica, Duration timeout) const {
  BarrierOptions options{.timeout = timeout,
                         .claim = FindTermClaim(term_claims_, replica),
                         .asks_one_peer_first = is_from_new_client_,
                         .silent_node = silent_node_};
  if (GroupId{read_position_.group()} == replica.group())
    options.read_position = {Term{read_position_.term()}, LogIndex{read_position_.index()}};
  return options;
}

std::uint32_t ScanExecution::EndPhase() {
  const TimePoint start_time = std::exchange(phase_start_time_, context_.runtime.Now());
  return (phase_start_time_ - start_time) / std::chrono::microseconds(1);
}

void ScanExecution::OnPinned(GroupId group, Result<std::vector<PinnedInterval>> pinned) {
  // The barrier proves nothing if its quorum was declared dead.
  if (pinned && !context_.lease.IsHeld()) pinned = MakeError(context_.lease.MakeRefusal());
  BucketGroup* owner = context_.buckets.FindGroup(group);
  if (pinned) {
    const std::size_t first_index = parts_.size();
    for (PinnedInterval& interval : *pinned) AddPart(std::move(interval), group, Status::Ok());
    for (std::size_t index = first_index; owner != nullptr && index < parts_.size(); ++index)
      parts_[index].applied_position = owner->replica().GetAppliedPosition();
  } else if (owner != nullptr) {
    for (const KeyRegion& region : regions_) {
      for (const auto& bucket :
           owner->ListBuckets(region.range, kMaxDescriptorsPerMessage, budget_.reverse)) {
        AddPart({.range = bucket.range.Intersect(region.range), .slots = bucket.slots}, group,
                pinned.error());
      }
    }
  }
  if (--pending_barrier_count_ > 0) {
    // The wait for another group, which may have no quorum, must not count against this one.
    for (ExecutionToken& token : tokens_) {
      if (token.group == group) token.reference = nullptr;
    }
    return;
  }
  reply_.set_barrier_time_us(EndPhase());
  absl::c_stable_sort(parts_, [](const Part& left, const Part& right) {
    return left.interval.range.low < right.interval.range.low;
  });
  ReportUnownedRegions();
  if (budget_.reverse) absl::c_reverse(parts_);
  admission_.AdmitRead(
      {reply_token_, deadline_, budget_.max_bytes,
       [self = shared_from_this()](const Result<ReadAdmission::Reservation>& reservation) {
         self->OnAdmitted(reservation);
       }});
}

void ScanExecution::OnAdmitted(const Result<ReadAdmission::Reservation>& reservation) {
  if (reservation) {
    reservation_ = *reservation;
    budget_.max_bytes = reservation_.max_bytes;
  }
  for (Part& part : parts_) {
    if (!reservation && part.status.ok()) part.status = reservation.error();
  }
  ReadParts();
}

void ScanExecution::AddPart(PinnedInterval interval, GroupId group, const Status& status) {
  const auto region = absl::c_partition_point(
      regions_, [&](const KeyRegion& other) { return other.range.high <= interval.range.low; });
  const SlotMask requested_slots = interval.slots & region->slots;
  if (!requested_slots.empty())
    parts_.push_back({std::move(interval), requested_slots, group, status});
}

void ScanExecution::RefuseRegion(const KeyRegion& region, const Status& status) {
  metadata_bytes_ += EstimateMetadataBytes(region.range);
  AddFailedPiece(region, status, reply_);
}

void ScanExecution::RefuseAsMisdirected(const KeyRegion& region) {
  if (metadata_bytes_ >= kMaxMetadataBytes / 2) return;
  context_.runtime.HitProbe("scan.interval_not_owned");
  stale_image_ = true;
  RefuseRegion(region, {StatusCode::kMisdirected, "the node does not own the range"});
  if (std::cmp_less(reply_.header().adjustment().buckets_size(), kMaxDescriptorsPerMessage)) {
    AddAdjustment(locator_.ListHints({region.range, budget_.reverse}));
  }
}

void ScanExecution::ReportUnownedRegions() {
  CoverageSet owned;
  for (const Part& part : parts_) owned.Add(part.interval.range, part.interval.slots);
  for (const KeyRegion& region : regions_) {
    for (const KeyRegion& gap : owned.ListGapRegions(region)) RefuseAsMisdirected(gap);
  }
}

// A loop rather than recursion, since cached reads complete inline.
void ScanExecution::ReadParts() {
  if (in_read_loop_ || is_step_queued_) return;
  in_read_loop_ = true;
  const TimePoint step_end_time = context_.runtime.Now() + kMaxStepTime;
  const std::size_t max_pending_count = budget_.limit == 0 ? kMaxPendingReads : 1;
  while (pending_read_count_ < max_pending_count && next_part_index_ < parts_.size()) {
    const bool is_step_over = step_read_count_ >= kMaxReadsPerStep ||
                              (step_read_count_ > 0 && context_.runtime.Now() >= step_end_time);
    if (is_step_over && !finished_slots_.IsAll() && TryQueueNextStep()) break;
    Part& part = parts_[next_part_index_++];
    if (finished_slots_.Covers(part.requested_slots) || next_part_index_ > kMaxPartsPerReply ||
        metadata_bytes_ >= kMaxMetadataBytes) {
      if (stale_image_) DescribeBuckets(part, {}, nullptr);
    } else if (!part.status.ok()) {
      RefuseRegion({part.interval.range, part.requested_slots}, part.status);
      DescribeBuckets(part, {}, nullptr);
    } else {
      StartRead(part);
    }
  }
  in_read_loop_ = false;
  if (pending_read_count_ > 0 || is_step_queued_) return;
  const auto refused =
      absl::c_find_if(parts_, [](const Part& part) { return part.refused_bytes > 0; });
  // The client asks again for what a reply omits, but needs some progress.
  refused == parts_.end() || has_read_part_ ? SendReply() : ReadRefusedPart(*refused);
}

void ScanExecution::StartRead(Part& part) {
  ++step_read_count_;
  ReadOptions options = budget_;
  // A pending read would shrink the budgets of further parts.
  options.has_low_priority = query_ && parts_.size() == 1;
  // The pending reads together stay within twice the remaining budget.
  if (pending_read_count_++ > 0) options.max_bytes = 1 + budget_.max_bytes / kMaxPendingReads;
  options.admit_large_blocks = [this, &part](std::uint64_t size_bytes) {
    return AdmitLargeBlocks(part, size_bytes);
  };
  part.interval.snapshot->Read(part.interval.range, options,
                               [self = shared_from_this(), &part](Result<ReadResult> result) {
                                 if (part.refused_bytes == 0) self->OnRead(part, std::move(result));
                                 --self->pending_read_count_;
                                 self->ReadParts();
                               });
}

bool ScanExecution::TryQueueNextStep() {
  if (!scheduler_.HasRoom(reply_token_)) {
    OmitUnreadParts();
    return false;
  }
  is_step_queued_ = true;
  scheduler_.QueueStep(reply_token_, [self = shared_from_this()] {
    self->is_step_queued_ = false;
    self->step_read_count_ = 0;
    if (self->context_.runtime.Now() > self->deadline_) self->OmitUnreadParts();
    self->ReadParts();
  });
  return true;
}

// The client asks again for what a reply omits, but needs some progress.
void ScanExecution::OmitUnreadParts() {
  if (next_part_index_ > 0) {
    finished_slots_ = SlotMask::All();
  } else {
    step_read_count_ = kMaxReadsPerStep - 1;
  }
}

bool ScanExecution::AdmitLargeBlocks(Part& part, std::uint64_t size_bytes) {
  if (auto charge = admission_.TryReserveLargeBlocks(size_bytes)) {
    large_block_charges_.push_back(std::move(charge));
    return true;
  }
  part.refused_bytes = size_bytes;
  finished_slots_ = SlotMask::All();
  return false;
}

void ScanExecution::ReadRefusedPart(const Part& part) {
  reservation_ = {};
  large_block_charges_.clear();
  auto finish = [self = shared_from_this(), &part](Result<ReadResult> result) {
    self->OnRead(part, std::move(result));
    self->SendReply();
  };
  admission_.AwaitLargeBlocks({reply_token_, deadline_, part.refused_bytes,
                               [this, &part, finish = std::move(finish)](
                                   const Result<ReadAdmission::Reservation>& reservation) {
                                 if (!reservation) return finish(MakeError(reservation.error()));
                                 reservation_ = *reservation;
                                 ReadOptions options = budget_;
                                 options.max_bytes =
                                     std::min(options.max_bytes, part.refused_bytes);
                                 part.interval.snapshot->Read(part.interval.range, options, finish);
                               }});
}

// The execution keeps its reservation and its tokens meanwhile, which bounds the workers' queue.
void ScanExecution::EvaluateQuery(QueryExecution query) {
  context_.runtime.HitProbe("scan.query_evaluated");
  RunOnWorker(
      context_.runtime, WorkClass::kQuery,
      [query = std::move(query), reply = std::move(reply_),
       blocks = std::move(attachment_)]() mutable {
        query.EvaluateReply(reply, blocks);
        return std::pair(std::move(reply), std::move(blocks));
      },
      query_guard_->Wrap([self = shared_from_this()](auto result) {
        std::tie(self->reply_, self->attachment_) = std::move(result);
        self->RecountBuckets();
        self->SendReply();
      }));
}

void ScanExecution::RecountBuckets() {
  for (wire::ScanPiece& piece : *reply_.mutable_pieces()) {
    const BucketGroup* group = context_.buckets.FindGroup(GroupId{piece.group()});
    if (group == nullptr || piece.bucket_starts() == 0) continue;
    const KeyRange covered = FromWire(piece.range());
    CountBucketStarts(group->ListBuckets(covered, kMaxDescriptorsPerMessage, budget_.reverse),
                      covered, piece);
  }
}

void ScanExecution::SendReply() {
  if (query_ && !attachment_.empty()) return EvaluateQuery(*std::exchange(query_, std::nullopt));
  reply_.set_read_time_us(EndPhase());
  done_(reply_, attachment_);
}

void ScanExecution::OnRead(const Part& part, Result<ReadResult> result) {
  if (!result) return RefuseRegion({part.interval.range, part.requested_slots}, result.error());
  const std::uint64_t size_bytes = CountBlockBytes(result->runs);
  const std::uint64_t metadata_bytes = metadata_bytes_ + EstimateMetadataBytes(*result);
  if (attachment_bytes_ > 0 && attachment_bytes_ + size_bytes + metadata_bytes > kMaxContentBytes) {
    finished_slots_ = SlotMask::All();  // The client asks again for what a reply omits.
    return;
  }
  attachment_bytes_ += size_bytes;
  metadata_bytes_ = metadata_bytes;
  has_read_part_ = true;
  wire::ScanPiece& piece = *reply_.add_pieces();
  ToWire(KeyRegion{result->covered, part.interval.slots}, *piece.mutable_range());
  piece.set_group(ToInteger(part.group));
  if (!term_claims_.empty()) piece.set_applied_index(ToInteger(applied_indexes_[part.group]));
  if (window_) {
    FillWindowPiece(context_.membership.cluster_id(), part.interval, result->covered,
                    *piece.mutable_window());
    metadata_bytes_ += piece.window().ByteSizeLong();
  }
  for (BlockRun& run : result->runs) {
    ToWire(run, *piece.add_runs());
    for (Slice& block : run.blocks) attachment_.push_back(std::move(block));
  }
  for (std::string& key : result->cut_keys) reply_.add_cut_keys(std::move(key));
  DescribeBuckets(part, result->covered, &piece);
  if (BucketGroup* group = context_.buckets.FindGroup(part.group)) {
    const bool is_selective = window_ || budget_.time_filter;
    group->RecordSentBytes(result->covered.low,
                           std::max(size_bytes, is_selective ? result->examined_bytes : 0));
    if (query_ || result->covered != part.interval.range) AddReadPosition(part, group->replica());
  }

  budget_.max_bytes -= std::min(size_bytes, budget_.max_bytes);
  if (result->covered != part.interval.range) finished_slots_ |= part.interval.slots;
  if (budget_.max_bytes == 0) finished_slots_ = SlotMask::All();
}

// Only for a group that has a piece, since the client checks its term claims against the pieces.
void ScanExecution::AddReadPosition(const Part& part, const Replica& replica) {
  const auto is_of_group = [&part](const wire::ReadPosition& position) {
    return GroupId{position.group()} == part.group;
  };
  if (budget_.limit != 0 || !part.applied_position || !barriers_cover_request_ ||
      absl::c_any_of(reply_.read_positions(), is_of_group)) {
    return;
  }
  const LogPosition required =
      replica.FindRequiredPosition(ListIntervals(), *part.applied_position);
  wire::ReadPosition& position = *reply_.add_read_positions();
  position.set_group(ToInteger(part.group));
  position.set_term(ToInteger(required.term));
  position.set_index(ToInteger(required.index));
}

void ScanExecution::DescribeBuckets(const Part& part, const KeyRange& covered,
                                    wire::ScanPiece* piece) {
  const BucketGroup* group = context_.buckets.FindGroup(part.group);
  if (group == nullptr) return;
  const auto buckets =
      group->ListBuckets(part.interval.range, kMaxDescriptorsPerMessage, budget_.reverse);
  if (&part == &parts_.front() && !buckets.empty())
    stale_image_ |= buckets.front().epoch != client_epoch_;
  if (stale_image_ &&
      std::cmp_less(reply_.header().adjustment().buckets_size(), 2 * kMaxDescriptorsPerMessage))
    AddAdjustment(buckets);
  if (piece != nullptr) CountBucketStarts(buckets, covered, *piece);
}

void ScanExecution::AddAdjustment(std::span<const BucketDescriptor> descriptors) {
  if (!descriptors.empty())
    locator_.adjustments().Append(descriptors, *reply_.mutable_header()->mutable_adjustment());
}

}  // namespace rpstore
