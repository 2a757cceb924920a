// Latency and client CPU time of single operations, one at a time, against a preloaded cluster:
//
//   rpstore bench --preload 300000 --routes 1 --duration 0s
//   RPSTORE_SEEDS=127.0.0.1:7400 [RPSTORE_TLS_DIR=DIRECTORY] client_benchmark

#include <absl/strings/str_split.h>
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <latch>
#include <map>
#include <random>
#include <thread>

#include "base/error.h"
#include "rpstore/client.h"

namespace rpstore {
namespace {

std::shared_ptr<IoThread> StartIoThread() {
  const char* tls_directory = std::getenv("RPSTORE_TLS_DIR");
  return IoThread::Start({.tls_directory = tls_directory == nullptr ? "" : tls_directory}).value();
}

std::unique_ptr<Client> OpenClient(std::shared_ptr<IoThread> io_thread = StartIoThread(),
                                   std::chrono::milliseconds timeout = ClientOptions().timeout) {
  const char* seeds = std::getenv("RPSTORE_SEEDS");
  RP_CHECK(seeds != nullptr);
  return Client::Open({.seeds = absl::StrSplit(seeds, ','), .timeout = timeout},
                      std::move(io_thread))
      .value();
}

double CountPageFaults() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_minflt);
}

// `ru_maxrss` would include the peak of the parent process, which it keeps across exec.
double ReadPeakMemoryMib() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmHWM:";) continue;
  double peak_kib = 0;
  status >> peak_kib;
  RP_CHECK(peak_kib > 0);
  return peak_kib / 1024;
}

std::vector<std::string> ListFirstKeys(Client& client, std::uint64_t key_count) {
  std::vector<std::string> keys;
  // Freeing a large array would raise glibc's trim threshold, and hide the scans' page faults.
  keys.reserve(key_count);
  const ScanEnd end = client.ScanStream({.limit = key_count}, [&](const ScanResult& batch) {
    for (const Record& record : batch.records) keys.emplace_back(record.key);
    return true;
  });
  RP_CHECK(end.status.ok() && keys.size() == key_count);
  return keys;
}

