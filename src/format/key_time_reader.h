#pragma once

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

 private:
  std::string_view hour_prefix_;  // Of the last codec key, up to its minutes.
  Timestamp hour_;
};

}  // namespace rpstore
