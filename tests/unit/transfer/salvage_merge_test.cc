// The backup format and the comparison of a salvaged backup with its base, against a simple model.

#include "transfer/salvage_merge.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <map>
#include <random>

#include "base/error.h"
#include "raft/generation.h"
#include "support/local_resources.h"

namespace rpstore {
namespace {

using Records = std::map<std::string, std::string>;
using testing::HasSubstr;

constexpr int kKeyCount = 200;

Timestamp GetTime(int index) { return Timestamp(std::chrono::seconds(1'000'000 + index % 50)); }

std::string MakeKey(int index) {
  return EncodeKey(fmt::format("R{}", index / 50), GetTime(index), "id").value();
}

class SalvageMergeTest : public testing::Test {
 protected:
  VerifiedBackup WriteBackup(const Records& records, std::optional<SalvageOrigin> origin) {
    const std::string path = fmt::format("{}/{}", directory_.path(), backup_count_++);
    std::filesystem::create_directory(path);
    BackupWriter writer(path, {}, /*part_bytes=*/1000 + random_() % 8000);
    for (const auto& [key, value] : records) RP_CHECK(writer.AddRecord(key, value).ok());
    RP_CHECK((origin ? writer.FinishSalvage(*origin) : writer.Flush(GetEndKey())).ok());
    return {path, VerifyBackup(path).value()};
  }

  int DrawIndex() { return static_cast<int>(random_() % kKeyCount); }

  Records DrawRecords() {
    Records records;
    for (int count = DrawIndex(); count > 0; --count) {
      records[MakeKey(DrawIndex())] = std::string(random_() % 3, 'v');
    }
    return records;
  }

  KeyRange DrawRange() {
    const int low = DrawIndex();
    return {MakeKey(low), MakeKey(low + 1 + DrawIndex())};
  }

  std::vector<KeyRegion> DrawRegions(std::size_t max_count) {
    std::vector<KeyRegion> regions(random_() % (max_count + 1));
    for (KeyRegion& region : regions) {
      region = {DrawRange(), random_() % 2 == 0 ? SlotMask::All() : SlotMask(random_())};
    }
    return regions;
  }

  static Status CompareBackups(const VerifiedBackup& salvaged, const VerifiedBackup& base) {
    return ListSalvagedChanges(salvaged, base, KeyRange::All(), [](const SalvagedChange& change) {
      ADD_FAILURE() << change.key;
      return Status::Ok();
    });
  }

