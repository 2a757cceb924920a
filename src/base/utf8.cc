#include "base/utf8.h"

#include <boost/locale/utf.hpp>
#include <cstdint>
#include <cstring>

namespace rpstore {

bool IsAscii(std::string_view bytes) {
  std::uint64_t all_bits = 0;
  for (std::uint64_t word = 0; bytes.size() >= sizeof(word); bytes.remove_prefix(sizeof(word))) {
    std::memcpy(&word, bytes.data(), sizeof(word));
    all_bits |= word;
  }
  for (const char byte : bytes) all_bits |= static_cast<unsigned char>(byte);
  return (all_bits & 0x8080'8080'8080'8080) == 0;
}

bool IsValidUtf8(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  if (IsAscii(bytes)) return true;
  for (const auto* position = bytes.begin(); position != bytes.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, bytes.end())))
      return false;
  }
  return true;
}

}  // namespace rpstore
