#pragma once

#include <span>

#include "client/write/write_part.h"

namespace rpstore::client {

// Gives `request` the deadline of its `parts`, of which the first expires first, and records it in
// their histories. `group_sample` is that of the presumed owner's leader.
//
// The deadline is required if a batch or a history has `needs_deadline`. Otherwise it costs a round
// trip only after an erasure: it is left out unless the leader would refuse such a late request
// anyway, had it seen the delay.
void SetWriteDeadline(std::span<WritePart> parts, const ClockSample& group_sample, TimePoint now,
                      BootTime boot_time, wire::WriteRequest& request);

// Returns whether `batch` expires before `first`, whose `deadline` is no later.
bool IsExpiryEarlier(const WriteBatch& batch, const WriteBatch& first, const Runtime& runtime);

}  // namespace rpstore::client
