#pragma once

#include <chrono>
#include <span>
#include <vector>

#include "protocol/directory.pb.h"
#include "routing/descriptor.h"

namespace rpstore {

// Packed pages for writers omit the buckets that ended this long ago.
inline constexpr std::chrono::hours kMinHistoryAge{6};

struct PackedOwner {
  GroupId group{};  // Zero if unknown.
  Epoch epoch{};
  SlotMask slots;
};

// Encodes the parts within `range` of the disjoint `descriptors`. Neighbors with the same group,
// epoch and slots are joined.
wire::PackedPage PackPage(const KeyRange& range, std::span<const BucketDescriptor> descriptors);
// Returns whether the sizes of the fields of `page` agree, which the functions below require.
bool IsValidPage(const wire::PackedPage& page);

// Requires that the page's range contains `key`.
PackedOwner FindPackedOwner(const wire::PackedPage& page, std::string_view key);
// Returns the entries of `page` that overlap `range`, unclipped.
std::vector<BucketDescriptor> UnpackPage(const wire::PackedPage& page, const KeyRange& range);

}  // namespace rpstore
