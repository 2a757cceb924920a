#include "routing/packed_page.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"
#include "routing/image.h"
#include "routing/packed_index.h"

namespace rpstore {
namespace {

std::string MakeKey(std::uint64_t index) { return fmt::format("key{}", index); }

TEST(PackedPageTest, AgreesWithAnImageOfSiblingsAndGaps) {
  std::mt19937_64 random(1);
  const KeyRange page_range{"key2", "key8"};
  for (int round = 0; round < 300; ++round) {
    Image image(SIZE_MAX);
    for (int count = 0; count < round % 40; ++count) {
      image.Insert({{MakeKey(random() % 300), MakeKey(random() % 300)},
                    Epoch{random() % 4},
                    GroupId{1 + random() % 3},
                    random() % 2 == 0 ? SlotMask() : SlotMask(random())});
    }
    const wire::PackedPage page = PackPage(page_range, image.List(KeyRange::All(), SIZE_MAX));
    ASSERT_TRUE(IsValidPage(page));
    const KeyRange unpacked_range{"key3", "key55"};
    Image unpacked(SIZE_MAX);
    for (const BucketDescriptor& entry : UnpackPage(page, unpacked_range)) unpacked.Insert(entry);
    const auto describe = [](const BucketDescriptor* entry) {
      return entry ? std::pair(entry->group, entry->epoch) : std::pair(GroupId{}, Epoch{});
    };
    for (int index = 0; index < 1000; ++index) {
      const std::string key = MakeKey(index);
      if (!page_range.Contains(key)) continue;
      const PackedOwner owner = FindPackedOwner(page, key);
      ASSERT_EQ(std::pair(owner.group, owner.epoch), describe(image.Find(key))) << key;
      if (!unpacked_range.Contains(key)) continue;
      ASSERT_EQ(describe(unpacked.Find(key)), describe(image.Find(key))) << key;
    }
  }
}

wire::PackedPage MakePage(const KeyRange& range, std::uint64_t group) {
  return PackPage(range, {{{range, Epoch{1}, GroupId{group}}}});
}

TEST(PackedPageTest, InconsistentSizesAreInvalid) {
  const wire::PackedPage valid = MakePage({"a", "b"}, 1);
  std::vector pages(4, valid);
  pages[0].set_prefix_sizes(0, 1);
  pages[1].set_suffix_sizes(0, UINT32_MAX);
  pages[2].clear_epochs();
  pages[3].mutable_excluded_slots()->Resize(2, 1);
  for (const wire::PackedPage& page : pages) EXPECT_FALSE(IsValidPage(page));
}

TEST(PackedIndexTest, ReplacesOverlappingPagesErasesEntriesAndStaysBounded) {
  PackedIndex index(/*max_entries=*/2);
  index.InsertPage(MakePage({"a", "c"}, 1));
  index.InsertPage(MakePage({"b", "d"}, 2));
  EXPECT_EQ(index.FindOwner("a").group, GroupId{});
  EXPECT_EQ(index.FindOwner("b").group, GroupId{2});
  index.InsertPage(MakePage({"d", "e"}, 3));
  index.InsertPage(MakePage({"e", "f"}, 4));
  EXPECT_EQ(index.size(), 2);
  index.EraseEntries(KeyRange::All(), [](const auto& entry) { return entry.group == GroupId{3}; });
  EXPECT_EQ(index.FindOwner("d").group, GroupId{});
  EXPECT_EQ(index.FindOwner("e").group, GroupId{4});
}

}  // namespace
}  // namespace rpstore
