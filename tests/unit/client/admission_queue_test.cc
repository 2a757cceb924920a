#include "client/admission_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

class AdmissionQueueTest : public testing::Test {
 protected:
  void PushWrites(int write_count, Duration lifetime) {
    for (int index = 0; index < write_count; ++index) {
      queue.Push({1, runtime.Now() + lifetime,
                  [this](bool is_admitted) { verdicts.push_back(is_admitted); }});
    }
  }

  SimulatedWorld world{1};
  Runtime& runtime = world.AddMachine().StartProcess();
  AdmissionQueue queue{runtime};
  std::vector<bool> verdicts;
};

TEST_F(AdmissionQueueTest, BurstLetsOtherEventsRun) {
  PushWrites(10'000, std::chrono::hours(1));
  std::size_t earlier_write_count = SIZE_MAX;
  runtime.Post([&] { earlier_write_count = verdicts.size(); });
  world.RunFor(std::chrono::seconds(1));
  EXPECT_LE(earlier_write_count, 64);
  EXPECT_EQ(verdicts, std::vector(10'000, true));
}

TEST_F(AdmissionQueueTest, ExpiredWritesAreRefusedOnlyFromALongQueue) {
  PushWrites(100, {});
  world.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(std::exchange(verdicts, {}), std::vector(100, true));

  PushWrites(1000, {});
  PushWrites(1000, std::chrono::hours(1));
  world.RunFor(std::chrono::seconds(1));
  std::vector expected(1000, false);
  expected.resize(2000, true);
  EXPECT_EQ(verdicts, expected);
}

}  // namespace
}  // namespace rpstore::client
