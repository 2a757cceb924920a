// A batch with many mutations of the same keys, which the client sends one round trip apart.
#include <gtest/gtest.h>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

TEST(RepeatedKeyTest, BatchThatWritesFiftyKeys800TimesEndsWithTheLastValues) {
  constexpr int kKeyCount = 50;
  constexpr int kMutationCount = 800 * kKeyCount;
  SimCluster cluster({.node_count = 3, .settings = {}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  const auto make_key = [](int index) { return fmt::format("many/{}", index % kKeyCount); };
  std::vector<Mutation> mutations;
  mutations.reserve(kMutationCount);
  for (int index = 0; index < kMutationCount; ++index)
    mutations.push_back({Mutation::Kind::kPut, make_key(index), std::to_string(index)});

  EXPECT_EQ(std::ranges::count_if(client.Write(std::move(mutations)), &Status::ok), kMutationCount);
  for (int index = kMutationCount - kKeyCount; index < kMutationCount; ++index)
    EXPECT_EQ(client.Get(make_key(index)).value(), std::to_string(index));
}

}  // namespace
}  // namespace rpstore
