#include "workload/bench/first_requests.h"

#include <future>

#include <nlohmann/json.hpp>

#include "workload/bench/benchmark.h"
#include "workload/bench/preload.h"
#include "workload/bench/scan_driver.h"
#include "workload/option_range.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::workload {
namespace {

// The live rate of a new dataset. The popular routes then change every two million records.
constexpr double kLiveRate = 100'000;
constexpr std::int64_t kSetupNs = kSecondNs / 20;

struct ClusterCounters {
  std::int64_t splits = 0;
  std::uint64_t index_pages = 0;
  std::map<std::string, std::int64_t> index_lookups;  // By node address.
};

Status ReadClusterCounters(Client& observer, ClusterCounters& counters) {
  const Result<std::string> text = observer.Administer("status", "{}");
  if (!text) return text.error().AddContext("status");
  try {
    const nlohmann::json status = nlohmann::json::parse(*text);
    status.at("splits").get_to(counters.splits);
    status.at("index_pages").get_to(counters.index_pages);
    for (const nlohmann::json& node : status.at("nodes")) {
      counters.index_lookups[node.at("address")] = node.value("index_lookups", std::int64_t{0});
    }
  } catch (const nlohmann::json::exception& error) {
    return MakeStatus(StatusCode::kCorruption, "malformed status: {}", error.what());
  }
  return Status::Ok();
}

// Client `i` inserts the last record of plans[i] again, which must succeed.
Measurements RunPlannedInserts(const RunContext& context, const StoreClients& writers,
                               const std::vector<ScanPlan>& plans) {
  struct Outcome {
    Status status;
    std::int64_t latency_ns = 0;
    std::uint32_t route = 0;
  };
  RecordFormatter formatter(context.dataset);
  std::vector<std::future<Outcome>> outcomes;
  for (std::size_t index = 0; index < plans.size(); ++index) {
    const RouteInterval& interval = plans[index].interval;
    const std::uint64_t stored_count = context.dataset.CountProduced(
        interval.route, std::min(interval.to, context.start_position - kMaxUploadDelay));
    if (stored_count == 0) continue;
    const auto scheduled_ns = static_cast<std::int64_t>(context.GetEndNs() / plans.size() * index);
    const auto promise = std::make_shared<std::promise<Outcome>>();
    outcomes.push_back(promise->get_future());
    context.clock.SleepUntil(scheduled_ns);
    writers[index]->Insert(
        formatter.MakeInsert(context.dataset.GetRecord({interval.route, stored_count - 1})),
        [&context, promise, scheduled_ns, route = interval.route](Status status) {
          promise->set_value({std::move(status), context.clock.ReadNs() - scheduled_ns, route});
        });
  }
  Measurements measurements;
  for (auto& future : outcomes) {
    const Outcome outcome = future.get();
    measurements.latencies["insert"].AddSample(outcome.latency_ns, outcome.status.ok());
    if (outcome.status.ok()) {
      ++measurements.counters["measured_inserts"];
    } else if (outcome.status.code() == StatusCode::kAlreadyExists) {
      measurements.AddViolation("a stored record has a wrong value: " + outcome.status.message());
    } else {
      measurements.AddError("insert", outcome.route, outcome.status);
    }
  }
  return measurements;
}

class FirstRequestRun {
 public:
  FirstRequestRun(const FirstRequestOptions& options, const StoreConnector& connect,
                  Client& observer, Report& report)
      : options_(options),
        connect_(connect),
        observer_(observer),
        report_(report),
        dataset_(report.run.dataset) {}

  Status Run() {
    auto scanners = connect_(options_.client_count, options_.bench.scan_thread_count);
    if (!scanners) return scanners.error();
    const auto writers = connect_(options_.client_count, options_.bench.scan_thread_count);
    if (!writers) return writers.error();
    if (options_.split_count > 0) {
      RP_RETURN_IF_ERROR(FillImages(*scanners));
      RP_RETURN_IF_ERROR(FillImages(*writers));
      RP_RETURN_IF_ERROR(GrowDataset());
    }
    ClusterCounters before;
    RP_RETURN_IF_ERROR(ReadClusterCounters(observer_, before));
    RunClock(std::llround(options_.earliest_unix_seconds * kSecondNs)).SleepUntil(0);
    MeasureScans(*scanners);
    scanners->clear();  // Frees their file descriptors for the writers.
    MeasureInserts(*writers);
    return CountIndexLookups(before);
  }

 private:
  RunContext MakeContext() const {
    return {options_.bench, dataset_, RunClock(GetUnixTimeNs() + kSetupNs), report_.end_position};
  }

  // A client draws the same popularity rank in every call.
  std::vector<ScanPlan> PlanRequests() const {
    std::vector<ScanPlan> plans;
    for (std::uint64_t index = 0; index < options_.client_count; ++index) {
      RandomStream random(DeriveSeed(dataset_.options().seed, kMaxRouteCount + index));
      plans.push_back(PlanScan(dataset_, report_.end_position, options_.bench.scan_size, random,
                               /*tail_share=*/options_.split_count > 0 ? 1 : 0));
    }
    return plans;
  }

