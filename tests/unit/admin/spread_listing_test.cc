// What `verify`, `status` and `repair` conclude from a listing with spread ranges.

#include <gmock/gmock.h>

#include "cluster_report/node_report.h"
#include "cluster_report/range_search.h"
#include "recovery/plan/repair_plan.h"
#include "routing/wire_conversion.h"

namespace rpstore::admin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr SlotMask kLower(0x00000000ffffffff);
constexpr SlotMask kUpper = ~kLower;

BucketDescriptor MakeBucket(KeyRange range, SlotMask slots, std::uint64_t group,
                            std::uint64_t epoch = 1) {
  return {std::move(range), Epoch{epoch}, GroupId{group}, slots};
}

class SpreadListingTest : public testing::Test {
 protected:
  SpreadListingTest() {
    for (const std::uint64_t group : {1, 2, 3}) cluster_.groups[GroupId{group}].replicas.resize(1);
  }

  BucketPage MakeListing() const {
    BucketPage listing{KeyRange::All()};
    for (const BucketDescriptor& bucket : buckets_) listing.buckets.push_back({bucket});
    return listing;
  }

  bool HasCompleteDigest() const {
    return ComputeBoundsDigest(buckets_) == ComputeBoundsDigest({{KeyRange::All()}});
  }

  // Returns the buckets of the planned releases or adoptions, and fails for any other change.
  std::vector<BucketDescriptor> ListPlannedBuckets(bool expects_releases) const {
    std::vector<BucketDescriptor> buckets;
    for (const OwnershipChange& change : PlanRepair(cluster_.SelectAllGroups(), MakeListing())) {
      const wire::BucketCommand& command = change.request.command();
      EXPECT_TRUE(expects_releases ? command.has_release() : command.has_adopt())
          << change.description;
      buckets.push_back(FromWire(expects_releases ? command.release() : command.adopt()));
    }
    return buckets;
  }

  ClusterReport cluster_;
  // The siblings have different bounds.
  std::vector<BucketDescriptor> buckets_ = {
      MakeBucket({"", "c"}, SlotMask::All(), 1), MakeBucket({"c", GetEndKey()}, kUpper, 2),
      MakeBucket({"c", "m"}, kLower, 1), MakeBucket({"m", GetEndKey()}, kLower, 1)};
};

TEST_F(SpreadListingTest, SiblingsAreNotDuplicateOwners) {
  EXPECT_TRUE(HasCompleteDigest());
  EXPECT_THAT(MakeListing().FindGaps(), IsEmpty());
  EXPECT_THAT(MakeListing().FindOverlaps(), IsEmpty());
  EXPECT_TRUE(PlanRepair(cluster_.SelectAllGroups(), MakeListing()).empty());
}

TEST_F(SpreadListingTest, EachMissingSlotIsAGap) {
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const SlotMask missing = SlotMask::ForSlot(slot);
    BucketDescriptor& bucket = buckets_[kUpper.Covers(missing) ? 1 : 2];
    bucket.slots -= missing;
    EXPECT_FALSE(HasCompleteDigest());
    EXPECT_THAT(MakeListing().FindGaps(), ElementsAre(KeyRegion{bucket.range, missing}));
    bucket.slots |= missing;
  }
}

TEST_F(SpreadListingTest, OnlyTheSharedSlotsOfTheOlderOwnerAreReleased) {
  const KeyRegion shared{{"p", "q"}, SlotMask::ForSlot(3)};
  buckets_.push_back(MakeBucket(shared.range, shared.slots, 3, /*epoch=*/2));
  EXPECT_THAT(MakeListing().FindOverlaps(), ElementsAre(shared));
  EXPECT_THAT(ListPlannedBuckets(/*expects_releases=*/true),
              ElementsAre(MakeBucket(shared.range, shared.slots, 1)));
}

TEST_F(SpreadListingTest, LostSlotsGoToAGroupWithoutASiblingIfOneHasBuckets) {
  constexpr std::uint64_t kEpoch = 1 + kRecoveryEpochStep;
  buckets_.erase(buckets_.begin() + 1);
  cluster_.groups.erase(GroupId{2});
  cluster_.groups[GroupId{1}].replicas[0].set_bucket_count(3);
  EXPECT_THAT(ListPlannedBuckets(/*expects_releases=*/false),
              ElementsAre(MakeBucket({"c", "m"}, kUpper, 1, kEpoch),
                          MakeBucket({"m", GetEndKey()}, kUpper, 1, kEpoch)));
  buckets_.front().group = GroupId{3};
  cluster_.groups[GroupId{1}].replicas[0].set_bucket_count(2);
  cluster_.groups[GroupId{3}].replicas[0].set_bucket_count(1);
  EXPECT_THAT(ListPlannedBuckets(/*expects_releases=*/false),
              ElementsAre(MakeBucket({"c", GetEndKey()}, kUpper, 3, kEpoch)));
}

TEST_F(SpreadListingTest, StagedCopyIsActivatedOnlyForAGapInItsOwnSlots) {
  buckets_.erase(buckets_.begin() + 1);
  wire::HandoffReport& handoff = *cluster_.groups[GroupId{3}].replicas[0].add_open_handoffs();
  handoff.set_source(9);
  handoff.set_prepared(true);
  for (const SlotMask slots : {kLower, kUpper}) {
    ToWire(KeyRegion{{"c", GetEndKey()}, slots}, *handoff.mutable_range());
    const wire::BucketCommand command =
        PlanRepair(cluster_.SelectAllGroups(), MakeListing()).at(0).request.command();
    ASSERT_TRUE(command.has_decision());
    EXPECT_EQ(command.decision().committed(), slots == kUpper);
  }
}

TEST(UnavailableRangesTest, InterleavedSiblingsAreJoinedPerGroupAndMask) {
  UnavailableRanges found;
  for (const KeyRange& range : {KeyRange{"a", "b"}, KeyRange{"b", "c"}}) {
    found.Append({{range, kLower}, GroupId{1}});
    found.Append({{range, kUpper}, GroupId{2}});
  }
  found.Append({{{"c", "d"}, SlotMask::All()}, GroupId{2}});
  ASSERT_EQ(found.ranges.size(), 3);
  const nlohmann::json ranges = found.ranges;
  EXPECT_EQ(ranges[1]["high"], "c");
  EXPECT_EQ(ranges[1]["slots"], "32-63");
  EXPECT_EQ(ranges[2]["slots"], nullptr);
}

}  // namespace
}  // namespace rpstore::admin
