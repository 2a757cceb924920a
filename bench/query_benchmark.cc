// The C++ client of queries.py. It reads one JSON request per line, times that query on random
// ranges of a route, and prints one JSON line. It checks the answers against a plain scan.
//
//   {"route": "R1", "records": 50000, "samples": 100, "where": ["depot=D0042"]}
//
// A request may also have "members", "group_by", "pause_us" and "checks_answer". Usage:
// query_benchmark SEEDS

#include <absl/strings/str_split.h>

#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/checksum.h"
#include "base/error.h"
#include "query/record_query.h"
#include "rpstore/client.h"
#include "rpstore/query.h"

namespace rpstore {
namespace {

using Json = nlohmann::json;

// Ranges start at every this many keys.
constexpr std::size_t kKeyStride = 1000;

std::uint64_t HashRecord(std::string_view key, std::string_view value, std::uint64_t hash) {
  return ComputeChecksum(value, ComputeChecksum(key, hash));
}

class QueryBenchmark {
 public:
  explicit QueryBenchmark(const char* seeds)
      : client_(Client::Open({.seeds = absl::StrSplit(seeds, ',')}).value()) {}

  Json MeasureQuery(const Json& request) {
    QueryOptions options{.group_by = request.value("group_by", std::vector<std::string>())};
    for (const std::string& text : request.value("where", std::vector<std::string>()))
      options.scan.where.push_back(ParseCondition(text).value());
    if (request.contains("members"))
      options.scan.members = request["members"].get<std::vector<std::string>>();
    const std::vector<std::string>& bounds = ListBounds(request["route"]);
    const std::size_t stride_count = request["records"].get<std::size_t>() / kKeyStride;
    RP_CHECK(stride_count < bounds.size());
    Json samples = Json::array();
    for (int index = 0; index < request["samples"]; ++index) {
      const std::size_t first = random_() % (bounds.size() - stride_count);
      options.scan.from = bounds[first];
      options.scan.to = bounds[first + stride_count];
      const ScanStats stats =
          options.group_by.empty()
              ? RunScan(options.scan, index == 0 && request.value("checks_answer", true))
              : CountGroups(options, request["records"]);
      samples.push_back({{"ms", std::chrono::duration<double, std::milli>(elapsed_).count()},
                         {"wire_bytes", stats.wire_bytes},
                         {"requests", stats.requests},
                         {"hedges", stats.hedges},
                         {"matches", stats.records}});
      std::this_thread::sleep_for(std::chrono::microseconds(request.value("pause_us", 0)));
    }
    return samples;
  }

 private:
  const std::vector<std::string>& ListBounds(const std::string& route) {
    std::vector<std::string>& bounds = bounds_[route];
    if (!bounds.empty()) return bounds;
    std::size_t count = 0;
    VisitRecords(ScanOptions::ForPrefix(route + "/"), [&](const Record& record) {
      if (count++ % kKeyStride == 0) bounds.emplace_back(record.key);
    });
    return bounds;
  }

  void VisitRecords(const ScanOptions& range, const std::function<void(const Record&)>& visit) {
    const ScanEnd end = client_->ScanStream({range.from, range.to}, [&](const ScanResult& batch) {
      std::ranges::for_each(batch.records, visit);
      return true;
    });
    RP_CHECK(end.status.ok());
  }

  template <typename Call>
  auto TimeCall(Call call) {
    const auto start_time = std::chrono::steady_clock::now();
    auto result = call().value();
    elapsed_ = std::chrono::steady_clock::now() - start_time;
    return result;
  }

  ScanStats RunScan(const ScanOptions& options, bool checks_answer) {
    const ScanResult result = TimeCall([&] { return client_->Scan(options); });
    const auto query = query::RecordQuery::Create(options.where, options.members).value();
    if (!checks_answer || query == nullptr) return result.stats;
    std::uint64_t expected_hash = 0;
    query::RecordEvaluator evaluator(*query);
    VisitRecords(options, [&](const Record& record) {
      if (const auto value = evaluator.EvaluateRecord(record.key, record.value))
        expected_hash = HashRecord(record.key, *value, expected_hash);
    });
    std::uint64_t hash = 0;
    for (const Record& record : result.records) hash = HashRecord(record.key, record.value, hash);
    RP_CHECK(hash == expected_hash);
    return result.stats;
  }

  ScanStats CountGroups(const QueryOptions& options, std::int64_t expected_count) {
    const QueryResult result = TimeCall([&] { return client_->Query(options); });
    std::int64_t count = 0;
    for (const ColumnBatch& batch : result.batches) {
      for (std::size_t row = 0; row < batch.row_count; ++row)
        count += batch.columns.back().GetInt64(row);
    }
    RP_CHECK(count == expected_count);
    return result.stats;
  }

  const std::unique_ptr<Client> client_;
  std::map<std::string, std::vector<std::string>> bounds_;  // By route.
  std::mt19937_64 random_{1};
  std::chrono::nanoseconds elapsed_{};
};

}  // namespace
}  // namespace rpstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  RP_CHECK(argc == 2);
  rpstore::QueryBenchmark benchmark(argv[1]);
  for (std::string line; std::getline(std::cin, line);)
    std::cout << benchmark.MeasureQuery(nlohmann::json::parse(line)) << '\n' << std::flush;
}
