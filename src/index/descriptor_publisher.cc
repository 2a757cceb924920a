#include "index/descriptor_publisher.h"

#include "index/index.pb.h"

namespace rpstore {
namespace {

constexpr Duration kMinRefreshPeriod = std::chrono::seconds(30);
// The buckets of a group may be scattered over thousands of pages.
constexpr Duration kMinRefreshPeriodPerPage = std::chrono::milliseconds(250);
// In case buckets appear without an event, as when the leader reopens its state.
constexpr Duration kListingPeriod = std::chrono::minutes(1);
// A connection fails within this time if its peer does not acknowledge a message.
constexpr Duration kMaxDisconnectDelay = std::chrono::seconds(10);
// The transport drops messages for less than this after a failed attempt to connect.
constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(100);

wire::DescriptorPublication MakePublication(const IndexContext& context, const KeyRange& page,
                                            std::span<const BucketDescriptor> descriptors,
                                            bool relayed) {
  wire::DescriptorPublication message;
  message.set_relayed(relayed);
  if (!relayed) ToWire(page, *message.mutable_page());
  context.adjustments.Append(descriptors, *message.mutable_descriptors());
  return message;
}

}  // namespace

std::vector<BucketDescriptor> SelectOverlapping(std::span<const BucketDescriptor> buckets,
                                                const KeyRange& page) {
  std::vector<BucketDescriptor> selected;
  for (const BucketDescriptor& bucket : buckets) {
    if (bucket.range.Overlaps(page)) selected.push_back(bucket);
  }
  return selected;
}

void PublishToPage(IndexContext& context, const KeyRange& page,
                   std::span<const BucketDescriptor> descriptors, bool relayed) {
  wire::DescriptorPublication message = MakePublication(context, page, descriptors, relayed);
  const std::vector<NodeId>& holders = context.pages.GetHolders(page);
  const std::size_t direct_count = std::min(holders.size(), PageDirectory::kMinHolderCount);
  for (std::size_t rank = 0; rank < direct_count; ++rank) {
    message.clear_further_holders();
    for (std::size_t index = rank + direct_count; index < holders.size(); index += direct_count) {
      message.add_further_holders(ToInteger(holders[index]));
    }
    context.SendToNode(holders[rank], MessageType::kPublishDescriptors, message);
  }
}

DescriptorPublisher::DescriptorPublisher(IndexContext& context) : context_(context) {
  context.transport.AddDisconnectListener(
      [this](NodeId node) { disconnect_times_[node] = context_.runtime.Now(); });
}

void DescriptorPublisher::PublishEvent(const BucketEvent& event) {
  if (!event.is_leader || event.buckets.empty()) return;
  const bool changes_owner =
      event.kind != BucketEvent::Kind::kSplit && event.kind != BucketEvent::Kind::kMerged;
  const KeyRange range = GetEnclosingRange(event.buckets);
  if (changes_owner) groups_[event.group].moved_ranges.Add(range);
  for (const KeyRange& page : context_.pages.ListPages(range)) {
    PublishToPage(context_, page, SelectOverlapping(event.buckets, page), /*relayed=*/false);
    if (!changes_owner) continue;
    auto& publications = groups_[event.group].publications;
    if (const auto entry = publications.find(page.low); entry != publications.end())
      entry->second.change_time = context_.runtime.Now();
  }
}

void DescriptorPublisher::RelayToOtherPages(std::span<const BucketDescriptor> descriptors,
                                            const KeyRange& addressed_page) {
  if (descriptors.empty()) return;
  for (const KeyRange& page :
       context_.pages.ListPages(GetEnclosingRange(descriptors).Intersect(addressed_page))) {
    if (page.low == addressed_page.low) continue;
    PublishToPage(context_, page, SelectOverlapping(descriptors, page), /*relayed=*/true);
  }
}

void DescriptorPublisher::RefreshPages(std::span<const KeyRange> changed_ranges) {
  const TimePoint now = context_.runtime.Now();
  auto previous = std::exchange(groups_, {});
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    const GroupId id = group->replica().group();
    GroupPages& pages = groups_[id] = std::move(previous[id]);
    const CoverageSet moved_ranges = std::exchange(pages.moved_ranges, {});
    if (now >= pages.next_listing_time) {
      pages.next_listing_time = now + kListingPeriod;
      UpdatePages(*group, KeyRange::All(), pages);
    } else {
      for (const KeyRange& range : changed_ranges) UpdatePages(*group, range, pages);
      for (const KeyRange& range : moved_ranges.ListCovered(KeyRange::All()))
        UpdatePages(*group, context_.pages.ExtendToPages(range), pages);
    }
    const Duration period = std::max<Duration>(
        kMinRefreshPeriod, kMinRefreshPeriodPerPage * std::ssize(pages.publications));
    for (auto& [low, publication] : pages.publications) {
      // A holder that has restarted has lost its entries.
      if (publication.refresh_time > now + 2 * kMinRefreshPeriod &&
          std::ranges::any_of(publication.holders,
                              [this](NodeId node) { return disconnect_times_.contains(node); })) {
        publication.refresh_time = DrawRefreshTime(kMinRefreshPeriod);
      }
      if (now >= publication.refresh_time) {
        Publish(*group, {low, publication.page_high}, period, publication);
      } else if (publication.change_time > now - kMaxDisconnectDelay) {
        RepeatLostChange(*group, {low, publication.page_high}, publication);
      }
    }
  }
  std::erase_if(disconnect_times_,
                [now](const auto& entry) { return entry.second + kMaxReconnectDelay < now; });
}

