#include "client/client_core.h"

#include <absl/strings/escaping.h>

#include <array>

#include "base/error.h"
#include "base/prefetch.h"
#include "client/changes/change_window.h"
#include "client/rpc/hedged_call.h"
#include "client/scan/operation.h"
#include "client/write/erase_range.h"

namespace rpstore {
namespace {

class RoutingClientCore final : public ClientCore {
 public:
  RoutingClientCore(Runtime& runtime, const ClientOptions& options,
                    std::shared_ptr<client::CongestionWindow> congestion)
      : congestion_(std::move(congestion)),
        context_(runtime, options),
        writer_(context_, *congestion_) {}

  void Write(std::vector<Mutation> mutations, Callback<std::vector<Status>> done,
             CallTime call_time, BootTime caller_deadline) override {
    PrefetchObject(this);  // A thread may serve thousands of clients, whose state is then uncached.
    ++context_.stats.operations;
    writer_.Write(std::move(mutations), ComputeDeadline(call_time), caller_deadline,
                  std::move(done));
  }

  void EraseRange(KeyRegion region, Callback<Status> done, CallTime call_time,
                  BootTime caller_deadline) override {
    ++context_.stats.operations;
    AwaitBinding(call_time,
                 [this, region = std::move(region), caller_deadline, done = std::move(done)](
                     const Status& status, TimePoint deadline) mutable {
                   if (!status.ok()) return context_.DeferCompletion(std::move(done), status);
                   client::StartEraseRange(context_, writer_, std::move(region), deadline,
                                           caller_deadline, std::move(done));
                 });
  }

  void Get(std::string key, Callback<Result<std::string>> done, CallTime call_time,
           std::stop_token stop_token) override {
    if (Status status = ValidateKey(key); !status.ok()) {
      return context_.DeferCompletion(std::move(done), MakeError(std::move(status)));
    }
    KeyRange range = KeyRange::ForKey(key);
    Scan(
        {.from = std::move(range.low),
         .to = std::move(range.high),
         .limit = 1,
         .stop_token = std::move(stop_token)},
        [key = std::move(key), done = std::move(done)](Result<ScanResult> result) mutable {
          if (!result) return done(MakeError(result.error()));
          if (!result->records.empty()) return done(std::string(result->records.front().value));
          done(MakeError(StatusCode::kNotFound, "no record has the key \"{}\"",
                         absl::CHexEscape(key)));
        },
        call_time);
  }

  void Scan(ScanOptions options, Callback<Result<ScanResult>> done, CallTime call_time) override {
    ++context_.stats.operations;
    client::StartScan(context_, std::move(options), GetStartTime(call_time), std::move(done));
  }

  void ScanStream(ScanOptions options, BatchConsumer consume, Callback<ScanEnd> done,
                  CallTime call_time) override {
    ++context_.stats.operations;
    client::StartScanStream(context_, std::move(options), GetStartTime(call_time),
                            std::move(consume), std::move(done));
  }

  void CountValues(CountingScan scan, BatchConsumer consume, Callback<ScanEnd> done,
                   CallTime call_time) override {
    ++context_.stats.operations;
    client::StartCountingScan(context_, std::move(scan), GetStartTime(call_time),
                              std::move(consume), std::move(done));
  }

  void ReadChanges(ChangeOptions options, ChangeConsumer consume, Callback<ChangeEnd> done,
                   CallTime call_time) override {
    ++context_.stats.operations;
    client::StartChangeWindow(context_, std::move(options), GetStartTime(call_time),
                              std::move(consume), std::move(done));
  }

  void Locate(std::string key, Callback<Result<Location>> done, CallTime call_time) override {
    if (Status status = ValidateKey(key); !status.ok()) {
      return context_.DeferCompletion(std::move(done), MakeError(std::move(status)));
    }
    ++context_.stats.operations;
    AwaitBinding(call_time, [this, key = std::move(key), done = std::move(done)](
                                const Status& status, TimePoint deadline) mutable {
      if (!status.ok()) return context_.DeferCompletion(std::move(done), MakeError(status));
      client::StartLocate(context_, std::move(key), deadline, std::move(done));
    });
  }

  void Administer(std::string command, std::string arguments_json,
                  Callback<Result<std::string>> done, CallTime call_time) override {
    ++context_.stats.operations;
    client::StartAdminister(context_, command, arguments_json, ComputeDeadline(call_time),
                            std::move(done));
  }

  void PingContacts(ContactPings pings, Task done) override {
    client::StartPingContacts(context_, std::move(pings), std::move(done));
  }

  // Small and large scans have one consumer, so both wait for it.
  void SetHeldResultBytes(std::size_t size_bytes) override {
    held_result_reservations_ = {context_.reads.small_scan_budget.Reserve(size_bytes),
                                 context_.reads.large_scan_budget.Reserve(size_bytes)};
  }

  void EvictBlockedWrites() override { writer_.EvictBlockedWrites(); }
  std::size_t LimitBlockedWrites(std::size_t max_bytes) override {
    writer_.EvictBlockedParts(max_bytes);
    return writer_.pending_bytes();
  }

  ClientStats GetStats() const override {
    const TransportStats transport = context_.transport->GetStats();
    ClientStats stats = context_.stats;
    stats.messages = transport.messages_sent;
    stats.wire_bytes = transport.bytes_sent + transport.bytes_received;
    stats.connections = transport.open_connections;
    stats.image_entries = context_.view.image().size() + context_.view.packed_index().size();
    return stats;
  }

 private:
  TimePoint GetStartTime(CallTime call_time) const {
    return call_time ? *call_time : context_.runtime.Now();
  }
  TimePoint ComputeDeadline(CallTime call_time) const {
    return GetStartTime(call_time) + context_.timeout;
  }

  // Calls `start(status, deadline)` once the client is bound to its cluster, or has failed to.
  template <typename Start>
  void AwaitBinding(CallTime call_time, Start start) {
    const TimePoint deadline = ComputeDeadline(call_time);
    context_.binding.AwaitBinding(
        deadline, [deadline, start = std::move(start)](const Status& bound) mutable {
          start(bound, deadline);
        });
  }

  const std::shared_ptr<client::CongestionWindow> congestion_;
  client::Context context_;
  client::Writer writer_;
  std::array<client::ReadBudget::Reservation, 2> held_result_reservations_;
};

}  // namespace

std::unique_ptr<ClientCore> ClientCore::Create(
    Runtime& runtime, const ClientOptions& options,
    std::shared_ptr<client::CongestionWindow> congestion) {
  if (!congestion) congestion = std::make_shared<client::CongestionWindow>(runtime);
  return std::make_unique<RoutingClientCore>(runtime, client::NormalizeSeeds(options).value(),
                                             std::move(congestion));
}

}  // namespace rpstore
