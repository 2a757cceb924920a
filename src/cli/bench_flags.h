#pragma once

#include <string>

#include "cli/command.h"
#include "workload/bench/options.h"
#include "workload/bench/report.h"
#include "workload/bench/store_client.h"

namespace rpstore {

// The options of the parcel benchmark, for any store.
struct BenchFlags {
  // Receives the report that --resume names.
  using Runner = std::function<Result<workload::Report>(const std::optional<workload::Report>&)>;

  workload::BenchOptions options;
  std::string shard = "0/1";
  std::string profile;
  std::string resume_path;
  std::string json_path;

  void AddTo(Command& command);
  Status RunBenchmark(const workload::StoreConnector& connect);

  // For a benchmark with its own kind of load.
  void AddDatasetAndReportOptions(Command& command);
  Status RunAndPublish(const Runner& run);
};

// Prints `report`, writes it to `json_path` unless that is empty, and returns its status.
Status PublishReport(const Result<workload::Report>& report, const std::string& json_path);

}  // namespace rpstore
