#include "server/admission/read_admission.h"

#include <gtest/gtest.h>

#include "protocol/client.pb.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMebibyte = 1 << 20;

class ReadAdmissionTest : public testing::Test {
 protected:
  // Returns the token of a call from a new client on `machine`.
  ReplyToken ConnectClient(SimulatedMachine& machine) {
    ReplyToken token;
    server_->SetHandler(MessageType::kScan,
                        [&](const Incoming& incoming) { token = incoming.reply_token; });
    clients_.push_back(Transport::Create(machine.StartProcess(), {}));
    clients_.back()->Call({.address = "server:1"}, MessageType::kScan, wire::ScanRequest(), {},
                          1min, [](const Result<Incoming>&) {});
    world_.RunFor(100ms);
    return token;
  }

  void AdmitRead(ReplyToken token, Duration timeout = 10s) {
    admission_.AdmitRead({token, runtime_.Now() + timeout, kMebibyte,
                          [this](const Result<ReadAdmission::Reservation>& reservation) {
                            if (reservation) return reservations_.push_back(*reservation);
                            EXPECT_EQ(reservation.error().code(), StatusCode::kOverloaded);
                            ++refusal_count_;
                          }});
  }

  SimulatedWorld world_{/*seed=*/1};
  Runtime& runtime_ = world_.AddMachine().StartProcess();
  std::unique_ptr<Transport> server_ = Transport::Create(runtime_, {.self = NodeId{1}});
  std::vector<std::unique_ptr<Transport>> clients_;
  GroupCreditPools credits_{runtime_, [] { return false; }, [](GroupId) { return true; }};
  CreditPool& pool_ = credits_.GetPool(GroupId{1});
  ReadAdmission admission_{runtime_, *server_, credits_, /*max_reply_bytes=*/2 * kMebibyte};
  std::vector<ReadAdmission::Reservation> reservations_;
  int refusal_count_ = 0;
};

TEST_F(ReadAdmissionTest, BusyNodeIsContendedOnlyAfterADelayedRead) {
  world_.machine(0).cpu().ChargeTime(2s);
  world_.RunFor(2s);
  admission_.RecordReadDelay(1ms);
  EXPECT_EQ(admission_.GetContendedBusyFraction(), 0);
  admission_.RecordReadDelay(ReadAdmission::kTargetReadDelay + 1ms);
  EXPECT_GT(admission_.GetContendedBusyFraction(), 0.75);
  for (std::uint64_t count = 1; count <= ReadAdmission::kPromptReadsPerDelayedRead; ++count) {
    ASSERT_GT(admission_.GetContendedBusyFraction(), 0.75);
    world_.machine(0).cpu().ChargeTime(2s);
    world_.RunFor(2s);
    admission_.RecordReadDelay(1ms);
  }
  EXPECT_EQ(admission_.GetContendedBusyFraction(), 0);
}

TEST_F(ReadAdmissionTest, PromptReadLowersTheCreditLimitOnlyOnABusyNode) {
  const auto record_writes_with_reads = [&](Duration cpu_time_per_window) {
    for (int window = 0; window < 40; ++window) {
      world_.machine(0).cpu().ChargeTime(cpu_time_per_window);
      world_.RunFor(StandingDelayMeter::kWindow);
      admission_.RecordReadDelay(1ms);
      pool_.RecordWriteLatency({.commit_latency = 1ms});
    }
  };
  record_writes_with_reads(StandingDelayMeter::kWindow / 2);
  EXPECT_EQ(pool_.limit_bytes(), CreditPool::kMaxLimitBytes);
  record_writes_with_reads(StandingDelayMeter::kWindow);
  EXPECT_EQ(pool_.limit_bytes(), CreditPool::kMinLimitBytes);
}

TEST_F(ReadAdmissionTest, RepliesAreShortWhileTheBudgetIsSpent) {
  for (int count = 0; count < 3; ++count) AdmitRead({});
  EXPECT_EQ(reservations_.at(1).max_bytes, kMebibyte);
  EXPECT_EQ(reservations_.at(2).max_bytes, ReadAdmission::kShortReplyBytes);
  reservations_.clear();
  AdmitRead({});
  EXPECT_EQ(reservations_.at(0).max_bytes, kMebibyte);
}

TEST_F(ReadAdmissionTest, PausedClientDelaysOnlyItsOwnReads) {
  ASSERT_TRUE(server_->Listen("server:1").ok());
  SimulatedMachine& paused_machine = world_.AddMachine();
  const ReplyToken paused_token = ConnectClient(paused_machine);
  const ReplyToken other_token = ConnectClient(world_.AddMachine());
  paused_machine.Pause();
  const Slice attachment(std::string(kMaxUnsentBytes, 'x'));
  server_->Reply(paused_token, wire::ScanReply(), {&attachment, 1});
  world_.RunFor(100ms);

  AdmitRead(paused_token, /*timeout=*/50ms);
  for (std::size_t count = 0; count < ReadAdmission::kMaxWaitingReadsPerConnection; ++count)
    AdmitRead(paused_token);
  EXPECT_EQ(refusal_count_, 1);
  AdmitRead(other_token);
  world_.RunFor(100ms);
  EXPECT_EQ(reservations_.size(), 1);
  EXPECT_EQ(refusal_count_, 2);

  paused_machine.Resume();
  world_.RunFor(100ms);
  EXPECT_EQ(reservations_.size(), ReadAdmission::kMaxWaitingReadsPerConnection);
}

TEST_F(ReadAdmissionTest, OnlyOneConnectionHasAllReadsOfADefaultClientWaiting) {
  ASSERT_TRUE(server_->Listen("server:1").ok());
  const Slice attachment(std::string(kMaxUnsentBytes, 'x'));
  for (const int expected_count : {1024, 256}) {
    SimulatedMachine& machine = world_.AddMachine();
    const ReplyToken token = ConnectClient(machine);
    machine.Pause();
    server_->Reply(token, wire::ScanReply(), {&attachment, 1});
    world_.RunFor(100ms);
    refusal_count_ = 0;
    for (int count = 0; count <= expected_count; ++count) AdmitRead(token);
    EXPECT_EQ(refusal_count_, 1);
  }
}

}  // namespace
}  // namespace rpstore
