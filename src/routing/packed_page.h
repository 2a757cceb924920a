#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "protocol/directory.pb.h"
#include "routing/descriptor.h"
#include "rpstore/key_codec.h"

namespace rpstore {

// Packed pages for writers omit the buckets that ended this long ago.
inline constexpr std::chrono::hours kMinHistoryAge{6};

struct PackedOwner {
  GroupId group{};  // Zero if unknown.
  Epoch epoch{};
  SlotMask slots;
};

// Which neighbors with the same group and slots become one entry.
enum class Joining : std::uint8_t {
  kByEpoch,  // Those with equal epochs.
  kByOwner,  // All. The entry gets their lowest epoch, so that it hides no newer descriptor.
};

// Returns the time before which packed pages for writers omit buckets. It is in whole hours, so it
// rarely changes a page's digest.
inline Timestamp GetHistoryCutoff(std::chrono::system_clock::time_point now) {
  return std::chrono::floor<std::chrono::hours>(now - kMinHistoryAge);
}

// Encodes the parts within `range` of the disjoint `descriptors`.
wire::PackedPage PackPage(const KeyRange& range, std::span<const BucketDescriptor> descriptors,
                          Joining joining = Joining::kByEpoch);
// Returns whether the sizes of the fields of `page` agree, which the functions below require.
bool IsValidPage(const wire::PackedPage& page);

// Requires that the page's range contains `key`.
PackedOwner FindPackedOwner(const wire::PackedPage& page, std::string_view key);
// Returns the entries of `page` that overlap `range`, unclipped.
std::vector<BucketDescriptor> UnpackPage(const wire::PackedPage& page, const KeyRange& range);

}  // namespace rpstore
