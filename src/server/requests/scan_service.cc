#include "server/requests/scan_service.h"

#include <absl/algorithm/container.h>

#include <functional>

#include "base/error.h"
#include "protocol/query_coding.h"
#include "routing/wire_conversion.h"
#include "server/admission/load_signal.h"
#include "server/requests/scan_execution.h"
#include "server/requests/scan_extent.h"

namespace rpstore {
namespace {

constexpr int kMaxIntervals = 8192;
// Decoding a larger query takes over 0.1 ms.
constexpr std::size_t kMaxInlineQueryBytes = std::size_t{2} << 10;
// Bounds the scheduler's memory. Beyond this size, the start takes less time than the parsing did.
constexpr std::size_t kMaxQueuedRequestBytes = std::size_t{80} << 10;
// A forwarded reply crosses up to four nodes, so it carries few records; with its IAM the client
// fetches the rest directly.
constexpr std::uint64_t kMaxForwardedReplyBytes = std::uint64_t{64} << 10;
constexpr std::size_t kMaxPageCutKeys = 16;

class ForwardedScan
    : public TypedForwardedRequest<MessageType::kScan, wire::ScanRequest, wire::ScanReply> {
 public:
  using TypedForwardedRequest::TypedForwardedRequest;

  void SetFailure(const Status& status) override {
    for (const wire::Range& interval : request().intervals())
      AddFailedPiece(ParseRegion(interval), status, reply());
  }
  bool IsMisdirected() const override {
    return absl::c_all_of(reply().pieces(), [](const wire::ScanPiece& piece) {
      return piece.code() == ToInteger(StatusCode::kMisdirected);
    });
  }
  bool TryRedirect(const Peer& next_hop) override {
    if (!request().accepts_redirect() || request_header().forwards() > 0 || !page_bounds.empty()) {
      return false;
    }
    ToWire(next_hop, *reply().mutable_redirect());
    return true;
  }
  // One large value exceeds the requested size. The refusal keeps the IAM, for a direct retry.
  bool AdmitAttachment(std::size_t size_bytes) override {
    if (size_bytes <= 4 * kMaxForwardedReplyBytes || admission->TryReserveLargeBlocks(size_bytes))
      return true;
    reply().clear_pieces();
    SetFailure({StatusCode::kOverloaded, "the forwarding node has no memory for the reply"});
    return false;
  }
  void FinishReply() override {
    for (const std::string& key : page_bounds) reply().add_cut_keys(key);
    absl::c_sort(*reply().mutable_cut_keys());
  }

  // Sent as cut keys, so that the client looks up the remaining index pages in parallel.
  std::vector<std::string> page_bounds;
  ReadAdmission* admission = nullptr;
};

Result<std::vector<KeyRegion>> ParseScan(const Incoming& incoming, wire::ScanRequest& request) {
  if (!incoming.ParseBody(request))
    return MakeError(StatusCode::kInvalidArgument, "malformed scan request");
  if (request.intervals().empty() || request.intervals_size() > kMaxIntervals) {
    return MakeError(StatusCode::kInvalidArgument,
                     "scan request has {} intervals; the limit is 1 to {}",
                     request.intervals_size(), kMaxIntervals);
  }
  std::vector<KeyRegion> regions;
  for (const wire::Range& message : request.intervals()) {
    KeyRegion region = ParseRegion(message);
    if (region.empty() || region.range.high > GetEndKey() ||
        (!regions.empty() && region.range.low < regions.back().range.high)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "scan interval {} is empty, out of order or outside the key space",
                       regions.size());
    }
    regions.push_back(std::move(region));
  }
  return regions;
}

RoutingTarget GetRoutingTarget(const wire::ScanRequest& request,
                               const std::vector<KeyRegion>& regions) {
  const KeyRegion& first = request.reverse() ? regions.back() : regions.front();
  // Each neighbor costs three nodes a route, and a client that scans again fetches whole sections.
  return {.range = first.range,
          .reverse = request.reverse(),
          .needs_neighbors = request.limit() == 1,
          .slots = first.slots};
}

// A group with no bucket in the range holds it prepared, and may own it after the barrier.
bool HasOnlyOtherSlots(const BucketGroup& group, const KeyRegion& region) {
  if (region.slots.IsAll()) return false;
  const auto buckets =
      group.ListBuckets(region.range, kMaxDescriptorsPerMessage, /*reverse=*/false);
  return !buckets.empty() && buckets.size() < kMaxDescriptorsPerMessage &&
         absl::c_none_of(buckets, [&](const BucketDescriptor& bucket) {
           return bucket.slots.Overlaps(region.slots);
         });
}

// Returns the high bound of the bucket of `key`, or `key` if none of `groups` owns it. The next
// scan of a tail ends later than this one, but usually in the same bucket.
std::string_view FindBucketEnd(std::span<BucketGroup* const> groups, std::string_view key) {
  for (const BucketGroup* group : groups) {
    if (const BucketDescriptor* bucket = group->FindBucketAt(key)) return bucket->range.high;
  }
  return key;
}

}  // namespace

