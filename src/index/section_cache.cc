#include "index/section_cache.h"

#include <absl/algorithm/container.h>

#include "routing/packed_page.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxPageAge = 2s;
constexpr Duration kHedgeDelay = 100ms;
constexpr Duration kFetchTimeout = 1s;
constexpr std::size_t kMaxCachedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxReplyBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxPendingReplies = 1024;

}  // namespace

prometheus::Counter& GetSentIndexBytesCounter(Metrics& metrics) {
  return metrics.GetCounter("index_section_sent_bytes_total",
                            "Bytes of packed index pages and moves sent to clients.");
}

struct SectionCache::PendingReply {
  ReplyToken token;
  KeyRange range;
  bool omits_history = false;
  std::optional<TimePoint> moves_since;  // If set, the reply has no pages.
  std::vector<std::uint64_t> known_digests;
  std::vector<std::weak_ptr<const CachedPage>> pages;
  std::size_t pending_page_count = 0;
};

SectionCache::SectionCache(IndexContext& context, const PageStore& store, Metrics& metrics)
    : context_(context), store_(store), sent_bytes_(GetSentIndexBytesCounter(metrics)) {
  for (const MessageType type : {MessageType::kFetchSection, MessageType::kFetchPackedPage}) {
    context.transport.SetHandler(type, [this, type](const Incoming& incoming) {
      wire::SectionRequest request;
      if (!incoming.ParseBody(request) || request.range().high() > GetEndKey() ||
          request.range().ByteSizeLong() > 4 * GetEndKey().size()) {
        return context_.transport.ReplyError(
            incoming.reply_token, {StatusCode::kInvalidArgument, "malformed SectionRequest"});
      }
      if (type == MessageType::kFetchSection) {
        return HandleSectionRequest(request, incoming.reply_token);
      }
      HandlePageRequest(request, incoming.reply_token);
    });
  }
}

void SectionCache::EraseHistory(std::vector<BucketDescriptor>& entries) const {
  const Timestamp cutoff = GetHistoryCutoff(context_.runtime.GetWallTime());
  std::erase_if(entries, [cutoff](const auto& entry) { return EndsBefore(entry.range, cutoff); });
}

void SectionCache::HandlePageRequest(const wire::SectionRequest& request, ReplyToken token) const {
  const KeyRange range = FromWire(request.range());
  std::vector<BucketDescriptor> entries = store_.entries().List(range, kMaxDescriptorsPerMessage);
  if (entries.empty()) {
    return context_.transport.ReplyError(token, {StatusCode::kUnavailable, "the page is empty"});
  }
  if (request.omits_history()) EraseHistory(entries);
  context_.transport.Reply(token, PackPage(range, entries), {});
}

void SectionCache::HandleSectionRequest(const wire::SectionRequest& request, ReplyToken token) {
  if (pending_reply_count_ >= kMaxPendingReplies || cached_bytes_ >= kMaxCachedBytes) {
    return context_.transport.ReplyError(token,
                                         {StatusCode::kOverloaded, "the section cache is full"});
  }
  ++pending_reply_count_;
  const auto pending = std::make_shared<PendingReply>();
  pending->token = token;
  pending->range = FromWire(request.range());
  pending->omits_history = request.omits_history();
  if (request.max_move_age_ms() > 0) {
    pending->moves_since =
        context_.runtime.Now() - std::chrono::milliseconds(request.max_move_age_ms());
  }
  std::copy_n(request.known_digests().begin(),
              std::min<std::size_t>(request.known_digests_size(), kMaxPagesPerSection),
              std::back_inserter(pending->known_digests));
  for (const KeyRange& range : context_.pages.ListPages(pending->range, kMaxPagesPerSection)) {
    std::shared_ptr<CachedPage>& page = pages_[{range.low, range.high, request.omits_history()}];
    if (!page) page = std::make_shared<CachedPage>();
    pending->pages.push_back(page);
    if (!page->lookup.IsActiveSince(context_.runtime.Now() - kMaxPageAge)) {
      FetchPage(range, request.omits_history(), page);
    }
    if (!page->lookup.is_pending()) continue;
    ++pending->pending_page_count;
    page->lookup.AddWaiter([this, pending] {
      if (--pending->pending_page_count == 0) SendReply(*pending);
    });
  }
  if (pending->pending_page_count == 0) SendReply(*pending);
}

