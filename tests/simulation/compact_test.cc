// `rpstore compact` removes erased and overwritten values from every file of every node.
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "protocol/frame.h"
#include "simulated_runtime/file_contents.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class CompactTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    client_ = &cluster_.AddClient({.timeout = 5min});
    for (int round = 0; round < 3; ++round) {
      for (int number = 100; number < 300; ++number) PutRandomValue(std::to_string(number));
      cluster_.world().RunFor(1ms * (cluster_.world().random()() % 40'000));
    }
    ASSERT_TRUE(client_->EraseRange({"150", "170"}).ok());
    ASSERT_TRUE(client_->Erase("200").ok());
    for (const auto& [key, value] : current_values_) {
      if ((key >= "150" && key < "170") || key == "200") purged_values_.push_back(value);
    }
  }

  // Every codec stores random bytes as they are.
  void PutRandomValue(const std::string& key) {
    std::string value;
    std::generate_n(std::back_inserter(value), 64, std::ref(cluster_.world().random()));
    ASSERT_TRUE(client_->Put(key, value).ok());
    const std::string previous = std::exchange(current_values_[key], value);
    if (!previous.empty() && range_.Contains(key)) purged_values_.push_back(previous);
  }

  std::size_t CountStoredValues() {
    std::string bytes;
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      bytes += ReadAllFiles(cluster_.machine(index));
    }
    return std::ranges::count_if(purged_values_, [&](const std::string& value) {
      return bytes.find(value) != std::string::npos;
    });
  }

  nlohmann::json Compact() {
    return client_->Administer("compact", {{"low", range_.low}, {"high", range_.high}}).value();
  }

  void ExpectPurgedAndIntact() {
    EXPECT_EQ(CountStoredValues(), 0);
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      cluster_.machine(index).CutPower();
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
    EXPECT_EQ(CountStoredValues(), 0);
    EXPECT_EQ(client_->Scan().value().records.size(), 179);
    EXPECT_TRUE(cluster_.CheckHistory().ok());
  }

  const KeyRange range_{"140", "240"};
  SimCluster cluster_{{.seed = GetParam(), .node_count = 5}};
  SimClient* client_ = nullptr;
  std::map<std::string, std::string> current_values_;
  std::vector<std::string> purged_values_;
};

TEST_P(CompactTest, PurgesEveryNodeWhileDataMovesToNewOnes) {
  EXPECT_GT(CountStoredValues(), 0);
  for (int count = 0; count < 3; ++count) cluster_.AddNode();
  cluster_.world().RunFor(1ms * (cluster_.world().random()() % 8000));
  const nlohmann::json result = Compact();
  EXPECT_FALSE(result.contains("failure")) << result;
  ExpectPurgedAndIntact();
}

TEST_P(CompactTest, NamesAStoppedNodeAndSucceedsAfterItsRestart) {
  const std::size_t stopped = cluster_.FindReplicaNodes("200").back();
  cluster_.machine(stopped).CutPower();
  PutRandomValue("201");
  const nlohmann::json failure = Compact();
  EXPECT_NE(failure.at("problems")
                .dump()
                .find(fmt::format("node {:016x}", ToInteger(cluster_.node_id(stopped)))),
            std::string::npos)
      << failure;
  ASSERT_TRUE(cluster_.StartNode(stopped).ok());
  const nlohmann::json result = Compact();
  EXPECT_FALSE(result.contains("failure")) << result;
  ExpectPurgedAndIntact();
}

TEST_P(CompactTest, NamesItsOwnNodeIfThatIsPaused) {
  std::optional<Result<std::string>> result;
  client_->core().Administer("compact", "{}", [&](auto reply) { result = std::move(reply); });
  cluster_.world().network().SetFrameFilter([](auto& /*from*/, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    if (frame && frame->header.type == MessageType::kAdminister) to.Pause();
    return FrameFault();
  });
  ASSERT_TRUE(cluster_.world().RunUntil([&] { return result.has_value(); }, 30s));
  EXPECT_TRUE(result->error().message().ends_with("has stopped answering"));
}

TEST_P(CompactTest, DeletesTheFilesWhoseEarlierDeletionHasFailed) {
  SimulatedDisk& disk = cluster_.machine(cluster_.FindReplicaNodes("160").back()).disk();
  cluster_.world().RunFor(70s);  // A checkpoint moves the records into segment files.
  disk.InjectErrors({".seg", FileOperation::kRemove});
  EXPECT_TRUE(Compact().contains("failure"));
  disk.ClearErrors();
  const nlohmann::json result = Compact();
  EXPECT_FALSE(result.contains("failure")) << result;
  ExpectPurgedAndIntact();
}

TEST_P(CompactTest, NamesANodeThatCannotDeleteItsFormerReplicas) {
  const std::size_t index = cluster_.FindReplicaNodes("160").back();
  SimulatedDisk& disk = cluster_.machine(index).disk();
  cluster_.world().RunFor(70s);
  GetParam() % 2 == 0 ? disk.SetFull(true) : disk.InjectErrors({"/state-", FileOperation::kRemove});
  ASSERT_TRUE(client_->Administer("node-drain", {{"nodes", {cluster_.machine(index).address()}}}));
  cluster_.world().RunFor(90s);
  EXPECT_NE(Compact().dump().find("cannot delete the files of a former replica"),
            std::string::npos);
  EXPECT_EQ(disk.ListFiles(".seg").empty(), GetParam() % 2 == 0);
  disk.ClearFaults();
  cluster_.world().RunFor(5s);
  const nlohmann::json result = Compact();
  EXPECT_FALSE(result.contains("failure")) << result;
  EXPECT_EQ(CountStoredValues(), 0);
}

TEST_P(CompactTest, SurvivesAPowerCutOfANode) {
  const std::size_t index = cluster_.FindReplicaNodes("200").back();
  cluster_.machine(index).CutPowerAtFileOperation(1 + cluster_.world().random()() % 150);
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::ignore = client_->Administer("compact", {{"low", range_.low}, {"high", range_.high}});
    cluster_.machine(index).CutPowerAtFileOperation(0);
    ASSERT_TRUE(cluster_.HealAll().ok());
  }
  ExpectPurgedAndIntact();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CompactTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace rpstore
