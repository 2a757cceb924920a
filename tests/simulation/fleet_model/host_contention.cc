#include "simulation/fleet_model/host_contention.h"

#include <algorithm>
#include <cmath>

namespace rpstore::fleet_model {
namespace {

using std::chrono::microseconds;
using Seconds = std::chrono::duration<double>;

// Of a resumed session, as nearly all are. See journal/tls-connections.md.
constexpr Duration kTlsHandshakeCost = microseconds(300);
// Suspensions are log-uniform between the first two. Long ones have a Pareto distribution between
// the last two.
constexpr Seconds kMinSuspension{0.005};
constexpr Seconds kMaxSuspension{0.1};
constexpr Seconds kMaxLongSuspension{1.2};
constexpr double kLongSuspensionExponent = 2.5;
constexpr double kMeanSlowPeriodSeconds = 20;
constexpr double kMinStolenFraction = 0.2;
constexpr double kMaxStolenFraction = 0.6;
constexpr Seconds kMinStolenSlice{0.001};
constexpr Seconds kMaxStolenSlice{0.02};

}  // namespace

void HostContention::Start(double slowdown) {
  SetCpuCosts(slowdown);
  ScheduleEvents(options_.suspensions_per_second, &HostContention::StartSuspension);
  ScheduleEvents(options_.long_suspensions_per_second, &HostContention::StartLongSuspension);
  ScheduleEvents(options_.slow_periods_per_second, &HostContention::StartSlowPeriod);
}

void HostContention::PauseServer(Duration duration) {
  ++pause_count_;
  machine_.Pause();
  machine_.world().ScheduleAction(duration, [this] {
    if (--pause_count_ == 0) machine_.Resume();
  });
}

void HostContention::SetCpuCosts(double slowdown) {
  const auto scale = [slowdown](Duration cost) {
    return std::chrono::round<Duration>(cost * slowdown);
  };
  const Duration handshake_cost = options_.uses_tls ? kTlsHandshakeCost : Duration{};
  machine_.cpu().SetCosts({.per_packet = scale(microseconds(42)),
                           .per_frame = scale(microseconds(15)),
                           .per_byte = scale(Duration(10)),
                           .per_connection = scale(microseconds(200)),
                           .per_handshake = scale(handshake_cost),
                           .per_log_sync = microseconds(400),
                           .per_received_byte = scale(Duration(25)),
                           .per_wake_up = microseconds(420),
                           .per_acknowledgment = scale(microseconds(42))});
}

void HostContention::ScheduleEvents(double events_per_second, void (HostContention::*action)()) {
  if (events_per_second == 0) return;
  machine_.world().ScheduleAction(Duration(random_.DrawIntervalNs(events_per_second)),
                                  [this, events_per_second, action] {
                                    (this->*action)();
                                    ScheduleEvents(events_per_second, action);
                                  });
}

void HostContention::StartSuspension() {
  SuspendCore(DrawDuration(kMinSuspension, kMaxSuspension));
}

void HostContention::StartLongSuspension() {
  const double factor = std::pow(1 - random_.DrawFraction(), -1 / kLongSuspensionExponent);
  SuspendCore(std::min(kMaxSuspension * factor, kMaxLongSuspension));
}

void HostContention::StartSlowPeriod() {
  const double fraction = std::lerp(kMinStolenFraction, kMaxStolenFraction, random_.DrawFraction());
  const Duration duration(random_.DrawIntervalNs(1 / kMeanSlowPeriodSeconds));
  StealCpuTime(fraction, machine_.world().Now() + duration);
}

void HostContention::StealCpuTime(double fraction, TimePoint end_time) {
  if (machine_.world().Now() >= end_time) return;
  const Seconds slice = DrawDuration(kMinStolenSlice, kMaxStolenSlice);
  SuspendCore(slice);
  machine_.world().ScheduleAction(std::chrono::round<Duration>(slice / fraction),
                                  [this, fraction, end_time] { StealCpuTime(fraction, end_time); });
}

Seconds HostContention::DrawDuration(Seconds min, Seconds max) {
  return min * std::pow(max / min, random_.DrawFraction());
}

// The network stack stops too, and the guest counts the stolen time as busy.
void HostContention::SuspendCore(Seconds duration) {
  machine_.cpu().ChargeTime(std::chrono::round<Duration>(duration));
  PauseServer(std::chrono::round<Duration>(duration));
}

}  // namespace rpstore::fleet_model
