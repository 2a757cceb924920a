#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

#include "raft/durable_state.h"

namespace rpstore::raft {

// A voter's answer, with the verified flag that this very answer carried.
enum class Support : std::uint8_t { kNone, kUnverified, kVerified };

constexpr Support ToSupport(bool verified) {
  return verified ? Support::kVerified : Support::kUnverified;
}

// The quorum rule of elections, commits and read barriers. Each half of `configuration` needs a
// majority made of verified voters, or all voters. A half that contains a node fenced in `state`
// needs all of its other voters, and under a provisional fence a verified majority as well. A
// configuration without voters has no quorum.
bool IsQuorum(const Configuration& configuration, const HardState& state,
              absl::FunctionRef<Support(NodeId)> get_support);

// Returns whether most voters of each half of `configuration` are not fenced in `state`.
bool HasUnfencedMajority(const Configuration& configuration, const HardState& state);

}  // namespace rpstore::raft
