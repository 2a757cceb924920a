#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <atomic>
#include <deque>
#include <future>

#include "simulated_runtime/recording_endpoint.h"
#include "unit/runtime/runtime_fixture.h"

namespace {

std::atomic<bool> are_slow_names_blocked = false;
std::atomic<int> slow_lookup_count = 0;
std::atomic<int> counted_lookup_count = 0;
std::promise<void> lookup_thread_exit;
std::function<void()> before_detach;
std::function<void()> after_connect;

}  // namespace

// Replaces the C library's function in this program. No name server is asked for the test names.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  const std::string_view name = host == nullptr ? "" : host;
  if (name == "two-addresses.invalid") {
    if (const int error = resolve("127.0.0.2", service, hints, result)) return error;
    addrinfo* last = *result;
    while (last->ai_next != nullptr) last = last->ai_next;
    return resolve("127.0.0.1", service, hints, &last->ai_next);
  }
  if (name == "counted.invalid") {
    ++counted_lookup_count;
    return resolve("127.0.0.1", service, hints, result);
  }
  if (name == "exit.invalid") {
    lookup_thread_exit.set_value_at_thread_exit();
    return EAI_NONAME;
  }
  if (!name.ends_with(".slow.invalid")) return resolve(host, service, hints, result);
  ++slow_lookup_count;
  are_slow_names_blocked.wait(true);
  return EAI_AGAIN;
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_detach(pthread_t thread) noexcept {
  if (before_detach) before_detach();
  return reinterpret_cast<int (*)(pthread_t)>(dlsym(RTLD_NEXT, "pthread_detach"))(thread);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int connect(int descriptor, const sockaddr* address, socklen_t size_bytes) {
  const auto real_connect = reinterpret_cast<decltype(&connect)>(dlsym(RTLD_NEXT, "connect"));
  const int result = real_connect(descriptor, address, size_bytes);
  const int error = errno;
  if (error == EINPROGRESS && result < 0 && after_connect) after_connect();
  errno = error;
  return result;
}

namespace rpstore {
namespace {

TEST(NameResolverTest, SlowNamesDelayNeitherOtherNamesNorTheEndOfTheLoop) {
  constexpr int kSlowNameCount = 20;
  are_slow_names_blocked = true;
  slow_lookup_count = 0;
  {
    const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
    std::deque<RecordingEndpoint> slow_endpoints;
    for (int index = 0; index < 3 * kSlowNameCount; ++index) {
      slow_endpoints.emplace_back().Connect(
          *loop, fmt::format("node{}.slow.invalid:7400", index % kSlowNameCount));
    }
    const std::string address = PickFreeAddress();
    RecordingEndpoint server;
    RecordingEndpoint client;
    server.Listen(*loop, address);
    client.Connect(*loop, "localhost" + address.substr(address.rfind(':')));
    client.Send("request");
    EXPECT_TRUE(RunLoopUntil(*loop, [&] {
      return client.IsClosed() || (!server.frames.empty() && slow_lookup_count >= kSlowNameCount);
    }));
    EXPECT_EQ(server.frames.size(), 1);
    EXPECT_EQ(slow_lookup_count, kSlowNameCount);
  }
  are_slow_names_blocked = false;
  are_slow_names_blocked.notify_all();
}

// A listener at the first address of "two-addresses.invalid". Its accept queue is full, so it drops
// SYN packets.
struct SilentListener {
  using tcp = boost::asio::ip::tcp;

  explicit SilentListener(const std::string& port)
      : acceptor(context, {boost::asio::ip::make_address("127.0.0.2"),
                           static_cast<std::uint16_t>(std::stoi(port))}) {
    acceptor.listen(/*backlog=*/0);
    queued_socket.connect(acceptor.local_endpoint());
  }

  boost::asio::io_context context;
  tcp::acceptor acceptor;
  tcp::socket queued_socket{context};
};

TEST(NameResolverTest, SlowConnectionContinuesWhileTheNextAddressIsTried) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  const std::string address = PickFreeAddress();
  const std::string port = address.substr(address.rfind(':') + 1);
  SilentListener listener(port);
  listener.acceptor.non_blocking(true);
  // The first SYN is lost, and its retransmission after a second succeeds.
  int connect_count = 0;
  after_connect = [&] {
    if (++connect_count == 1) listener.acceptor.accept();
  };
  RecordingEndpoint client;
  client.Connect(*loop, "two-addresses.invalid:" + port);
  EXPECT_TRUE(RunLoopUntil(
      *loop, [&] { return client.IsClosed() || !client.connection->IsUnacknowledged(); }));
  after_connect = nullptr;
  EXPECT_FALSE(client.IsClosed());
  EXPECT_LE(connect_count, 2);
}

TEST(NameResolverTest, ConnectionReachesTheSecondAddressIfTheFirstIsSilent) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  const std::string address = PickFreeAddress();
  const std::string port = address.substr(address.rfind(':') + 1);
  RecordingEndpoint server;
  server.Listen(*loop, address);
  const SilentListener silent_listener(port);

  // Two attempts start within a client's default timeout.
  for (int attempt = 0; attempt < 2 && server.frames.empty(); ++attempt) {
    RecordingEndpoint client;
    client.Connect(*loop, "two-addresses.invalid:" + port);
    client.Send("request");
    ASSERT_TRUE(RunLoopUntil(*loop, [&] { return client.IsClosed() || !server.frames.empty(); }));
  }
  EXPECT_FALSE(server.frames.empty());
}

// glibc 2.36 can crash in pthread_detach if the thread exits during the call.
TEST(NameResolverTest, LookupThreadDoesNotExitBeforeItIsDetached) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  lookup_thread_exit = {};
  const std::future<void> thread_exit = lookup_thread_exit.get_future();
  std::optional<std::future_status> status_at_detach;
  before_detach = [&] { status_at_detach = thread_exit.wait_for(std::chrono::milliseconds(200)); };
  RecordingEndpoint client;
  client.Connect(*loop, "exit.invalid:7400");
  EXPECT_TRUE(RunLoopUntil(*loop, [&] { return client.IsClosed(); }));
  before_detach = nullptr;
  thread_exit.wait();
  EXPECT_EQ(status_at_detach, std::future_status::timeout);
}

TEST(NameResolverTest, AddressesAreReusedForAShortTime) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  counted_lookup_count = 0;
  int resolution_count = 0;
  for (; counted_lookup_count < 3; ++resolution_count) {
    std::optional<std::vector<std::string>> addresses;
    loop->network().ResolveAddress("counted.invalid:7400", [&](std::vector<std::string> result) {
      addresses = std::move(result);
    });
    ASSERT_TRUE(RunLoopUntil(*loop, [&] { return addresses.has_value(); }));
    ASSERT_EQ(*addresses, std::vector<std::string>{"127.0.0.1:7400"});
  }
  EXPECT_GT(resolution_count, 3);
}

TEST(NameResolverTest, FailedLookupIsUnavailable) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  RecordingEndpoint client;
  client.Connect(*loop, "node.slow.invalid:7400");
  ASSERT_TRUE(RunLoopUntil(*loop, [&] { return client.IsClosed(); }));
  EXPECT_EQ(client.close_status->code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace rpstore
