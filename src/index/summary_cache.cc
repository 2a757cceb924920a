#include "index/summary_cache.h"

#include "index/section_cache.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinRefreshInterval = 2s;
// A request with keys holds writes, so it waits for the refresh only of a copy older than this.
constexpr Duration kMaxCopyAge = 10s;
constexpr Duration kCopyRetention = 60s;
constexpr Duration kHedgeDelay = 150ms;
// A hedge would only add a second handshake to a burst of them.
constexpr Duration kHandshakeHedgeDelay = 500ms;
constexpr Duration kFetchTimeout = 5s;
constexpr std::size_t kMaxCachedBytes = std::size_t{16} << 20;
constexpr std::size_t kMaxPendingReplies = 1024;

}  // namespace

struct SummaryCache::PendingReply {
  ReplyToken token;
  wire::SummaryRequest request;
  std::size_t pending_copy_count = 0;
};

SummaryCache::SummaryCache(IndexContext& context, Metrics& metrics)
    : context_(context), sent_bytes_(GetSentIndexBytesCounter(metrics)) {
  context.transport.SetHandler(MessageType::kFetchSummary,
                               [this](const Incoming& incoming) { HandleRequest(incoming); });
}

void SummaryCache::HandleRequest(const Incoming& incoming) {
  const auto pending = std::make_shared<PendingReply>(PendingReply{incoming.reply_token});
  wire::SummaryRequest& request = pending->request;
  const std::size_t max_request_bytes = (kMaxKeysPerSummaryRequest + 16) * GetEndKey().size();
  if (incoming.body.size() > max_request_bytes || !incoming.ParseBody(request) ||
      std::cmp_greater(request.keys_size(), kMaxKeysPerSummaryRequest)) {
    return context_.transport.ReplyError(
        pending->token, {StatusCode::kInvalidArgument, "malformed SummaryRequest"});
  }
  if (pending_reply_count_ >= kMaxPendingReplies) {
    return context_.transport.ReplyError(
        pending->token, {StatusCode::kOverloaded, "too many requests wait for index summaries"});
  }
  const auto await_copy = [&](const KeyRange& summary) {
    Copy& copy = AcquireCopy(summary, request.omits_history());
    if (!copy.lookup.is_pending() || (!request.keys().empty() && !IsOutdated(copy))) return;
    ++pending->pending_copy_count;
    copy.waiters.emplace_back([this, pending] {
      if (--pending->pending_copy_count == 0) SendReply(*pending);
    });
  };
  ++pending_reply_count_;
  for (const std::string& key : request.keys()) await_copy(context_.pages.FindSummary(key));
  if (request.keys().empty()) std::ranges::for_each(context_.pages.GetSummaries(), await_copy);
  if (pending->pending_copy_count == 0) SendReply(*pending);
}

void SummaryCache::SendReply(const PendingReply& pending) {
  --pending_reply_count_;
  const wire::SummaryRequest& request = pending.request;
  const auto get_chunks = [&](const KeyRange& summary) -> const PackedIndex& {
    return AcquireCopy(summary, request.omits_history()).chunks;
  };
  SummaryReplyBuilder builder(request);
  for (const std::string& key : request.keys())
    builder.AddKey(get_chunks(context_.pages.FindSummary(key)), key);
  if (PrepareAllCopies(request)) {
    const KeyRange range = GetRequestedRange(request);
    for (const KeyRange& summary : context_.pages.GetSummaries()) {
      if (!summary.Overlaps(range)) continue;
      if (!builder.AddRange(get_chunks(summary), summary.Intersect(range))) break;
    }
  }
  sent_bytes_.Increment(static_cast<double>(builder.reply().ByteSizeLong()));
  context_.transport.Reply(pending.token, builder.reply(), {});
}

bool SummaryCache::PrepareAllCopies(const wire::SummaryRequest& request) {
  if (request.max_total_bytes() == 0) return false;
  std::size_t total_bytes = 0;
  for (const KeyRange& summary : context_.pages.GetSummaries()) {
    const auto entry = copies_.find({summary.low, summary.high, request.omits_history()});
    if (entry != copies_.end()) total_bytes += entry->second.chunks.encoded_bytes();
  }
  if (total_bytes > request.max_total_bytes()) return false;
  bool is_ready = true;
  for (const KeyRange& summary : context_.pages.GetSummaries())
    is_ready &= !IsOutdated(AcquireCopy(summary, request.omits_history()));
  return is_ready;
}

