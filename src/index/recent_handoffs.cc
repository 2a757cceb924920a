#include "index/recent_handoffs.h"

#include <absl/algorithm/container.h>

#include "index/index.pb.h"

namespace rpstore {
namespace {

// Also ends the cycle of a range that has returned to an earlier owner.
constexpr std::uint32_t kMaxReportHops = 4;
constexpr std::size_t kReportingPeriodCount = 4;

}  // namespace

void RecentHandoffs::RecordEvent(const BucketEvent& event) {
  if (event.kind == BucketEvent::Kind::kHandedOff) {
    RecordReport(event.buckets, event.is_leader ? 0 : kMaxReportHops);
  } else if (event.source != GroupId{}) {
    for (const BucketDescriptor& bucket : event.buckets) {
      periods_.front().received.Insert({bucket.range, bucket.epoch, event.source});
    }
  }
}

void RecentHandoffs::RecordReport(std::span<const BucketDescriptor> descriptors,
                                  std::uint32_t hop_count) {
  for (const BucketDescriptor& descriptor : descriptors) {
    periods_.front().handed_off.Insert(descriptor);
  }
  if (descriptors.empty()) return;
  if (listener_) listener_(descriptors);
  if (hop_count >= kMaxReportHops) return;
  for (std::size_t age = 0; age < std::min(kReportingPeriodCount, periods_.size()); ++age) {
    const BucketDescriptor& first = descriptors.front();
    const BucketDescriptor* receipt = periods_[age].received.FindFirst(
        first.range.low, first.range.high, /*reverse=*/false, first.slots);
    if (receipt == nullptr) continue;
    const std::optional<GroupRoute> source = context_.adjustments.FindRoute(receipt->group);
    if (!source) return;
    context_.runtime.HitProbe("index.handoff_reported");
    wire::DescriptorPublication message;
    message.set_relayed(true);
    message.set_report_hops(hop_count + 1);
    context_.adjustments.Append(descriptors, *message.mutable_descriptors());
    return context_.SendToNode(source->leader, MessageType::kPublishDescriptors, message);
  }
}

void RecentHandoffs::StartPeriod() {
  if (periods_.size() == kRetentionPeriodCount) periods_.pop_back();
  periods_.emplace_front();
}

void RecentHandoffs::AppendEntries(const KeyRange& range, bool reverse, std::size_t period_count,
                                   std::vector<BucketDescriptor>& descriptors) const {
  if (range.empty()) return;
  for (std::size_t age = 0; age < std::min(period_count, periods_.size()); ++age) {
    absl::c_move(periods_[age].handed_off.List(range, kMaxDescriptorsPerMessage, reverse),
                 std::back_inserter(descriptors));
  }
}

}  // namespace rpstore
