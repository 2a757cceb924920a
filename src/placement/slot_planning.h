#pragma once

#include <string>
#include <vector>

#include "placement/load_partitioning.h"

// When a hot spot is spread over the hash slots of several groups, and when they merge again.
// Keys are uniform over the slots, so each sibling infers the whole spot's load from its own share
// and decides alone.
namespace rpstore::placement {

// Returns a move of half of the group's slots for each hot spot.
std::vector<RangeMove> PlanSpreads(const GroupProfile& profile, const ClusterMeans& means);

bool IsSpreadTail(const BucketDescriptor& bucket);

// The last bucket of a spread tail that fewer groups could serve.
struct CoolTail {
  KeyRange range;
  // A key at the end of `range` whose owner should receive this group's slots.
  std::string target_key;
};

std::vector<CoolTail> FindCoolTails(const std::vector<BucketStats>& buckets,
                                    const ClusterMeans& means);
// Returns the nearly empty end of `tail`. The records below it stay spread.
KeyRange SelectSlotMergeRange(const GroupProfile& profile, const KeyRange& tail);

}  // namespace rpstore::placement
