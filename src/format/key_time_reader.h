#pragma once

#include <optional>
#include <string_view>

#include "rpstore/key_codec.h"

namespace rpstore {

// Reads the times of many keys. A key with the route and the hour of the previous one takes a
// fraction of the time of DecodeKey.
class KeyTimeReader {
 public:
  // Returns the time in a codec key, and Timestamp::max() for any other key. `key` must stay valid
  // until the last call.
  Timestamp ReadTime(std::string_view key);
  // Likewise, but returns what DecodeKey does.
  std::optional<DecodedKey> ReadKey(std::string_view key) {
    const Timestamp time = ReadTime(key);
    if (time == Timestamp::max()) return std::nullopt;
    return DecodedKey{key.substr(0, route_size_), time, key.substr(id_offset_)};
  }

 private:
  std::string_view hour_prefix_;  // Of the last codec key, up to its minutes.
  Timestamp hour_;
  std::size_t route_size_ = 0;  // Of the same key.
  std::size_t id_offset_ = 0;
};

}  // namespace rpstore
