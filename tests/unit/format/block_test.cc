#include "format/block.h"

#include <map>
#include <optional>
#include <random>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "base/buffer_pool.h"
#include "base/error.h"
#include "format/block_builder.h"
#include "format/column/decimal.h"
#include "format/column/integer_column.h"
#include "format/commit_time_column.h"
#include "format/merge.h"
#include "rpstore/limits.h"
#include "support/kernel_comparison.h"

namespace rpstore {
namespace {

// A missing value is a tombstone.
using Versions = std::map<std::string, std::optional<std::string>>;

std::vector<Entry> ToEntries(const Versions& versions) {
  std::vector<Entry> entries;
  for (const auto& [key, value] : versions) {
    entries.push_back({key, value ? *value : std::string_view(), !value});
  }
  return entries;
}

// Generates rows that follow a random sequence of fields, with occasional deviations.
class RowSchema {
 public:
  RowSchema(std::mt19937_64& random, std::size_t max_fields)
      : random_(random), deviation_period_(2 << DrawBelow(16)) {
    constexpr std::string_view kAlphabets[] = {"0123456789", "0123456789",       "01",
                                               "9",          "0123456789abcdef", "ABC",
                                               "a, -.",      {"\0\xff\x80", 3}};
    constexpr std::string_view kSeparators[] = {"", "", ",", "\",\"name\":\"", "/", ".", "|", "x"};
    fields_.resize(1 + DrawBelow(max_fields));
    for (Field& field : fields_) {
      field = {kAlphabets[DrawBelow(8)],          kSeparators[DrawBelow(8)],
               DrawBelow(2 << DrawBelow(6)),      DrawBelow(2) * DrawBelow(6),
               std::uint64_t{1} << DrawBelow(16), DrawBelow(12) == 0};
    }
  }

  std::string DrawRow(std::string_view key) {
    std::string row;
    for (const Field& field : fields_) {
      if (DrawBelow(deviation_period_) == 0) continue;
      if (field.copies_key) row += key.substr(key.size() - std::min(key.size(), field.min_length));
      std::minstd_rand cell(DrawBelow(field.distinct_count) * 7919 + 1);
      const std::size_t length = field.min_length + cell() % (field.extra_length + 1);
      for (std::size_t index = 0; index < length && !field.copies_key; ++index) {
        row += field.alphabet[cell() % field.alphabet.size()];
      }
      row += field.separator;
    }
    return row;
  }

 private:
  struct Field {
    std::string_view alphabet;
    std::string_view separator;
    std::size_t min_length;
    std::size_t extra_length;
    std::uint64_t distinct_count;
    bool copies_key;
  };

  std::uint64_t DrawBelow(std::uint64_t bound) { return random_() % bound; }

  std::mt19937_64& random_;
  const std::uint64_t deviation_period_;
  std::vector<Field> fields_;
};

Versions DrawVersions(std::mt19937_64& random, std::size_t max_count, std::size_t max_fields = 12) {
  RowSchema key_schema(random, 5);
  RowSchema value_schema(random, max_fields);
  const std::uint64_t tombstone_period = 1 << random() % 12;
  Versions versions;
  for (std::size_t count = 1 + random() % max_count; count > 0; --count) {
    const std::string key = key_schema.DrawRow("");
    versions[key] = value_schema.DrawRow(key);
    if (random() % tombstone_period == 0) versions[key].reset();
  }
  return versions;
}

// Like DecodeRuns, but keeps tombstones.
Result<DecodedEntries> DecodeRun(const BlockRun& run, const KeyRange& range) {
  DecodedEntries decoded;
  RunMerger merger({&run, 1}, range, /*yields_whole_blocks=*/false);
  while (true) {
    const auto batch = merger.TakeBatch(decoded);
    if (!batch) return MakeError(batch.error());
    if (batch->entries.empty()) return decoded;
    decoded.entries.insert(decoded.entries.end(), batch->entries.begin(), batch->entries.end());
  }
}

class BlockCodecTest : public testing::TestWithParam<BlockCodec> {
 protected:
  static bool SurvivesRoundTrip(const Versions& versions) {
    const std::vector<Entry> entries = ToEntries(versions);
    const BlockRun run{KeyRange::All(), EncodeBlocks(entries, {GetParam(), 1 << 20})};
    const auto decoded = DecodeRun(run, run.clip);
    return decoded && decoded->entries == entries;
  }

