// How ScanFetcher handles replies. Planning, sending and hedging are in scan_fetcher.cc.

#include <algorithm>

#include "base/error.h"
#include "base/planted_bug.h"
#include "client/scan_fetcher.h"
#include "protocol/frame.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

using State = ScanSegment::State;

constexpr std::size_t kEstimateSampleCount = 8;

Status GetPieceError(const wire::ScanPiece& piece) {
  return {DecodeStatusCode(piece.code()).value_or(StatusCode::kUnavailable), piece.message()};
}

}  // namespace

void ScanFetcher::HandleReply(std::uint64_t request_id, const Peer& target,
                              const ScanTimeline::RequestTimes& times, Status status,
                              const wire::ScanReply& reply, const Result<Incoming>& answer) {
  const auto entry = requests_.extract(request_id);
  const Request request = entry ? std::move(entry.mapped()) : Request{};
  bool made_progress = false;
  const TimePoint now = context_.runtime.Now();
  RecordNodeTime(target.address, times.reply_time - times.send_time, stats_);
  if (entry && !status.ok()) timeline_.AttributeUntil(now, &ScanPhases::retry);
  if (status.ok()) {
    unanswered_hedged_.erase(request_id);
    timeline_.AttributeReply(times, reply, now);
    stats_.wire_bytes += answer->body.size() + answer->attachment.size();
    if (reply.header().has_adjustment()) ++stats_.iams;
    CountForwards(request_id, request, reply);
    if (reply.has_redirect())
      return RequeueRedirected(request_id, request, FromWire(reply.redirect()));
    const Result<bool> accepted = AcceptPieces(target, reply, answer->attachment);
    made_progress = accepted.value_or(false);
    if (!accepted) status = accepted.error();
  }
  if (status.ok()) RequeueRefusedPieces(request_id, target, reply, made_progress);
  if (made_progress) {
    last_reply_time_ = context_.runtime.Now();
    RequeueAsStripes(request_id, request, reply);
  } else {
    if (status.ok()) status = {StatusCode::kMisdirected, "the reply covered no missing key"};
    RequeueFailed(ListUnanswered(request_id, request), &target, status);
  }
  on_change_();
}

void ScanFetcher::CountForwards(std::uint64_t request_id, const Request& request,
                                const wire::ScanReply& reply) {
  const std::uint32_t forward_count = reply.has_redirect() ? 1 : reply.header().forwards();
  if (forward_count == 0) return;
  if (request_id == 1 && request.is_miss && !is_point_read_ && !reply.header().broadcast()) {
    context_.prefetcher.RecordMiss();
  }
  stats_.forwards = std::max<std::uint64_t>(stats_.forwards, forward_count);
  for (ScanSegment* segment : ListUnanswered(request_id, request)) {
    segment->forward_count += forward_count;
    stats_.forwards = std::max<std::uint64_t>(stats_.forwards, segment->forward_count);
  }
}

void ScanFetcher::RequeueRedirected(std::uint64_t request_id, const Request& request,
                                    const Peer& next_hop) {
  context_.runtime.HitProbe("client.scan_redirected");
  ++context_.stats.forwards;
  ++redirect_count_;
  for (ScanSegment* segment : ListUnanswered(request_id, request)) {
    context_.view.InvalidateOwner(segment->range, segment->owner);
    segment->state = State::kQueued;
    segment->redirect = next_hop;
  }
  on_change_();
}

Result<bool> ScanFetcher::AcceptPieces(const Peer& target, const wire::ScanReply& reply,
                                       const Slice& attachment) {
  const auto pieces = ExtractPieces(reply, attachment, target);
  if (!pieces) return MakeError(pieces.error());
  bool made_progress = false;
  for (int index = 0; index < reply.pieces_size(); ++index) {
    const wire::ScanPiece& message = reply.pieces(index);
    if (message.code() == 0) made_progress |= AcceptPiece((*pieces)[index], message);
  }
  return made_progress;
}

