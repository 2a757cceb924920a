#include "index/page_store.h"

#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

constexpr Duration kFetchTimeout = std::chrono::milliseconds(100);

// The mean node has as many entries as buckets, but one with little memory may hold large pages.
std::size_t ComputeEntryLimit(const BucketHost& buckets) {
  constexpr std::size_t kMinEntryLimit = 65536;
  return std::max<std::size_t>(kMinEntryLimit, buckets.GetBucketMemory().GetMaxBucketCount());
}

}  // namespace

PageStore::PageStore(IndexContext& context)
    : context_(context),
      entries_(ComputeEntryLimit(context.buckets)),
      retention_(2 * ComputeEntryLimit(context.buckets)) {
  context_.transport.SetHandler(MessageType::kFetchPage,
                                [this](const Incoming& incoming) { HandleFetch(incoming); });
}

void PageStore::Insert(std::span<const BucketDescriptor> descriptors) {
  for (const BucketDescriptor& descriptor : descriptors) {
    entries_.Insert(descriptor);
    changed_ranges_.Add(descriptor.range);
    RetainRange(descriptor.range);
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
  context_.CallNode(holder, MessageType::kFetchPage, request, kFetchTimeout,
                    std::move(handle_reply));
}

void PageStore::HandleFetch(const Incoming& incoming) const {
  wire::ImageAdjustment reply;
  if (wire::Range page; incoming.ParseBody(page)) {
    context_.adjustments.Append(entries_.List(FromWire(page), kMaxDescriptorsPerMessage), reply);
  }
  context_.transport.Reply(incoming.reply_token, reply, {});
}

std::vector<KeyRange> PageStore::ListHeldPages() const {
  std::vector<KeyRange> pages;
  KeyRange remaining = KeyRange::All();
  while (const auto* first = entries_.FindFirst(remaining.low, remaining.high, false)) {
    KeyRange page = context_.pages.FindPage(first->range.Intersect(remaining));
    remaining.low = page.high;
    if (context_.pages.IsHeldLocally(page)) pages.push_back(std::move(page));
  }
  return pages;
}

void PageStore::StartPeriod() {
  ++period_;
  for (const KeyRange& page : ListHeldPages()) RetainRange(page);
  for (const BucketDescriptor& retained : retention_.List(KeyRange::All(), SIZE_MAX)) {
    if (retained.epoch >= Epoch{period_}) continue;
    entries_.Erase(retained.range);
    changed_ranges_.Add(retained.range);
    retention_.Erase(retained.range);
  }
}

void PageStore::RetainRange(const KeyRange& range) {
  retention_.Insert({range, Epoch{period_ + kRetentionPeriodCount}});
}

}  // namespace rpstore
