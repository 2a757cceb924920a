#pragma once

#include <cstdint>

#include "base/ids.h"

// A forced recovery may abandon a history with higher terms and indexes than the survivor's. It
// starts a new generation, held in the high bits of the term, so that hints about the recovered
// group still supersede all earlier ones.
namespace rpstore::raft {

inline constexpr int kTermBitsPerGeneration = 32;
inline constexpr int kRouteVersionIndexBits = 48;

constexpr std::uint64_t GetGeneration(Term term) {
  return ToInteger(term) >> kTermBitsPerGeneration;
}

// The highest generation that a route's version can hold. A tombstone has it if it was written by
// 0.6.0, or by 0.7.0 before `upgrade finalize`.
inline constexpr std::uint64_t kAllGenerations = UINT64_MAX >> kRouteVersionIndexBits;

// Returns the highest term of `generation`.
constexpr Term GetGenerationEndTerm(std::uint64_t generation) {
  return Term{generation >= kAllGenerations ? UINT64_MAX
                                            : ((generation + 1) << kTermBitsPerGeneration) - 1};
}

// Returns the highest route version of `generation`.
constexpr std::uint64_t GetGenerationEndVersion(std::uint64_t generation) {
  return generation >= kAllGenerations ? UINT64_MAX
                                       : ((generation + 1) << kRouteVersionIndexBits) - 1;
}

constexpr std::uint64_t GetRouteGeneration(std::uint64_t version) {
  return version >> kRouteVersionIndexBits;
}

constexpr Term GetNextGenerationTerm(Term term) {
  return Term{(GetGeneration(term) + 1) << kTermBitsPerGeneration};
}

// Orders log indexes by the generation of `term` first.
constexpr std::uint64_t ComputeRouteVersion(Term term, LogIndex index) {
  return GetGeneration(term) << kRouteVersionIndexBits | ToInteger(index);
}

// Returns the first term of the generation in which the route's `version` was computed.
constexpr Term GetGenerationStartTerm(std::uint64_t version) {
  return Term{GetRouteGeneration(version) << kTermBitsPerGeneration};
}

}  // namespace rpstore::raft
