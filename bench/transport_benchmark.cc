// Calls over loopback, in a closed loop. The server runs on the benchmark's thread and the clients
// on another, so the "CPU" column is the server's cost per call, without its
// handshake thread.

#include <benchmark/benchmark.h>

#include <thread>

#include "base/error.h"
#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "runtime/event_loop.h"
#include "runtime/tls/certificate_authority.h"
#include "runtime/tls/session_tickets.h"
#include "support/local_resources.h"

namespace rpstore {
namespace {

constexpr std::size_t kRequestBytes = 200;
constexpr std::size_t kBlockBytes = 16384;

struct Scenario {
  std::size_t connection_count = 1;
  std::size_t calls_per_connection = 1;
  std::size_t blocks_per_reply = 0;
  bool reconnect = false;  // Before every call.
  bool resume = false;     // A reconnection uses a session ticket.
};

std::string CreateTlsDirectory(const std::string& path) {
  RP_CHECK(CreateCertificateAuthority(path, std::chrono::days(1)).ok());
  RP_CHECK(IssueCertificate(path, {Role::kNode, "server"}, path + "/server").ok());
  RP_CHECK(IssueCertificate(path, {Role::kWriter, "client"}, path + "/client").ok());
  return path;
}

class Caller {
 public:
  Caller(Runtime& runtime, Peer server, const Scenario& scenario)
      : runtime_(runtime), server_(std::move(server)), scenario_(scenario) {
    request_.set_low(std::string(kRequestBytes, 'r'));
    for (std::size_t index = 0; index < scenario.calls_per_connection; ++index) CallRepeatedly();
  }

 private:
  void CallRepeatedly() {
    if (!transport_ || (scenario_.reconnect && !scenario_.resume))
      transport_ = Transport::Create(runtime_, {.max_outbound_connections = 1});
    // The other lane's connection replaces the last one.
    if (scenario_.resume) lane_ = lane_ == Lane::kControl ? Lane::kBulk : Lane::kControl;
    transport_->Call(server_, MessageType::kWrite, request_, {lane_}, std::chrono::minutes(1),
                     [this](Result<Incoming> reply) {
                       RP_CHECK(reply);
                       CallRepeatedly();
                     });
  }

  Runtime& runtime_;
  const Peer server_;
  const Scenario scenario_;
  Lane lane_ = Lane::kControl;
  wire::Range request_;
  std::unique_ptr<Transport> transport_;
};

void MeasureCalls(benchmark::State& state, const Scenario& scenario) {
  const TemporaryDirectory directory;
  const bool uses_tls = state.range(0) != 0;
  const std::string path = CreateTlsDirectory(directory.path());
  const auto server_loop = EventLoop::Create({uses_tls ? path + "/server" : ""}).value();
  const auto client_loop = EventLoop::Create({uses_tls ? path + "/client" : ""}).value();
  if (uses_tls) server_loop->network().SetTicketKeys({{GenerateTicketKey(), TimePoint::max()}});
  const Peer peer{NodeId{1}, PickFreeAddress()};
  const auto server = Transport::Create(*server_loop, {.self = peer.id});
  RP_CHECK(server->Listen(peer.address).ok());
  const std::vector<Slice> blocks(scenario.blocks_per_reply, Slice(std::string(kBlockBytes, 'b')));
  auto remaining_calls = state.max_iterations;
  server->SetHandler(MessageType::kWrite, [&](Incoming request) {
    server->Reply(request.reply_token, wire::Range(), blocks);
    if (--remaining_calls == 0) server_loop->Stop();
  });

  std::vector<std::unique_ptr<Caller>> callers(scenario.connection_count);
  for (auto& caller : callers) caller = std::make_unique<Caller>(*client_loop, peer, scenario);
  const std::jthread client_thread([&] { client_loop->Run(); });
  while (state.KeepRunningBatch(state.max_iterations)) server_loop->Run();
  client_loop->Stop();
}

void ConfigureRuns(benchmark::internal::Benchmark* runs) {
  runs->ArgName("tls")->DenseRange(0, 1)->Unit(benchmark::kMicrosecond);
}

BENCHMARK_CAPTURE(MeasureCalls, sequential, Scenario{})->Apply(ConfigureRuns)->Iterations(20000);
BENCHMARK_CAPTURE(MeasureCalls, connections_400, Scenario{.connection_count = 400})
    ->Apply(ConfigureRuns)
    ->Iterations(300000);
BENCHMARK_CAPTURE(MeasureCalls, pipelined_64, Scenario{.calls_per_connection = 64})
    ->Apply(ConfigureRuns)
    ->Iterations(500000);
BENCHMARK_CAPTURE(MeasureCalls, reply_4MiB, Scenario{.blocks_per_reply = 256})
    ->Apply(ConfigureRuns)
    ->Iterations(200);
BENCHMARK_CAPTURE(MeasureCalls, new_connection, Scenario{.reconnect = true})
    ->Apply(ConfigureRuns)
    ->Iterations(500);
BENCHMARK_CAPTURE(MeasureCalls, resumed_connection, Scenario{.reconnect = true, .resume = true})
    ->Apply(ConfigureRuns)
    ->Iterations(500);

}  // namespace
}  // namespace rpstore
