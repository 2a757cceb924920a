#pragma once

#include <cmath>
#include <cstdint>

namespace rpstore::workload {

// SplitMix64. Every record seeds its own stream, so seeding must be free, and the output must be
// the same on every machine; the standard engines and distributions provide neither.
class RandomStream {
 public:
  explicit RandomStream(std::uint64_t seed) : state_(seed) {}

  std::uint64_t DrawBits() {
    std::uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }
  std::uint64_t DrawBelow(std::uint64_t bound) {
    return static_cast<std::uint64_t>((__uint128_t{DrawBits()} * bound) >> 64);
  }
  // Returns a number in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  // Returns the time to the next event of a Poisson process.
  std::int64_t DrawIntervalNs(double events_per_second) {
    return std::llround(-std::log1p(-DrawFraction()) * 1e9 / events_per_second);
  }

 private:
  std::uint64_t state_;
};

// Returns the seed of the independent stream number `index` under `seed`.
inline std::uint64_t DeriveSeed(std::uint64_t seed, std::uint64_t index) {
  return RandomStream(seed ^ (index * 0xD1342543DE82EF95)).DrawBits();
}

}  // namespace rpstore::workload
