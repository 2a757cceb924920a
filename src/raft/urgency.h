#pragma once

#include <cstdint>

namespace rpstore {

// How much latency a log entry may trade for fewer messages. It never affects safety.
enum class Urgency : std::uint8_t {
  kNormal,  // Sent at once to a quorum, and to the other members in batches.
  kHigh,    // Sent at once to every member.
};

}  // namespace rpstore
