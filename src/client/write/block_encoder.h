#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/rpc/throttle.h"
#include "client/write/write_part.h"
#include "protocol/client.pb.h"

namespace rpstore::client {

// Sends large parts as finished blocks, which a leader can log and store as they are. That is only
// an encoding: each record keeps its sequence number and status, so a retry may take either form.
class BlockEncoder {
 public:
  // A smaller part would not fill a block.
  static constexpr std::size_t kMinPartBytes = std::size_t{32} << 10;

  explicit BlockEncoder(const Throttle& throttle) : throttle_(throttle) {}

  // Call when `group` has stored no block of a request as it was, which wasted the encoding.
  void PauseGroup(GroupId group, TimePoint now);
  // Returns whether the large parts for `group` are to be encoded.
  bool IsActive(GroupId group, TimePoint now) const;

  static bool CanEncode(const WritePart& part);
  // Requires CanEncode(part), and that its mutations have their sequence numbers.
  void EncodePart(const WritePart& part, wire::Mutation& message);

  // These convert between the sizes of a part, at the ratio of the last encoded one.
  std::size_t EstimateEncodedBytes(std::size_t wire_bytes) const;
  std::size_t EstimateWireBytes(std::size_t encoded_bytes) const;

 private:
  const Throttle& throttle_;
  double compression_ratio_ = 1;
  absl::flat_hash_map<GroupId, TimePoint> pause_end_times_;
};

}  // namespace rpstore::client
