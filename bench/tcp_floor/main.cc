// Measures plain TCP request latency between machines: the floor for a store that moves the same
// bytes over the same network.

#include <netinet/tcp.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/asio.hpp>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <string>
#include <vector>

#include "request_header.h"
#include "strategy_probe.h"

namespace rpstore {
namespace {

namespace asio = boost::asio;
using asio::awaitable;
using asio::use_awaitable;
using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kMaxRequestBytes = 4096;
constexpr std::uint32_t kMaxReplyBytes = 16 << 20;

struct Options {
  std::uint16_t port = 7399;
  std::string listen_address = "0.0.0.0";
  std::string congestion_control;
  std::vector<std::string> hosts;
  int client_count = 1;
  int stripe_count = 1;
  double rate = 10;
  double seconds = 5;
  std::uint32_t request_bytes = 250;
  std::uint32_t reply_bytes = 30;
  int receive_buffer_bytes = 0;
  bool reconnect = false;
};

Clock::duration ToDuration(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

void RethrowIfFailed(const std::exception_ptr& error) {
  if (error) std::rethrow_exception(error);
}

awaitable<void> AnswerRequests(tcp::socket socket, const std::string& reply) {
  socket.set_option(tcp::no_delay(true));
  std::string input;
  while (true) {
    RequestHeader header{sizeof(RequestHeader), 0};
    if (input.size() >= sizeof(header)) std::memcpy(&header, input.data(), sizeof(header));
    if (header.request_bytes < sizeof(header) || header.request_bytes > kMaxRequestBytes) co_return;
    if (input.size() < header.request_bytes) {
      co_await asio::async_read(socket, asio::dynamic_buffer(input), asio::transfer_at_least(1),
                                use_awaitable);
      continue;
    }
    input.erase(0, header.request_bytes);
    co_await asio::async_write(socket, asio::buffer(reply, header.reply_bytes), use_awaitable);
  }
}

awaitable<void> AcceptConnections(const Options& options) {
  const auto executor = co_await asio::this_coro::executor;
  tcp::acceptor acceptor(
      executor, tcp::endpoint(asio::ip::make_address(options.listen_address), options.port));
  const std::string& algorithm = options.congestion_control;
  if (!algorithm.empty() && setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_CONGESTION,
                                       algorithm.data(), algorithm.size()) != 0) {
    throw std::system_error(errno, std::generic_category(), "--congestion-control " + algorithm);
  }
  std::string reply(kMaxReplyBytes, '\0');
  std::generate(reply.begin(), reply.end(), std::minstd_rand(std::random_device()()));
  while (true) {
    tcp::socket socket = co_await acceptor.async_accept(use_awaitable);
    asio::co_spawn(executor, AnswerRequests(std::move(socket), reply), asio::detached);
  }
}

// Runs the clients on one thread. Each sends at a fixed interval, from a random phase.
class Prober {
 public:
  Prober(asio::io_context& context, const Options& options)
      : context_(context),
        options_(options),
        request_(options.request_bytes, '\0'),
        reply_(std::max<std::size_t>(options.reply_bytes / options.stripe_count, 1), '\0') {
    const RequestHeader header{options.request_bytes, static_cast<std::uint32_t>(reply_.size())};
    std::memcpy(request_.data(), &header, sizeof(header));
    tcp::resolver resolver(context);
    for (const std::string& host : options.hosts) {
      endpoints_.push_back(*resolver.resolve(tcp::v4(), host, std::to_string(options.port)));
    }
  }

  awaitable<void> RunClient(int client_index) {
    std::vector<tcp::socket> sockets;
    if (!options_.reconnect) sockets = co_await ConnectStripes(client_index);
    const double interval = options_.client_count / options_.rate;
    const Clock::time_point start = Clock::now();
    asio::steady_timer timer(context_);
    double offset = std::uniform_real_distribution<double>(0, interval)(random_);
    while (offset < options_.seconds && Clock::now() < start + ToDuration(options_.seconds)) {
      timer.expires_at(start + ToDuration(offset));
      co_await timer.async_wait(use_awaitable);
      if (options_.reconnect) sockets = co_await ConnectStripes(client_index);
      co_await ExchangeMessages(sockets);
      latencies_us_.push_back((Clock::now() - timer.expiry()) / std::chrono::microseconds(1));
      offset += interval;
    }
    std::move(sockets.begin(), sockets.end(), std::back_inserter(finished_sockets_));
  }

  nlohmann::json BuildReport() {
    std::sort(latencies_us_.begin(), latencies_us_.end());
    const std::size_t count = latencies_us_.size();
    if (count == 0) throw std::runtime_error("no request was due: raise --rate or --seconds");
    return {{"count", count},
            {"p50_us", latencies_us_[count / 2]},
            {"p99_us", latencies_us_[count * 99 / 100]},
            {"samples_us", latencies_us_}};
  }

