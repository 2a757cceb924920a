#include "client/scan/reply_handler.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"
#include "client/changes/window_state.h"
#include "protocol/frame.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

// Erased and overwritten records count towards a request's limit, so a scan that still lacks
// records multiplies it, from about one block on.
constexpr std::uint64_t kLimitGrowthFactor = 16;
constexpr std::uint64_t kMinGrownLimit = 256;
constexpr std::uint64_t kMaxGrownLimit = std::uint64_t{1} << 20;
// Each segment backs off by itself, and a finely spread range has thousands.
constexpr Duration kMinOverBudgetRetryInterval = std::chrono::milliseconds(5);

}  // namespace

ScanCoverage::SegmentList ScanReplyHandler::ListUnanswered(const PlannedRequest& request) {
  ScanCoverage::SegmentList unanswered;
  for (const KeyRegion& region : request.regions)
    absl::c_copy(coverage_.ListUnanswered(request.id, region), std::back_inserter(unanswered));
  return unanswered;
}

void ScanReplyHandler::HandleReply(const PlannedRequest& request, const wire::ScanReply& reply,
                                   const Slice& attachment) {
  const std::uint32_t forward_count = reply.header().forwards();
  ScanStats& counters = stats_.counters();
  counters.wire_bytes += reply.ByteSizeLong() + attachment.size();
  counters.forwards =
      std::max<std::uint64_t>(counters.forwards, request.forward_count + forward_count);
  if (reply.header().has_adjustment()) ++counters.iams;
  if (reply.has_redirect()) return RequeueRedirected(request, FromWire(reply.redirect()));

  const Result<bool> made_progress = AcceptPieces(request, reply, attachment);
  if (!made_progress) return FailRequest(request, forward_count, made_progress.error());
  RequeueRefused(request, reply, *made_progress);
  if (*made_progress) return RequeueOmitted(request, reply);
  FailRequest(request, forward_count,
              {StatusCode::kMisdirected, "the reply covered no requested key"});
}

void ScanReplyHandler::HandleError(const PlannedRequest& request, const Status& error) {
  FailRequest(request, 0, error);
}

FetchHistory ScanReplyHandler::CountForwards(const ScanSegment& segment,
                                             std::uint32_t forward_count) {
  FetchHistory history = segment.history;
  history.forward_count += forward_count;
  std::uint64_t& longest_chain = stats_.counters().forwards;
  longest_chain = std::max<std::uint64_t>(longest_chain, history.forward_count);
  return history;
}

void ScanReplyHandler::RequeueRedirected(const PlannedRequest& request, const Peer& next_hop) {
  context_.runtime.HitProbe("client.scan_redirected");
  ++context_.stats.forwards;
  // A miss fetches its section anyway, and does not show that buckets move.
  if (!request.is_miss) context_.resolver.RecordForward(request.regions.front().range.low);
  for (const ScanSegment* segment : ListUnanswered(request)) {
    context_.view.InvalidateOwner(segment->region, segment->owner);
    FetchHistory history = CountForwards(*segment, 1);
    history.redirect = next_hop;
    coverage_.Requeue(*segment, std::move(history));
  }
}

Result<bool> ScanReplyHandler::AcceptPieces(const PlannedRequest& request,
                                            const wire::ScanReply& reply, const Slice& attachment) {
  const auto pieces = ExtractPieces(reply, attachment, request.target);
  if (!pieces) return MakeError(pieces.error());
  bool made_progress = false;
  for (int index = 0; index < reply.pieces_size(); ++index) {
    if (reply.pieces(index).code() != 0) continue;
    if (window_ != nullptr) {
      if (Status status = window_->AddPiece(reply.pieces(index)); !status.ok())
        return MakeError(std::move(status));
    }
    if (coverage_.AcceptPiece((*pieces)[index])) {
      stats_.CountPiece(reply.pieces(index));
      made_progress = true;
    } else {
      context_.runtime.HitProbe("client.duplicate_piece");
      made_progress |= absl::c_any_of(request.regions, [&](const KeyRegion& region) {
        return region.Overlaps((*pieces)[index]->region);
      });
    }
  }
  return made_progress;
}

void ScanReplyHandler::RequeueRefused(const PlannedRequest& request, const wire::ScanReply& reply,
                                      bool made_progress) {
  for (const wire::ScanPiece& piece : reply.pieces()) {
    if (piece.code() == 0) continue;
    context_.runtime.HitProbe("client.piece_refused");
    const Status error(DecodeStatusCode(piece.code()).value_or(StatusCode::kUnavailable),
                       piece.message());
    const bool is_misdirected = error.code() == StatusCode::kMisdirected;
    if (!is_misdirected && reply.header().forwards() == 0)
      context_.health.SuspectNode(request.target, Suspicion::kSlow);
    const auto refused = coverage_.ListUnanswered(request.id, ParseRegion(piece.range()));
    if (refused.empty()) continue;
    for (const ScanSegment* segment : refused) {
      if (is_misdirected) context_.view.InvalidateOwner(segment->region, segment->owner);
    }
    FetchHistory history = CountForwards(*refused.front(), reply.header().forwards());
    if (is_misdirected && made_progress) {
      // The request reached the owner of other keys, so these start a new chain.
      RequeueFailed(refused, {.is_stripe = history.is_stripe}, nullptr, error);
      // A cut key in a range that the node lacks in all slots is the bound of an index page.
      for (const ScanSegment* segment : refused) {
        if (segment->region.slots.IsAll()) SplitAtCutKeys(segment, reply);
      }
    } else {
      RequeueFailed(refused, std::move(history), &request.target, error);
    }
  }
}

