// Changes of the retention setting whose reservations a majority of the nodes has lost.

#include <absl/algorithm/container.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Five nodes with a period of 30d store one record that is 8 days old. Only the last of
// `replicas_` keeps the unconfirmed changes, and it is down during the change that succeeds.
class LostReservationTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(30s);
    const WallTime time = client_.machine().GetWallTime() - 192h;
    const std::string key =
        EncodeKey("R1", std::chrono::floor<Timestamp::duration>(time), "id").value();
    ASSERT_TRUE(client_.Insert(key, "value").ok());
    replicas_ = cluster_.FindReplicaNodes(key);
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      if (!absl::c_linear_search(replicas_, node)) other_nodes_.push_back(node);
    }
  }

  SimClient& AddClientOf(std::size_t node) {
    return cluster_.AddClient({.seeds = {cluster_.machine(node).address()}, .timeout = 20s});
  }

  void FillDisksOfOtherNodes() {
    for (const std::size_t node : other_nodes_) cluster_.machine(node).disk().SetFull(true);
  }

  // No group can log `values`.
  void PublishWithoutQuorum(const std::vector<std::string>& values) {
    for (const std::size_t index : {0, 1}) cluster_.machine(replicas_[index]).Crash();
    for (const std::string& value : values) {
      const auto result =
          AddClientOf(replicas_[2])
              .Administer("config-set", {{"retention", value}, {"accept_data_loss", true}});
      ASSERT_FALSE(result);
      ASSERT_EQ(result.error().code(), StatusCode::kOutcomeUnknown);
    }
    cluster_.machine(replicas_[2]).Crash();
    for (const std::size_t node : other_nodes_) cluster_.machine(node).Crash();
  }

  void ExpectLaterChangeToPrevail() {
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      cluster_.machine(node).disk().SetFull(false);
      if (node == replicas_[2]) continue;
      ASSERT_TRUE(cluster_.StartNode(node).ok());
    }
    cluster_.world().RunFor(20s);
    ASSERT_EQ(GetSettings(replicas_[0]).retention, 720h);
    const auto result = AddClientOf(replicas_[0]).Administer("config-set", {{"retention", "10d"}});
    ASSERT_TRUE(result) << result.error().ToString();
    ASSERT_TRUE(cluster_.HealAll().ok());
    cluster_.world().RunFor(2min);
    EXPECT_EQ(GetSettings(replicas_[2]).retention, 240h);
    EXPECT_EQ(client_.Scan().value().records.size(), 1);
  }

  const ClusterSettings& GetSettings(std::size_t node) {
    return cluster_.node(node)->context().membership.settings();
  }

  SimCluster cluster_{{.node_count = 5, .settings = {{"retention", "30d"}}}};
  SimClient& client_ = cluster_.AddClient({.timeout = 20s});
  std::vector<std::size_t> replicas_;
  std::vector<std::size_t> other_nodes_;
};

TEST_F(LostReservationTest, RepeatedUnconfirmedPeriodDoesNotOutrankALaterOne) {
  FillDisksOfOtherNodes();
  ASSERT_NO_FATAL_FAILURE(PublishWithoutQuorum({"7d", "7d"}));
  ExpectLaterChangeToPrevail();
}

TEST_F(LostReservationTest, UnconfirmedLongerPeriodDoesNotOutrankALaterOne) {
  FillDisksOfOtherNodes();
  ASSERT_NO_FATAL_FAILURE(PublishWithoutQuorum({"none"}));
  ExpectLaterChangeToPrevail();
}

TEST_F(LostReservationTest, PeriodThatRestoredDisksHaveLostDoesNotOutrankALaterOne) {
  std::map<std::size_t, DiskImage> images;
  for (const std::size_t node : other_nodes_)
    images.emplace(node, cluster_.machine(node).disk().CopyImage());
  ASSERT_NO_FATAL_FAILURE(PublishWithoutQuorum({"none", "1d"}));
  for (const auto& [node, image] : images) {
    cluster_.machine(node).CutPower();
    cluster_.machine(node).disk().RestoreImage(image);
  }
  ExpectLaterChangeToPrevail();
}

TEST_F(LostReservationTest, PeriodThatFollowsAnUnconfirmedVersionStepDoesNotOutrankALaterOne) {
  FillDisksOfOtherNodes();
  AddClientOf(replicas_[2])
      .core()
      .Administer("config-set", R"({"retention":"30d"})", [](auto /*result*/) {});
  const auto get_version = [this](const std::string& name) {
    return GetSettings(replicas_[2]).GetEntry(name).version;
  };
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return get_version("retention") > 1; }));
  // The other replicas never hear of the step.
  const std::uint64_t first_version = get_version("retention");
  cluster_.world().network().SetFrameFilter([&](auto& /*from*/, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    const bool may_have_step = (frame && frame->header.type == MessageType::kExchangeSettings) ||
                               get_version(GetReservationName("retention")) > first_version;
    return FrameFault{.drop = may_have_step && (&to == &cluster_.machine(replicas_[0]) ||
                                                &to == &cluster_.machine(replicas_[1]))};
  });
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return get_version("retention") > first_version; }));
  cluster_.world().network().SetFrameFilter(nullptr);
  ASSERT_NO_FATAL_FAILURE(PublishWithoutQuorum({"7d", "7d"}));
  ExpectLaterChangeToPrevail();
}

}  // namespace
}  // namespace rpstore