ScanService::ScanService(const NodeContext& context, Locator& locator, Forwarder& forwarder,
                         ReadAdmission& admission)
    : context_(context),
      locator_(locator),
      forwarder_(forwarder),
      admission_(admission),
      queue_delay_(context.metrics.GetLatencyHistogram(
          "scan_queue_delay_seconds",
          "Time from a scan request's arrival in the kernel to its handler.")),
      latency_(context.metrics.GetLatencyHistogram(
          "scan_request_duration_seconds",
          "Time from the start of a scan request's handler to the reply.")),
      sent_bytes_(context.metrics.GetCounter("scan_sent_bytes_total",
                                             "Encoded block bytes in scan replies.")) {
  context.transport.SetHandler(MessageType::kScan,
                               [this](const Incoming& incoming) { HandleScan(incoming); });
  context.transport.SetHandler(MessageType::kCheckTerm,
                               [this](const Incoming& incoming) { HandleTermCheck(incoming); });
}

void ScanService::HandleTermCheck(const Incoming& incoming) {
  wire::CheckTermRequest request;
  if (!incoming.ParseBody(request)) {
    return context_.transport.ReplyError(incoming.reply_token,
                                         {StatusCode::kInvalidArgument, "malformed term check"});
  }
  wire::CheckTermReply reply;
  SetLoadSignal(context_.runtime.GetLoad(), *reply.mutable_header());
  if (BucketGroup* group = context_.buckets.FindGroup(GroupId{request.claim().group()})) {
    const Term term{request.claim().term()};
    reply.set_confirmed(group->replica().ConfirmTerm(NodeId{request.leader()}, term));
    EncodeVerification(group->replica().GetVerification(), reply);
    const LogPosition exchanged = group->replica().GetExchangedPosition();
    if (exchanged.term == term) reply.set_min_applied_index(ToInteger(exchanged.index));
    const GroupRoute route = group->replica().GetRoute();
    if (route.term > term || route.version > request.route_version()) {
      ToWire(route, *reply.mutable_route());
    }
  }
  context_.transport.Reply(incoming.reply_token, reply, {});
}

void ScanService::HandleScan(const Incoming& incoming) {
  ParsedScan scan{incoming.reply_token, incoming.arrival_time,
                  context_.runtime.Now() - incoming.arrival_time};
  Result<std::vector<KeyRegion>> regions = ParseScan(incoming, scan.request);
  if (!regions) return context_.transport.ReplyError(scan.reply_token, regions.error());
  scan.regions = std::move(*regions);
  scan.start_time = GetReadStartTime(incoming, scan.request.header());
  if (context_.runtime.Now() > scan.GetDeadline()) {
    context_.runtime.HitProbe("scan.expired_request_refused");
    return RefuseScan(scan.reply_token, scan.regions,
                      {StatusCode::kUnavailable, "the read expired before the node received it"});
  }
  RemoveExcessRegions(scan.request.reverse(), scan.regions);
  StartScan(scan, /*may_queue=*/incoming.body.size() <= kMaxQueuedRequestBytes);
}

bool ScanService::TryQueueScan(ParsedScan& scan) {
  const ReplyToken token = scan.reply_token;
  if (!scheduler_.HasRoom(token)) return false;
  scheduler_.QueueStep(token, [this, queued = std::move(scan)]() mutable {
    if (context_.runtime.Now() <= queued.GetDeadline())
      return StartScan(queued, /*may_queue=*/false);
    RefuseScan(queued.reply_token, queued.regions,
               {StatusCode::kOverloaded, "the read waited at the node for its whole timeout"});
  });
  return true;
}

void ScanService::RefuseScan(ReplyToken token, const std::vector<KeyRegion>& regions,
                             const Status& status) {
  wire::ScanReply reply;
  for (const KeyRegion& region : regions) AddFailedPiece(region, status, reply);
  context_.transport.Reply(token, reply, {});
}

