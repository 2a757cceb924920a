#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "rpstore/status.h"
#include "rpstore/types.h"

namespace rpstore::workload {

// One client of the store under test, with its own connections. The methods are thread-safe and do
// not block. Each callback runs exactly once, on another thread; the destructor waits for them.
class StoreClient {
 public:
  virtual ~StoreClient() = default;

  virtual void Insert(Mutation record, std::function<void(Status)> done) = 0;
  virtual void InsertBatch(std::vector<Mutation> records,
                           std::function<void(std::vector<Status>)> done) = 0;
  // `generate` runs once, on any thread, before `done`.
  virtual void InsertGeneratedBatch(const std::function<std::vector<Mutation>()>& generate,
                                    std::function<void(std::vector<Status>)> done) {
    InsertBatch(generate(), std::move(done));
  }
  // `range` has both bounds, no limit, and is not reversed.
  virtual void Scan(ScanOptions range, std::function<void(Result<ScanResult>)> done) = 0;
  // May block.
  virtual ClientStats GetStats() { return {}; }
};

using StoreClients = std::vector<std::unique_ptr<StoreClient>>;

inline std::vector<ClientStats> ListClientStats(const StoreClients& clients) {
  std::vector<ClientStats> stats;
  for (const auto& client : clients) stats.push_back(client->GetStats());
  return stats;
}

// Opens `client_count` clients. Stores with an event loop spread them over `thread_count` threads.
using StoreConnector =
    std::function<Result<StoreClients>(std::size_t client_count, std::size_t thread_count)>;

}  // namespace rpstore::workload