  Status FillImages(const StoreClients& clients) const {
    const std::vector<ScanPlan> plans = PlanRequests();
    const Measurements scans = RunPlannedScans(MakeContext(), clients, plans);
    for (const std::string& violation : scans.violations)
      report_.measurements.AddViolation(violation);
    if (scans.error_examples.empty()) return Status::Ok();
    return MakeStatus(StatusCode::kUnavailable, "a scan before the growth failed: {}",
                      scans.error_examples.begin()->second);
  }

  Status GrowDataset() {
    constexpr std::uint64_t kMinStepRecords = 10'000;
    ClusterCounters counters;
    RP_RETURN_IF_ERROR(ReadClusterCounters(observer_, counters));
    const std::int64_t initial_splits = counters.splits;
    std::uint64_t& split_count = report_.measurements.counters["stale_splits"];
    std::uint64_t& record_count = report_.measurements.counters["growth_records"];
    while (split_count < options_.split_count) {
      if (record_count >= options_.max_growth_records) {
        return MakeStatus(StatusCode::kInvalidArgument,
                          "{} records caused {} splits; lower --splits {} or raise --max-records",
                          record_count, split_count, options_.split_count);
      }
      const auto step_records = static_cast<double>(std::max(kMinStepRecords, record_count / 8));
      PreloadPlan plan{.from_position = report_.end_position};
      report_.end_position +=
          std::llround(step_records / dataset_.options().live_rate * kDatasetSecond);
      plan.to_position = report_.attempted_position = report_.end_position;
      const Result<Measurements> loaded = PreloadRecords(options_.bench, dataset_, plan, connect_);
      if (!loaded) return loaded.error();
      record_count += loaded->counters.at("preloaded_records");
      RP_RETURN_IF_ERROR(ReadClusterCounters(observer_, counters));
      split_count = std::max<std::int64_t>(0, counters.splits - initial_splits);
    }
    return Status::Ok();
  }

  void MeasureScans(const StoreClients& scanners) {
    const std::vector<ClientStats> before = ListClientStats(scanners);
    const std::vector<ScanPlan> plans = PlanRequests();
    report_.measurements.Merge(RunPlannedScans(MakeContext(), scanners, plans));
    report_.measurements.AddClientCounters("scanner", ListClientStats(scanners), before);
  }

  void MeasureInserts(const StoreClients& writers) {
    Measurements& measurements = report_.measurements;
    const std::vector<ClientStats> before = ListClientStats(writers);
    const std::vector<ScanPlan> plans = PlanRequests();
    measurements.Merge(RunPlannedInserts(MakeContext(), writers, plans));
    const std::vector<ClientStats> after = ListClientStats(writers);
    measurements.AddClientCounters("writer", after, before);
    for (std::size_t index = 0; index < writers.size(); ++index) {
      ++measurements.counters[fmt::format("{}{}", kInsertsByForwardsPrefix,
                                          after[index].forwards - before[index].forwards)];
    }
  }

  Status CountIndexLookups(ClusterCounters& before) {
    ClusterCounters after;
    RP_RETURN_IF_ERROR(ReadClusterCounters(observer_, after));
    auto& counters = report_.measurements.counters;
    counters["index_pages"] = after.index_pages;
    std::uint64_t& max_count = counters["busiest_node_index_lookups"];
    for (const auto& [address, total] : after.index_lookups) {
      const std::uint64_t count = std::max<std::int64_t>(0, total - before.index_lookups[address]);
      counters["index_lookups"] += count;
      max_count = std::max(max_count, count);
    }
    return Status::Ok();
  }

  const FirstRequestOptions& options_;
  const StoreConnector& connect_;
  Client& observer_;
  Report& report_;
  const Dataset dataset_;
};

Status ResolveFirstRequestOptions(FirstRequestOptions& options) {
  RP_RETURN_IF_ERROR(ValidateRange("--clients", options.client_count, 1, 100'000));
  RP_RETURN_IF_ERROR(ValidateRange("--scan-size", options.bench.scan_size, 1, kMaxScanSize));
  RP_RETURN_IF_ERROR(
      ValidateRange("--duration in seconds", ToSeconds(options.bench.duration), 0.001, 3600));
  RP_RETURN_IF_ERROR(
      ValidateRange("--start-time", options.earliest_unix_seconds, 0, kMaxUnixSeconds));
  options.bench.insert_rate = 0;  // The dataset is constant while requests are measured.
  return ResolveOptions(options.bench);
}

}  // namespace

Result<Report> MeasureFirstRequests(FirstRequestOptions options,
                                    const std::optional<Report>& previous,
                                    const StoreConnector& connect, Client& observer) {
  if (Status status = ResolveFirstRequestOptions(options); !status.ok())
    return MakeError(std::move(status));
  BenchOptions preload = options.bench;
  preload.duration = {};
  preload.insert_rate = kLiveRate;
  Result<Report> report = RunBenchmark(preload, previous, connect);
  if (!report) return report;
  report->run.duration_seconds = ToSeconds(options.bench.duration);
  report->run.writers = options.client_count;
  if (Status status = FirstRequestRun(options, connect, observer, *report).Run(); !status.ok())
    return MakeError(std::move(status));
  return report;
}

}  // namespace rpstore::workload