 private:
  awaitable<std::vector<tcp::socket>> ConnectStripes(int client_index) {
    std::vector<tcp::socket> sockets;
    for (int stripe = 0; stripe < options_.stripe_count; ++stripe) {
      const std::size_t index = (client_index * options_.stripe_count + stripe) % endpoints_.size();
      tcp::socket& socket = sockets.emplace_back(context_, tcp::v4());
      if (options_.receive_buffer_bytes > 0) {
        socket.set_option(tcp::socket::receive_buffer_size(options_.receive_buffer_bytes));
      }
      co_await socket.async_connect(endpoints_[index], use_awaitable);
      socket.set_option(tcp::no_delay(true));
    }
    co_return sockets;
  }

  // Reads the stripes concurrently. Their content is discarded, so they share one buffer.
  awaitable<void> ExchangeMessages(std::vector<tcp::socket>& sockets) {
    asio::steady_timer completion(context_, Clock::time_point::max());
    std::size_t pending_count = sockets.size();
    for (tcp::socket& socket : sockets) {
      asio::write(socket, asio::buffer(request_));
      asio::async_read(socket, asio::buffer(reply_),
                       [&](const boost::system::error_code& error, std::size_t) {
                         if (error) throw boost::system::system_error(error);
                         if (--pending_count == 0) completion.cancel();
                       });
    }
    co_await completion.async_wait(asio::as_tuple(use_awaitable));
  }

  asio::io_context& context_;
  const Options& options_;
  std::string request_;
  std::string reply_;
  std::vector<tcp::endpoint> endpoints_;
  // Kept open, since closing them would add packets to the other clients' measurements.
  std::vector<tcp::socket> finished_sockets_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<std::int64_t> latencies_us_;
};

void AddClientOptions(CLI::App& command, Options& options) {
  command.add_option("--hosts", options.hosts, "HOST,... that run `serve`")
      ->required()
      ->delimiter(',');
  command.add_option("--rate", options.rate, "Requests per second, over all clients")
      ->check(CLI::PositiveNumber);
  command.add_option("--seconds", options.seconds, "Duration");
}

void AddProbeOptions(CLI::App& probe, Options& options) {
  AddClientOptions(probe, options);
  probe.add_option("--clients", options.client_count, "Clients, assigned to the hosts in turn")
      ->check(CLI::PositiveNumber);
  probe.add_option("--stripes", options.stripe_count, "Hosts that each send a part of a reply")
      ->check(CLI::PositiveNumber);
  probe.add_option("--request-bytes", options.request_bytes, "Size of a request")
      ->check(CLI::Range(std::uint32_t{sizeof(RequestHeader)}, kMaxRequestBytes));
  probe.add_option("--reply-bytes", options.reply_bytes, "Size of a reply, over all stripes")
      ->check(CLI::Range(std::uint32_t{1}, kMaxReplyBytes));
  probe.add_option("--receive-buffer", options.receive_buffer_bytes, "SO_RCVBUF; 0 autotunes");
  probe.add_flag("--reconnect", options.reconnect, "Open new connections for each request");
}

int RunCommand(int argc, char** argv) {
  Options options;
  CLI::App app("Measure plain TCP request latency between machines");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1)->fallthrough();
  app.add_option("--port", options.port, "TCP port of the servers");
  CLI::App* serve = app.add_subcommand("serve", "Answer requests");
  serve->add_option("--listen", options.listen_address, "IP address to listen on");
  serve->add_option("--congestion-control", options.congestion_control, "TCP_CONGESTION value");
  AddProbeOptions(*app.add_subcommand("probe", "Send requests and print JSON"), options);
  CLI::App* compare =
      app.add_subcommand("compare", "Time ways to fetch a result from three servers; print JSON");
  AddClientOptions(*compare, options);
  CLI11_PARSE(app, argc, argv);

  if (compare->parsed()) {
    std::cout << CompareStrategies(options.hosts, options.port, options.rate, options.seconds)
              << '\n';
    return 0;
  }
  asio::io_context context(1);
  if (serve->parsed()) {
    asio::co_spawn(context, AcceptConnections(options), RethrowIfFailed);
    context.run();
    return 0;
  }
  Prober prober(context, options);
  for (int index = 0; index < options.client_count; ++index) {
    asio::co_spawn(context, prober.RunClient(index), RethrowIfFailed);
  }
  context.run();
  std::cout << prober.BuildReport() << '\n';
  return 0;
}

}  // namespace
}  // namespace rpstore

int main(int argc, char** argv) {
  try {
    return rpstore::RunCommand(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "tcp_floor: " << error.what() << '\n';
    return 1;
  }
}
