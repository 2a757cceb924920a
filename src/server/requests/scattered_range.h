#pragma once

#include <optional>
#include <span>

#include "bucket/bucket_group.h"

namespace rpstore {

// If the buckets of `groups` leave many gaps in `interval`, cuts it at the first gap in scan order
// and returns the removed part. Each gap would cost a client without an image one request, whereas
// the index resolves the whole part with one request per page. See journal/client-scans.md.
std::optional<KeyRange> CutScatteredRange(std::span<BucketGroup* const> groups, bool reverse,
                                          KeyRange& interval);

}  // namespace rpstore
