#include "bucket/bucket_group.h"

#include "base/error.h"

namespace rpstore {

Status MakeNotLeaderStatus(GroupId group) {
  return MakeStatus(StatusCode::kNotLeader, "this node does not lead group {:016x}",
                    ToInteger(group));
}

}  // namespace rpstore
