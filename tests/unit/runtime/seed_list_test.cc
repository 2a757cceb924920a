#include "runtime/seed_list.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

namespace rpstore {
namespace {

TEST(ParseClusterIdTest, RequiresSixteenHexadecimalDigits) {
  EXPECT_EQ(ParseClusterId("00000000000000Ff"), ClusterId{255});
  for (const char* text : {"", "ff", "0x000000000000ff", "0000000000000000", "production-east1"}) {
    EXPECT_FALSE(ParseClusterId(text)) << text;
  }
}

TEST(SeedListTest, EveryDivisionIntoEntriesGivesTheSameList) {
  const SeedList expected{ClusterId{0xab}, {"a:1", "[::1]:2/3"}};
  EXPECT_EQ(ParseSeedList({"00000000000000ab@a:1,[::1]:2/3"}), expected);
  EXPECT_EQ(ParseSeedList({"00000000000000AB@a:1", " [::1]:2/3\r\n"}), expected);
  EXPECT_EQ(ParseSeedList({"a:1, 00000000000000ab@[::1]:2/3"}), expected);
  EXPECT_EQ(ParseSeedList({"a:1"}), (SeedList{.addresses = {"a:1"}}));
}

TEST(SeedListTest, RefusesEmptyPartsAndASecondCluster) {
  for (const char* text :
       {"", "@a:1", "00000000000000ab@", "00000000000000ab", "a:1,", "user@a:1",
        "00000000000000ab@00000000000000ab@a:1", "00000000000000ab@a:1,00000000000000ac@b:1"}) {
    const Result<SeedList> seeds = ParseSeedList({text});
    ASSERT_FALSE(seeds) << text;
    EXPECT_EQ(seeds.error().code(), StatusCode::kInvalidArgument);
  }
}

TEST(SeedListTest, RandomListSurvivesPrintingAndParsing) {
  std::mt19937_64 random(1);
  const std::vector<std::string> hosts = {"db1.example.com", "10.0.0.1", "[fe80::1]", "abcdef"};
  for (int round = 0; round < 10'000; ++round) {
    SeedList seeds{ClusterId{random() >> random() % 64}};
    for (std::uint64_t count = 1 + random() % 5; count > 0; --count) {
      seeds.addresses.push_back(
          fmt::format("{}:{}", hosts[random() % hosts.size()], 1 + random() % 65535));
    }
    ASSERT_EQ(ParseSeedList({seeds.ToString()}), seeds) << seeds.ToString();
  }
}

}  // namespace
}  // namespace rpstore
