#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/key_region.h"
#include "base/peer.h"
#include "rpstore/changes.h"
#include "rpstore/types.h"
#include "runtime/runtime.h"

namespace rpstore {

namespace client {
class CongestionWindow;
}
namespace query {
class ValueCounter;
}

// A stream whose records may go to `counter` instead of its consumer. It cannot be resumed, unless
// `counter` is null.
struct CountingScan {
  ScanOptions options;
  std::shared_ptr<query::ValueCounter> counter;
};

// Pings of consecutive entries in the list of a client's seeds and learned nodes.
struct ContactPings {
  std::vector<Peer> new_contacts;  // Are added to the list first.
  std::size_t first_index = 0;     // Modulo the size of the list.
  std::size_t count = 0;
  std::string arguments_json;
  std::function<void(const std::string& result_json)> on_reply;
};

// The client's logic, confined to one event loop. Client wraps it for threads; the simulator uses
// it directly. Semantics are those of Client. Callbacks never run inline, and destruction drops
// the pending ones.
class ClientCore {
 public:
  // Receives a batch, and a continuation to call with true for the next batch or false to stop.
  using BatchConsumer = Callback<ScanResult, Callback<bool>>;
  using ChangeConsumer = Callback<ChangeBatch, Callback<bool>>;

  // When the application made a call, if that was earlier than now. Its timeout starts then.
  using CallTime = std::optional<TimePoint>;

  // The clients of one runtime should share `congestion`. If it is null, the client has its own.
  static std::unique_ptr<ClientCore> Create(
      Runtime& runtime, const ClientOptions& options,
      std::shared_ptr<client::CongestionWindow> congestion = nullptr);
  virtual ~ClientCore() = default;

  // With a `caller_deadline`, no mutation, not even an insert, is ordered after a write that begins
  // after that time. The call may still take its whole timeout.
  virtual void Write(std::vector<Mutation> mutations, Callback<std::vector<Status>> done,
                     CallTime call_time = {}, BootTime caller_deadline = BootTime::max()) = 0;
  virtual void EraseRange(KeyRegion region, Callback<Status> done, CallTime call_time = {},
                          BootTime caller_deadline = BootTime::max()) = 0;
  virtual void Get(std::string key, Callback<Result<std::string>> done, CallTime call_time = {},
                   std::stop_token stop_token = {}) = 0;
  virtual void Scan(ScanOptions options, Callback<Result<ScanResult>> done,
                    CallTime call_time = {}) = 0;
  virtual void ScanStream(ScanOptions options, BatchConsumer consume, Callback<ScanEnd> done,
                          CallTime call_time = {}) = 0;
  virtual void CountValues(CountingScan scan, BatchConsumer consume, Callback<ScanEnd> done,
                           CallTime call_time = {}) = 0;
  virtual void ReadChanges(ChangeOptions options, ChangeConsumer consume, Callback<ChangeEnd> done,
                           CallTime call_time = {}) = 0;
  virtual void Locate(std::string key, Callback<Result<Location>> done,
                      CallTime call_time = {}) = 0;
  // "status", "buckets" and "config-get" are sent as kInspect, other commands as kAdminister.
  virtual void Administer(std::string command, std::string arguments_json,
                          Callback<Result<std::string>> done, CallTime call_time = {}) = 0;
  // Sends each ping once. `done` runs when all have been answered or have failed.
  virtual void PingContacts(ContactPings pings, Task done) = 0;
  // Sets how much of the read budget is taken by results that their consumer has not received yet.
  virtual void SetHeldResultBytes(std::size_t size_bytes) = 0;
  // Refuses some of the unsent writes that wait for failing groups, to make room for other calls.
  virtual void EvictBlockedWrites() = 0;
  // The same, until all pending writes take less than `max_bytes`. Returns what they then take.
  virtual std::size_t LimitBlockedWrites(std::size_t max_bytes) = 0;
  virtual ClientStats GetStats() const = 0;
};

}  // namespace rpstore
