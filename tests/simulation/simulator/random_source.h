#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <random>

#include "runtime/runtime.h"

namespace rpstore {

// Draws the simulator's own decisions.
class RandomSource {
 public:
  explicit RandomSource(std::uint64_t seed) : engine_(seed) {}

  std::mt19937_64& engine() { return engine_; }
  // Returns a value in [0, count).
  std::size_t DrawIndex(std::size_t count) { return engine_() % count; }
  bool DrawBoolean(double probability = 0.5) {
    return std::bernoulli_distribution(probability)(engine_);
  }
  template <typename T>
  T DrawOneOf(std::initializer_list<T> choices) {
    return choices.begin()[DrawIndex(choices.size())];
  }
  // Log-uniform, so that every order of magnitude is as likely.
  Duration DrawDuration(Duration minimum, Duration maximum) {
    const double exponent = std::uniform_real_distribution<double>()(engine_);
    return std::chrono::duration_cast<Duration>(minimum *
                                                std::pow(1.0 * maximum / minimum, exponent));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace rpstore
