// Restart confirmation in a cluster that is larger than one node's sample of hosts.

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include "simulation/permanent_group_setup.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Returns the node indexes in the order of their ids, starting after that of `first_index`.
std::vector<std::size_t> ListSuccessors(const SimCluster& cluster, std::size_t first_index) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    if (index != first_index) indexes.push_back(index);
  }
  absl::c_sort(indexes, [&](std::size_t left, std::size_t right) {
    const std::uint64_t first_id = ToInteger(cluster.node_id(first_index));
    return ToInteger(cluster.node_id(left)) - first_id <
           ToInteger(cluster.node_id(right)) - first_id;
  });
  return indexes;
}

TEST(RestartSampleTest, PairWhoseSamplesAreDownResumesOnceMostHostsRun) {
  constexpr std::size_t kNodeCount = 40;
  constexpr std::size_t kSampleMajority = 8;
  SimCluster cluster({.node_count = kNodeCount, .settings = {{"replace-after", "1h"}}});
  SimClient& client = cluster.AddClient({.timeout = 20s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  cluster.world().RunFor(10s);  // Every node saves its list of nodes.
  const std::vector<std::size_t> members = cluster.FindReplicaNodes("key");
  std::set<std::size_t> down_nodes = {members.at(2)};
  for (const std::size_t member : {members[0], members[1]}) {
    std::vector<std::size_t> successors = ListSuccessors(cluster, member);
    for (const std::size_t index : {members[0], members[1]}) std::erase(successors, index);
    down_nodes.insert(successors.begin(), successors.begin() + kSampleMajority);
  }
  std::vector<std::size_t> start_order = {members[0], members[1]};
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    cluster.machine(index).Crash();
    if (!down_nodes.contains(index) && !absl::c_linear_search(members, index))
      start_order.push_back(index);
  }

  for (std::size_t count = 0; count < kNodeCount / 2; ++count) {
    ASSERT_TRUE(cluster.StartNode(start_order.at(count)).ok());
  }
  EXPECT_FALSE(client.Put("key", "without a majority").ok());
  ASSERT_TRUE(cluster.StartNode(start_order.at(kNodeCount / 2)).ok());
  EXPECT_EQ(client.Put("key", "with a majority").ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
