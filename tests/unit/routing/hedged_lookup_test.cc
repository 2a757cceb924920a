#include "routing/hedged_lookup.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class HedgedLookupTest : public testing::Test {
 protected:
  HedgedLookupTest() {
    lookup_.AddWaiter([this] { ++end_count_; });
    lookup_.Start(runtime_, *transport_, 100ms, [this](int /*index*/, Callback<bool> done) {
      attempts_.push_back(std::move(done));
    });
  }

  SimulatedWorld world_{/*seed=*/1};
  Runtime& runtime_ = world_.AddMachine().StartProcess();
  std::unique_ptr<Transport> transport_ = Transport::Create(runtime_, {});
  std::deque<Callback<bool>> attempts_;
  int end_count_ = 0;
  HedgedLookup lookup_;
};

TEST_F(HedgedLookupTest, SilenceDoublesTheDelayAndEndsAfterThreeAttempts) {
  world_.RunFor(290ms);
  EXPECT_EQ(attempts_.size(), 2);
  world_.RunFor(400ms);
  EXPECT_EQ(end_count_, 0);
  world_.RunFor(20ms);
  EXPECT_EQ(attempts_.size(), 3);
  EXPECT_EQ(end_count_, 1);
}

TEST_F(HedgedLookupTest, LongerRoundTripPostponesThePendingHedge) {
  transport_->RecordRoundTrip(200ms);
  world_.RunFor(1s);
  EXPECT_EQ(attempts_.size(), 1);
}

TEST_F(HedgedLookupTest, SlowFirstAttemptSucceedsAfterTheOthersHaveFailed) {
  world_.RunFor(110ms);
  attempts_.at(1)(false);
  attempts_.at(2)(false);
  EXPECT_EQ(end_count_, 0);
  attempts_.at(0)(true);
  EXPECT_EQ(end_count_, 1);
  EXPECT_FALSE(lookup_.is_pending());
}

}  // namespace
}  // namespace rpstore