// Reports the latency of `run_operation(client, from, to)` over random ranges of `record_count`.
template <typename Operation>
void MeasureOperation(benchmark::State& state, std::size_t record_count, Operation run_operation) {
  const std::unique_ptr<Client> client = OpenClient();
  const std::vector<std::string> keys = ListFirstKeys(*client, 250'000);
  std::mt19937_64 random(1);
  std::vector<std::chrono::duration<double, std::milli>> latencies;
  const double initial_page_faults = CountPageFaults();
  while (state.KeepRunning()) {
    const std::size_t first = random() % (keys.size() - record_count);
    const auto start_time = std::chrono::steady_clock::now();
    run_operation(*client, keys[first], keys[first + record_count]);
    latencies.emplace_back(std::chrono::steady_clock::now() - start_time);
  }
  std::sort(latencies.begin(), latencies.end());
  state.counters["p50_ms"] = latencies[latencies.size() / 2].count();
  state.counters["p99_ms"] = latencies[latencies.size() * 99 / 100].count();
  state.counters["page_faults"] = (CountPageFaults() - initial_page_faults) / latencies.size();
  state.counters["hedges"] = static_cast<double>(client->GetStats().hedges);
}

void ConfigureOperation(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(500)->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
}

void MeasureGet(benchmark::State& state) {
  MeasureOperation(state, 1, [](Client& client, const std::string& key, const std::string&) {
    RP_CHECK(client.Get(key).has_value());
  });
}
BENCHMARK(MeasureGet)->Apply(ConfigureOperation);

void MeasurePut(benchmark::State& state) {
  MeasureOperation(state, 1, [](Client& client, const std::string& key, const std::string&) {
    RP_CHECK(client.Put('~' + key, std::string(150, 'v')).ok());
  });
}
BENCHMARK(MeasurePut)->Apply(ConfigureOperation);

void MeasureErase(benchmark::State& state) {
  MeasureOperation(state, 1, [](Client& client, const std::string& key, const std::string&) {
    RP_CHECK(client.Erase('~' + key).ok());
  });
}
BENCHMARK(MeasureErase)->Apply(ConfigureOperation);

void MeasureScan(benchmark::State& state) {
  const std::size_t record_count = state.range(0);
  const bool reverse = state.range(1) != 0;
  const bool has_limit = state.range(2) != 0;
  MeasureOperation(state, record_count,
                   [&](Client& client, const std::string& from, const std::string& to) {
                     ScanOptions options{.from = from, .to = to, .reverse = reverse};
                     if (has_limit) {
                       options.limit = record_count;
                       (reverse ? options.from : options.to) = std::string(reverse ? "!" : "~");
                     }
                     const Result<ScanResult> result = client.Scan(options);
                     RP_CHECK(result && result->records.size() == record_count);
                   });
}
BENCHMARK(MeasureScan)
    ->ArgNames({"records", "reverse", "limit"})
    ->Args({100, 0, 0})
    ->Args({100, 1, 1})
    ->Args({5000, 0, 0})
    ->Args({50'000, 0, 0})
    ->Args({50'000, 1, 0})
    ->Args({50'000, 0, 1})
    ->Apply(ConfigureOperation);

// For 15 s, one client starts large and small scans at the given rate each, and after the first
// second 1,500 further large ones at once. Run it alone, since it reports the peak memory.
void MeasureScanBurst(benchmark::State& state) {
  constexpr std::int64_t kBurstCount = 1500;
  const std::int64_t scans_per_second = state.range(0);
  const std::int64_t step_count = 15 * scans_per_second;
  std::unique_ptr<Client> client = OpenClient();
  const std::vector<std::string> keys = ListFirstKeys(*client, 250'000);
  std::mt19937_64 random(1);
  const auto start_scan = [&](const std::string& kind, std::size_t record_count) {
    const std::size_t first = random() % (keys.size() - record_count);
    client->ScanAsync({keys[first], keys[first + record_count]},
                      [&state, kind, start_time = std::chrono::steady_clock::now()](
                          const Result<ScanResult>& result) {
                        const std::chrono::duration<double, std::milli> latency =
                            std::chrono::steady_clock::now() - start_time;
                        state.counters[kind + "_failed"] += result ? 0 : 1;
                        double& max_ms = state.counters[kind + "_max_ms"];
                        max_ms = std::max(max_ms, latency.count());
                      });
  };
  while (state.KeepRunning()) {
    const auto start_time = std::chrono::steady_clock::now();
    for (std::int64_t step = 0; step < step_count; ++step) {
      std::this_thread::sleep_until(start_time +
                                    std::chrono::microseconds(1'000'000) * step / scans_per_second);
      start_scan("large", 50'000);
      start_scan("small", 100);
      for (int index = 0; step == scans_per_second && index < kBurstCount; ++index)
        start_scan("burst", 50'000);
    }
    client = nullptr;  // Waits for the pending scans.
  }
  state.counters["peak_mib"] = ReadPeakMemoryMib();
}
BENCHMARK(MeasureScanBurst)
    ->ArgName("rate")
    ->Arg(100)
    ->Arg(300)
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

// Each iteration inserts one record through each of 1,000 clients that share an I/O thread.
void MeasureThousandInserts(benchmark::State& state) {
  const std::shared_ptr<IoThread> io_thread = StartIoThread();
  std::vector<std::unique_ptr<Client>> clients(1000);
  for (std::unique_ptr<Client>& client : clients) client = OpenClient(io_thread);
  Timestamp time = std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
  while (state.KeepRunning()) {
    const auto pending = std::make_shared<std::latch>(clients.size());
    for (const std::unique_ptr<Client>& client : clients) {
      client->InsertAsync(EncodeKey("~benchmark", ++time, "P1").value(), std::string(160, 'v'),
                          [pending](const Status& status) {
                            RP_CHECK(status.ok());
                            pending->count_down();
                          });
    }
    pending->wait();
  }
}
BENCHMARK(MeasureThousandInserts)
    ->Iterations(200)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kMillisecond);

// Reports how long `io_thread` has run, and how long it was runnable but had no CPU.
void ReportSchedulerTimes(benchmark::State& state, const std::shared_ptr<IoThread>& io_thread) {
  OpenClient(io_thread)->GetAsync("", [&](const Result<std::string>&) {
    double run_ns = 0;
    double wait_ns = 0;
    std::ifstream("/proc/thread-self/schedstat") >> run_ns >> wait_ns;
    state.counters["io_run_s"] = run_ns / 1e9;
    state.counters["io_starved_s"] = wait_ns / 1e9;
  });
}

// For 8 s, 104 clients that share an I/O thread insert records at the given total rate, singly or
// in batches, with a timeout of 2 s.
void MeasureSaturatedIoThread(benchmark::State& state) {
  constexpr std::int64_t kDurationMilliseconds = 8000;
  const std::shared_ptr<IoThread> io_thread = StartIoThread();
  std::vector<std::unique_ptr<Client>> clients(104);
  for (auto& client : clients) client = OpenClient(io_thread, std::chrono::seconds(2));
  Timestamp time = std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
  std::map<StatusCode, double> counts;
  std::chrono::duration<double, std::milli> max_latency{};
  const std::int64_t batch_size = state.range(1);
  const auto make_insert = [&] {
    return Mutation{.key = EncodeKey("~benchmark", ++time, "P1").value(),
                    .value = std::string(160, 'v')};
  };
  const auto start_call = [&](Client& client) {
    const auto record = [&, call_time = std::chrono::steady_clock::now()](const Status& status) {
      ++counts[status.code()];
      max_latency = std::max<decltype(max_latency)>(max_latency,
                                                    std::chrono::steady_clock::now() - call_time);
    };
    if (batch_size == 1) {
      Mutation insert = make_insert();
      return client.InsertAsync(std::move(insert.key), std::move(insert.value), record);
    }
    std::vector<Mutation> batch(batch_size);
    std::ranges::generate(batch, make_insert);
    client.WriteAsync(std::move(batch), [record](const std::vector<Status>& statuses) {
      std::ranges::for_each(statuses, record);
    });
  };
  while (state.KeepRunning()) {
    const auto start_time = std::chrono::steady_clock::now();
    std::int64_t call_count = 0;
    for (std::int64_t step = 1; step <= kDurationMilliseconds; ++step) {
      std::this_thread::sleep_until(start_time + std::chrono::milliseconds(step));
      for (; call_count * batch_size < step * state.range(0) / 1000; ++call_count)
        start_call(*clients[call_count % clients.size()]);
    }
    clients.clear();  // Waits for the pending inserts.
  }
  for (const auto& [code, count] : counts) {
    state.counters[std::string(GetStatusCodeName(code))] = count;
  }
  ReportSchedulerTimes(state, io_thread);
  state.counters["max_ms"] = max_latency.count();
  state.counters["peak_mib"] = ReadPeakMemoryMib();
}
BENCHMARK(MeasureSaturatedIoThread)
    ->ArgNames({"rate", "batch"})
    ->ArgsProduct({{80'000, 320'000, 640'000}, {1}})
    ->ArgsProduct({{1'000'000, 2'000'000}, {4, 100}})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace rpstore