void DescriptorPublisher::UpdatePages(BucketGroup& group, KeyRange range, GroupPages& pages) {
  auto previous = ExtractPages(pages.publications, range);
  while (!range.empty()) {
    const std::vector<BucketDescriptor> first = group.ListBuckets(range, 1, false);
    if (first.empty()) break;
    const KeyRange page = context_.pages.FindPage(first.front().range.Intersect(range));
    Publication& publication = pages.publications[page.low] = std::move(previous[page.low]);
    // The holders of a page that has shrunk already have its entries.
    if (page.high > publication.page_high ||
        context_.pages.GetHolders(page) != publication.holders) {
      publication.refresh_time = {};
    }
    publication.page_high = range.low = page.high;
  }
}

TimePoint DescriptorPublisher::DrawRefreshTime(Duration period) {
  return context_.runtime.Now() + period + Duration(context_.runtime.random()() % period.count());
}

void DescriptorPublisher::Publish(BucketGroup& group, const KeyRange& page, Duration refresh_period,
                                  Publication& publication) {
  const TimePoint now = context_.runtime.Now();
  if (publication.refresh_time == TimePoint() ||
      publication.change_time > now - kMaxDisconnectDelay)
    publication.change_time = now;
  publication.holders = context_.pages.GetHolders(page);
  publication.refresh_time = DrawRefreshTime(refresh_period);
  PublishToPage(context_, page, group.ListBuckets(page, kMaxDescriptorsPerMessage, false),
                /*relayed=*/false);
}

void DescriptorPublisher::RepeatLostChange(BucketGroup& group, const KeyRange& page,
                                           Publication& publication) {
  const TimePoint min_disconnect_time = publication.change_time - kMaxReconnectDelay;
  for (const NodeId holder : publication.holders) {
    const auto disconnect = disconnect_times_.find(holder);
    if (disconnect == disconnect_times_.end() || disconnect->second < min_disconnect_time) continue;
    context_.runtime.HitProbe("index.publication_repeated");
    publication.change_time = context_.runtime.Now();
    const auto buckets = group.ListBuckets(page, kMaxDescriptorsPerMessage, /*reverse=*/false);
    context_.SendToNode(holder, MessageType::kPublishDescriptors,
                        MakePublication(context_, page, buckets, /*relayed=*/false));
  }
}

}  // namespace rpstore