  std::mt19937_64 random_{1};
};

TEST_P(BlockCodecTest, RandomSchemasRoundTrip) {
  for (int round = 0; round < 1500; ++round) {
    ASSERT_TRUE(SurvivesRoundTrip(DrawVersions(random_, 200, round % 50 == 0 ? 400 : 12))) << round;
  }
}

TEST_P(BlockCodecTest, PartOfABlockDecodesLikeTheWhole) {
  for (int round = 0; round < 1500; ++round) {
    const Versions versions = DrawVersions(random_, 200);
    const std::vector<Entry> entries = ToEntries(versions);
    const std::size_t end = random_() % entries.size();
    const std::size_t begin = random_() % (end + 1);
    const BlockRun run{KeyRange::All(), {EncodeBlock(entries, GetParam())}};
    const KeyRange range{std::string(entries[begin].key), std::string(entries[end].key)};
    ASSERT_TRUE(DecodeRun(run, range).value().entries ==
                std::vector(entries.begin() + begin, entries.begin() + end))
        << round;
  }
}

TEST_P(BlockCodecTest, ExtremeSizesRoundTrip) {
  Versions versions;
  for (int number = 0; number < 70000; ++number) versions[std::to_string(number)] = "";
  versions[std::string(kMaxKeyBytes, '\xff')] = std::string(kMaxValueBytes, '7');
  EXPECT_TRUE(SurvivesRoundTrip(versions));
}

TEST_P(BlockCodecTest, EveryFlippedBitAndTruncationIsDetected) {
  const std::string block(EncodeBlock(ToEntries(DrawVersions(random_, 30)), GetParam()).view());
  for (std::size_t bit = 0; bit < block.size() * 8; ++bit) {
    std::string damaged = block;
    damaged[bit / 8] ^= static_cast<char>(1 << bit % 8);
    ASSERT_EQ(DecodeBlock(Slice(damaged)).error().code(), StatusCode::kCorruption);
    ASSERT_FALSE(DecodeBlock(Slice(block.substr(0, bit / 8))).has_value());
  }
}

TEST_P(BlockCodecTest, MalformedPayloadWithValidChecksumIsRejectedOrWellFormed) {
  int rejected_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const Slice block = EncodeBlock(ToEntries(DrawVersions(random_, 40)), GetParam());
    BlockHeader header = ParseBlockHeader(block.view()).value();
    std::string payload(header.payload);
    const std::size_t offset = random_() % payload.size();
    payload[offset] = static_cast<char>(random_());
    header.payload = payload;
    const auto decoded = DecodeBlock(Slice(SerializeBlock(header)));
    rejected_count += decoded ? 0 : 1;
    ASSERT_TRUE(!decoded || CountRawBytes(decoded->entries) == header.raw_bytes);
    const KeyRange inner{std::string(header.first_key) + '\0', std::string(header.last_key)};
    const auto part = DecodeBlock(Slice(SerializeBlock(header)), {.range = &inner});
    ASSERT_TRUE(!part || CountRawBytes(part->entries) <= header.raw_bytes);
  }
  EXPECT_GT(rejected_count, 300);
}

INSTANTIATE_TEST_SUITE_P(Codecs, BlockCodecTest,
                         testing::Values(BlockCodec::kNone, BlockCodec::kLz4, BlockCodec::kZstd,
                                         BlockCodec::kColumns));

TEST(ColumnCodecTest, StructuredValuesTakeLittleMoreThanTheirRandomBits) {
  std::mt19937_64 random(1);
  Versions versions;
  for (int number = 0; number < 1000; ++number) {
    const std::uint64_t bits = random();
    versions[fmt::format("order/{:08}", number)] =
        fmt::format(R"({{"order":"{:08}","paid":{},"cents":{},"token":"{:010x}"}})", number,
                    bits % 2 == 0, (bits >> 1) % (1 << 23), bits >> 24);
  }
  EXPECT_LT(EncodeBlock(ToEntries(versions), BlockCodec::kColumns).size(), 1000 * 8.5);
}

TEST(ColumnCodecTest, AllInstructionSetsAgreeOnIntactAndDamagedBlocks) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const Versions versions = DrawVersions(random, 200);
    const std::vector<Entry> entries = ToEntries(versions);
    const Slice block = EncodeBlock(entries, BlockCodec::kColumns);
    BlockHeader header = ParseBlockHeader(block.view()).value();
    std::string payload(header.payload);
    header.payload = payload;
    const KeyRange range{std::string(entries[random() % entries.size()].key),
                         std::string(header.last_key)};
    for (int damage_count = 0; damage_count < 4; ++damage_count) {
      ASSERT_TRUE(DoKernelsAgree(header, {})) << round;
      ASSERT_TRUE(DoKernelsAgree(header, {.range = &range})) << round;
      payload[random() % payload.size()] ^= static_cast<char>(1 << random() % 8);
    }
  }
}

