// `peer_bench bench` is `rpstore bench` with another database behind the store interface.

#include <map>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "base/error.h"
#include "cli/bench_flags.h"
#include "peers/connection.h"

namespace rpstore::peers {
namespace {

// Runs a blocking connection on a thread of its own.
class ThreadedClient final : public workload::StoreClient {
 public:
  explicit ThreadedClient(std::unique_ptr<Connection> connection)
      : connection_(std::move(connection)) {}
  ~ThreadedClient() override { thread_.join(); }

  void Insert(Mutation record, std::function<void(Status)> done) override {
    boost::asio::post(thread_, [this, record = std::move(record), done = std::move(done)] {
      done(connection_->InsertRecords({&record, 1}));
    });
  }

  void InsertBatch(std::vector<Mutation> records,
                   std::function<void(std::vector<Status>)> done) override {
    boost::asio::post(thread_, [this, records = std::move(records), done = std::move(done)] {
      done(std::vector(records.size(), connection_->InsertRecords(records)));
    });
  }

  void Scan(ScanOptions range, std::function<void(Result<ScanResult>)> done) override {
    boost::asio::post(thread_, [this, range = std::move(range), done = std::move(done)] {
      done(connection_->ScanRange(range.from, *range.to));
    });
  }

 private:
  std::unique_ptr<Connection> connection_;
  boost::asio::thread_pool thread_{1};
};

struct PeerFlags {
  BenchFlags bench;
  std::string system;
  std::string address;
};

Result<workload::StoreClients> OpenClients(const PeerFlags& flags, std::size_t client_count) {
  const std::map<std::string, ConnectFunction> connect_functions = {
      {"postgresql", ConnectToPostgresql}, {"mongodb", ConnectToMongodb}, {"etcd", ConnectToEtcd}};
  workload::StoreClients clients;
  while (clients.size() < client_count) {
    ConnectionResult connection = connect_functions.at(flags.system)(flags.address);
    if (!connection) return MakeError(connection.error());
    clients.push_back(std::make_unique<ThreadedClient>(std::move(*connection)));
  }
  return clients;
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand("bench", "Run the parcel workload on another database");
  auto flags = std::make_shared<PeerFlags>(PeerFlags{.system = "postgresql"});
  command.AddChoice("--system", &flags->system, {"postgresql", "mongodb", "etcd"}, "The database");
  command.AddRequiredOption("--address", &flags->address, "HOST:PORT of its primary");
  flags->bench.AddTo(command);
  command.SetAction([flags] {
    return flags->bench.RunBenchmark(
        [&](std::size_t client_count, std::size_t) { return OpenClients(*flags, client_count); });
  });
});

}  // namespace
}  // namespace rpstore::peers
