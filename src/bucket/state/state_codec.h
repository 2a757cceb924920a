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

// Returns a serialized BucketCheckpoint, which lacks only the store's manifest.
std::string EncodeState(const GroupState& state);
std::string AppendStoreManifest(std::string encoded_state, std::string store_manifest);
// Fills a new `state`, except for its store, from a serialized BucketCheckpoint or the empty
// string. Returns the store's manifest.
Result<std::string> DecodeState(const std::string& manifest, GroupState& state);

}  // namespace rpstore::bucket
