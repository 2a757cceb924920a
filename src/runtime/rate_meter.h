#pragma once

#include <chrono>
#include <cmath>

#include "runtime/runtime.h"

namespace rpstore {

// An exponentially weighted rate of events.
class RateMeter {
 public:
  static constexpr std::chrono::duration<double> kTimeConstant{1};

  void AddEvent(TimePoint now, double weight = 1) {
    if (now - decayed_at_ > kDecayInterval) Decay(now);
    weight_ += weight;
  }
  double GetRatePerSecond(TimePoint now) const { return GetWeight(now) / kTimeConstant.count(); }

  void Scale(double factor) { weight_ *= factor; }
  void Merge(const RateMeter& other) {
    Decay(std::max(decayed_at_, other.decayed_at_));
    weight_ += other.GetWeight(decayed_at_);
  }

 private:
  // Limits the calls of std::exp on the write path.
  static constexpr std::chrono::milliseconds kDecayInterval{50};

  double GetWeight(TimePoint now) const {
    return weight_ * std::exp((decayed_at_ - now) / kTimeConstant);
  }
  void Decay(TimePoint now) {
    weight_ = GetWeight(now);
    decayed_at_ = now;
  }

  double weight_ = 0;
  TimePoint decayed_at_;
};

}  // namespace rpstore
