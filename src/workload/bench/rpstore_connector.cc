#include "workload/bench/rpstore_connector.h"

#include "base/error.h"
#include "client/generated_writes.h"

namespace rpstore::workload {
namespace {

class RpstoreClient final : public StoreClient {
 public:
  explicit RpstoreClient(std::unique_ptr<Client> client) : client_(std::move(client)) {}

  void Insert(Mutation record, std::function<void(Status)> done) override {
    client_->InsertAsync(std::move(record.key), std::move(record.value), std::move(done));
  }
  void InsertBatch(std::vector<Mutation> records,
                   std::function<void(std::vector<Status>)> done) override {
    client_->WriteAsync(std::move(records), std::move(done));
  }
  void InsertGeneratedBatch(const std::function<std::vector<Mutation>()>& generate,
                            std::function<void(std::vector<Status>)> done) override {
    GeneratedWrites::WriteAsync(*client_, generate, std::move(done));
  }
  void Scan(ScanOptions range, std::function<void(Result<ScanResult>)> done) override {
    client_->ScanAsync(std::move(range), std::move(done));
  }
  ClientStats GetStats() override { return client_->GetStats(); }

 private:
  std::unique_ptr<Client> client_;
};

}  // namespace

StoreConnector MakeRpstoreConnector(const ClientOptions& client_options,
                                    const IoThreadOptions& thread_options) {
  return [=](std::size_t client_count, std::size_t thread_count) -> Result<StoreClients> {
    std::vector<std::shared_ptr<IoThread>> threads;
    while (threads.size() < std::min(client_count, thread_count)) {
      auto thread = IoThread::Start(thread_options);
      if (!thread) return MakeError(thread.error());
      threads.push_back(std::move(*thread));
    }
    StoreClients clients;
    while (clients.size() < client_count) {
      auto client = Client::Open(client_options, threads[clients.size() % threads.size()]);
      if (!client) return MakeError(client.error());
      clients.push_back(std::make_unique<RpstoreClient>(std::move(*client)));
    }
    return clients;
  };
}

}  // namespace rpstore::workload
