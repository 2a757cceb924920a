#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "base/error.h"
#include "client/client_core.h"
#include "simulated_runtime/world.h"
#include "workload/history/operation.h"

namespace rpstore {

// Calls `start` with a callback, and runs `world` until that callback has received its result.
template <typename T, typename Start>
T AwaitResult(SimulatedWorld& world, Start start) {
  std::optional<T> result;
  start([&result](T value) { result.emplace(std::move(value)); });
  RP_CHECK(world.RunUntil([&] { return result.has_value(); }, std::chrono::minutes(10)));
  return std::move(*result);
}

// The real client on its own simulated machine. Every data operation is appended to `history`.
class SimClient {
 public:
  SimClient(SimulatedMachine& machine, ClientOptions options,
            std::deque<history::Operation>& history);

  SimulatedMachine& machine() const { return machine_; }
  // Writes made directly on the core are missing from the history, which then fails its check.
  ClientCore& core() const { return *core_; }
  // Replaces the client by a new one with an empty image. Pending callbacks are dropped.
  void Restart();

  void StartWrite(std::vector<Mutation> mutations, Callback<std::vector<Status>> done);
  void StartEraseRange(KeyRange range, Callback<Status> done);
  void StartGet(std::string key, Callback<Result<std::string>> done);
  void StartScan(ScanOptions options, Callback<Result<ScanResult>> done);
  // The consumer takes `batch_delay` for each batch.
  void StartScanStream(ScanOptions options, Duration batch_delay, Callback<ScanEnd> done);

  // These run the world until the operation ends, so they must not be called from a callback.
  std::vector<Status> Write(std::vector<Mutation> mutations);
  Status Insert(std::string key, std::string value);
  Status Put(std::string key, std::string value);
  Status Erase(std::string key);
  Status EraseRange(KeyRange range);
  Result<std::string> Get(std::string key);
  Result<ScanResult> Scan(ScanOptions options = {});
  Result<Location> Locate(std::string key);
  Result<nlohmann::json> Administer(std::string command);
  Result<nlohmann::json> Administer(std::string command, const nlohmann::json& arguments);

 private:
  std::int64_t GetTimeNs() const;
  // Records `operation`, and returns a callback that completes it and then runs `done`.
  template <typename T>
  Callback<T> RecordOperation(history::Operation operation, Callback<T> done);

  SimulatedMachine& machine_;
  const ClientOptions options_;
  std::deque<history::Operation>& history_;
  ClientCore* core_ = nullptr;
};

}  // namespace rpstore
