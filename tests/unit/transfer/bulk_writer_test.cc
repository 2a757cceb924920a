// Tests BulkWriter and the real client against a scripted node on a real socket.

#include "transfer/bulk_writer.h"

#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "base/error.h"
#include "protocol/client.pb.h"
#include "protocol/transport.h"
#include "runtime/event_loop.h"
#include "support/local_resources.h"
#include "transfer/import.h"
#include "unit/transfer/text_file.h"

namespace rpstore {
namespace {

// Applies each put at most once, and none below the client's low-water mark, as a group does.
// Like a node of 0.6.0, it ignores deadlines.
class DelayingNode {
 public:
  // The first `delay_counts[key]` puts of a key end as outcome_unknown, and arrive again in Stop.
  // Every attempt of the first put of `slow_key` ends as outcome_unknown, so that its batch holds
  // back the low-water mark until its timeout.
  DelayingNode(std::map<std::string, int> delay_counts, std::string slow_key)
      : delay_counts_(std::move(delay_counts)), slow_key_(std::move(slow_key)) {
    RP_CHECK(transport_->Listen(address_).ok());
    transport_->SetHandler(MessageType::kWrite,
                           [this](const Incoming& incoming) { HandleWrite(incoming); });
    thread_ = std::thread([this] { loop_->Run(); });
  }

  const std::string& address() const { return address_; }
  std::size_t delayed_put_count() const { return delayed_puts_.size(); }
  // Counts the puts that were numbered after that of `slow_key`, and sent while it was pending.
  std::size_t overlapping_put_count() const { return overlapping_put_count_; }

  // Delivers the delayed puts and returns the records. Must precede destruction.
  std::map<std::string, std::string> Stop() {
    loop_->Stop();
    thread_.join();
    for (const auto& [sequence, put] : delayed_puts_) ApplyPut(put);
    return records_;
  }

 private:
  void HandleWrite(const Incoming& incoming) {
    wire::WriteRequest request;
    RP_CHECK(incoming.ParseBody(request));
    low_water_mark_ = std::max(low_water_mark_, request.low_water_mark());
    wire::WriteReply reply;
    for (const wire::Mutation& put : request.mutations()) {
      reply.add_codes(ToInteger(ReceivePut(put)));
      if (put.sequence() > slow_sequence_ && request.low_water_mark() <= slow_sequence_) {
        ++overlapping_put_count_;
      }
    }
    transport_->Reply(incoming.reply_token, reply, {});
  }

  StatusCode ReceivePut(const wire::Mutation& put) {
    if (put.key() == slow_key_ && slow_sequence_ == 0) slow_sequence_ = put.sequence();
    if (put.sequence() == slow_sequence_) return StatusCode::kOutcomeUnknown;
    // A final refusal after an unanswered attempt makes the client stop resending.
    if (delayed_puts_.contains(put.sequence())) return StatusCode::kDiskFull;
    if (delay_counts_[put.key()]-- > 0) {
      delayed_puts_[put.sequence()] = put;
      return StatusCode::kOutcomeUnknown;
    }
    ApplyPut(put);
    return StatusCode::kOk;
  }

  void ApplyPut(const wire::Mutation& put) {
    if (put.sequence() >= low_water_mark_ && applied_sequences_.insert(put.sequence()).second) {
      records_[put.key()] = put.value();
    }
  }

  std::map<std::string, int> delay_counts_;
  const std::string slow_key_;
  std::uint64_t slow_sequence_ = 0;
  std::size_t overlapping_put_count_ = 0;
  std::map<std::uint64_t, wire::Mutation> delayed_puts_;  // By sequence number.
  absl::flat_hash_set<std::uint64_t> applied_sequences_;
  std::uint64_t low_water_mark_ = 0;
  std::map<std::string, std::string> records_;
  const std::string address_ = PickFreeAddress();
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create({}).value();
  const std::unique_ptr<Transport> transport_ = Transport::Create(*loop_, {.self = NodeId{1}});
  std::thread thread_;
};

// The first batch fails while the second one is pending. A retry of "contended" that is sent then
// stays above the low-water mark for as long as the second batch lasts, and its delayed copy could
// overwrite "new". That takes a timeout above the two minutes for which a client waits for an
// unanswered attempt, so the test requires that no retry is sent then.
TEST(BulkWriterTest, DelayedRetryDoesNotOverwriteALaterPut) {
  DelayingNode node({{"retried", 1}, {"contended", 2}}, "slow");
  const auto client =
      Client::Open({.seeds = {node.address()}, .timeout = std::chrono::seconds(2)}).value();
  BulkWriter writer(*client, Mutation::Kind::kPut,
                    [](auto /*key*/, auto /*tag*/, const Status& error) { return error; });
  const std::string batch_sized_value(std::size_t{512} << 10, 'v');
  const std::vector<std::pair<std::string, std::string>> puts = {
      {"stored", "value"},         {"retried", "value"},
      {"contended", "old"},        {"first batch's end", batch_sized_value},
      {"slow", batch_sized_value}, {"contended", "new"}};
  for (const auto& [key, value] : puts) {
    // The second batch thus times out after the first.
    if (key == "slow") std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    EXPECT_TRUE(writer.Add(key, value, 0).ok());
  }
  EXPECT_TRUE(writer.Flush().ok());

  EXPECT_EQ(node.Stop()["contended"], "new");
  EXPECT_EQ(node.overlapping_put_count(), 0);
  EXPECT_EQ(node.delayed_put_count(), 3);
  EXPECT_EQ(writer.stored_count(), puts.size());
}

TEST(BulkWriterTest, BatchIsRetriedAfterRoundsThatStoreNothing) {
  DelayingNode node({{"first", 3}, {"second", 3}}, "");
  const auto client = Client::Open({.seeds = {node.address()}}).value();
  BulkWriter writer(*client, Mutation::Kind::kInsert,
                    [](auto /*key*/, auto /*tag*/, const Status& error) { return error; });
  for (const char* key : {"first", "second"}) EXPECT_TRUE(writer.Add(key, "value", 0).ok());
  EXPECT_TRUE(writer.Flush().ok());
  EXPECT_EQ(node.Stop().size(), 2);
  EXPECT_EQ(writer.stored_count(), 2);
}

TEST(BulkWriterTest, UnansweredErasureIsNotRepeated) {
  DelayingNode node({{"key", 1}}, "");
  const auto client =
      Client::Open({.seeds = {node.address()}, .timeout = std::chrono::seconds(2)}).value();
  BulkWriter writer(*client, Mutation::Kind::kErase,
                    [](auto /*key*/, auto /*tag*/, const Status& error) { return error; });
  EXPECT_TRUE(writer.Add("key", "").ok());
  EXPECT_EQ(writer.Flush().code(), StatusCode::kOutcomeUnknown);
  node.Stop();
}

// Answers each write with the next of `codes`, and then with the last.
class ScriptedNode {
 public:
  explicit ScriptedNode(std::vector<StatusCode> codes) : codes_(std::move(codes)) {
    RP_CHECK(transport_->Listen(address_).ok());
    transport_->SetHandler(MessageType::kWrite,
                           [this](const Incoming& incoming) { HandleWrite(incoming); });
    thread_ = std::thread([this] { loop_->Run(); });
  }
  ~ScriptedNode() {
    loop_->Stop();
    thread_.join();
  }

