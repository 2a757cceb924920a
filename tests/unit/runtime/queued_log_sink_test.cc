#include "runtime/queued_log_sink.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <latch>
#include <vector>

#include "base/error.h"

namespace rpstore {
namespace {

class BlockingSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  std::latch unblocked{1};
  std::vector<std::string> lines;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    unblocked.wait();
    lines.emplace_back(message.payload.begin(), message.payload.end());
  }
  void flush_() override {}
};

TEST(QueuedLogSinkTest, BlockedTargetBlocksNoCallerAndTheGapIsReported) {
  constexpr std::size_t kLineCount = 1000;
  const auto target = std::make_shared<BlockingSink>();
  {
    spdlog::logger logger("test", std::make_shared<QueuedLogSink>(target, 10'000));
    for (std::size_t index = 0; index < kLineCount; ++index) logger.info("{}", index);
    logger.flush();  // Times out.
    target->unblocked.count_down();
  }
  ASSERT_GT(target->lines.size(), 10);
  const std::size_t kept_count = target->lines.size() - 1;
  for (std::size_t index = 0; index < kept_count; ++index) {
    EXPECT_EQ(target->lines[index], std::to_string(index));
  }
  EXPECT_EQ(target->lines.back(),
            fmt::format("dropped {} log lines, because standard error was blocked",
                        kLineCount - kept_count));
}

void FailCheckWithBlockedStandardError() {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const std::string filler(fcntl(descriptors[1], F_GETPIPE_SZ), 'x');
  ASSERT_EQ(write(descriptors[1], filler.data(), filler.size()), std::ssize(filler));
  ASSERT_EQ(dup2(descriptors[1], STDERR_FILENO), STDERR_FILENO);
  RP_CHECK(false);
}

TEST(FailedCheckDeathTest, EndsTheProcessEvenIfStandardErrorIsBlocked) {
  EXPECT_EXIT(RP_CHECK(false), testing::KilledBySignal(SIGABRT), "check failed: false");
  EXPECT_EXIT(FailCheckWithBlockedStandardError(), testing::KilledBySignal(SIGALRM), "");
}

}  // namespace
}  // namespace rpstore