bool ScanFetcher::AcceptPiece(const std::shared_ptr<const ScanPiece>& piece,
                              const wire::ScanPiece& message) {
  bool is_used = false;
  double raw_bytes = 0;
  double record_count = 0;
  for (const DecodeChunk& chunk : DivideIntoChunks(*piece)) {
    raw_bytes += chunk.raw_bytes;
    record_count += chunk.record_count;
    for (ScanSegment* segment : segments_.IsolateMissing(chunk.range)) {
      segment->state = State::kReceived;
      segment->piece = piece;
      segment->raw_bytes = chunk.raw_bytes;
      segment->record_count = chunk.record_count;
      is_used = true;
    }
  }
  if (!is_used) {
    context_.runtime.HitProbe("client.duplicate_piece");
    return false;
  }
  const double weight = 1.0 / std::min(++estimate_.sample_count, kEstimateSampleCount);
  estimate_.raw_bytes += weight * (raw_bytes - estimate_.raw_bytes);
  estimate_.record_count += weight * (record_count - estimate_.record_count);

  groups_.insert(piece->group);
  stats_.buckets += message.bucket_starts();
  if (!lowest_covered_key_ || piece->range.low < *lowest_covered_key_) {
    lowest_covered_key_ = piece->range.low;
    starts_inside_bucket_ = !message.starts_at_bucket();
  }
  return true;
}

void ScanFetcher::RequeueRefusedPieces(std::uint64_t request_id, const Peer& target,
                                       const wire::ScanReply& reply, bool made_progress) {
  for (const wire::ScanPiece& piece : reply.pieces()) {
    if (piece.code() == 0) continue;
    context_.runtime.HitProbe("client.piece_refused");
    const Status error = GetPieceError(piece);
    const std::vector<ScanSegment*> refused = ListUnanswered(request_id, FromWire(piece.range()));
    if (error.code() == StatusCode::kMisdirected) {
      for (ScanSegment* segment : refused) {
        context_.view.InvalidateOwner(segment->range, segment->owner);
        if (!made_progress) continue;
        // The request reached the owner of other keys, so this segment starts a new chain.
        segment->retry = {};
        segment->forward_count = segment->hedge_count = 0;
      }
      RequeueFailed(refused, made_progress ? nullptr : &target, error);
    } else {
      if (reply.header().forwards() == 0) context_.health.SuspectNode(target, Suspicion::kSlow);
      RequeueFailed(refused, &target, error);
    }
  }
}

void ScanFetcher::RequeueAsStripes(std::uint64_t request_id, const Request& request,
                                   const wire::ScanReply& reply) {
  std::vector<std::string> cut_keys(reply.cut_keys().begin(), reply.cut_keys().end());
  std::sort(cut_keys.begin(), cut_keys.end());
  for (const std::string& key : cut_keys) segments_.SplitAt(key);
  for (ScanSegment* segment : ListUnanswered(request_id, request)) {
    context_.runtime.HitProbe("client.gap_requested");
    const auto stripe_index =
        std::upper_bound(cut_keys.begin(), cut_keys.end(), segment->range.low) - cut_keys.begin();
    *segment = {.range = std::move(segment->range), .stripe = next_stripe_ + stripe_index};
    if (IsBugPlanted("ignore_coverage_gap")) segment->state = State::kDecoded;
  }
  if (!cut_keys.empty()) next_stripe_ += cut_keys.size() + 1;
}

void ScanFetcher::RequeueFailed(const std::vector<ScanSegment*>& failed, const Peer* failed_peer,
                                const Status& error) {
  if (failed.empty()) return;
  ++context_.stats.retries;
  ++stats_.retries;
  last_error_ = error;
  RetryState retry = failed.front()->retry;
  if (failed_peer != nullptr) retry.AddFailedPeer(*failed_peer);
  const Backoff backoff =
      ComputeBackoff(context_.runtime, context_.retry_budget, error.code(), retry);
  if (IsPermanentError(error.code()) ||
      (error.code() == StatusCode::kOverloaded && backoff.over_budget)) {
    fatal_error_ = error;
  }
  const bool ignores_gap =
      IsBugPlanted("ignore_coverage_gap") && error.code() == StatusCode::kMisdirected;
  const TimePoint retry_time = context_.runtime.Now() + backoff.delay;
  for (ScanSegment* segment : failed) {
    segment->state = ignores_gap ? State::kDecoded : State::kQueued;
    segment->retry = retry;
    segment->retry_time = retry_time;
  }
}

void ScanFetcher::RejectSegment(ScanSegment& segment, const Status& error) {
  context_.runtime.HitProbe("client.corrupt_block");
  const std::shared_ptr<const ScanPiece> piece = std::move(segment.piece);
  segment.raw_bytes = segment.record_count = 0;
  if (piece->source) {
    wire::CorruptionReport report;
    report.set_group(ToInteger(piece->group));
    ToWire(piece->range, *report.mutable_range());
    context_.transport->Send(*piece->source, MessageType::kReportCorruption, report, {});
    context_.health.SuspectNode(*piece->source, Suspicion::kSlow);
  }
  RequeueFailed({&segment}, piece->source ? &*piece->source : nullptr, error);
}

}  // namespace rpstore::client
