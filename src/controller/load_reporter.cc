#include "controller/load_reporter.h"

#include <spdlog/spdlog.h>

#include <set>
#include <utility>

#include "lease/membership_lease.h"
#include "placement/leader_selection.h"

namespace rpstore {
namespace {

// Free space is measured, and an unchanged load is sent again, once in this many reports.
constexpr std::uint64_t kReportsPerRefresh = 10;
// Heartbeats, gossip and leases are fewer.
constexpr std::uint64_t kMaxMessagesPerIdleReport = 200;

}  // namespace

void LoadReporter::ReportLoad() {
  NodeLoad load = context_.MeasureRates();
  // Relaying, term checks and requests that fail count as no load, but can saturate a node.
  const std::uint64_t message_count = context_.transport.GetStats().messages_received;
  if (message_count - std::exchange(received_message_count_, message_count) >
      kMaxMessagesPerIdleReport) {
    load.busy_percent = context_.runtime.GetLoad().GetBusyPercent();
  }
  UpdateDelayTimer(load);
  const TimePoint now = context_.runtime.Now();
  if (const std::optional<Duration> time = delays_.congestion_time()) {
    load.congestion_seconds = *time / std::chrono::seconds(1) + 1;
  }
  load.longest_stall_ms = delays_.GetLongestStall(now) / std::chrono::milliseconds(1);
  load.has_shed_leadership =
      context_.leadership_shed_time > now - placement::kLeadershipHoldOffTime;
  load.disk_available_bytes = disk_available_bytes_;
  load.disk_pressure = context_.buckets.GetDiskPressure();
  load.has_slow_syncs = context_.groups.HasSlowSyncs();
  load.lacks_lease = !context_.lease.IsHeld();
  load.has_disk_fault = !context_.groups.DescribeDiskFault().empty();
  load.bucket_budget_bytes = context_.buckets.GetBucketMemory().budget_bytes();
  load.bucket_memory_bytes = context_.buckets.GetBucketMemory().used_bytes();
  const bool refreshes = ++report_count_ % kReportsPerRefresh == 0;
  std::set<NodeId> recipients;
  for (BucketGroup* group : context_.buckets.groups()) {
    load.disk_bytes += group->GetDiskBytes();
    load.data_bytes += group->EstimateBytes(KeyRange::All());
    ++load.group_count;
    if (group->replica().IsLeader()) ++load.leader_count;
    const GroupRoute route = group->replica().GetRoute();
    recipients.insert(route.leader);
    // This keeps the connections between followers open. They are otherwise unused until a read
    // needs them because the leader stalls, and that read would wait for a handshake.
    if (!refreshes || !delay_timer_ || group->replica().IsLeader()) continue;
    for (const Peer& member : route.members) recipients.insert(member.id);
  }
  if (refreshes) MeasureDiskSpace();
  Membership& membership = context_.membership;
  // Without requests, neither the stalls are measured nor does an election cost anything.
  context_.groups.SetStallAllowance(
      delay_timer_ ? placement::ComputeStallAllowance(membership.nodes()) : Duration::zero());
  // A new leader must learn of a full disk before the reserve is used up.
  const bool is_full = load.disk_pressure == DiskPressure::kFull;
  // Other programs change the free space all the time, so that alone causes no report.
  load.disk_headroom_bytes = membership.self().load.disk_headroom_bytes;
  if (load == membership.self().load && !refreshes && !is_full) return;
  load.disk_headroom_bytes = context_.buckets.GetDiskHeadroom();
  membership.PublishLoad(load);
  recipients.erase(context_.GetSelfId());
  for (const NodeId recipient : recipients) {
    const auto node = membership.nodes().find(recipient);
    if (node != membership.nodes().end()) membership.SendLoad(node->second.peer);
  }
}

void LoadReporter::UpdateDelayTimer(const NodeLoad& load) {
  if (load.writes_per_second + load.reads_per_second + load.busy_percent == 0) {
    delay_timer_.reset();
    delays_.ResetCongestion();
  } else if (!delay_timer_) {
    ScheduleDelaySample();
  }
}

void LoadReporter::ScheduleDelaySample() {
  constexpr Duration kPeriod = placement::DelayTracker::kSamplePeriod;
  delay_timer_ = context_.runtime.Schedule(
      kPeriod, [this, due_time = context_.runtime.Now() + kPeriod] { SampleDelays(due_time); });
}

void LoadReporter::SampleDelays(TimePoint due_time) {
  ScheduleDelaySample();
  Runtime& runtime = context_.runtime;
  const TimePoint now = runtime.Now();
  const placement::DelayTracker::Sample sample{
      runtime.GetLoad(), now - due_time, context_.is_throttling_writes(),
      runtime.network().GetUnsentBytes(), context_.GetMeans().utilization};
  const std::optional<Duration> previous_time = delays_.congestion_time();
  delays_.RecordSample(now, sample);
  // From then on the node may count as saturated.
  constexpr Duration kFirstSecond = std::chrono::seconds(1);
  if (previous_time < kFirstSecond && delays_.congestion_time() >= kFirstSecond) ReportLoad();
  if (previous_time || !delays_.congestion_time()) return;
  spdlog::info(
      "the node is congested: {}% busy, queue delay {} ms, {} unsent bytes, writes {}throttled",
      sample.load.GetBusyPercent(), sample.load.queue_delay / std::chrono::milliseconds(1),
      sample.unsent_bytes, sample.is_throttling_writes ? "" : "not ");
  runtime.HitProbe("placement.congestion");
  ReportLoad();
}

void LoadReporter::MeasureDiskSpace() {
  if (std::exchange(measuring_disk_, true)) return;
  RunOnWorker(
      context_.runtime, WorkClass::kBackground,
      [&file_system = context_.runtime.file_system(), path = context_.data_directory] {
        return file_system.GetDiskSpace(path);
      },
      context_.Guard([this](const Result<DiskSpace>& space) {
        measuring_disk_ = false;
        disk_available_bytes_ = space ? space->available_bytes : 0;
      }));
}

}  // namespace rpstore
