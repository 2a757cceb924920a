#include "bucket/leader/key_sampler.h"

#include <gmock/gmock.h>

#include "simulated_runtime/world.h"

namespace rpstore::bucket {
namespace {

using namespace std::chrono_literals;

class KeySamplerTest : public testing::Test {
 protected:
  void WriteKeys(int key_count, Duration interval) {
    for (int count = 0; count < key_count; ++count) {
      sampler_.AddKey("key");
      world_.RunFor(interval);
    }
  }

  SimulatedWorld world_{1};
  KeySampler sampler_{world_.AddMachine().StartProcess()};
};

TEST_F(KeySamplerTest, HighRateThatHasEndedLeavesNoSample) {
  WriteKeys(2000, 500us);
  world_.RunFor(500ms);
  EXPECT_THAT(sampler_.ListKeys(), testing::Not(testing::IsEmpty()));
  world_.RunFor(1s);
  EXPECT_THAT(sampler_.ListKeys(), testing::IsEmpty());
}

TEST_F(KeySamplerTest, LowRateKeepsItsSamplesBetweenWrites) {
  WriteKeys(2, 3s);
  EXPECT_THAT(sampler_.ListKeys(), testing::SizeIs(2));
}

}  // namespace
}  // namespace rpstore::bucket
