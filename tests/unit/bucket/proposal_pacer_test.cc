#include "bucket/proposal_pacer.h"

#include <gtest/gtest.h>

#include "protocol/message_type.h"
#include "simulated_runtime/world.h"

namespace rpstore::bucket {
namespace {

using namespace std::chrono_literals;

struct Load {
  Duration request_period = 500us;
  Duration round_latency = 5ms;
  int busy_percent = 50;
  std::size_t request_bytes = 150;
  bool is_closed_loop = false;
};

class ProposalPacerTest : public testing::Test {
 protected:
  // Applies `load` for three seconds, and returns the longest wait for a round in the last one.
  Duration MeasureLongestWait(const Load& load) {
    for (Duration elapsed{}; elapsed < 3s; elapsed += load.request_period) {
      if (elapsed < 2s) longest_wait_ = {};
      machine_.cpu().ChargeTime(load.request_period * load.busy_percent / 100);
      pacer_.ScheduleProposal(/*is_concurrent=*/load.request_period < load.round_latency,
                              [this, load, start = runtime_.Now()] {
                                longest_wait_ = std::max(longest_wait_, runtime_.Now() - start);
                                pacer_.RecordRoundLatency(load.round_latency);
                              });
      pacer_.CountRequest(load.request_bytes, load.is_closed_loop);
      world_.RunFor(load.request_period);
    }
    return longest_wait_;
  }

  void ExpectInterval(const Load& load, Duration expected) {
    const Duration longest_wait = MeasureLongestWait(load);
    EXPECT_GT(longest_wait, expected * 4 / 10);
    EXPECT_LT(longest_wait, expected + 200us);
  }

  SimulatedWorld world_{/*seed=*/1};
  SimulatedMachine& machine_ = world_.AddMachine();
  Runtime& runtime_ = machine_.StartProcess();
  ProposalPacer pacer_{runtime_};
  Duration longest_wait_{};
};

TEST_F(ProposalPacerTest, IntervalFollowsTheBusyFractionAndTheRoundLatency) {
  ExpectInterval({}, ProposalPacer::kMaxInterval);
  ExpectInterval({.round_latency = 1ms}, 8ms);
  ExpectInterval({.busy_percent = 10}, 8ms);
  ExpectInterval({.round_latency = 1s, .busy_percent = 90}, ProposalPacer::kMaxInterval);
  ExpectInterval({.busy_percent = 0}, ProposalPacer::kMinInterval);
}

TEST_F(ProposalPacerTest, RoundsAreShortUntilTheNodeIsBusyAndAgainOnceItHasRoomForThem) {
  const auto make_load = [](int busy_percent) {
    return Load{.request_period = 200us, .busy_percent = busy_percent};
  };
  ExpectInterval(make_load(55), ProposalPacer::kMaxShortInterval);
  ExpectInterval(make_load(65), ProposalPacer::kMaxInterval);
  ExpectInterval(make_load(55), ProposalPacer::kMaxInterval);
  ExpectInterval(make_load(40), ProposalPacer::kMaxShortInterval);
}

TEST_F(ProposalPacerTest, RoundsOfFewRequestsAreNotShortened) {
  ExpectInterval({.request_period = 2ms, .busy_percent = 40}, ProposalPacer::kMaxInterval);
}

TEST_F(ProposalPacerTest, ClosedLoopWritersKeepTwoRoundsInFlight) {
  ExpectInterval({.round_latency = 17ms, .is_closed_loop = true}, 8ms);
  ExpectInterval({.round_latency = 1ms, .is_closed_loop = true}, ProposalPacer::kMinInterval);
}

TEST_F(ProposalPacerTest, SequentialWritesDoNotWaitEvenAfterABulkLoad) {
  MeasureLongestWait({.round_latency = 30ms});
  world_.RunFor(100ms);
  EXPECT_LT(MeasureLongestWait({.request_period = 5ms, .round_latency = 4ms}), 200us);
}

TEST_F(ProposalPacerTest, LargeRequestsWaitForHalfOfARoundLatency) {
  ExpectInterval({.request_bytes = kMaxUncreditedWriteBytes + 1}, 2ms);
}

}  // namespace
}  // namespace rpstore::bucket
