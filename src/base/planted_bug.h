#pragma once

#include <cstdlib>
#include <string_view>

namespace rpstore {

// Returns whether the deliberate bug `name` is active. Planted bugs prove that the simulator
// detects the faults it is meant to detect. They are compiled only by the "planted" preset, where
// the environment variable RPSTORE_PLANTED_BUG selects one.
#ifdef RPSTORE_PLANTED_BUGS
inline bool IsBugPlanted(std::string_view name) {
  static const char* const selected = std::getenv("RPSTORE_PLANTED_BUG");
  return selected != nullptr && name == selected;
}
#else
constexpr bool IsBugPlanted(std::string_view /*name*/) { return false; }
#endif

}  // namespace rpstore
