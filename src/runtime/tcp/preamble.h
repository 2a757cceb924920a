#pragma once

#include <boost/endian/arithmetic.hpp>

#include <array>
#include <cstdint>
#include <string_view>

namespace rpstore {

// The first eight bytes in each direction, sent before TLS. The client does not wait for the
// server's.
struct Preamble {
  enum class Kind : std::uint8_t {
    kPlainRequest = 1,
    kTlsRequest = 2,
    kAccepted = 3,
    kTlsRequired = 4,
    kTlsUnsupported = 5,
    kNoSuchLoop = 6,
    kNoFreeDescriptors = 7,
  };
  static constexpr std::array<char, 5> kMagic = {'R', 'P', 'S', 'T', '1'};

  std::array<char, 5> magic = kMagic;
  Kind kind{};
  boost::endian::little_uint16_t loop_index = 0;

  std::string_view GetBytes() const { return {reinterpret_cast<const char*>(this), sizeof(*this)}; }
};
static_assert(sizeof(Preamble) == 8);

}  // namespace rpstore
