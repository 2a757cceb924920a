#pragma once

#include <vector>

#include "base/ids.h"
#include "base/key_region.h"
#include "rpstore/client.h"

namespace rpstore {

// Returns the parts of `region` that `group` owns now. Fails unless every key of `region` has an
// owner that answers within kSurveyCommandTimeout.
Result<std::vector<KeyRegion>> ListOwnedRegions(Client& client, GroupId group,
                                                const KeyRegion& region);

}  // namespace rpstore
