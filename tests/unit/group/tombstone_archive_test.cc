#include <gmock/gmock.h>

#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

// `c` was replaced while it was down, and `a` and `b` have removed the group's directory since.
class TombstoneArchiveTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    c.machine->Crash();
    ASSERT_TRUE(ReplaceMember(c, f));
    ASSERT_TRUE(ReplaceMember(b, e));
    ASSERT_TRUE(ReplaceMember(a, d));
    ASSERT_TRUE(Write("key", "new"));
    ASSERT_TRUE(WaitUntilConverged());
    world.RunFor(1s);
    limits.max_dormant_slots = 0;
    for (ToyNode* node : {&a, &b}) {
      RebootNode(*node);
      world.RunFor(1s);
      ASSERT_THAT(node->machine->disk().ListFiles("/groups/"), testing::IsEmpty());
    }
  }
};

TEST_F(TombstoneArchiveTest, StaleReplicaDoesNotReviveItsGroupOnFormerMembers) {
  RebootNode(a);
  for (ToyNode* node : {&d, &e, &f}) IsolateNode(*node);
  StartNode(c);
  world.RunFor(10s);
  EXPECT_EQ(Read(c, "key"), "error: unavailable");
  EXPECT_EQ(a.FindReplica(), nullptr);
  EXPECT_EQ(b.FindReplica(), nullptr);
}

TEST_F(TombstoneArchiveTest, FormerMemberRejoinsTheCurrentGroup) {
  limits.max_dormant_slots = 1;
  RebootNode(a);
  ASSERT_TRUE(ReplaceMember(d, a));
  RebootNode(a);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(a, "key"), "new");
}

TEST_F(TombstoneArchiveTest, DamagedFileIsReportedOnlyAtTheFirstStart) {
  a.machine->Crash();
  ASSERT_TRUE(a.machine->disk().FlipRandomBit("/tombstones"));
  for (int count = 0; count < 2; ++count) RebootNode(a);
  EXPECT_EQ(world.GetProbeCount("group.tombstones_damaged"), 1);
}

}  // namespace
}  // namespace rpstore
