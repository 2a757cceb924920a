#include "format/block_list.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "format/block_builder.h"
#include "format/byte_coding.h"
#include "format/key_time_reader.h"
#include "rpstore/limits.h"

namespace rpstore {
namespace {

StatusCode GetValidationCode(std::string_view list) {
  const Result<ListedBlocks> blocks = ParseBlockList(list);
  return (blocks ? ValidateBlockList(*blocks) : blocks.error()).code();
}

std::string MakeElement(std::string_view block) {
  std::string element;
  format::AppendSizedBytes(element, block);
  return element;
}

std::string MakeList(const std::vector<Entry>& entries) {
  return MakeElement(EncodeBlock(entries, BlockCodec::kLz4).view());
}

TEST(BlockListTest, RandomListsRoundTripAndAnyChangedByteIsRefused) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::mt19937_64 random(seed);
    std::map<std::string, std::string> records;
    for (std::uint64_t count = 1 + random() % (2 << random() % 12); count > 0; --count) {
      records[fmt::format("R{}/{}", random() % 3, random() >> random() % 64)] = fmt::format(
          R"({{"grams":{},"note":"{}"}})", random() % 9000, std::string(random() % 200, 'x'));
    }
    std::vector<Entry> entries;
    entries.reserve(records.size());
    for (const auto& [key, value] : records) entries.push_back({key, value});
    std::string list = EncodeBlockList(entries);
    const ListedBlocks blocks = ParseBlockList(list).value();
    ASSERT_TRUE(ValidateBlockList(blocks).ok());
    std::map<std::string, std::string> visited;
    VisitListedRecords(blocks, {},
                       [&](const Entry& entry) { visited.emplace(entry.key, entry.value); });
    EXPECT_EQ(visited, records);
    EXPECT_EQ(GetListBytes(blocks), list);
    EXPECT_EQ(CountListRecords(blocks), entries.size());
    EXPECT_EQ(CountListRawBytes(blocks), CountRawBytes(entries));
    EXPECT_EQ(GetListBounds(blocks),
              (KeyRange{records.begin()->first, records.rbegin()->first + '\0'}));
    EXPECT_EQ(GetValidationCode(list.substr(0, list.size() - 1)), StatusCode::kInvalidArgument);
    list[random() % list.size()] ^= static_cast<char>(1 + random() % 255);
    EXPECT_EQ(GetValidationCode(list), StatusCode::kInvalidArgument);
  }
}

TEST(BlockListTest, RefusesBlocksWithValidChecksumsThatNoWriteCouldProduce) {
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  const std::string long_value(kMaxValueBytes + 1, 'v');
  const Slice block = EncodeBlock(std::vector<Entry>{{"a", "1"}, {"c", "2"}}, BlockCodec::kNone);
  const auto forge_header = [&](auto change) {
    BlockHeader header = ParseBlockHeader(block.view()).value();
    change(header);
    return MakeElement(SerializeBlock(header));
  };
  ASSERT_EQ(GetValidationCode(forge_header([](BlockHeader& /*header*/) {})), StatusCode::kOk);
  const std::map<std::string, std::string> lists = {
      {"no block", ""},
      {"tombstone", MakeList({{"a", "1"}, {"b", "", /*tombstone=*/true}})},
      {"empty key", MakeList({{"", "1"}, {"b", "2"}})},
      {"long key", MakeList({{"a", "1"}, {long_key, "2"}, {"z", "3"}})},
      {"long value", MakeList({{"a", long_value}})},
      {"overlapping blocks", MakeElement(block.view()) + MakeList({{"b", "3"}})},
      {"repeated key", MakeElement(block.view()) + MakeList({{"c", "3"}})},
      {"first key", forge_header([](BlockHeader& header) { header.first_key = "b"; })},
      {"last key", forge_header([](BlockHeader& header) { header.last_key = "b"; })},
      {"entry count", forge_header([](BlockHeader& header) { ++header.entry_count; })},
      {"tombstone count", forge_header([](BlockHeader& header) { ++header.tombstone_count; })},
      {"raw size", forge_header([](BlockHeader& header) { ++header.raw_bytes; })}};
  for (const auto& [name, list] : lists) {
    EXPECT_EQ(GetValidationCode(list), StatusCode::kInvalidArgument) << name;
  }
}

TEST(KeyTimeReaderTest, AgreesWithDecodeKeyOnDamagedKeysOfOneHour) {
  std::mt19937_64 random(1);
  std::vector<std::string> keys(20'000);
  KeyTimeReader reader;
  KeyTimeReader parts_reader;
  for (std::string& key : keys) {
    const Timestamp time(std::chrono::microseconds(random() % 3'700'000'000));
    key = EncodeKey(random() % 20 == 0 ? "R12" : "R1", time, "id").value();
    if (random() % 2 == 0) key[random() % key.size()] = "056789/:.Zx"[random() % 11];
    if (random() % 8 == 0) key.resize(random() % key.size());
    const std::optional<DecodedKey> decoded = DecodeKey(key);
    ASSERT_EQ(reader.ReadTime(key), decoded ? decoded->time : Timestamp::max()) << key;
    const std::optional<DecodedKey> parts = parts_reader.ReadKey(key);
    ASSERT_EQ(parts.has_value(), decoded.has_value()) << key;
    if (!parts || !decoded) continue;
    ASSERT_EQ(std::tie(parts->route, parts->time, parts->id),
              std::tie(decoded->route, decoded->time, decoded->id));
  }
}

}  // namespace
}  // namespace rpstore
