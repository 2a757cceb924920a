#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "unit/runtime/runtime_fixture.h"

namespace rpstore {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

TEST_P(RuntimeContractTest, DeferredTasksRunAfterReadyTasks) {
  std::vector<int> order;
  runtime().Post([&] {
    runtime().Defer([&] {
      runtime().Post([&] { order.push_back(5); });
      runtime().Defer([&] { order.push_back(4); });
      order.push_back(3);
    });
    order.push_back(1);
  });
  runtime().Post([&] { order.push_back(2); });
  EXPECT_TRUE(order.empty());
  ASSERT_TRUE(RunUntil([&] { return order.size() == 5; }));
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4, 5));
}

TEST_P(RuntimeContractTest, DestroyingDueTimerCancelsIt) {
  std::vector<int> fired;
  std::unique_ptr<Timer> second;
  const auto first = runtime().Schedule({}, [&] {
    fired.push_back(1);
    second = nullptr;
  });
  second = runtime().Schedule(Duration(1), [&] { fired.push_back(2); });
  const auto third = runtime().Schedule(milliseconds(3), [&] { fired.push_back(3); });
  ASSERT_TRUE(RunUntil([&] { return fired.size() == 2; }));
  EXPECT_THAT(fired, ElementsAre(1, 3));
}

TEST_P(RuntimeContractTest, RepeatingTimerCanDestroyItself) {
  int tick_count = 0;
  bool finished = false;
  std::unique_ptr<Timer> timer;
  timer = runtime().ScheduleRepeating(milliseconds(1), [&] {
    if (++tick_count == 3) timer = runtime().Schedule(milliseconds(5), [&] { finished = true; });
  });
  ASSERT_TRUE(RunUntil([&] { return finished; }));
  EXPECT_EQ(tick_count, 3);
}

TEST_P(RuntimeContractTest, LogJobsRunAndCompleteInOrder) {
  std::vector<int> expected(100);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> executed;
  std::vector<int> completed;
  for (const int index : expected) {
    runtime().RunBlocking(
        WorkClass::kLog, [&, index] { executed.push_back(index); },
        [&, index] { completed.push_back(index); });
  }
  ASSERT_TRUE(RunUntil([&] { return completed.size() == expected.size(); }));
  EXPECT_EQ(executed, expected);
  EXPECT_EQ(completed, expected);
}

TEST(EventLoopTest, BlockedBackgroundJobDoesNotDelayOtherJobs) {
  std::atomic<bool> released = false;
  const auto loop = EventLoop::Create({}).value();
  int completed_count = 0;
  const auto count_completion = [&] { ++completed_count; };
  loop->RunBlocking(
      WorkClass::kBackground, [&] { released.wait(false); }, count_completion);
  for (const auto work_class : {WorkClass::kLog, WorkClass::kForeground, WorkClass::kBackground}) {
    loop->RunBlocking(
        work_class, [] {}, count_completion);
  }
  EXPECT_TRUE(RunLoopUntil(*loop, [&] { return completed_count == 3; }));
  released = true;
  released.notify_all();
  EXPECT_TRUE(RunLoopUntil(*loop, [&] { return completed_count == 4; }));
}

TEST(EventLoopTest, StopRunsTasksPostedEarlierByOtherThreads) {
  const auto loop = EventLoop::Create({}).value();
  int task_count = 0;
  const std::jthread producer([&] {
    for (int index = 0; index < 1000; ++index) loop->Post([&] { ++task_count; });
    loop->Stop();
  });
  loop->Run();
  EXPECT_EQ(task_count, 1000);
}

TEST(EventLoopTest, RepeatingTimersWithALongPeriodHaveRandomPhases) {
  constexpr std::size_t kTimerCount = 20;
  const auto loop = EventLoop::Create({}).value();
  std::vector<std::unique_ptr<Timer>> timers(kTimerCount);
  std::vector<std::size_t> fired_indexes;
  for (std::size_t index = 0; index < kTimerCount; ++index) {
    timers[index] = loop->ScheduleRepeating(std::chrono::seconds(1), [&, index] {
      fired_indexes.push_back(index);
      timers[index] = nullptr;
    });
  }
  ASSERT_TRUE(RunLoopUntil(*loop, [&] { return fired_indexes.size() == kTimerCount; }));
  EXPECT_FALSE(std::ranges::is_sorted(fired_indexes));
}

TEST(EventLoopTest, DestructionReleasesTasksThatOwnTimers) {
  auto loop = EventLoop::Create({}).value();
  const auto token = std::make_shared<int>();
  loop->Post([timer = loop->Schedule(milliseconds(1), [token] {})] {});
  loop->Defer([timer = loop->Schedule(milliseconds(1), [token] {})] {});
  loop = nullptr;
  EXPECT_EQ(token.use_count(), 1);
}

}  // namespace
}  // namespace rpstore
