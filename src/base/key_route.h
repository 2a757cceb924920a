#pragma once

#include <string>
#include <string_view>

#include "base/key_range.h"

namespace rpstore {

// Returns the text before the first '/' of `key`, or an empty view if it has none.
inline std::string_view GetRoute(std::string_view key) {
  const std::size_t size = key.find('/');
  return key.substr(0, size == std::string_view::npos ? 0 : size);
}

// Returns the keys that start with `route` and '/'.
inline KeyRange GetRouteRange(std::string_view route) {
  return {std::string(route) + '/', std::string(route) + '0'};  // '0' follows '/'.
}

}  // namespace rpstore
