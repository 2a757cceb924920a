#include "client/client_core.h"

#include <absl/strings/escaping.h>

#include "base/error.h"
#include "client/erase_range.h"
#include "client/hedged_call.h"
#include "client/scan/operation.h"
#include "client/write_prefetch.h"

namespace rpstore {
namespace {

class RoutingClientCore final : public ClientCore {
 public:
  RoutingClientCore(Runtime& runtime, const ClientOptions& options)
      : context_(runtime, options), writer_(context_) {}

  void Write(std::vector<Mutation> mutations, Callback<std::vector<Status>> done) override {
    ++context_.stats.operations;
    AwaitBinding([this, mutations = std::move(mutations),
                  done = std::move(done)](const Status& status) mutable {
      if (status.ok()) return writer_.Write(std::move(mutations), std::move(done));
      context_.DeferCompletion(std::move(done), std::vector(mutations.size(), status));
    });
  }

  void EraseRange(KeyRange range, Callback<Status> done) override {
    ++context_.stats.operations;
    AwaitBinding(
        [this, range = std::move(range), done = std::move(done)](const Status& status) mutable {
          if (!status.ok()) return context_.DeferCompletion(std::move(done), status);
          client::StartEraseRange(context_, writer_, std::move(range), std::move(done));
        });
  }

  void Get(std::string key, Callback<Result<std::string>> done) override {
    if (Status status = ValidateKey(key); !status.ok()) {
      return context_.DeferCompletion(std::move(done), MakeError(std::move(status)));
    }
    KeyRange range = KeyRange::ForKey(key);
    Scan({.from = std::move(range.low), .to = std::move(range.high), .limit = 1},
         [key = std::move(key), done = std::move(done)](Result<ScanResult> result) mutable {
           if (!result) return done(MakeError(result.error()));
           if (!result->records.empty()) return done(std::string(result->records.front().value));
           done(MakeError(StatusCode::kNotFound, "no record has the key \"{}\"",
                          absl::CHexEscape(key)));
         });
  }

  void Scan(ScanOptions options, Callback<Result<ScanResult>> done) override {
    ++context_.stats.operations;
    client::StartScan(context_, std::move(options), std::move(done));
  }

  void ScanStream(ScanOptions options, BatchConsumer consume, Callback<ScanEnd> done) override {
    ++context_.stats.operations;
    client::StartScanStream(context_, std::move(options), std::move(consume), std::move(done));
  }

  void Locate(std::string key, Callback<Result<Location>> done) override {
    if (Status status = ValidateKey(key); !status.ok()) {
      return context_.DeferCompletion(std::move(done), MakeError(std::move(status)));
    }
    ++context_.stats.operations;
    AwaitBinding(
        [this, key = std::move(key), done = std::move(done)](const Status& status) mutable {
          if (!status.ok()) return context_.DeferCompletion(std::move(done), MakeError(status));
          client::StartLocate(context_, std::move(key), std::move(done));
        });
  }

  void Administer(std::string command, std::string arguments_json,
                  Callback<Result<std::string>> done) override {
    ++context_.stats.operations;
    client::StartAdminister(context_, command, arguments_json, std::move(done));
  }

  ClientStats GetStats() const override {
    const TransportStats transport = context_.transport->GetStats();
    ClientStats stats = context_.stats;
    stats.messages = transport.messages_sent;
    stats.wire_bytes = transport.bytes_sent + transport.bytes_received;
    stats.connections = transport.open_connections;
    stats.image_entries = context_.view.image().size();
    return stats;
  }

  client::PrefetchedWrite DescribeWrite(std::string_view key) const {
    return {&context_, &writer_, key};
  }

 private:
  template <typename Done>
  void AwaitBinding(Done done) {
    context_.binding.AwaitBinding(context_.runtime.Now() + context_.timeout, std::move(done));
  }

  client::Context context_;
  client::Writer writer_;
};

}  // namespace

void ClientCore::PrefetchWrites(std::span<const UpcomingWrite> writes) {
  absl::InlinedVector<client::PrefetchedWrite, 32> prefetched;
  for (const UpcomingWrite& write : writes) {
    prefetched.push_back(
        static_cast<const RoutingClientCore*>(write.client)->DescribeWrite(write.first_key));
  }
  client::PrefetchWriteState({prefetched.data(), prefetched.size()});
}

std::unique_ptr<ClientCore> ClientCore::Create(Runtime& runtime, const ClientOptions& options) {
  return std::make_unique<RoutingClientCore>(runtime, options);
}

}  // namespace rpstore
