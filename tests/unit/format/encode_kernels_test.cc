#include "format/column/encode_kernels.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>

#include "format/column/integer_column.h"

namespace rpstore::format {
namespace {

constexpr int kRoundCount = 2000;

// Compares both the portable and the fastest kernels with a simple model.
class EncodeKernelsTest : public testing::TestWithParam<bool> {
 protected:
  // Returns cells of `min_size` to `max_size` random elements of `alphabet`, as is their padding.
  std::vector<std::string_view> DrawCells(std::string_view alphabet, std::size_t min_size,
                                          std::size_t max_size) {
    bytes_.resize(2 * max_size + kCellPaddingBytes);
    for (char& byte : bytes_) byte = alphabet[random() % alphabet.size()];
    std::vector<std::string_view> cells(1 + random() % 20);
    for (std::string_view& cell : cells)
      cell = {&bytes_[random() % max_size], min_size + random() % (max_size - min_size + 1)};
    return cells;
  }

  const EncodeKernels& kernels = GetParam() ? GetEncodeKernels() : kPortableEncodeKernels;
  std::mt19937_64 random{1};

 private:
  std::string bytes_;
};

TEST_P(EncodeKernelsTest, CountsSeparatorsModulo256) {
  for (int round = 0; round < kRoundCount; ++round) {
    const auto cells = DrawCells(",;|\ta\xAC", 0, 600);
    std::vector<std::uint8_t> counts(cells.size());
    kernels.count_separators(cells, counts.data());
    for (std::size_t row = 0; row < cells.size(); ++row) {
      const auto expected = std::ranges::count_if(
          cells[row], [](char byte) { return kFieldSeparators.find(byte) != std::string::npos; });
      ASSERT_EQ(counts[row], expected % 256) << cells[row];
    }
  }
}

TEST_P(EncodeKernelsTest, FindsUnsignedByteBounds) {
  for (int round = 0; round < kRoundCount; ++round) {
    const auto cells = DrawCells("\x01z\x80\xFF", 0, 100);
    ByteBounds expected{.min_size = SIZE_MAX};
    expected.least.fill(UINT8_MAX);
    for (const std::string_view cell : cells) {
      expected.min_size = std::min(expected.min_size, cell.size());
      expected.max_size = std::max(expected.max_size, cell.size());
      const std::string_view padded(cell.data(), kCellPaddingBytes);
      for (std::size_t offset = 0; offset < padded.size(); ++offset) {
        const auto byte = static_cast<std::uint8_t>(padded[offset]);
        expected.least[offset] = std::min(expected.least[offset], byte);
        expected.greatest[offset] = std::max(expected.greatest[offset], byte);
      }
    }
    ASSERT_EQ(kernels.find_byte_bounds(cells), expected);
  }
}

TEST_P(EncodeKernelsTest, ParsesNumbersOfEveryWidth) {
  for (int round = 0; round < kRoundCount; ++round) {
    const unsigned digit_count = 1 + round % 8;
    const auto cells = DrawCells("01234567899", digit_count, digit_count);
    std::vector<std::uint64_t> values(cells.size());
    kernels.parse_numbers(cells, digit_count, values.data());
    for (std::size_t row = 0; row < cells.size(); ++row)
      ASSERT_EQ(values[row], std::stoull(std::string(cells[row])));
  }
}

TEST_P(EncodeKernelsTest, FindsBoundsOfNarrowAndWideIntegers) {
  for (int round = 0; round < kRoundCount; ++round) {
    std::vector<std::uint64_t> values(1 + random() % 20);
    for (std::uint64_t& value : values) value = random() >> (random() % 16 == 0 ? 1 : 32);
    const auto [minimum, maximum] = std::ranges::minmax(values);
    ASSERT_EQ(kernels.find_integer_bounds(values), (IntegerBounds{minimum, maximum}));
  }
}

TEST_P(EncodeKernelsTest, PacksSymbolsUnlessOneIsMissing) {
  std::string all_bytes(256, '\0');
  std::iota(all_bytes.begin(), all_bytes.end(), '\0');
  for (int round = 0; round < kRoundCount; ++round) {
    std::ranges::shuffle(all_bytes, random);
    const std::string alphabet = all_bytes.substr(0, 1 + round % kMaxAlphabetSize);
    const unsigned width = std::bit_width(alphabet.size() - 1);
    std::string symbols(kPackedBatchSize * (1 + random() % 20), '\0');
    std::string expected(symbols.size() * width / 8, '\0');
    for (std::size_t index = 0; index < symbols.size(); ++index) {
      const std::size_t code = random() % alphabet.size();
      symbols[index] = alphabet[code];
      for (std::size_t bit = 0, position = index * width; bit < width; ++bit, ++position)
        expected[position / 8] += static_cast<char>((code >> bit & 1) << position % 8);
    }
    std::string packed(expected.size() + sizeof(std::uint64_t), '\0');
    ASSERT_TRUE(kernels.pack_symbols(symbols, alphabet, width, packed.data()));
    ASSERT_EQ(packed.substr(0, expected.size()), expected);
    symbols[random() % symbols.size()] = all_bytes.back();
    ASSERT_FALSE(kernels.pack_symbols(symbols, alphabet, width, packed.data()));
  }
}

INSTANTIATE_TEST_SUITE_P(PortableAndFastest, EncodeKernelsTest, testing::Bool());

}  // namespace
}  // namespace rpstore::format
