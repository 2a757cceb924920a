#include "unit/runtime/runtime_fixture.h"

#include "base/error.h"

namespace rpstore {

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
