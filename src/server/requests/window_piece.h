#pragma once

#include <cstdint>

#include "bucket/bucket_group.h"

namespace rpstore {

// Returns the ReadOptions::changed_after of `window`.
std::optional<CommitTime> GetChangedAfter(const wire::WindowRequest& window);
// Describes the part `covered` of `interval`, which BucketGroup::PinWindow has pinned.
void FillWindowPiece(ClusterId cluster_id, const PinnedInterval& interval, const KeyRange& covered,
                     wire::WindowPiece& piece);

}  // namespace rpstore
