#pragma once

#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {

// Initializes `cluster`, and stores "old" under `key` on all replicas of the group with the lowest
// id. Any other group may become surplus and retire when nodes are removed.
inline void StoreKeyInPermanentGroup(SimCluster& cluster, SimClient& client, const char* key) {
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(std::chrono::seconds(20));
  const GroupRoute owner = cluster.node(0)->context().membership.groups().begin()->second;
  ASSERT_EQ(cluster.MoveBucket(key, owner).ToString(), "ok");
  cluster.world().RunFor(std::chrono::seconds(1));  // The source deletes its copy.
  ASSERT_TRUE(client.Put(key, "old").ok());
  ASSERT_TRUE(cluster.WaitUntilFullyReplicated().ok());
}

}  // namespace rpstore
