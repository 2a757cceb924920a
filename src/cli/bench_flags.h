#pragma once

#include <string>

#include "cli/command.h"
#include "workload/bench/options.h"
#include "workload/bench/report.h"
#include "workload/bench/store_client.h"

namespace rpstore {

// The options of the parcel benchmark, for any store.
struct BenchFlags {
  workload::BenchOptions options;
  std::string shard = "0/1";
  std::string resume_path;
  std::string json_path;

  void AddTo(Command& command);
  Status RunBenchmark(const workload::StoreConnector& connect);
};

// Prints `report`, writes it to `json_path` unless that is empty, and returns its verdict.
Status PublishReport(const Result<workload::Report>& report, const std::string& json_path);

}  // namespace rpstore
