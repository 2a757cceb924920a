// The redirects that clients pay after a node has handed off many written ranges at once.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The parameter is the number of nodes. Of three, the former leader is a follower of the new owner
// and forwards the writes. Of nine, it refuses them.
class ReliefRedirectTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  static constexpr std::string_view kMovedKeys = "bdfhjlnp";
  static constexpr std::size_t kWriterCount = 8;

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    for (char bound = 'b'; bound <= 'q'; ++bound) {
      ASSERT_TRUE(AwaitResult<Status>(world_, [&](auto done) {
                    cluster_.FindLeader({&bound, 1})->SplitAt({bound}, done);
                  }).ok());
    }
    while (writers_.size() < kWriterCount)
      WriteKeys(*writers_.emplace_back(&cluster_.AddClient()), "old");
  }

  // Returns the number of forwards.
  static std::uint64_t WriteKeys(SimClient& writer, const std::string& value) {
    const std::uint64_t start_count = writer.core().GetStats().forwards;
    for (const char key : kMovedKeys) EXPECT_TRUE(writer.Put({key}, value).ok());
    return writer.core().GetStats().forwards - start_count;
  }

  void MoveBuckets() {
    Node& source = *cluster_.node(cluster_.FindReplicaNodes("a").at(0));
    const auto& routes = source.context().membership.groups();
    const auto target = std::ranges::find_if(routes, [&](const auto& entry) {
      BucketGroup* local = source.context().buckets.FindGroup(entry.first);
      return local == nullptr || (GetParam() == 3 && !local->replica().IsLeader());
    });
    ASSERT_NE(target, routes.end());
    const GroupRoute route = target->second;
    for (const char key : kMovedKeys)
      ASSERT_EQ(cluster_.MoveBucket({&key, 1}, route).ToString(), "ok");
  }

  SimCluster cluster_{{.node_count = GetParam()}};
  SimulatedWorld& world_ = cluster_.world();
  std::vector<SimClient*> writers_;
};

INSTANTIATE_TEST_SUITE_P(, ReliefRedirectTest, testing::Values(3, 9));

TEST_P(ReliefRedirectTest, OneRedirectTeachesTheMovesThatOtherClientsHaveMet) {
  MoveBuckets();
  std::vector<std::uint64_t> forward_counts;
  for (SimClient* writer : writers_) forward_counts.push_back(WriteKeys(*writer, "new"));
  EXPECT_GT(forward_counts.front(), 2);
  EXPECT_EQ(forward_counts.back(), 1) << testing::PrintToString(forward_counts);
  for (const char key : kMovedKeys) EXPECT_EQ(writers_.front()->Get({key}), "new");
}

}  // namespace
}  // namespace rpstore
