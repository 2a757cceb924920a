#include "controller/load_reporter.h"

#include <set>
#include <utility>

#include "lease/membership_lease.h"

namespace rpstore {
namespace {

// Free space is measured, and an unchanged load is sent again, once in this many reports.
constexpr std::uint64_t kReportsPerRefresh = 10;

}  // namespace

void LoadReporter::ReportLoad() {
  NodeLoad load = context_.MeasureRates();
  load.disk_available_bytes = disk_available_bytes_;
  load.disk_pressure = context_.buckets.GetDiskPressure();
  load.has_slow_syncs = context_.groups.HasSlowSyncs();
  load.lacks_lease = !context_.lease.IsHeld();
  load.has_disk_fault = !context_.groups.DescribeDiskFault().empty();
  load.bucket_budget_bytes = context_.buckets.GetBucketMemory().budget_bytes();
  load.bucket_memory_bytes = context_.buckets.GetBucketMemory().used_bytes();
  std::set<NodeId> leaders;
  for (BucketGroup* group : context_.buckets.groups()) {
    load.disk_bytes += group->GetDiskBytes();
    load.data_bytes += group->EstimateBytes(KeyRange::All());
    ++load.group_count;
    if (group->replica().IsLeader()) ++load.leader_count;
    leaders.insert(group->replica().GetRoute().leader);
  }
  const bool refreshes = ++report_count_ % kReportsPerRefresh == 0;
  if (refreshes) MeasureDiskSpace();
  Membership& membership = context_.membership;
  // A new leader must learn of a full disk before the reserve is used up.
  const bool is_full = load.disk_pressure == DiskPressure::kFull;
  // Other programs change the free space all the time, so that alone causes no report.
  load.disk_headroom_bytes = membership.self().load.disk_headroom_bytes;
  if (load == membership.self().load && !refreshes && !is_full) return;
  load.disk_headroom_bytes = context_.buckets.GetDiskHeadroom();
  membership.PublishLoad(load);
  leaders.erase(context_.GetSelfId());
  for (const NodeId leader : leaders) {
    const auto node = membership.nodes().find(leader);
    if (node != membership.nodes().end()) membership.SendLoad(node->second.peer);
  }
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