  TemporaryDirectory directory_;
  std::mt19937_64 random_{1};
  int backup_count_ = 0;
};

std::optional<std::string> FindValue(const Records& records, const std::string& key) {
  const auto entry = records.find(key);
  return entry == records.end() ? std::nullopt : std::optional(entry->second);
}

bool IsInAnyRegion(const std::vector<KeyRegion>& regions, const std::string& key) {
  return std::ranges::any_of(regions,
                             [&](const KeyRegion& region) { return region.Contains(key); });
}

TEST_F(SalvageMergeTest, ListsTheChangesOfTheModel) {
  int erasure_count = 0;
  int without_base_count = 0;
  for (int round = 0; round < 100; ++round) {
    const Records base = DrawRecords();
    const Records salvaged = DrawRecords();
    SalvageOrigin origin{GroupId{7}, {Term{2}, LogIndex{9}}, DrawRegions(6), DrawRegions(1)};
    if (round % 3 == 0) origin.cutoff = GetTime(DrawIndex());
    origin.erased_regions = DrawRegions(2);
    origin.checkpoint_retention_version = round % 4 == 1 ? 1 : 0;
    const SalvageOrigin base_origin{GroupId{7}, {}, DrawRegions(6), DrawRegions(1)};
    const KeyRange range = round % 2 == 0 ? KeyRange::All() : DrawRange();

    std::vector<SalvagedChange> expected;
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = MakeKey(index);
      SalvagedChange change{key, FindValue(base, key), FindValue(salvaged, key)};
      change.has_base = change.base_value || !IsInAnyRegion(origin.regions, key) ||
                        (IsInAnyRegion(base_origin.regions, key) &&
                         !IsInAnyRegion(base_origin.unreadable_regions, key));
      const bool is_known = IsInAnyRegion(origin.regions, key) &&
                            !IsInAnyRegion(origin.unreadable_regions, key) &&
                            GetTime(index) >= origin.cutoff.value_or(Timestamp::min());
      if (!range.Contains(key) || change.base_value == change.salvaged_value ||
          (!change.salvaged_value && !is_known)) {
        continue;
      }
      change.may_have_expired = !change.salvaged_value && origin.checkpoint_retention_version > 0 &&
                                !IsInAnyRegion(origin.erased_regions, key);
      expected.push_back(change);
      if (!change.salvaged_value) ++erasure_count;
      if (!change.has_base) ++without_base_count;
    }

    std::vector<SalvagedChange> actual;
    const Status status =
        ListSalvagedChanges(WriteBackup(salvaged, origin), WriteBackup(base, base_origin), range,
                            [&actual](SalvagedChange change) {
                              actual.push_back(std::move(change));
                              return Status::Ok();
                            });
    ASSERT_EQ(status.ToString(), "ok");
    ASSERT_EQ(actual, expected) << "round " << round;
  }
  EXPECT_GT(erasure_count, 100);
  EXPECT_GT(without_base_count, 100);
}

TEST_F(SalvageMergeTest, ReadsEachKeyFromTheNewestCopyThatKnowsIt) {
  int fallback_count = 0;
  for (int round = 0; round < 40; ++round) {
    std::vector<Records> records;
    std::vector<SalvageOrigin> origins;
    std::vector<VerifiedBackup> backups;
    for (const std::uint64_t index : {9, 8, 7}) {
      SalvageOrigin origin{GroupId{7}, {Term{2}, LogIndex{index}}, DrawRegions(6), DrawRegions(4)};
      origin.erased_regions = DrawRegions(1);
      records.push_back(DrawRecords());
      origins.push_back(origin);
      backups.push_back(WriteBackup(records.back(), origin));
    }
    Records expected = records[0];
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = MakeKey(index);
      for (std::size_t copy = 1; copy < 3 && !expected.contains(key); ++copy) {
        const SalvageOrigin& newer = origins[copy - 1];
        const bool is_unknown = (copy > 1 && !IsInAnyRegion(newer.regions, key)) ||
                                (IsInAnyRegion(newer.unreadable_regions, key) &&
                                 !IsInAnyRegion(newer.erased_regions, key));
        if (!is_unknown) break;
        if (!records[copy].contains(key)) continue;
        expected[key] = records[copy][key];
        ++fallback_count;
      }
    }

    std::ranges::shuffle(backups, random_);
    SalvagedReader reader(CombineBackups(backups).value(), KeyRange::All());
    std::vector<Records::value_type> actual;
    while (const Entry* entry = reader.ReadRecord().value()) {
      actual.emplace_back(entry->key, entry->value);
    }
    ASSERT_THAT(actual, testing::ElementsAreArray(expected)) << "round " << round;
  }
  EXPECT_GT(fallback_count, 100);
}

TEST_F(SalvageMergeTest, FallbackFromBeforeTheDamagedBlocksLeavesTheirKeysUnreadable) {
  const KeyRegion damaged{{"a", "b"}};
  SalvageOrigin origin{GroupId{7}, {Term{2}, LogIndex{9}}, {{KeyRange::All()}}, {damaged}};
  origin.checkpoint_index = LogIndex{5};
  for (const std::uint64_t index : {4, 5}) {
    const SalvageOrigin fallback{GroupId{7}, {Term{2}, LogIndex{index}}, origin.regions};
    const VerifiedBackup combined =
        CombineBackups({WriteBackup({}, origin), WriteBackup({}, fallback)}).value();
    EXPECT_EQ(ListUnreadableRegions(combined, KeyRange::All()).size(), index == 4 ? 1 : 0);
  }
}

TEST_F(SalvageMergeTest, RefusesACopyThatDoesNotDescendFromTheBase) {
  const Records records{{"key", "value"}};
  const VerifiedBackup base = WriteBackup({}, SalvageOrigin{GroupId{7}, {Term{2}, LogIndex{9}}});
  const auto compare = [&](std::optional<SalvageOrigin> origin) {
    return CompareBackups(WriteBackup(records, std::move(origin)), base).ToString();
  };
  EXPECT_THAT(compare(SalvageOrigin{GroupId{7}, {Term{2}, LogIndex{8}}}), HasSubstr("is older"));
  EXPECT_THAT(compare(SalvageOrigin{GroupId{7}, {Term{1}, LogIndex{99}}}), HasSubstr("is older"));
  EXPECT_THAT(compare(SalvageOrigin{GroupId{8}, {Term{3}, LogIndex{9}}}), HasSubstr("of group"));
  EXPECT_THAT(
      compare(SalvageOrigin{GroupId{7}, {raft::GetNextGenerationTerm(Term{2}), LogIndex{99}}}),
      HasSubstr("use a base of generation 1"));
  EXPECT_THAT(compare(std::nullopt), HasSubstr("rpstore salvage"));
  VerifiedBackup copy = base;
  copy.fallbacks = {WriteBackup(records, SalvageOrigin{GroupId{7}, {Term{2}, LogIndex{8}}})};
  EXPECT_THAT(CompareBackups(copy, base).ToString(), HasSubstr("is older"));
}

}  // namespace
}  // namespace rpstore
