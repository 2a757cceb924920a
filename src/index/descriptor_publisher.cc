#include "index/descriptor_publisher.h"

#include "index/index.pb.h"

namespace rpstore {
namespace {

constexpr Duration kMinRefreshPeriod = std::chrono::seconds(30);

}  // namespace

void PublishToPage(IndexContext& context, const KeyRange& page,
                   std::span<const BucketDescriptor> descriptors, bool relayed) {
  wire::DescriptorPublication message;
  message.set_relayed(relayed);
  context.adjustments.Append(descriptors, *message.mutable_descriptors());
  for (const NodeId holder : context.pages.GetHolders(page)) {
    context.SendToNode(holder, MessageType::kPublishDescriptors, message);
  }
}

void DescriptorPublisher::PublishEvent(const BucketEvent& event) {
  if (!event.is_leader || event.buckets.empty()) return;
  const KeyRange span{event.buckets.front().range.low, event.buckets.back().range.high};
  for (const KeyRange& page : context_.pages.ListPages(span)) {
    std::vector<BucketDescriptor> descriptors;
    for (const BucketDescriptor& bucket : event.buckets) {
      if (bucket.range.Overlaps(page)) descriptors.push_back(bucket);
    }
    PublishToPage(context_, page, descriptors, /*relayed=*/false);
  }
}

void DescriptorPublisher::RefreshPages() {
  auto previous = std::exchange(publications_, {});
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    for (KeyRange remaining = KeyRange::All(); !remaining.empty();) {
      const std::vector<BucketDescriptor> first = group->ListBuckets(remaining, 1, false);
      if (first.empty()) break;
      const KeyRange page = context_.pages.FindPage(first.front().range.Intersect(remaining));
      const std::pair key(group->replica().group(), page.low);
      RefreshPage(*group, page, publications_[key] = std::move(previous[key]));
      remaining.low = page.high;
    }
  }
}

void DescriptorPublisher::RefreshPage(BucketGroup& group, const KeyRange& page,
                                      Publication& publication) {
  const TimePoint now = context_.runtime.Now();
  const std::vector<NodeId>& holders = context_.pages.GetHolders(page);
  if (now < publication.refresh_time && page.high <= publication.page_high &&
      holders == publication.holders)
    return;
  const Duration jitter(context_.runtime.random()() % kMinRefreshPeriod.count());
  publication = {page.high, holders, now + kMinRefreshPeriod + jitter};
  PublishToPage(context_, page, group.ListBuckets(page, kMaxDescriptorsPerMessage, false),
                /*relayed=*/false);
}

}  // namespace rpstore