ScanCoverage::SegmentList ScanReplyHandler::ListOmitted(const PlannedRequest& request,
                                                        const wire::ScanReply& reply) {
  if (request.is_stripe || (has_limit_ && reply.cut_keys().empty())) return ListUnanswered(request);
  ScanCoverage::SegmentList omitted;
  for (const KeyRegion& region : request.regions) {
    for (const ScanSegment* segment : coverage_.IsolateMissing(region)) {
      const bool awaits_same_reply =
          segment->request_id == request.id ||
          (segment->history.hedge_count > 0 && !segment->history.is_stripe);
      if (segment->state == ScanSegment::State::kRequested && awaits_same_reply)
        omitted.push_back(segment);
    }
  }
  return omitted;
}

void ScanReplyHandler::SplitAtCutKeys(const ScanSegment* segment, const wire::ScanReply& reply) {
  std::vector<std::string> cut_keys;
  absl::c_copy_if(reply.cut_keys(), std::back_inserter(cut_keys),
                  [&](const std::string& key) { return segment->region.range.Contains(key); });
  absl::c_sort(cut_keys);
  if (coverage_.order().reverse) absl::c_reverse(cut_keys);
  for (const std::string& key : cut_keys) segment = &coverage_.SplitAt(*segment, key);
}

void ScanReplyHandler::RequeueOmitted(const PlannedRequest& request, const wire::ScanReply& reply) {
  const auto read_positions = reply.read_positions().empty()
                                  ? nullptr
                                  : std::make_shared<const ReadPositions>(reply.read_positions());
  for (const ScanSegment* segment : ListOmitted(request, reply)) {
    context_.runtime.HitProbe("client.gap_requested");
    if (IsBugPlanted("ignore_coverage_gap")) {
      coverage_.MarkDecoded(*segment, {});
      continue;
    }
    FetchHistory history{.read_positions = read_positions};
    history.is_stripe = request.is_stripe || (!has_limit_ && request.regions.size() == 1) ||
                        absl::c_any_of(reply.cut_keys(), [&](const std::string& key) {
                          return segment->region.range.Contains(key);
                        });
    if (has_limit_ && reply.cut_keys().empty()) {
      history.min_limit =
          std::clamp(kLimitGrowthFactor * request.min_limit, kMinGrownLimit, kMaxGrownLimit);
    }
    coverage_.Requeue(*segment, std::move(history));
    SplitAtCutKeys(segment, reply);
  }
}

void ScanReplyHandler::RequeueOverdue(const PlannedRequest& request, const Peer& slow_peer) {
  for (const ScanSegment* segment : ListUnanswered(request)) {
    FetchHistory history = segment->history;
    history.hedge_count = request.hedge_count + 1;
    history.retry.AddFailedPeer(slow_peer);
    history.retry.CountFailure(context_.runtime.Now());
    coverage_.Requeue(*segment, std::move(history));
  }
}

void ScanReplyHandler::FailRequest(const PlannedRequest& request, std::uint32_t forward_count,
                                   const Status& error) {
  const ScanCoverage::SegmentList failed = ListUnanswered(request);
  if (failed.empty()) return;
  RequeueFailed(failed, CountForwards(*failed.front(), forward_count), &request.target, error);
}

void ScanReplyHandler::RequeueFailed(const ScanCoverage::SegmentList& failed, FetchHistory history,
                                     const Peer* failed_peer, const Status& error) {
  ++context_.stats.retries;
  ++stats_.counters().retries;
  last_error_ = error;
  if (failed_peer != nullptr) history.retry.AddFailedPeer(*failed_peer);
  const Backoff backoff =
      ComputeBackoff(context_.runtime, context_.retry_budget, error.code(), history.retry);
  if (IsPermanentError(error.code()) ||
      (error.code() == StatusCode::kOverloaded && backoff.over_budget)) {
    fatal_error_ = error;
  }
  history.retry_time = context_.runtime.Now() + backoff.delay;
  if (backoff.over_budget) {
    next_over_budget_retry_time_ = std::max(next_over_budget_retry_time_, context_.runtime.Now()) +
                                   kMinOverBudgetRetryInterval;
    history.retry_time = std::max(history.retry_time, next_over_budget_retry_time_);
  }
  for (const ScanSegment* segment : failed) {
    coverage_.Requeue(*segment, history);
    if (IsBugPlanted("ignore_coverage_gap") && error.code() == StatusCode::kMisdirected)
      coverage_.MarkDecoded(*segment, {});
  }
}

void ScanReplyHandler::RejectSegment(const ScanSegment& segment, const Status& error) {
  context_.runtime.HitProbe("client.corrupt_block");
  const std::shared_ptr<const ScanPiece> piece = segment.piece;
  if (piece->source) {
    wire::CorruptionReport report;
    report.set_group(ToInteger(piece->group));
    ToWire(piece->region.range, *report.mutable_range());
    context_.transport->Send(*piece->source, MessageType::kReportCorruption, report, {});
    context_.health.SuspectNode(*piece->source, Suspicion::kSlow);
  }
  RequeueFailed({&segment}, segment.history, piece->source ? &*piece->source : nullptr, error);
}

}  // namespace rpstore::client