void ScanService::StartScan(ParsedScan& scan, bool may_queue) {
  const ReplyToken token = scan.reply_token;
  wire::ScanRequest& request = scan.request;
  std::vector<KeyRegion>& regions = scan.regions;
  std::vector<BucketGroup*> groups = SelectGroups(request, regions);
  if (groups.empty()) {
    const RoutingTarget target = GetRoutingTarget(request, regions);
    const std::size_t max_page_count = request.header().forwards() == 0 ? kMaxPageCutKeys : 0;
    if (request.max_bytes() == 0 || request.max_bytes() > kMaxForwardedReplyBytes)
      request.set_max_bytes(kMaxForwardedReplyBytes);
    request.clear_term_claims();  // The follower checks its fences against this node only.
    auto forwarded =
        std::make_shared<ForwardedScan>(std::move(request), target, token, scan.start_time);
    forwarded->admission = &admission_;
    for (const KeyRange& page :
         locator_.pages().ListPages(target.range, max_page_count, target.reverse)) {
      if (page.low > target.range.low) forwarded->page_bounds.push_back(page.low);
    }
    return forwarder_.ForwardToOwner(forwarded);
  }

  const std::string& encoded_query =
      request.revised_query().empty() ? request.query() : request.revised_query();
  const bool is_wide = encoded_query.size() > kMaxInlineQueryBytes || IsScanWide(groups, regions);
  if (is_wide && may_queue && TryQueueScan(scan)) return;
  if (is_wide) RemoveExcessBuckets(groups, request.reverse(), regions);
  Result<std::shared_ptr<const query::RecordQuery>> query = DecodeQuery(encoded_query);
  if (!query) return context_.transport.ReplyError(token, query.error());
  // Compatibility with 0.7.0: its client must evaluate every piece by the same rules, its own.
  if (*query != nullptr && request.revised_query().empty() &&
      absl::c_any_of((*query)->predicates(),
                     std::mem_fn(&query::Predicate::IsMisreadByPreviousRelease))) {
    *query = nullptr;
  }
  const bool is_slow =
      is_wide || *query != nullptr || request.has_window() || request.has_time_filter();
  ExecutionTokens execution_tokens =
      (is_slow ? slow_limiter_ : plain_limiter_).AcquireTokens(groups);
  if (execution_tokens.empty()) {
    return RefuseScan(token, regions,
                      MakeStatus(StatusCode::kOverloaded, "{} scans are in progress",
                                 ExecutionLimiter::kMaxExecutions));
  }
  if (request.accepts_pushed_adjustments() && request.header().forwards() == 0) {
    recent_readers_.RecordRead(token, regions.front().range.low,
                               FindBucketEnd(groups, regions.back().range.high));
  }
  const TimePoint start_time = context_.runtime.Now();
  const Duration queue_time = start_time - scan.arrival_time;
  queue_delay_.Observe(std::chrono::duration<double>(scan.socket_delay).count());
  auto send_reply = [this, token, start_time, queue_time, socket_delay = scan.socket_delay,
                     is_window = request.has_window()](wire::ScanReply& reply,
                                                       const std::vector<Slice>& attachment) {
    // A window also waits for a log entry, which is no sign of load.
    admission_.RecordReadDelay(socket_delay +
                               std::chrono::microseconds(is_window ? 0 : reply.barrier_time_us()));
    reply.set_queue_time_us(queue_time / std::chrono::microseconds(1));
    SetLoadSignal(context_.runtime.GetLoad(), *reply.mutable_header());
    context_.transport.Reply(token, reply, attachment);
    std::size_t size_bytes = 0;
    for (const Slice& block : attachment) size_bytes += block.size();
    sent_bytes_.Increment(static_cast<double>(size_bytes));
    if (is_window) return;
    latency_.Observe(std::chrono::duration<double>(context_.runtime.Now() - start_time).count());
  };
  const auto execution =
      std::make_shared<ScanExecution>(context_, locator_, admission_, scheduler_, request,
                                      std::move(regions), std::move(send_reply));
  if (*query != nullptr) execution->SetQuery(std::move(*query), guard_);
  if (is_wide) execution->DeferFirstReads();
  execution->Start(std::move(groups), std::move(execution_tokens), token, scan.GetDeadline());
}

std::vector<BucketGroup*> ScanService::SelectGroups(const wire::ScanRequest& request,
                                                    const std::vector<KeyRegion>& regions) {
  std::vector<BucketGroup*> groups;
  for (const KeyRegion& region : regions) {
    for (BucketGroup* group : context_.buckets.FindOwners(region.range)) {
      if (!absl::c_linear_search(groups, group) && !HasOnlyOtherSlots(*group, region))
        groups.push_back(group);
    }
  }
  if (request.header().epoch() != 0) return groups;

  // The client has no image of the range. Answering whichever parts happen to be here would teach
  // it little, so the request goes through the index page to the owner of its first key.
  const RoutingTarget target = GetRoutingTarget(request, regions);
  for (const BucketGroup* group : groups) {
    const auto first = group->ListBuckets(target.range, 1, target.reverse);
    if (first.empty() || target.StartsIn(first.front())) return groups;
  }
  return {};
}

}  // namespace rpstore
