#include "unit/runtime/runtime_fixture.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <cstdlib>
#include <filesystem>

#include "base/error.h"

namespace rpstore {

TemporaryDirectory::TemporaryDirectory() : path_(testing::TempDir() + "rpstore-XXXXXX") {
  RP_CHECK(mkdtemp(path_.data()) != nullptr);
}

TemporaryDirectory::~TemporaryDirectory() { std::filesystem::remove_all(path_); }

std::string PickFreeAddress() {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor acceptor(context,
                                                {boost::asio::ip::address_v4::loopback(), 0});
  return fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port());
}

bool RunLoopUntil(EventLoop& loop, absl::FunctionRef<bool()> condition) {
  const TimePoint deadline = loop.Now() + std::chrono::minutes(1);
  while (!condition() && loop.Now() < deadline) {
    const auto timer = loop.Schedule(std::chrono::milliseconds(1), [&] { loop.Stop(); });
    loop.Run();
  }
  return condition();
}

std::string RuntimeContractTest::MakePath(const std::string& name) {
  RP_CHECK(runtime().file_system().CreateDirectories(directory_.path()).ok());
  return directory_.path() + "/" + name;
}

INSTANTIATE_TEST_SUITE_P(Runtimes, RuntimeContractTest, testing::Values("real", "simulated"),
                         [](const auto& test) { return test.param; });

}  // namespace rpstore
