#include "runtime/load_meter.h"

#include <gtest/gtest.h>

#include <ctime>

#include "runtime/cpu_sampler.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

LoadMeter::BusySampler MakeConstantSampler(double busy_fraction) {
  return [busy_fraction](Duration) { return busy_fraction; };
}

TEST(LoadMeterTest, QueueDelayIsTheMeanOfTheLastWindow) {
  const TimePoint start;
  LoadMeter meter(start, MakeConstantSampler(0));
  meter.RecordQueueDelay(start + 10ms, 2ms);
  meter.RecordQueueDelay(start + 90ms, 6ms);
  EXPECT_EQ(meter.GetLoad(start + 110ms).queue_delay, 4ms);
  meter.RecordQueueDelay(start + 120ms, 50ms);
  EXPECT_EQ(meter.GetLoad(start + 1s).queue_delay, 0ms);
}

TEST(LoadMeterTest, BusyFractionFollowsAStepWithinASecond) {
  TimePoint now;
  LoadMeter meter(now, MakeConstantSampler(1));
  EXPECT_LT(meter.GetLoad(now += 250ms).busy_fraction, 0.5);
  EXPECT_GT(meter.GetLoad(now += 750ms).busy_fraction, 0.8);
}

TEST(CpuSamplerTest, CountsTheCallingThreadsCpuTime) {
  CpuSampler sampler;
  sampler.SampleBusyFraction(1s);
  const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 50;
  while (std::clock() < end) continue;
  EXPECT_GT(sampler.SampleBusyFraction(10ms), 1.5);
}

}  // namespace
}  // namespace rpstore
