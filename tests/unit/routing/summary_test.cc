#include "routing/summary.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "routing/image.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Timestamp kOrigin{1'800'000'000s};

// Each route has ten keys, one hour apart.
std::string MakeKey(std::uint64_t index) {
  return EncodeKey(fmt::format("R{:05}", index / 10), kOrigin + index % 10 * 1h, "P").value();
}

void ReplacePage(Summary& summary, const Image& owners, const KeyRange& page) {
  summary.ReplacePage(PackPage(page, owners.List(page, SIZE_MAX)), kOrigin + 6h);
}

// Updates `copy` like a client or a cache, and returns the number of chunks that were sent.
int RefreshCopy(const PackedIndex& source, PackedIndex& copy) {
  int chunk_count = 0;
  for (std::string cursor; cursor < GetEndKey();) {
    wire::SummaryRequest request;
    SetRequestedRange(copy, {cursor, GetEndKey()}, request);
    SummaryReplyBuilder builder(request);
    builder.AddRange(source, GetRequestedRange(request));
    EXPECT_LT(builder.reply().ByteSizeLong(), 270'000);
    for (const std::string& bytes : builder.reply().chunks()) {
      wire::PackedPage chunk;
      EXPECT_TRUE(chunk.ParseFromString(bytes));
      copy.InsertPage(std::move(chunk));
      ++chunk_count;
    }
    RP_CHECK(builder.reply().covered_high() > cursor);
    cursor = builder.reply().covered_high();
  }
  return chunk_count;
}

TEST(SummaryTest, CopiesAgreeWithRandomMovesAndClaimNoHigherEpoch) {
  constexpr std::uint64_t kKeyCount = 600;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    std::mt19937_64 random(seed);
    Image owners(SIZE_MAX);
    Summary summary(KeyRange::All());
    PackedIndex copy(SIZE_MAX);
    for (std::uint64_t epoch = 1; epoch <= 300; ++epoch) {
      const std::uint64_t low = 8 + random() % kKeyCount;
      const KeyRange range{MakeKey(low), MakeKey(low + 1 + random() % 6)};
      const bool has_siblings = seed % 2 == 0 && random() % 8 == 0;
      owners.Insert({range, Epoch{epoch}, GroupId{1 + random() % 3},
                     has_siblings ? SlotMask(random()) : SlotMask()});
      if (random() % 16 == 0) owners.Erase(range);
      ReplacePage(summary, owners, {MakeKey(low - random() % 8), MakeKey(low + 6 + random() % 8)});
      if (epoch % 60 != 0) continue;
      RefreshCopy(summary.GetChunks(/*omits_history=*/false), copy);
      for (std::uint64_t index = 0; index < kKeyCount; ++index) {
        SCOPED_TRACE(fmt::format("seed {}, key {}", seed, index));
        const std::string key = MakeKey(index);
        const BucketDescriptor expected = owners.Find(key) ? *owners.Find(key) : BucketDescriptor();
        ASSERT_EQ(copy.FindOwner(key).group, expected.group);
        ASSERT_LE(copy.FindOwner(key).epoch, expected.epoch);
        const GroupId recent = summary.GetChunks(/*omits_history=*/true).FindOwner(key).group;
        ASSERT_TRUE(recent == expected.group || (recent == GroupId{} && index % 10 < 6));
      }
    }
  }
}

// Returns `bucket_count` buckets, of which `run_length` consecutive ones have the same owner.
Image MakeOwners(std::uint64_t bucket_count, std::uint64_t run_length) {
  Image owners(SIZE_MAX);
  for (std::uint64_t index = 0; index < bucket_count; ++index) {
    owners.Insert({{MakeKey(index), MakeKey(index + 1)},
                   Epoch{1 + index % run_length},
                   GroupId{1 + index / run_length % 7}});
  }
  return owners;
}

TEST(SummaryTest, SizeFollowsTheOwnersInAnyOrderOfPages) {
  const Image owners = MakeOwners(4000, /*run_length=*/10);
  std::vector<KeyRange> pages;
  for (int index = 0; index < 4000; index += 73)
    pages.push_back({MakeKey(index), MakeKey(index + 73)});
  std::mt19937_64 random(1);
  std::vector<std::vector<std::uint64_t>> digests;
  for (int round = 0; round < 2; ++round) {
    Summary summary(KeyRange::All());
    for (const KeyRange& page : pages) ReplacePage(summary, owners, page);
    EXPECT_EQ(summary.GetChunks(/*omits_history=*/false).size(), 400 + 2);  // With two gaps.
    digests.push_back(summary.GetChunks(/*omits_history=*/false).ListDigests(KeyRange::All()));
    std::ranges::shuffle(pages, random);
  }
  EXPECT_EQ(digests[0], digests[1]);
}

TEST(SummaryTest, RefreshOfALargeCopySendsOnlyTheChangedChunk) {
  PackedIndex source(SIZE_MAX);
  const auto insert_chunk = [&](std::uint64_t index, GroupId group) {
    const KeyRange range{MakeKey(index), MakeKey(index + 1)};
    source.InsertPage(PackPage(range, {{{range, Epoch{1}, group}}}));
  };
  for (int index = 0; index < 3000; ++index) insert_chunk(index, GroupId{1});
  PackedIndex copy(SIZE_MAX);
  EXPECT_EQ(RefreshCopy(source, copy), 3000);
  insert_chunk(2500, GroupId{2});
  EXPECT_EQ(RefreshCopy(source, copy), 1);
  EXPECT_EQ(copy.FindOwner(MakeKey(2500)).group, GroupId{2});
  EXPECT_EQ(copy.encoded_bytes(), source.encoded_bytes());
}

}  // namespace
}  // namespace rpstore
