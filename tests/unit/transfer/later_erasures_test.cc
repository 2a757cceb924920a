#include "transfer/later_erasures.h"

#include <gmock/gmock.h>

namespace rpstore {
namespace {

TEST(LaterErasureFinderTest, WindowsSkipTheUnreadableKeysOfTheBase) {
  SalvageOrigin base;
  base.regions = {{{"a", "z"}}};
  base.unreadable_regions = {{{"f", "k"}}};
  std::vector<KeyRange> windows;
  LaterErasureFinder finder(base, GetEndKey(), [&](const ChangeOptions& options, const auto&) {
    windows.push_back({options.from, options.to.value_or(GetEndKey())});
    return ChangeEnd{};
  });
  for (const char* key : {"b", "c", "g", "m", "n"})
    EXPECT_EQ(finder.FindErasure(key).value(), LaterErasure::kNone);
  EXPECT_THAT(windows,
              testing::ElementsAre(KeyRange{"b", "f"}, KeyRange::ForKey("g"), KeyRange{"m", "z"}));
}

}  // namespace
}  // namespace rpstore