SummaryCache::Copy& SummaryCache::AcquireCopy(const KeyRange& summary, bool omits_history) {
  const auto [entry, is_new] = copies_.try_emplace({summary.low, summary.high, omits_history});
  Copy& copy = entry->second;
  if (is_new) {
    copy.range = summary;
    copy.omits_history = omits_history;
    copy.holder_rank = static_cast<int>(context_.runtime.random()() % HedgedLookup::kMaxAttempts);
  }
  if (!copy.lookup.is_pending() &&
      copy.refresh_time < context_.runtime.Now() - kMinRefreshInterval) {
    copy.cursor = summary.low;
    FetchChunks(copy);
  }
  return copy;
}

bool SummaryCache::IsOutdated(const Copy& copy) const {
  return copy.refresh_time < context_.runtime.Now() - kMaxCopyAge;
}

void SummaryCache::FetchChunks(Copy& copy) {
  wire::SummaryRequest request;
  request.set_omits_history(copy.omits_history);
  SetRequestedRange(copy.chunks, {copy.cursor, copy.range.high}, request);
  std::vector<Peer> holders;
  for (const NodeId holder : context_.pages.GetSummaryHolders(copy.range)) {
    const auto node = context_.membership.nodes().find(holder);
    if (node != context_.membership.nodes().end()) holders.push_back(node->second.peer);
  }
  if (holders.empty() ||
      (request.known_digests().empty() && CountCachedBytes() >= kMaxCachedBytes)) {
    return FinishRefresh(copy);
  }
  const bool needs_handshake =
      context_.transport.NeedsTlsHandshake(holders[copy.holder_rank % holders.size()]);
  // It expires with the look-up, after which `copy` may be evicted.
  auto target = std::make_shared<Copy*>(&copy);
  auto send = [this, request = std::move(request), holders = std::move(holders), target,
               first_rank = copy.holder_rank](int attempt, Callback<bool> done) {
    context_.runtime.HitProbe("index.summary_copied");
    const int rank = (first_rank + attempt) % HedgedLookup::kMaxAttempts;
    context_.transport.Call(holders[rank % holders.size()], MessageType::kCopySummary, request, {},
                            kFetchTimeout,
                            [rank, weak_target = std::weak_ptr(target),
                             done = std::move(done)](const Result<Incoming>& answer) mutable {
                              const std::shared_ptr<Copy*> pending = weak_target.lock();
                              wire::SummaryReply reply;
                              if (!pending || !answer || !answer->ParseBody(reply))
                                return done(false);
                              Copy& refreshed = **pending;
                              for (const std::string& bytes : reply.chunks()) {
                                if (wire::PackedPage chunk; chunk.ParseFromString(bytes))
                                  refreshed.chunks.InsertPage(std::move(chunk));
                              }
                              refreshed.cursor = reply.covered_high();
                              refreshed.holder_rank = rank;
                              done(true);
                            });
  };
  copy.lookup.AddWaiter([this, &copy, start = copy.cursor] {
    if (start < copy.cursor && copy.cursor < copy.range.high) return FetchChunks(copy);
    FinishRefresh(copy);
  });
  copy.lookup.Start(context_.runtime, context_.transport,
                    needs_handshake ? kHandshakeHedgeDelay : kHedgeDelay, std::move(send));
}

void SummaryCache::FinishRefresh(Copy& copy) {
  copy.refresh_time = context_.runtime.Now();
  for (Task& waiter : std::exchange(copy.waiters, {})) waiter();
}

std::size_t SummaryCache::CountCachedBytes() const {
  std::size_t size_bytes = 0;
  for (const auto& [id, copy] : copies_) size_bytes += copy.chunks.encoded_bytes();
  return size_bytes;
}

void SummaryCache::EvictUnusedCopies() {
  const TimePoint cutoff = context_.runtime.Now() - kCopyRetention;
  std::erase_if(copies_, [cutoff](const auto& entry) {
    return !entry.second.lookup.is_pending() && entry.second.refresh_time < cutoff;
  });
}

}  // namespace rpstore