TEST(CommitTimeColumnTest, RestoresTimesOfEverySpan) {
  std::mt19937_64 random(1);
  Versions versions;
  for (int index = 0; index < 300; ++index) versions[fmt::format("key{:03}", index)] = "value";
  std::vector<Entry> entries = ToEntries(versions);
  const Slice block = EncodeBlock(entries, BlockCodec::kColumns);
  constexpr CommitTime kFirstTime = 1'800'000'000'000;
  for (CommitTime power = 1; power < kFirstTime; power *= 2) {
    for (const CommitTime span : {power - 1, power}) {
      for (Entry& entry : entries) entry.commit_time = kFirstTime + random() % (span + 1);
      entries[7].commit_time = kFirstTime + span;
      entries[8].commit_time = kFirstTime;
      ASSERT_EQ(DecodeBlockWithTimes(block, EncodeCommitTimes(block, entries)).value().entries,
                entries)
          << span;
    }
  }
}

TEST(ColumnCodecTest, KernelsUnpackEveryWidthAlike) {
  std::mt19937_64 random(1);
  std::string packed(512 + format::kKernelPaddingBytes, '\0');
  format::Alphabet alphabet;
  for (int round = 0; round < 100; ++round) {
    std::generate(packed.begin(), packed.end(), std::ref(random));
    std::generate(alphabet.begin(), alphabet.end(), std::ref(random));
    const std::size_t count = format::GetPaddedCount(random() % 72);
    for (unsigned width = 0; width <= format::kMaxIntegerBits; ++width) {
      const std::uint64_t range = random() % (std::uint64_t{1} << width);
      const auto unpack = [&](const format::DecodeKernels& kernels) {
        std::vector<std::uint64_t> values(count);
        kernels.unpack_integers(packed.data(), width, round, range, values);
        std::string symbols(count + format::kKernelPaddingBytes, '\0');
        kernels.unpack_symbols(packed.data(), width % 7, alphabet, {symbols.data(), count});
        return std::pair(values, symbols.substr(0, count));
      };
      for (const format::DecodeKernels* kernels : format::ListSupportedKernels())
        ASSERT_EQ(unpack(*kernels), unpack(format::kPortableKernels)) << width;
    }
  }
}

