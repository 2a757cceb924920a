#include "index/summary_store.h"

#include <absl/algorithm/container.h>

#include "routing/hedged_lookup.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundInterval = 250ms;
constexpr std::size_t kMaxPendingFetches = 32;
constexpr Duration kFetchTimeout = 2s;
constexpr std::size_t kConfirmationPeriodCount = 3;

}  // namespace

SummaryStore::SummaryStore(IndexContext& context)
    : context_(context), unconfirmed_ranges_(kConfirmationPeriodCount) {
  context.transport.SetHandler(MessageType::kInvalidateSummary,
                               [this](const Incoming& incoming) { HandleInvalidation(incoming); });
  context.transport.SetHandler(MessageType::kCopySummary,
                               [this](const Incoming& incoming) { HandleCopyRequest(incoming); });
}

void SummaryStore::ReportEvent(const BucketEvent& event) {
  const bool is_new_owner =
      event.kind == BucketEvent::Kind::kCreated || event.kind == BucketEvent::Kind::kReceived;
  if (!is_new_owner || !event.is_leader || event.buckets.empty() ||
      !HasSummaries(context_.membership))
    return;
  const KeyRange range = GetEnclosingRange(event.buckets);
  wire::Range message;
  ToWire(range, message);
  for (const KeyRange& summary : context_.pages.GetSummaries()) {
    if (!summary.Overlaps(range)) continue;
    for (const NodeId holder : context_.pages.GetSummaryHolders(summary))
      context_.SendToNode(holder, MessageType::kInvalidateSummary, message);
  }
}

void SummaryStore::StartPeriod() {
  UpdateHeldSummaries();
  for (const KeyRange& range : unconfirmed_ranges_.front().ListCovered(KeyRange::All()))
    InvalidatePages(range);
  unconfirmed_ranges_.pop_front();
  unconfirmed_ranges_.emplace_back();
  // A report may have been lost, so the pages are also fetched in turn while they are in use.
  if (!std::exchange(has_served_copy_, false) || summaries_.empty()) return;
  auto entry = summaries_.upper_bound(sweep_cursor_);
  if (entry == summaries_.end()) {
    entry = summaries_.begin();
    sweep_cursor_.clear();
  }
  const KeyRange page =
      context_.pages.FindPage(entry->second.range().Intersect({sweep_cursor_, GetEndKey()}));
  sweep_cursor_ = page.high;
  InvalidatePages(page);
}

void SummaryStore::UpdateHeldSummaries() {
  auto previous = std::exchange(summaries_, {});
  if (!HasSummaries(context_.membership)) return;
  for (const KeyRange& range : context_.pages.GetSummaries()) {
    if (!absl::c_linear_search(context_.pages.GetSummaryHolders(range),
                               context_.membership.self().peer.id)) {
      continue;
    }
    if (auto held = previous.extract(range.high); held && held.mapped().range() == range) {
      summaries_.insert(std::move(held));
      continue;
    }
    summaries_.try_emplace(range.high, range);
    unbuilt_ranges_.Add(range);
    InvalidatePages(range);
  }
}

void SummaryStore::HandleInvalidation(const Incoming& incoming) {
  wire::Range message;
  if (!incoming.ParseBody(message)) return;
  const KeyRange range = FromWire(message).Intersect(KeyRange::All());
  if (range.empty()) return;
  const KeyRange pages = context_.pages.ExtendToPages(range);
  InvalidatePages(pages);
  unconfirmed_ranges_.back().Add(pages);
}

void SummaryStore::HandleCopyRequest(const Incoming& incoming) {
  wire::SummaryRequest request;
  const bool is_valid = incoming.ParseBody(request);
  const KeyRange range = GetRequestedRange(request);
  const Summary* summary = FindSummary(range.low);
  if (!is_valid || summary == nullptr || !summary->range().Covers(range) ||
      !unbuilt_ranges_.ListCovered(summary->range()).empty()) {
    return context_.transport.ReplyError(
        incoming.reply_token, {StatusCode::kUnavailable, "the node has no summary of the range"});
  }
  has_served_copy_ = true;
  SummaryReplyBuilder builder(request);
  builder.AddRange(summary->GetChunks(request.omits_history()), range);
  context_.transport.Reply(incoming.reply_token, builder.reply(), {});
}

void SummaryStore::InvalidatePages(const KeyRange& range) {
  for (const auto& [high, summary] : summaries_)
    stale_ranges_.Add(summary.range().Intersect(range));
  ScheduleRound();
}

void SummaryStore::ScheduleRound() {
  if (round_timer_ != nullptr || stale_ranges_.empty()) return;
  round_timer_ = context_.runtime.Schedule(kRoundInterval, [this] { FetchStalePages(); });
}

// The cursor keeps frequent moves in some pages from starving the others.
void SummaryStore::FetchStalePages() {
  round_timer_ = nullptr;
  std::vector<KeyRange> ranges = stale_ranges_.ListCovered({fetch_cursor_, GetEndKey()});
  absl::c_move(stale_ranges_.ListCovered({"", fetch_cursor_}), std::back_inserter(ranges));
  for (const KeyRange& range : ranges) {
    for (const KeyRange& page :
         context_.pages.ListPages(range, kMaxPendingFetches - pending_fetch_count_)) {
      stale_ranges_.Remove(page);
      fetch_cursor_ = page.high;
      if (FindSummary(page.low) == nullptr) continue;
      std::vector<NodeId> holders = context_.pages.GetHolders(page);
      absl::c_shuffle(holders, context_.runtime.random());
      holders.resize(std::clamp<std::size_t>(holders.size(), 1, PageDirectory::kMinHolderCount));
      FetchPage(page, std::move(holders));
    }
  }
  ScheduleRound();
}

void SummaryStore::FetchPage(const KeyRange& page, std::vector<NodeId> holders) {
  context_.runtime.HitProbe("index.summary_page_fetched");
  wire::SectionRequest request;
  ToWire(page, *request.mutable_range());
  const NodeId holder = holders.back();
  holders.pop_back();
  ++pending_fetch_count_;
  auto handle_reply = [this, page,
                       holders = std::move(holders)](const Result<Incoming>& answer) mutable {
    --pending_fetch_count_;
    wire::PackedPage packed;
    const bool is_valid = answer && answer->ParseBody(packed) && IsValidPage(packed);
    // A holder that has just started lacks entries.
    const bool is_complete = is_valid && !absl::c_linear_search(packed.groups(), 0U);
    if (!is_complete && !holders.empty()) return FetchPage(page, std::move(holders));
    unbuilt_ranges_.Remove(page);
    Summary* summary = FindSummary(page.low);
    if (summary == nullptr) return;
    if (is_valid) summary->ReplacePage(packed, GetHistoryCutoff(context_.runtime.GetWallTime()));
    if (!is_complete) unconfirmed_ranges_.back().Add(page);
  };
  context_.CallNode(holder, MessageType::kFetchPackedPage, request,
                    HedgedLookup::GetFirstHedgeDelay(context_.transport, kFetchTimeout),
                    std::move(handle_reply));
}

Summary* SummaryStore::FindSummary(std::string_view key) {
  const auto entry = summaries_.upper_bound(key);
  return entry != summaries_.end() && entry->second.range().low <= key ? &entry->second : nullptr;
}

}  // namespace rpstore
