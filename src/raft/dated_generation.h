#pragma once

#include <algorithm>
#include <cstdint>

#include "raft/generation.h"

namespace rpstore::raft {

// Returns the first term of the generation whose number is the day of `unix_time_s`. A generation
// that starts above it outranks those of earlier days, even if no running replica knows of them.
constexpr Term GetDayStartTerm(std::uint64_t unix_time_s) {
  constexpr std::uint64_t kSecondsPerDay = 86'400;
  constexpr std::uint64_t kFirstDay = 20'454;  // 2026-01-01.
  // A clock that is far ahead leaves half of the generations.
  const std::uint64_t day =
      std::clamp(unix_time_s / kSecondsPerDay, kFirstDay, kFirstDay + kAllGenerations / 2);
  return Term{(day - kFirstDay) << kTermBitsPerGeneration};
}

}  // namespace rpstore::raft
