#include "index/page_store.h"

#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr Duration kMinFetchTimeout = std::chrono::milliseconds(100);
constexpr int kRoundTripsPerFetch = 4;

// The mean node has as many entries as buckets, but one with little memory may hold large pages.
std::size_t ComputeEntryLimit(const BucketHost& buckets) {
  constexpr std::size_t kMinEntryLimit = 65536;
  return std::max<std::size_t>(kMinEntryLimit, buckets.GetBucketMemory().GetMaxBucketCount());
}

}  // namespace

PageStore::PageStore(IndexContext& context)
    : context_(context), entries_(ComputeEntryLimit(context.buckets)) {
  context_.transport.SetHandler(MessageType::kFetchPage,
                                [this](const Incoming& incoming) { HandleFetch(incoming); });
}

void PageStore::Insert(std::span<const BucketDescriptor> descriptors) {
  for (const BucketDescriptor& descriptor : descriptors) {
    entries_.Insert(descriptor);
    retained_ranges_.back().Add(descriptor.range);
  }
}

void PageStore::FetchPage(const KeyRange& page, NodeId holder, Task done) {
  const auto [waiters, is_first] = fetch_waiters_.try_emplace(page.low);
  waiters->second.push_back(std::move(done));
  if (!is_first) return;
  context_.runtime.HitProbe("index.page_fetched");
  wire::Range request;
  ToWire(page, request);
  auto handle_reply = [this, waiters = waiters](const Result<Incoming>& result) {
    if (wire::ImageAdjustment reply; result && result->ParseBody(reply)) {
      Insert(context_.ReceiveDescriptors(reply));
    }
    const auto finished = fetch_waiters_.extract(waiters);
    for (Task& waiter : finished.mapped()) waiter();
  };
  context_.CallNode(holder, MessageType::kFetchPage, request,
                    context_.transport.ScaleDelay(kMinFetchTimeout, kRoundTripsPerFetch),
                    std::move(handle_reply));
}

void PageStore::HandleFetch(const Incoming& incoming) const {
  wire::ImageAdjustment reply;
  if (wire::Range page; incoming.ParseBody(page)) {
    context_.adjustments.Append(entries_.List(FromWire(page), kMaxDescriptorsPerMessage), reply);
  }
  context_.transport.Reply(incoming.reply_token, reply, {});
}

void PageStore::StartPeriod(std::span<const KeyRange> changed_ranges) {
  for (const KeyRange& range : changed_ranges) RebuildHeldPages(range);
  for (const KeyRange& range : retained_ranges_.back().ListCovered(KeyRange::All())) {
    for (const KeyRange& page : context_.pages.ListPages(range)) {
      if (!context_.pages.IsHeldLocally(page)) continue;
      held_pages_.try_emplace(page.low, DescribePage(page)).first->second.size.reset();
    }
  }
  if (retained_ranges_.size() > kRetentionPeriodCount) DropExpiredEntries();
  retained_ranges_.emplace_back();
}

void PageStore::RebuildHeldPages(KeyRange range) {
  HeldPages previous = ExtractPages(held_pages_, range);
  while (const auto* first =
             range.empty() ? nullptr : entries_.FindFirst(range.low, range.high, false)) {
    const KeyRange page = context_.pages.FindPage(first->range.Intersect(range));
    range.low = page.high;
    if (!context_.pages.IsHeldLocally(page)) continue;
    HeldPage& held = held_pages_[page.low] = DescribePage(page);
    const auto earlier = previous.find(page.low);
    if (earlier == previous.end() || earlier->second.range != page) continue;
    held.size = earlier->second.size;
    previous.erase(earlier);
  }
  for (const auto& [low, page] : previous) retained_ranges_.back().Add(page.range);
}

PageStore::HeldPage PageStore::DescribePage(const KeyRange& page) const {
  return {page, context_.pages.GetHolders(page).front() == context_.membership.self().peer.id};
}

void PageStore::DropExpiredEntries() {
  CoverageSet expired;
  for (const KeyRange& range : retained_ranges_.front().ListCovered(KeyRange::All())) {
    for (const KeyRange& page : context_.pages.ListPages(range)) {
      if (!context_.pages.IsHeldLocally(page)) expired.Add(page.Intersect(range));
    }
  }
  retained_ranges_.pop_front();
  for (const CoverageSet& later : retained_ranges_) {
    for (const KeyRange& range : expired.ListCovered(KeyRange::All())) {
      for (const KeyRange& kept : later.ListCovered(range)) expired.Remove(kept);
    }
  }
  for (const KeyRange& range : expired.ListCovered(KeyRange::All())) entries_.Erase(range);
}

}  // namespace rpstore