  const std::string& address() const { return address_; }

  ImportSummary ImportText(std::string_view text) const {
    const TextFile file(text);
    const auto client =
        Client::Open({.seeds = {address_}, .timeout = std::chrono::minutes(1)}).value();
    return ImportFile(*client, file.OpenStream(),
                      {.format = ImportFormat::kCsv, .skip_invalid = true});
  }

 private:
  void HandleWrite(const Incoming& incoming) {
    wire::WriteRequest request;
    RP_CHECK(incoming.ParseBody(request));
    wire::WriteReply reply;
    for (int index = 0; index < request.mutations_size(); ++index) {
      const StatusCode code = codes_[std::min(write_count_++, codes_.size() - 1)];
      reply.add_codes(ToInteger(code));
      if (code == StatusCode::kInvalidArgument) reply.set_has_expired_keys(true);
    }
    transport_->Reply(incoming.reply_token, reply, {});
  }

  const std::vector<StatusCode> codes_;
  std::size_t write_count_ = 0;
  const std::string address_ = PickFreeAddress();
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create({}).value();
  const std::unique_ptr<Transport> transport_ = Transport::Create(*loop_, {.self = NodeId{1}});
  std::thread thread_;
};

// The first refusal is returned once Add has to wait for the oldest batch.
TEST(BulkWriterTest, PendingErasuresFitOneTimeoutOfASlowLink) {
  constexpr std::size_t kBytesPerSecond = 125'000;  // 1 Mbit/s.
  const ScriptedNode node({StatusCode::kDiskFull});
  const auto client =
      Client::Open({.seeds = {node.address()}, .timeout = std::chrono::minutes(1)}).value();
  BulkWriter writer(*client, Mutation::Kind::kErase,
                    [](auto /*key*/, auto /*tag*/, const Status& error) { return error; });
  Status status;
  std::size_t added_bytes = 0;
  while (status.ok()) {
    const std::string key = fmt::format("{:0500}", added_bytes);
    status = writer.Add(key, "");
    added_bytes += key.size();
  }
  EXPECT_EQ(status.code(), StatusCode::kDiskFull);
  EXPECT_LT(std::chrono::seconds(added_bytes / kBytesPerSecond), ClientOptions().timeout / 2);
}

TEST(BulkWriterTest, ExpiredKeyIsSkippedAfterAnUnansweredAttempt) {
  const ScriptedNode node(
      {StatusCode::kOk, StatusCode::kOutcomeUnknown, StatusCode::kInvalidArgument});
  const ImportSummary summary = node.ImportText("key,value\na,1\nb,2\n");
  EXPECT_TRUE(summary.status.ok()) << summary.status.ToString();
  EXPECT_EQ(summary.skipped_count, 1);
}

TEST(BulkWriterTest, ImportIsARefusalOnlyIfNothingIsStored) {
  const std::string text = "key,value\na,1\nb,2\n";
  EXPECT_EQ(ScriptedNode({StatusCode::kDiskFull}).ImportText(text).status.code(),
            StatusCode::kDiskFull);
  const ImportSummary summary =
      ScriptedNode({StatusCode::kDiskFull, StatusCode::kOk}).ImportText(text);
  EXPECT_EQ(summary.status.code(), StatusCode::kOutcomeUnknown);
  EXPECT_NE(summary.status.message().find("disk_full: line 2"), std::string::npos);
  EXPECT_EQ(summary.stored_count, 1);
}

}  // namespace
}  // namespace rpstore
