#pragma once

#include <functional>

#include "base/callback.h"
#include "base/parallel_for.h"
#include "client/client_core.h"
#include "rpstore/client.h"

namespace rpstore {

class WorkerPool;

// Lends the decode threads of a client to the code that processes its records. Not a public
// interface. Thread-safe.
class ClientWorkers {
 public:
  struct StreamCallbacks {
    // These two run on a decode thread, one at a time. The scan waits for `consume`.
    std::function<bool(ScanResult)> consume;
    std::function<void(ScanEnd)> finish;
    std::function<void()> done;                    // Runs last, on the I/O thread. Optional.
    std::shared_ptr<query::ValueCounter> counter;  // Optional, as in CountingScan.
    // If set, `consume` runs on other threads, so that no read waits for it.
    bool may_block = false;
  };

  static ScanEnd CountValues(Client& client, CountingScan scan,
                             const std::function<bool(ScanResult)>& consume);
  // Client::Administer for a caller whose timeout began `queue_time` ago.
  static Result<std::string> Administer(Client& client, std::string command,
                                        std::string arguments_json, Duration queue_time);
  // Client::ScanStreamAsync for a consumer that is too slow for the I/O thread.
  static void ScanStreamAsync(Client& client, ScanOptions options, StreamCallbacks callbacks);
  // The result shares its jobs between the calling thread and the decode threads. It is valid while
  // `client` is.
  static ParallelFor GetParallelFor(Client& client);

 private:
  static Runtime& GetRuntime(Client& client);
  static WorkerPool& GetConsumerPool(Client& client);
  // Calls `start(core, end_operation)` on the I/O thread. ~Client waits for `end_operation`, which
  // must run there too.
  static void StartOperation(Client& client, Callback<ClientCore&, Task> start);
};

}  // namespace rpstore
