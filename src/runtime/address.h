#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

struct NetworkAddress {
  std::string host;  // A name or an IP address, without brackets.
  std::uint16_t port = 0;
  std::uint16_t loop_index = 0;

  std::string ToString() const;
  bool IsLoopback() const;
  // Whether the host is 0.0.0.0 or ::.
  bool IsWildcard() const;
};

// Parses "HOST:PORT", "[IPV6]:PORT", or either followed by "/N". Fails with kInvalidArgument.
Result<NetworkAddress> ParseAddress(std::string_view text);

// Returns `address` without its "/N" suffix: the address of the process.
inline std::string_view GetHostAddress(std::string_view address) {
  return address.substr(0, address.find('/'));
}

}  // namespace rpstore
