#include "settings/upgrade_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace rpstore::admin {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kDigest = 7;

wire::NodeReport& AddNode(ClusterReport& survey, UpgradeStage stage) {
  const std::uint64_t number = survey.nodes.size() + 1;
  survey.nodes[NodeId{number}] = {.peer = {NodeId{number}, fmt::format("node{}:1", number)},
                                  .host = HostId{number}};
  wire::NodeReport& report = survey.reports[NodeId{number}];
  report.set_supported_cluster_version(ToInteger(kLatestClusterVersion));
  UpgradeState state{kPreviousClusterVersion, kPreviousClusterVersion};
  state.RaiseStage(kLatestClusterVersion, stage);
  report.set_required_cluster_version(ToInteger(state.required));
  report.set_published_cluster_version(ToInteger(state.published));
  report.set_node_list_digest(kDigest);
  return report;
}

class RandomUpgradePlanTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomUpgradePlanTest, PublishesOnlyIfEveryRemainingNodeIsPrepared) {
  std::mt19937_64 random(GetParam());
  for (int round = 0; round < 5000; ++round) {
    ClusterReport survey;
    bool is_every_node_prepared = true;
    bool is_every_node_finalized = true;
    for (std::uint64_t count = 1 + random() % 4; count > 0; --count) {
      const auto stage = static_cast<UpgradeStage>(random() % 3);
      wire::NodeReport& report = AddNode(survey, stage);
      NodeInfo& node = survey.nodes.rbegin()->second;
      node.mode = static_cast<NodeMode>(random() % 4);
      const std::uint64_t defect = random() % 12;
      if (defect == 0) report.set_supported_cluster_version(ToInteger(kPreviousClusterVersion));
      if (defect == 1) report.set_has_no_cluster_id(true);
      if (defect == 2) report.set_node_list_digest(kDigest + 1);
      if (defect == 3) survey.reports.erase(node.peer.id);
      if (node.mode >= NodeMode::kRemoved) continue;
      is_every_node_prepared &= defect > 3 && stage >= UpgradeStage::kPrepared;
      is_every_node_finalized &= defect > 3 && stage == UpgradeStage::kFinalized;
    }
    const Result<UpgradeStep> step = PlanUpgradeStep(survey, kDigest);
    ASSERT_EQ(step && step->requested_stage == UpgradeStage::kFinalized, is_every_node_prepared)
        << "round " << round;
    ASSERT_EQ(step && step->pending_cause.empty(), is_every_node_finalized) << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomUpgradePlanTest, testing::Values(1, 2));

TEST(UpgradePlanTest, ListsEachProcessOnceAndBoundsTheMessage) {
  ClusterReport survey;
  for (int index = 0; index < 20; ++index) AddNode(survey, UpgradeStage::kReversible);
  survey.nodes[NodeId{21}] = {.peer = {NodeId{21}, "node1:1/1"}, .host = HostId{1}};
  survey.reports.clear();
  const std::string message = PlanUpgradeStep(survey, kDigest).error().message();
  EXPECT_THAT(message, HasSubstr(": node 0000000000000001 at node1:1, node 0000000000000002 at"));
  EXPECT_THAT(message, testing::EndsWith("at node16:1 and 4 more"));
}

TEST(UpgradePlanTest, DistinguishesAReplacedNodeFromItsSuccessor) {
  ClusterReport survey;
  AddNode(survey, UpgradeStage::kReversible);
  survey.nodes[NodeId{2}] = {.peer = {NodeId{2}, "node1:1"}, .host = HostId{2}, .up = false};
  EXPECT_THAT(PlanUpgradeStep(survey, kDigest).error().message(),
              testing::MatchesRegex("replaced by [^:]*: node 0000000000000002 at node1:1"));
}

TEST(UpgradeErrorTest, NamesTheFeatureAndTheCommand) {
  EXPECT_TRUE(
      CheckUpgradeFinalized(kPreviousClusterVersion, kPreviousClusterVersion, "a feature").ok());
  const Status status =
      CheckUpgradeFinalized(kPreviousClusterVersion, kLatestClusterVersion, "a feature");
  EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(status.message(), testing::StartsWith("a feature needs `rpstore upgrade finalize`"));
}

}  // namespace
}  // namespace rpstore::admin
