#include "index/page_resizer.h"

#include <algorithm>
#include <cmath>

#include "index/descriptor_publisher.h"

namespace rpstore {
namespace {

constexpr std::size_t kMinPageCapacity = 4;
constexpr std::size_t kMaxPageCapacity = 128;
constexpr Duration kMergeDelay = std::chrono::seconds(10);
constexpr Duration kHandoverTimeout = std::chrono::seconds(2);

// A small file has smaller pages, so that its look-ups spread over many
// nodes. `entry_count` of one page anticipates the pages that its own split adds.
std::size_t ComputePageCapacity(std::size_t page_count, std::size_t entry_count) {
  const auto part_count = static_cast<std::size_t>(std::sqrt(4 * entry_count));
  return std::clamp(std::max(page_count, part_count) / 2, kMinPageCapacity, kMaxPageCapacity);
}

// Returns the distinct keys of `page` at which an entry begins, in ascending order. They measure a
// page's size, since no bound can separate siblings that begin at the same key.
std::vector<std::string_view> ListEntryStarts(const KeyRange& page,
                                              std::span<const BucketDescriptor> descriptors) {
  std::vector<std::string_view> starts;
  starts.reserve(descriptors.size());
  for (const BucketDescriptor& descriptor : descriptors) {
    starts.emplace_back(std::max(page.low, descriptor.range.low));
  }
  std::sort(starts.begin(), starts.end());
  starts.erase(std::unique(starts.begin(), starts.end()), starts.end());
  return starts;
}

struct PendingSplit {
  std::vector<std::string> bounds;
  std::size_t unanswered_count = 0;
  bool is_accepted = true;
};

}  // namespace

PageResizer::PageResizer(IndexContext& context, PageStore& store)
    : context_(context), store_(store) {
  context_.transport.SetHandler(MessageType::kHandOverPage,
                                [this](const Incoming& incoming) { HandleHandover(incoming); });
}

bool PageResizer::CanResize(const KeyRange& page) const {
  const std::vector<NodeId>& holders = context_.pages.GetHolders(page);
  return !holders.empty() && holders.front() == context_.membership.self().peer.id &&
         !changing_pages_.contains(page.low);
}

void PageResizer::ResizePages() {
  const TimePoint now = context_.runtime.Now();
  auto previous = std::exchange(underfull_since_, {});
  for (auto& [low, held] : store_.held_pages()) {
    const KeyRange& page = held.range;
    if (!held.is_first_holder || changing_pages_.contains(low)) continue;
    const auto list_entries = [&] { return store_.entries().List(page, SIZE_MAX); };
    if (!held.size) held.size = ListEntryStarts(page, list_entries()).size();
    const std::size_t size = *held.size;
    const std::size_t capacity =
        ComputePageCapacity(context_.membership.page_bounds().size(), size);
    if (size > capacity) SplitPage(page, list_entries(), capacity / 2);
    if (size > std::max<std::size_t>(1, capacity / 8) || page.low.empty()) continue;
    const TimePoint since = previous.try_emplace(page.low, now).first->second;
    underfull_since_.emplace(page.low, since);
    if (now - since >= kMergeDelay) MergePage(page, list_entries());
  }
}

// The bounds are published together, since a page without its upper bound would lack entries.
void PageResizer::SplitPage(const KeyRange& page, std::span<const BucketDescriptor> descriptors,
                            std::size_t starts_per_part) {
  const std::vector<std::string_view> starts = ListEntryStarts(page, descriptors);
  const std::size_t part_count = starts.size() / starts_per_part;
  if (part_count < 2) return;  // Entries have been evicted since they were counted.
  changing_pages_.insert(page.low);
  const auto split = std::make_shared<PendingSplit>();
  split->unanswered_count = part_count - 1;
  const auto count_reply = [this, split, low = page.low](bool is_accepted) {
    split->is_accepted &= is_accepted;
    if (--split->unanswered_count > 0) return;
    changing_pages_.erase(low);
    if (!split->is_accepted) return;
    for (const std::string& bound : split->bounds) {
      context_.runtime.HitProbe("index.page_split");
      context_.membership.PublishPageBound(bound, true);
    }
  };
  for (std::size_t part = 1; part < part_count; ++part) {
    const std::size_t end = starts.size() * (part + 1) / part_count;
    const KeyRange range{std::string(starts[starts.size() * part / part_count]),
                         end == starts.size() ? page.high : std::string(starts[end])};
    split->bounds.push_back(range.low);
    HandOverEntries(range, store_.entries().List(range, SIZE_MAX), {}, count_reply);
  }
}

void PageResizer::MergePage(const KeyRange& page, std::span<const BucketDescriptor> descriptors) {
  changing_pages_.insert(page.low);
  wire::PageHandover request;
  request.set_removed_bound(page.low);
  HandOverEntries(context_.pages.FindPage({"", page.low}, /*reverse=*/true), descriptors,
                  std::move(request), [this, low = page.low](bool is_accepted) {
                    changing_pages_.erase(low);
                    if (is_accepted) context_.membership.PublishPageBound(low, false);
                  });
}

void PageResizer::HandOverEntries(const KeyRange& target,
                                  std::span<const BucketDescriptor> descriptors,
                                  wire::PageHandover request, Callback<bool> done) {
  PublishToPage(context_, target, descriptors, /*relayed=*/true);
  context_.adjustments.Append(descriptors, *request.mutable_descriptors());
  const std::vector<NodeId>& holders = context_.pages.GetHolders(target);
  if (holders.empty()) return done(false);
  context_.CallNode(
      holders.front(), MessageType::kHandOverPage, request, kHandoverTimeout,
      [done = std::move(done)](const Result<Incoming>& reply) mutable { done(reply.has_value()); });
}

void PageResizer::HandleHandover(const Incoming& incoming) {
  wire::PageHandover request;
  if (!incoming.ParseBody(request)) {
    return context_.transport.ReplyError(incoming.reply_token,
                                         {StatusCode::kInvalidArgument, "malformed PageHandover"});
  }
  if (const std::string& bound = request.removed_bound(); !bound.empty()) {
    const KeyRange page = context_.pages.FindPage({"", bound}, /*reverse=*/true);
    if (page.high != bound || !CanResize(page)) {
      context_.runtime.HitProbe("index.merge_refused");
      return context_.transport.ReplyError(
          incoming.reply_token, {StatusCode::kUnavailable, "the preceding page is changing"});
    }
    context_.runtime.HitProbe("index.page_merged");
    context_.membership.PublishPageBound(bound, false);
  }
  store_.Insert(context_.ReceiveDescriptors(request.descriptors()));
  context_.transport.Reply(incoming.reply_token, wire::PageHandover(), {});
}

}  // namespace rpstore