void SectionCache::FetchPage(const KeyRange& range, bool omits_history,
                             const std::shared_ptr<CachedPage>& page) {
  std::vector<Peer> holders;
  for (const NodeId holder : context_.pages.GetHolders(range)) {
    const auto node = context_.membership.nodes().find(holder);
    if (node != context_.membership.nodes().end()) holders.push_back(node->second.peer);
  }
  if (holders.empty()) return;
  context_.runtime.HitProbe("index.packed_page_fetched");
  wire::SectionRequest request;
  ToWire(range, *request.mutable_range());
  request.set_omits_history(omits_history);
  auto send = [this, request = std::move(request), holders = std::move(holders),
               weak_page = std::weak_ptr(page)](int attempt, Callback<bool> done) {
    // Each node prefers one holder, whose connection it then reuses. Node ids are odd.
    const std::uint64_t rank = ToInteger(context_.membership.self().peer.id) / 2 + attempt;
    context_.transport.Call(
        holders[rank % holders.size()], MessageType::kFetchPackedPage, request, {},
        HedgedLookup::GetFirstHedgeDelay(context_.transport, kFetchTimeout),
        [this, weak_page, done = std::move(done)](const Result<Incoming>& reply) mutable {
          const std::shared_ptr<CachedPage> cached = weak_page.lock();
          wire::PackedPage packed;
          if (!cached || !reply || !reply->ParseBody(packed) || !IsValidPage(packed))
            return done(false);
          if (packed.digest() != cached->digest) {
            moves_.RecordEntries(UnpackPage(packed, KeyRange::All()), context_.runtime.Now());
          }
          cached_bytes_ += reply->body.size() - cached->bytes.size();
          cached->bytes = reply->body.view();
          cached->digest = packed.digest();
          done(true);
        });
  };
  page->lookup.Start(context_.runtime, context_.transport, kHedgeDelay, std::move(send));
}

void SectionCache::SendReply(const PendingReply& pending) {
  --pending_reply_count_;
  wire::SectionReply reply;
  reply.set_has_split(pending.pages.size() == kMaxPagesPerSection);
  if (pending.moves_since) {
    std::vector<BucketDescriptor> buckets = moves_.ListMoves(pending.range, *pending.moves_since);
    if (pending.omits_history) EraseHistory(buckets);
    for (const BucketDescriptor& bucket : buckets) ToWire(bucket, *reply.add_moved_buckets());
  } else {
    AddChangedPages(pending, reply);
  }
  sent_bytes_.Increment(static_cast<double>(reply.ByteSizeLong()));
  context_.transport.Reply(pending.token, reply, {});
}

void SectionCache::AddChangedPages(const PendingReply& pending, wire::SectionReply& reply) {
  std::size_t size_bytes = 0;
  for (const auto& weak_page : pending.pages) {
    const std::shared_ptr<const CachedPage> page = weak_page.lock();
    if (!page || page->bytes.empty() || absl::c_linear_search(pending.known_digests, page->digest))
      continue;
    reply.add_pages(page->bytes);
    size_bytes += page->bytes.size();
    if (size_bytes >= kMaxReplyBytes) break;
  }
}

void SectionCache::EvictUnusedPages() {
  const TimePoint cutoff = context_.runtime.Now() - kMaxPageAge - kFetchTimeout;
  std::erase_if(pages_, [&](const auto& entry) {
    if (entry.second->lookup.IsActiveSince(cutoff)) return false;
    cached_bytes_ -= entry.second->bytes.size();
    return true;
  });
}

}  // namespace rpstore
