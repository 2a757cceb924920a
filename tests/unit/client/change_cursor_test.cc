#include "client/changes/change_cursor.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "base/shard_filter.h"

namespace rpstore::client {
namespace {

TEST(ChangeCursorTest, SurvivesEncodingAndDetectsEveryChangedCharacter) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    ChangeCursor cursor{ClusterId{random()}, random(), random() >> (random() % 64)};
    if (round % 2 == 0) {
      cursor.resume_key = std::string(random() % 40, static_cast<char>(random()));
      cursor.lowest_clock = random() & kMaxCommitTime;
    } else if (random() % 2 == 0) {
      cursor.reader_time = random() & kMaxCommitTime;
    }
    cursor.has_all_records = round % 3 == 0;
    const std::string text = EncodeCursor(cursor);
    ASSERT_EQ(DecodeCursor(text), cursor);
    for (std::size_t index = 0; index < text.size(); ++index) {
      std::string damaged = text;
      damaged[index] = damaged[index] == 'A' ? 'B' : 'A';
      ASSERT_FALSE(DecodeCursor(damaged)) << damaged;
      ASSERT_FALSE(DecodeCursor(text.substr(0, index)));
    }
  }
}

// Saved cursors depend on these values.
// 0.7.0 refuses a cursor with another field or flag.
TEST(ChangeCursorTest, ReaderTimeNeedsNoFurtherField) {
  const ChangeCursor cursor{.min_commit_time = 1 << 30, .reader_time = 1 << 29};
  const ChangeCursor resumed{.min_commit_time = 1 << 30, .resume_key = "", .lowest_clock = 1 << 29};
  constexpr std::size_t kFlagsOffset = 12;
  std::string bytes;
  std::string resumed_bytes;
  ASSERT_TRUE(absl::WebSafeBase64Unescape(EncodeCursor(cursor).substr(5), &bytes));
  ASSERT_TRUE(absl::WebSafeBase64Unescape(EncodeCursor(resumed).substr(5), &resumed_bytes));
  EXPECT_EQ(bytes.substr(0, kFlagsOffset), resumed_bytes.substr(0, kFlagsOffset));
  EXPECT_EQ(bytes.at(kFlagsOffset), 0);
}

TEST(ChangeCursorTest, ShardsOfKeysAreFixed) {
  const auto find_shard = [](std::string_view key) {
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < 16; ++index) {
      if (IsKeyInShard(key, {index, 16})) indexes.push_back(index);
    }
    return indexes;
  };
  EXPECT_EQ(find_shard("R17/a"), std::vector<std::uint32_t>{10});
  EXPECT_EQ(find_shard("R17/b/c"), find_shard("R17/a"));
  EXPECT_EQ(find_shard("no route"), std::vector<std::uint32_t>{11});
  EXPECT_EQ(FindForeignRouteEnd("R17/a", {10, 16}), std::nullopt);
  EXPECT_EQ(FindForeignRouteEnd("R17/a", {11, 16}), "R170");
  EXPECT_EQ(FindForeignRouteEnd("no route", {12, 16}), std::nullopt);
}

}  // namespace
}  // namespace rpstore::client
