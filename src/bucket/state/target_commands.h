#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// The entries that the target of a handoff logs on the source's request. The network may repeat,
// delay and reorder the requests, so both are idempotent and refuse anything stale.

// Stages the next chunk. The first is the offer, and the last makes the handoff prepared.
Status ApplyChunk(ApplyContext& context, const wire::HandoffChunk& chunk, const Slice& payload);
// Activates the staged buckets, or deletes them. Returns kNotFound for the commit of an attempt
// that was never prepared here.
Status ApplyDecision(ApplyContext& context, const wire::HandoffDecision& decision,
                     std::uint64_t history_age_ms);

}  // namespace rpstore::bucket
