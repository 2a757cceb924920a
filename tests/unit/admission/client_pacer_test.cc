#include "server/admission/client_pacer.h"

#include <gtest/gtest.h>

#include <queue>

#include "runtime/load_meter.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// One queue that serves 10,000 requests per second, and clients with one request each.
class ClientPacerTest : public testing::Test {
 protected:
  struct Outcome {
    double requests_per_second = 0;
    Duration mean_queue_delay{};
  };

  void AddClients(int client_count) {
    while (client_count-- > 0) arrivals_.push(now_);
  }

  // A client waits for `think_time` or its `retry_after`, whichever is longer.
  Outcome RunClients(std::chrono::seconds duration, Duration think_time,
                     Duration commit_latency = 5ms) {
    std::int64_t request_count = 0;
    Duration total_delay{};
    for (const TimePoint end = now_ + duration; now_ < end; ++request_count) {
      const TimePoint arrival_time = arrivals_.top();
      arrivals_.pop();
      now_ = std::max(now_, arrival_time) + 100us;
      busy_time_ += 100us;
      total_delay += now_ - arrival_time;
      pacer_.RecordReply(now_ + commit_latency, {now_ - arrival_time, commit_latency}, is_relayed_);
      const Duration wait = std::max(think_time, pacer_.retry_after());
      arrivals_.push(now_ + commit_latency + wait * static_cast<int>(500 + random_() % 500) / 1000);
    }
    return {static_cast<double>(request_count) / static_cast<double>(duration.count()),
            total_delay / request_count};
  }

  TimePoint now_;
  std::chrono::duration<double> busy_time_{};
  LoadMeter load_meter_{
      now_, [this](Duration elapsed) { return std::exchange(busy_time_, {}) / elapsed; }};
  bool is_relayed_ = false;
  bool has_reads_ = false;
  ClientPacer pacer_{[this] { return has_reads_ ? load_meter_.GetLoad(now_).busy_fraction : 0; }};
  std::mt19937 random_{1};
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> arrivals_;
};

class SaturatedClientPacerTest : public ClientPacerTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(ClientCounts, SaturatedClientPacerTest, testing::Values(500, 2000, 5000));

TEST_P(SaturatedClientPacerTest, MovesTheQueueToTheClientsAndKeepsTheThroughput) {
  AddClients(GetParam());
  RunClients(5s, 0s);
  const Outcome outcome = RunClients(60s, 0s);
  EXPECT_GT(outcome.requests_per_second, 9500);
  EXPECT_LT(outcome.mean_queue_delay, 2 * ClientPacer::kTargetDelay);
  RunClients(2s, 3s);
  EXPECT_EQ(pacer_.retry_after(), 0s);
}

TEST_P(SaturatedClientPacerTest, LeavesIdleTimeForReads) {
  has_reads_ = true;
  AddClients(GetParam());
  RunClients(5s, 0s);
  for (int second = 0; second < 30; ++second) {
    const Outcome outcome = RunClients(1s, 0s);
    EXPECT_NEAR(outcome.requests_per_second, 7500, 1500);
    EXPECT_LT(outcome.mean_queue_delay, 2ms);
  }
  RunClients(3s, 3s);  // Includes up to a second in which the paced clients return.
  EXPECT_EQ(pacer_.retry_after(), 0s);
}

TEST_F(ClientPacerTest, SustainableLoadAboveTheBusyTargetIsNotPaced) {
  has_reads_ = true;
  AddClients(100);
  RunClients(1s, 0s, /*commit_latency=*/1ms);
  for (int second = 0; second < 5; ++second) {
    // 90 requests queue for 9 ms, which is below kTargetDelay.
    EXPECT_GT(RunClients(1s, 0s, /*commit_latency=*/1ms).requests_per_second, 9900);
    EXPECT_EQ(pacer_.retry_after(), 0s);
  }
}

TEST_F(ClientPacerTest, RelayedRequestsArePacedOnlyByTheirQueue) {
  has_reads_ = is_relayed_ = true;
  AddClients(2000);
  RunClients(5s, 0s);
  EXPECT_GT(pacer_.retry_after(), 100ms);
  EXPECT_GT(RunClients(3s, 300ms).requests_per_second, 8500);
  EXPECT_EQ(pacer_.retry_after(), 0s);
}

TEST_F(ClientPacerTest, CommitsThatBecomeSlowAreNoQueue) {
  AddClients(1000);
  RunClients(1s, 200ms);
  RunClients(20s, 200ms, /*commit_latency=*/100ms);
  EXPECT_GT(RunClients(10s, 200ms, /*commit_latency=*/100ms).requests_per_second, 3000);
  EXPECT_EQ(pacer_.retry_after(), 0s);
}

TEST_F(ClientPacerTest, FewRequestsAreNeverPaced) {
  AddClients(10);
  RunClients(1s, 20ms);
  RunClients(10s, 20ms, /*commit_latency=*/500ms);
  EXPECT_EQ(pacer_.retry_after(), 0s);
}

}  // namespace
}  // namespace rpstore