TEST(ColumnCodecTest, KernelsFormatDigitsExactly) {
  for (const format::DecodeKernels* kernels : format::ListSupportedKernels()) {
    for (std::size_t max_digits = 1; max_digits <= 8; ++max_digits) {
      // The rounding error of a division is greatest just below a multiple of its divisor.
      const std::uint64_t limit = format::kPowersOfTen[max_digits];
      std::vector<std::uint64_t> numbers;
      for (std::uint64_t quad = 0; quad < 10'000; ++quad) {
        for (const std::uint64_t number : {quad, quad * 10'000, quad * 10'000 + 9'999})
          numbers.push_back(number % limit);
      }
      std::vector<std::uint64_t> digits = numbers;
      const std::string output(digits.size() * kCacheLineBytes / format::kValuesPerPrefetch, 0);
      kernels->format_digits(digits, max_digits, output.data());
      for (std::size_t index = 0; index < numbers.size(); ++index)
        ASSERT_EQ(digits[index], format::FormatEightDigits(numbers[index])) << numbers[index];
    }
  }
}

TEST(ColumnCodecTest, KeysThatDoNotAscendAreRejected) {
  for (const std::string& middle : {std::string(), std::string(20, 'm')}) {
    std::vector<std::string> keys;
    keys.reserve(40);
    for (int number = 0; number < 40; ++number) {
      keys.push_back(fmt::format("key{}{}{:02}", number / 10, middle, number));
    }
    for (const int source_index : {14, 13}) {
      keys[15] = keys[source_index];
      std::vector<Entry> entries;
      entries.reserve(keys.size());
      for (const std::string& key : keys) entries.push_back({key, "value"});
      const Slice block = EncodeBlock(entries, BlockCodec::kColumns);
      ASSERT_EQ(ParseBlockHeader(block.view())->codec, BlockCodec::kColumns);
      EXPECT_FALSE(DecodeBlock(block).has_value());
    }
  }
}

TEST(ColumnCodecTest, DecimalConversionsAreExact) {
  // Each half of the digits is converted independently, and takes all of its values here.
  for (std::uint32_t value = 0; value < format::kEightDigitLimit; value += 10001) {
    const std::uint64_t text = format::FormatEightDigits(value);
    ASSERT_EQ(std::string_view(reinterpret_cast<const char*>(&text), 8),
              fmt::format("{:08}", value));
    ASSERT_EQ(format::ParseDigits(text, 8), value);
  }
  for (std::size_t exponent = 0; exponent <= 16; ++exponent) {
    EXPECT_EQ(format::CountDigits(format::kPowersOfTen[exponent] - 1), exponent);
    EXPECT_EQ(format::CountDigits(format::kPowersOfTen[exponent]), exponent + 1);
  }
  for (std::uint64_t byte = 0; byte < 256; ++byte) {
    EXPECT_EQ(format::CountLeadingDigits('9' | byte << 8), byte >= '0' && byte <= '9' ? 2 : 1);
  }
}

TEST(BufferPoolTest, RecyclesABoundedAmountAndEvictsUnusedSizes) {
  ReleaseIdleBuffers();
  const auto allocate_and_release = [](std::size_t count, std::size_t size_bytes) {
    std::vector<std::shared_ptr<char[]>> buffers(count);
    for (std::shared_ptr<char[]>& buffer : buffers) buffer = AllocatePooledBuffer(size_bytes);
  };
  for (std::size_t size_bytes = 36'000; size_bytes < 40'000; size_bytes += 100)
    allocate_and_release(10, size_bytes);
  EXPECT_EQ(ReleaseIdleBuffers(), 10 * (40 << 10));

  allocate_and_release(100, 1 << 20);
  EXPECT_EQ(ReleaseIdleBuffers(), 48 << 20);

  allocate_and_release(100, 1 << 20);
  allocate_and_release(1, 64 << 10);
  EXPECT_EQ(ReleaseIdleBuffers(), (47 << 20) + (64 << 10));
}

TEST(MergeTest, ReturnsTheNewestLiveVersionInsideEachClip) {
  std::mt19937_64 random(1);
  const auto draw_key = [&] { return fmt::format("{:03}", random() % 300); };
  for (int round = 0; round < 1000; ++round) {
    const KeyRange range{std::min(draw_key(), draw_key()), std::max(draw_key(), draw_key())};
    std::vector<BlockRun> runs(random() % 6);
    Versions expected;
    for (BlockRun& run : runs) {
      run.clip = random() % 2 == 0 ? KeyRange::All() : KeyRange{draw_key(), draw_key()};
      Versions versions;
      for (int count = 1 << random() % 9; count > 0; --count) {
        versions[draw_key()] = count % 5 == 0 ? std::nullopt : std::optional(draw_key());
      }
      run.blocks = EncodeBlocks(ToEntries(versions), {.block_bytes = 100});
      for (const auto& version : versions) {
        if (run.clip.Intersect(range).Contains(version.first)) expected.insert(version);
      }
    }
    std::erase_if(expected, [](const auto& version) { return !version.second; });
    ASSERT_TRUE(DecodeRuns(runs, range).value().entries == ToEntries(expected)) << round;
  }
}

TEST(MergeTest, RejectsBlocksThatAreOutOfOrder) {
  const Slice block = EncodeBlock(ToEntries({{"a", "1"}, {"b", "2"}}), BlockCodec::kNone);
  EXPECT_EQ(DecodeRuns({{KeyRange::All(), {block, block}}}, KeyRange::All()).error().code(),
            StatusCode::kCorruption);
}

// Each 16th byte is counted in one byte, which must wrap around without undefined behaviour.
TEST_P(BlockCodecTest, ValuesMayHaveThousandsOfSeparators) {
  Versions versions;
  for (int index = 0; index < 16; ++index) {
    versions[fmt::format("key{:02}", index)] = std::string(3000 + index, ',');
  }
  EXPECT_TRUE(SurvivesRoundTrip(versions));
}

}  // namespace
}  // namespace rpstore
