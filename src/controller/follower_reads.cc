#include "controller/follower_reads.h"

#include "placement/hot_spots.h"

namespace rpstore {
namespace {

constexpr Duration kReportLifetime = std::chrono::milliseconds(1500);
constexpr int kMaxBucketsPerReport = 256;

}  // namespace

FollowerReads::FollowerReads(ControllerContext& context) : context_(context) {
  context_.SetHandler<wire::ReadReport>(
      MessageType::kReportReads, [this](const auto& report, const Incoming& /*incoming*/) {
        reports_[{GroupId{report.group()}, NodeId{report.follower()}}] = {report,
                                                                          context_.runtime.Now()};
      });
}

void FollowerReads::SendReports() {
  std::erase_if(reports_, [now = context_.runtime.Now()](const auto& entry) {
    return now - entry.second.time > kReportLifetime;
  });
  for (BucketGroup* group : context_.buckets.groups()) {
    const placement::RequestRates rates{0, group->GetReadsPerSecond(),
                                        group->GetSentBytesPerSecond()};
    if (group->replica().IsLeader() || rates.GetReadLoad() < placement::kMinPartLoad) continue;
    const auto leader = context_.membership.nodes().find(group->replica().GetRoute().leader);
    if (leader == context_.membership.nodes().end()) continue;
    wire::ReadReport report;
    report.set_group(ToInteger(group->replica().group()));
    report.set_follower(ToInteger(context_.GetSelfId()));
    for (const BucketStats& bucket : group->ListActiveBucketStats()) {
      if (placement::GetReadRates(bucket).GetReadLoad() * kMaxBucketsPerReport <
          rates.GetReadLoad()) {
        continue;
      }
      wire::ReadReport::Bucket& entry = *report.add_buckets();
      entry.set_low(bucket.descriptor.range.low);
      entry.set_reads_per_second(bucket.reads_per_second);
      entry.set_sent_bytes_per_second(bucket.sent_bytes_per_second);
    }
    context_.transport.Send(leader->second.peer, MessageType::kReportReads, report, {});
  }
}

std::vector<const wire::ReadReport::Bucket*> FollowerReads::ListEntries(GroupId group) const {
  std::vector<const wire::ReadReport::Bucket*> entries;
  for (const auto& [sender, report] : reports_) {
    if (sender.first != group) continue;
    for (const auto& entry : report.message.buckets()) entries.push_back(&entry);
  }
  return entries;
}

placement::RequestRates FollowerReads::GetRates(GroupId group) const {
  placement::RequestRates rates;
  for (const auto* entry : ListEntries(group)) {
    rates.Add({0, entry->reads_per_second(), entry->sent_bytes_per_second()});
  }
  return rates;
}

void FollowerReads::AddRates(GroupId group, std::vector<BucketStats>& buckets) const {
  for (const auto* entry : ListEntries(group)) {
    const BucketStats* found = placement::FindBucketStats(buckets, entry->low());
    if (found == nullptr) continue;
    BucketStats& bucket = buckets[found - buckets.data()];
    bucket.reads_per_second += entry->reads_per_second();
    bucket.sent_bytes_per_second += entry->sent_bytes_per_second();
  }
}

}  // namespace rpstore
