#pragma once

#include <string>
#include <vector>

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

using WireBuckets = google::protobuf::RepeatedPtrField<wire::Bucket>;

void EncodeBuckets(const std::vector<BucketDescriptor>& buckets, WireBuckets& messages);
std::vector<BucketDescriptor> DecodeBuckets(const WireBuckets& messages);
wire::Retention EncodeRetention(const RetentionState& retention);
RetentionState DecodeRetention(const wire::Retention& message);

// Encodes everything but the records. The caller adds the store's manifest.
wire::BucketCheckpoint EncodeState(const GroupState& state);
// Fills a new `state`, except for its store, from a serialized BucketCheckpoint or the empty
// string. Returns the store's manifest.
Result<std::string> DecodeState(const std::string& manifest, GroupState& state);

}  // namespace rpstore::bucket
