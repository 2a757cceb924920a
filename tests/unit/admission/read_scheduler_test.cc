#include "server/admission/read_scheduler.h"

#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class ReadSchedulerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(server_->Listen(server_machine_.address()).ok());
    server_->SetHandler(MessageType::kScan, [this](const Incoming& incoming) {
      tokens_.push_back(incoming.reply_token);
    });
    for (std::unique_ptr<Transport>& client : clients_) {
      client = Transport::Create(world_.AddMachine().StartProcess(), {});
      client->Call({.address = server_machine_.address()}, MessageType::kScan, wire::ScanRequest(),
                   {}, 1min, [](const Result<Incoming>&) {});
      world_.RunFor(100ms);
    }
    ASSERT_EQ(tokens_.size(), clients_.size());
  }

  // The step appends `label` to `labels_`.
  bool TryQueueStep(std::size_t client_index, std::uint64_t call_id, char label) {
    ReplyToken token = tokens_[client_index];
    token.call_id = call_id;
    if (!scheduler_.HasRoom(token)) return false;
    scheduler_.QueueStep(token, [this, label] { labels_ += label; });
    return true;
  }

  SimulatedWorld world_{/*seed=*/1};
  SimulatedMachine& server_machine_ = world_.AddMachine();
  Runtime& runtime_ = server_machine_.StartProcess();
  std::unique_ptr<Transport> server_ = Transport::Create(runtime_, {.self = NodeId{1}});
  std::array<std::unique_ptr<Transport>, 2> clients_;
  std::vector<ReplyToken> tokens_;
  ReadScheduler scheduler_{runtime_, *server_};
  std::string labels_;
};

TEST_F(ReadSchedulerTest, ConnectionsTakeTurnsAndEarlierCallsComeFirst) {
  ASSERT_TRUE(TryQueueStep(0, 3, 'c') && TryQueueStep(0, 1, 'a') && TryQueueStep(0, 2, 'b'));
  ASSERT_TRUE(TryQueueStep(1, 9, 'X'));
  world_.RunFor(1s);
  EXPECT_TRUE(labels_ == "aXbc" || labels_ == "Xabc") << labels_;
}

TEST_F(ReadSchedulerTest, OneConnectionFillsHalfOfTheQueueAndHoldsNoIteration) {
  std::size_t step_count = 0;
  while (TryQueueStep(0, step_count, 'a')) ++step_count;
  EXPECT_EQ(step_count, ReadScheduler::kMaxQueuedSteps / 2);
  EXPECT_TRUE(TryQueueStep(1, 1, 'X'));
  runtime_.Post([this] { labels_ += '!'; });
  world_.RunFor(1s);
  EXPECT_EQ(labels_.size(), step_count + 2);
  EXPECT_LT(labels_.find('!'), step_count / 8);
}

TEST_F(ReadSchedulerTest, StepsOfADisconnectedCallerAreDropped) {
  clients_[0] = nullptr;
  world_.RunFor(1s);
  ASSERT_TRUE(TryQueueStep(0, 1, 'a') && TryQueueStep(1, 1, 'X'));
  world_.RunFor(1s);
  EXPECT_EQ(labels_, "X");
}

}  // namespace
}  // namespace rpstore
