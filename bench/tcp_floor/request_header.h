// The start of each request to `tcp_floor serve`. The reply is `reply_bytes` of random data.
#pragma once

#include <cstdint>

namespace rpstore {

struct RequestHeader {
  std::uint32_t request_bytes;  // Includes this header.
  std::uint32_t reply_bytes;
};

}  // namespace rpstore
