#pragma once

#include <string>
#include <string_view>

#include "storage/segment/segment_checksum.h"
#include "storage/segment/segment_parity.h"

namespace rpstore::storage {

// Returns the segment file whose tables are the non-empty `body`.
inline std::string EncodeSegmentBytes(std::string_view body) {
  ParityBuilder builder(ParityLayout::ForBody(body.size()));
  builder.AddPart(body);
  const std::string bytes = std::string(body) + builder.BuildSection();
  SegmentChecksum checksum;
  checksum.AddBytes(bytes);
  return bytes + checksum.GetTrailer();
}

}  // namespace rpstore::storage
