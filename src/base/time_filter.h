#pragma once

#include <optional>
#include <string_view>

#include "base/key_route.h"
#include "rpstore/key_codec.h"

namespace rpstore {

// Selects the codec keys of any route whose time lies in [since, until).
struct TimeFilter {
  Timestamp since = Timestamp::min();
  Timestamp until = Timestamp::max();

  bool MatchesKey(std::string_view key) const {
    const std::optional<DecodedKey> decoded = DecodeKey(key);
    return decoded && since <= decoded->time && decoded->time < until;
  }
  bool ExcludesTimes(Timestamp min_time, Timestamp max_time) const {
    return max_time < since || min_time >= until;
  }
  // Returns true only if no key from `first_key` to `last_key` matches. Any route may lie between
  // the keys of two routes.
  bool ExcludesKeys(std::string_view first_key, std::string_view last_key) const {
    const std::string_view route = GetRoute(first_key);
    if (route.empty() || route != GetRoute(last_key)) return false;
    const std::optional<DecodedKey> first = DecodeKey(first_key);
    const std::optional<DecodedKey> last = DecodeKey(last_key);
    return ExcludesTimes(first ? first->time : Timestamp::min(),
                         last ? last->time : Timestamp::max());
  }
};

}  // namespace rpstore
