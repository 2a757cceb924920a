#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// Applies a committed control command. An error means that the command was refused, on every
// replica alike.
Status ApplyCommand(ApplyContext& context, const wire::BucketCommand& command,
                    const Slice& payload);

}  // namespace rpstore::bucket
