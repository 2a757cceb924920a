#include "workload/bench/scan_driver.h"

#include <sys/prctl.h>

#include "workload/bench/scan_pipeline.h"

namespace rpstore::workload {
namespace {

const char* GetSizeClassName(std::uint64_t record_count) {
  if (record_count <= 100) return "scan_100";
  if (record_count <= 10'000) return "scan_10000";
  if (record_count <= 40'000) return "scan_40000";
  return record_count <= kMaxScanSize ? "scan_50000" : "scan_larger";
}

void RecordScan(const RunContext& context, const CompletedScan& scan, Measurements& measurements) {
  const std::string size_class = GetSizeClassName(scan.plan.record_count);
  const std::uint32_t route = scan.plan.interval.route;
  const std::int64_t latency_ns = scan.end_ns - scan.scheduled_ns;
  const auto add_sample = [&](LatencyHistogram& histogram) {
    histogram.AddSample(latency_ns, scan.result.has_value());
  };
  if (!scan.result) measurements.AddError("scan", route, scan.result.error());
  HistogramsByName& timeline_entry = measurements.GetTimelineEntry(scan.scheduled_ns);
  add_sample(timeline_entry[size_class]);
  if (!scan.plan.ends_at_tail) add_sample(timeline_entry["scan_history"]);
  if (!context.IsMeasured(scan.scheduled_ns)) return;

  HistogramsByName& latencies = measurements.latencies;
  add_sample(latencies[size_class]);
  add_sample(latencies[scan.plan.ends_at_tail ? "scan_tail" : "scan_history"]);
  add_sample(latencies[size_class + (scan.plan.is_on_busiest_route ? "_busiest" : "_others")]);
  if (!scan.result) return;
  const ScanStats& stats = scan.result->stats;
  if (stats.forwards > 0) add_sample(latencies["scan_forwarded"]);
  if (stats.iams > 0) add_sample(latencies["scan_adjusted"]);
  latencies["send_delay"].AddSample(scan.start_ns - scan.scheduled_ns);
  measurements.scan_breakdowns[size_class].AddScan(scan.scheduled_ns, latency_ns, route, stats);
  ++measurements.scans_by_forwards[std::to_string(stats.forwards)];
  ++measurements.counters["measured_scans"];
  measurements.counters["measured_scan_records"] += scan.result->records.size();
  measurements.counters["measured_scan_buckets"] += stats.buckets;
  measurements.counters["measured_scan_groups"] += stats.groups;
  measurements.counters["measured_scan_wire_bytes"] += stats.wire_bytes;
}

DatasetTime GetPosition(const RunContext& context, const InsertLedger& ledger,
                        std::int64_t time_ns) {
  return context.options.closed_loop ? ledger.GetPosition() : context.GetScheduledPosition(time_ns);
}

bool IsInReadBackSample(const RunContext& context, const ScanPlan& plan) {
  RandomStream random(DeriveSeed(context.dataset.options().seed + plan.interval.route,
                                 static_cast<std::uint64_t>(plan.interval.to)));
  return plan.interval.to > 0 || random.DrawFraction() < context.options.read_back_share;
}

}  // namespace

Measurements RunScans(const RunContext& context, Shard shard, const InsertLedger& ledger,
                      const StoreClients& scanners) {
  const BenchOptions& options = context.options;
  ScanPipeline pipeline(context, ledger, scanners, options.max_pending_scan_records,
                        std::bind_front(RecordScan, std::cref(context)));
  // The default timer slack of 50 us would count as latency.
  prctl(PR_SET_TIMERSLACK, 1000);
  RandomStream random(DeriveSeed(context.dataset.options().seed + context.start_position,
                                 kMaxRouteCount + shard.index));
  const double rate = options.scan_rate / static_cast<double>(shard.count);
  for (std::int64_t time_ns = random.DrawIntervalNs(rate); time_ns < context.GetEndNs();
       time_ns += random.DrawIntervalNs(rate)) {
    const std::uint64_t size = options.scan_size > 0 ? options.scan_size : DrawScanSize(random);
    const DatasetTime position = GetPosition(context, ledger, time_ns);
    pipeline.SendScan(PlanScan(context.dataset, position, size, random, options.tail_share,
                               context.GetExpiryCutoff(time_ns)),
                      time_ns);
  }
  return pipeline.Finish();
}

Measurements RunPlannedScans(const RunContext& context, const StoreClients& scanners,
                             const std::vector<ScanPlan>& plans) {
  const InsertLedger ledger(context);
  ScanPipeline pipeline(context, ledger, scanners, context.options.max_pending_scan_records,
                        std::bind_front(RecordScan, std::cref(context)));
  for (std::size_t index = 0; index < plans.size(); ++index) {
    pipeline.SendScan(plans[index],
                      static_cast<std::int64_t>(context.GetEndNs() / plans.size() * index));
  }
  return pipeline.Finish();
}

Measurements ReadBackRecords(const RunContext& context, const InsertLedger& ledger,
                             const StoreClients& scanners) {
  const BenchOptions& options = context.options;
  std::atomic<bool> has_failed = false;
  ScanPipeline pipeline(
      context, ledger, scanners, 2 * kMaxScanSize * options.scan_thread_count,
      [&](const CompletedScan& scan, Measurements& measurements) {
        if (scan.result) {
          if (scan.plan.record_count == 0) return;  // An exception, which is read twice.
          measurements.counters["read_back_records"] += scan.result->records.size();
        } else {
          measurements.AddError("read_back", scan.plan.interval.route, scan.result.error());
          has_failed = true;
        }
      });
  // From then on, every missing record of another shard is reported as unresolved.
  const std::int64_t start_ns =
      options.shard.count == 1
          ? 0
          : context.GetEndNs() + kAssumedAcknowledgeDelayNs + options.clock_error.count();
  const DatasetTime position = GetPosition(context, ledger, context.GetEndNs()) + 1;
  for (std::uint32_t route = 0; route < context.dataset.options().route_count; ++route) {
    std::uint64_t part_index = route;
    for (const ScanPlan& plan : PlanRouteReadBack(context.dataset, route, position)) {
      if (options.shard.Owns(part_index++) && !has_failed && IsInReadBackSample(context, plan)) {
        pipeline.SendScan(plan, start_ns);
      }
    }
  }
  for (const std::uint64_t packed_id : ledger.ListExceptions()) {
    const ParcelRecord record = context.dataset.GetRecord(RecordId::Unpack(packed_id));
    if (has_failed || options.shard.count == 1) break;
    pipeline.SendScan({{record.id.route, record.key_time, record.key_time + 1}}, start_ns);
  }
  return pipeline.Finish();
}

}  // namespace rpstore::workload
