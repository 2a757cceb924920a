#pragma once

#include <cstdint>

namespace rpstore {

// When a record was written, in milliseconds of its group's logged clock. It is 0 for a record that
// was written before the group logged the upgrade to 0.7.0.
using CommitTime = std::uint64_t;

// What a first window gets instead of 0 from a group whose full disk keeps it from starting its
// clock.
inline constexpr CommitTime kUnloggedClockTime = 1;
inline constexpr int kCommitTimeBits = 48;
inline constexpr CommitTime kMaxCommitTime = (CommitTime{1} << kCommitTimeBits) - 1;

}  // namespace rpstore
