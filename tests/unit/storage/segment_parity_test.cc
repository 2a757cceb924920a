#include "storage/segment/segment_parity.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/checksum.h"
#include "support/segment_bytes.h"

namespace rpstore::storage {
namespace {

// Sizes from 1 byte to 2 MiB, many of them at the boundary of a page or a stripe.
std::size_t DrawBodyBytes(std::mt19937_64& random) {
  if (random() % 2 == 0) return 1 + random() % (std::size_t{2} << random() % 21);
  constexpr std::size_t kUnits[] = {512, 4096, 32 << 10, 256 << 10};
  return kUnits[random() % 4] * (1 + random() % 4) + random() % 19 - 9;
}

std::string DrawBytes(std::mt19937_64& random, std::size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  std::ranges::generate(bytes, [&random] { return static_cast<char>(random()); });
  return bytes;
}

void OverwriteBytes(std::mt19937_64& random, std::size_t offset, std::size_t length,
                    std::string& file) {
  length = std::min(length, file.size() - offset);
  file.replace(offset, length,
               random() % 2 == 0 ? DrawBytes(random, length) : std::string(length, '\0'));
}

class SegmentParityTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::mt19937_64 random_{GetParam()};
  const std::string body_ = DrawBytes(random_, DrawBodyBytes(random_));
  const ParityLayout layout_ = ParityLayout::ForBody(body_.size());
  const std::string original_ = EncodeSegmentBytes(body_);
};
INSTANTIATE_TEST_SUITE_P(Seeds, SegmentParityTest, testing::Range<std::uint64_t>(1, 61));

TEST_P(SegmentParityTest, CorrectsContiguousDamageOfTheParitySizeAtAnyOffset) {
  ASSERT_GE(layout_.parity_bytes * 64, body_.size());
  for (int round = 0; round < 40; ++round) {
    // Every other round starts near the parity section, or inside it.
    const std::size_t min_offset = round % 2 == 0 ? 0 : body_.size() - layout_.parity_bytes;
    const std::size_t offset = min_offset + random_() % (original_.size() - min_offset);
    const std::size_t length =
        round % 4 < 2 ? layout_.parity_bytes : 1 + random_() % layout_.parity_bytes;
    std::string file = original_;
    OverwriteBytes(random_, offset, length, file);
    ASSERT_TRUE(CorrectSegmentBytes(file) && file == original_)
        << length << " bytes at offset " << offset << " with a body of " << body_.size();
  }
}

TEST_P(SegmentParityTest, CorrectsOneScatteredPageOfEachStripe) {
  std::string file = original_;
  const std::size_t stripe_count = (layout_.parity_bytes - 1) / layout_.page_bytes + 1;
  for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
    const std::size_t page_count = (layout_.page_count - stripe - 1) / stripe_count + 1;
    const std::size_t offset =
        (stripe + random_() % page_count * stripe_count) * layout_.page_bytes;
    OverwriteBytes(random_, offset, std::min(layout_.page_bytes, body_.size() - offset), file);
  }
  EXPECT_TRUE(CorrectSegmentBytes(file) && file == original_);
}

TEST_P(SegmentParityTest, ReturnsTheOriginalOrFailsAfterAnyDamage) {
  for (int round = 0; round < 20; ++round) {
    std::string file = original_;
    for (std::size_t count = 1 + random_() % 6; count > 0; --count) {
      OverwriteBytes(random_, random_() % file.size(), 1 + random_() % layout_.parity_bytes, file);
    }
    if (round % 5 == 0) file.resize(random_() % file.size());
    EXPECT_TRUE(!CorrectSegmentBytes(file) || file == original_) << "round " << round;
  }
}

TEST_P(SegmentParityTest, RefusesAFileWithoutParity) {
  std::string file = DrawBytes(random_, original_.size());
  EXPECT_FALSE(CorrectSegmentBytes(file));
}

TEST(SegmentParityFormatTest, RefusesTwoErrorsAtOneOffsetOfAStripe) {
  std::string file = EncodeSegmentBytes(std::string(10'000, 'x'));
  file[100] ^= 1;
  file[100 + 512] ^= 2;
  EXPECT_FALSE(CorrectSegmentBytes(file));
}

TEST(SegmentParityFormatTest, FileSizeDeterminesTheLayout) {
  std::uint64_t previous_file_bytes = 0;
  for (std::uint64_t body_bytes = 1; body_bytes < 600'000; ++body_bytes) {
    const std::uint64_t file_bytes = ParityLayout::ForBody(body_bytes).GetFileBytes();
    ASSERT_GT(file_bytes, previous_file_bytes);
    ASSERT_EQ(ParityLayout::ForFile(file_bytes).value_or(ParityLayout{}).body_bytes, body_bytes);
    if (file_bytes > previous_file_bytes + 1) {
      ASSERT_FALSE(ParityLayout::ForFile(file_bytes - 1));
    }
    previous_file_bytes = file_bytes;
  }
}

// Stored files depend on these values.
TEST(SegmentParityFormatTest, EncodingIsStable) {
  std::mt19937_64 random(1);
  EXPECT_EQ(ComputeChecksum(EncodeSegmentBytes(DrawBytes(random, 100'000))), 15068743262611598274U);
  EXPECT_EQ(ComputeChecksum(EncodeSegmentBytes(DrawBytes(random, 1'000'000))),
            15760543096729363363U);
}

}  // namespace
}  // namespace rpstore::storage
