#include "bucket/proposal_pacer.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore::bucket {
namespace {

// Submits 1,000 requests over 100 intervals of simulated time, and returns the number of rounds.
int CountRounds(bool is_concurrent, std::size_t mutations_per_request) {
  SimulatedWorld world(/*seed=*/1);
  ProposalPacer pacer(world.AddMachine().StartProcess());
  int round_count = 0;
  bool is_scheduled = false;
  for (int index = 0; index < 1000; ++index) {
    if (!std::exchange(is_scheduled, true)) {
      pacer.ScheduleProposal(is_concurrent, [&] {
        ++round_count;
        is_scheduled = false;
      });
    }
    pacer.CountRequest(mutations_per_request);
    world.RunFor(ProposalPacer::kInterval / 10);
  }
  world.RunFor(2 * ProposalPacer::kInterval);
  EXPECT_FALSE(is_scheduled);
  return round_count;
}

TEST(ProposalPacerTest, ConcurrentWritesShareOneRoundPerInterval) {
  EXPECT_NEAR(CountRounds(/*is_concurrent=*/true, 1), 100, 2);
}

TEST(ProposalPacerTest, SequentialWritesNeverWait) {
  EXPECT_EQ(CountRounds(/*is_concurrent=*/false, 1), 1000);
}

TEST(ProposalPacerTest, FullRoundsNeverWait) {
  EXPECT_EQ(CountRounds(/*is_concurrent=*/true, ProposalPacer::kFullRoundMutations), 1000);
}

}  // namespace
}  // namespace rpstore::bucket
