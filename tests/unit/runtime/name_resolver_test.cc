#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <deque>

#include "simulated_runtime/recording_endpoint.h"
#include "unit/runtime/runtime_fixture.h"

namespace {

std::atomic<bool> are_slow_names_blocked = false;
std::atomic<int> slow_lookup_count = 0;

}  // namespace

// Replaces the C library's function in this program. No name server is asked for "*.slow.invalid".
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  if (host == nullptr || !std::string_view(host).ends_with(".slow.invalid")) {
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service,
                                                                                     hints, result);
  }
  ++slow_lookup_count;
  are_slow_names_blocked.wait(true);
  return EAI_AGAIN;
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

TEST(NameResolverTest, FailedLookupIsUnavailable) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  RecordingEndpoint client;
  client.Connect(*loop, "node.slow.invalid:7400");
  ASSERT_TRUE(RunLoopUntil(*loop, [&] { return client.IsClosed(); }));
  EXPECT_EQ(client.close_status->code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace rpstore
