// Tests of the thread-safe wrapper, against a scripted node on a real socket.

#include "rpstore/client.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "base/error.h"
#include "format/block_builder.h"
#include "protocol/transport.h"
#include "routing/wire_conversion.h"
#include "rpstore/query.h"
#include "runtime/event_loop.h"
#include "support/local_resources.h"

namespace rpstore {
namespace {

// The node acknowledges every write, and holds the keys "a" to "z", which it sends one per reply.
class ThreadedClientTest : public testing::Test {
 protected:
  ThreadedClientTest() {
    RP_CHECK(transport_->Listen(address_).ok());
    transport_->SetHandler(MessageType::kWrite, [this](const Incoming& incoming) {
      wire::WriteRequest request;
      RP_CHECK(incoming.ParseBody(request));
      wire::WriteReply reply;
      reply.mutable_codes()->Resize(request.mutations_size(), ToInteger(StatusCode::kOk));
      transport_->Reply(incoming.reply_token, reply, {});
    });
    transport_->SetHandler(MessageType::kScan,
                           [this](const Incoming& incoming) { ReplyWithOneRecord(incoming); });
    thread_ = std::thread([this] { loop_->Run(); });
  }

  ~ThreadedClientTest() override {
    loop_->Stop();
    thread_.join();
  }

  std::unique_ptr<Client> OpenClient(std::shared_ptr<IoThread> io_thread = nullptr,
                                     std::chrono::milliseconds timeout = std::chrono::minutes(1)) {
    return Client::Open({.seeds = {address_}, .timeout = timeout}, std::move(io_thread)).value();
  }

 private:
  void ReplyWithOneRecord(const Incoming& incoming) {
    wire::ScanRequest request;
    RP_CHECK(incoming.ParseBody(request));
    KeyRange range = FromWire(request.intervals(0));
    const std::string key = std::max<std::string>(range.low, "a");
    if (key < "z") range.high = std::string(1, static_cast<char>(key[0] + 1));
    const Entry entry{key, "value"};
    const BlockRun run{range, EncodeBlocks({&entry, 1})};
    wire::ScanReply reply;
    ToWire(range, *reply.add_pieces()->mutable_range());
    ToWire(run, *reply.mutable_pieces(0)->add_runs());
    transport_->Reply(incoming.reply_token, reply, run.blocks);
  }

  const std::string address_ = PickFreeAddress();
  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create({}).value();
  const std::unique_ptr<Transport> transport_ = Transport::Create(*loop_, {.self = NodeId{1}});
  std::thread thread_;
};

TEST(ClientOptionsTest, InvalidOptionsAreRefused) {
  for (const ClientOptions& options :
       {ClientOptions{}, ClientOptions{.seeds = {"no-port"}},
        ClientOptions{.seeds = {"127.0.0.1:7400"}, .timeout = {}},
        ClientOptions{.seeds = {"127.0.0.1:7400"}, .max_connections = 0}}) {
    const auto client = Client::Open(options);
    ASSERT_FALSE(client);
    EXPECT_EQ(client.error().code(), StatusCode::kInvalidArgument);
  }
}

TEST(ScanOptionsTest, PrefixBoundCarriesOverMaximalBytes) {
  EXPECT_EQ(ScanOptions::ForPrefix("R1/").to, "R10");
  EXPECT_EQ(ScanOptions::ForPrefix("a\x7f\xff\xff").to, "a\x80");
  EXPECT_EQ(ScanOptions::ForPrefix("\xff").to, std::nullopt);
  EXPECT_EQ(ScanOptions::ForPrefix("").to, std::nullopt);
}

TEST_F(ThreadedClientTest, RangeErasureNeedsBothBounds) {
  const std::unique_ptr<Client> client = OpenClient();
  EXPECT_EQ(client->EraseRange("", "z").code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(client->EraseRange("a", "").code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(client->EraseRange("a", std::nullopt).code(), StatusCode::kInvalidArgument);
}

// Appends the first column of `result`, whose cells are single letters.
void AppendKeys(const QueryResult& result, std::string& keys) {
  for (const ColumnBatch& batch : result.batches) {
    for (std::size_t row = 0; row < batch.row_count; ++row) keys += batch.columns[0].GetBytes(row);
  }
}

TEST_F(ThreadedClientTest, StoppedQueryStreamResumesWithItsConditions) {
  const std::unique_ptr<Client> client = OpenClient();
  QueryOptions options{.scan = {.to = "f", .where = {ParseCondition("key!=c").value()}},
                       .columns = {"key"}};
  std::string keys;
  for (std::optional resume = options.scan; resume;) {
    options.scan = *resume;
    const ScanEnd end = client->QueryStream(options, [&](const QueryResult& part) {
      AppendKeys(part, keys);
      return false;
    });
    ASSERT_TRUE(end.status.ok());
    resume = end.resume;
  }
  EXPECT_EQ(keys, "abde");
  const ScanEnd end = client->QueryStream({.group_by = {"key"}}, [](auto) { return true; });
  EXPECT_EQ(end.status.code(), StatusCode::kInvalidArgument);
}

TEST_F(ThreadedClientTest, StopRequestEndsAStreamWhoseNextBatchIsReady) {
  const std::unique_ptr<Client> client = OpenClient();
  std::stop_source stop_source;
  int batch_count = 0;
  const ScanEnd end =
      client->ScanStream({.stop_token = stop_source.get_token()}, [&](const ScanResult& /*batch*/) {
        ++batch_count;
        EXPECT_TRUE(client->Scan({}));  // The stream receives its next records meanwhile.
        stop_source.request_stop();
        return true;
      });
  EXPECT_EQ(batch_count, 1);
  EXPECT_EQ(end.status.code(), StatusCode::kUnavailable);
  EXPECT_EQ(end.resume.value_or(ScanOptions()).from, "b");
}

TEST_F(ThreadedClientTest, DestructorWaitsForQueriesWithOneDecodeThread) {
  std::string streamed_keys;
  std::optional<ScanEnd> stream_end;
  std::vector<Result<QueryResult>> results;
  {
    const std::unique_ptr<Client> client =
        OpenClient(IoThread::Start({.decode_threads = 1}).value());
    client->QueryStreamAsync(
        {.scan = {.to = "e"}},
        [&](const QueryResult& part) {
          AppendKeys(part, streamed_keys);
          return true;
        },
        [&](ScanEnd end) { stream_end = std::move(end); });
    for (const char* zone : {"UTC", "Nowhere"}) {
      client->QueryAsync({.group_by = {"value"}, .time_zone = zone},
                         [&](Result<QueryResult> result) { results.push_back(std::move(result)); });
    }
  }
  EXPECT_EQ(streamed_keys, "abcd");
  EXPECT_TRUE(stream_end && stream_end->status.ok());
  ASSERT_EQ(results.size(), 2);
  if (results[0]) std::swap(results[0], results[1]);
  EXPECT_EQ(results[0].error().code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(results[1].value().batches.at(0).columns.at(1).GetInt64(0), 26);
}

TEST_F(ThreadedClientTest, QueryConsumerMayReserveBudgetAndBlockWithoutDelayingOtherReads) {
  const std::unique_ptr<Client> client = OpenClient(IoThread::Start({.decode_threads = 1}).value());
  std::promise<void> has_started;
  std::promise<void> may_return;
  std::promise<void> has_ended;
  client->QueryStreamAsync(
      {},
      [&](const QueryResult&) {
        const std::shared_ptr<const void> reservation = client->ReserveReadBudget(1);
        has_started.set_value();
        may_return.get_future().wait();
        return false;
      },
      [&](const ScanEnd&) { has_ended.set_value(); });
  has_started.get_future().wait();
  const auto is_answered = std::make_shared<std::promise<bool>>();
  client->QueryAsync({}, [is_answered](const Result<QueryResult>& result) {
    is_answered->set_value(result.has_value());
  });
  std::future<bool> answer = is_answered->get_future();
  EXPECT_EQ(answer.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  may_return.set_value();
  EXPECT_TRUE(answer.get());
  has_ended.get_future().wait();
}

TEST_F(ThreadedClientTest, ThreadsShareAClient) {
  const std::unique_ptr<Client> client = OpenClient();
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (int round = 0; round < 50; ++round) {
          EXPECT_TRUE(client->Insert("a", "value").ok());
          EXPECT_EQ(client->Get("a").value(), "value");
        }
      });
    }
  }
  EXPECT_EQ(client->GetStats().operations, 400);
}

TEST_F(ThreadedClientTest, DeepPipelineOfWritesDrains) {
  constexpr int kWriteCount = 2001;
  std::atomic<int> success_count = 0;
  std::unique_ptr<Client> client = OpenClient();
  for (int index = 0; index < kWriteCount; ++index) {
    client->PutAsync("a", "1", [&](const Status& status) { success_count += status.ok(); });
  }
  client = nullptr;
  EXPECT_EQ(success_count, kWriteCount);
}

TEST_F(ThreadedClientTest, TimeoutIncludesTheWaitForTheIoThread) {
  const std::shared_ptr<IoThread> io_thread = IoThread::Start().value();
  std::promise<Status> completion;
  const std::unique_ptr<Client> client = OpenClient(io_thread, std::chrono::milliseconds(200));
  OpenClient(io_thread)->GetAsync("a", [&](const Result<std::string>&) {
    client->PutAsync("a", "1", [&](const Status& status) { completion.set_value(status); });
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  });
  EXPECT_EQ(completion.get_future().get().code(), StatusCode::kOverloaded);
}

TEST_F(ThreadedClientTest, BatchesBehindALongBacklogAreRefusedBeforeTheirTimeout) {
  constexpr std::size_t kBatchSize = 5000;
  std::vector<std::vector<Status>> results;
  std::unique_ptr<Client> owner = OpenClient(nullptr, std::chrono::seconds(1));
  owner->GetAsync("a", [&, client = owner.get()](const Result<std::string>&) {
    for (int index = 0; index < 10; ++index) {
      // The I/O thread now seems to take over a fifth of the timeout for each iteration.
      if (index == 2) std::this_thread::sleep_for(std::chrono::milliseconds(250));
      client->WriteAsync(std::vector<Mutation>(kBatchSize), [&](std::vector<Status> statuses) {
        results.push_back(std::move(statuses));
      });
    }
  });
  owner = nullptr;
  ASSERT_EQ(results.size(), 10);
  std::map<StatusCode, std::size_t> counts;
  for (const std::vector<Status>& statuses : results) {
    for (const Status& status : statuses) ++counts[status.code()];
  }
  // The keys are empty, so a batch that is started is invalid.
  EXPECT_EQ(counts[StatusCode::kInvalidArgument], 2 * kBatchSize);
  EXPECT_EQ(counts[StatusCode::kOverloaded], 8 * kBatchSize);
}

TEST_F(ThreadedClientTest, FinishedBatchesDoNotCountAsPending) {
  const std::unique_ptr<Client> client = OpenClient();
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(client->Write(std::vector<Mutation>(5000)).back().code(),
              StatusCode::kInvalidArgument);
  }
}

TEST_F(ThreadedClientTest, ReadsWaitForAReservationThatMayOutliveTheClient) {
  std::unique_ptr<Client> client = OpenClient();
  const auto reserve_budget = [&] {
    std::shared_ptr<const void> reservation;
    std::atomic<bool> is_reserved = false;
    client->GetAsync("a", [&](const Result<std::string>&) {
      reservation = client->ReserveReadBudget(ClientOptions().read_budget_bytes);
      is_reserved = true;
    });
    while (!is_reserved) std::this_thread::yield();
    return reservation;
  };
  std::shared_ptr<const void> reservation = reserve_budget();
  const auto refused = client->Scan({.timeout = std::chrono::milliseconds(100)});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code(), StatusCode::kOverloaded);
  EXPECT_TRUE(client->Put("a", "1").ok());

  auto value = std::async(std::launch::async, [&] { return client->Get("a"); });
  EXPECT_EQ(value.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  reservation = nullptr;
  EXPECT_EQ(value.get().value(), "value");
  reservation = reserve_budget();
  client = nullptr;
}

TEST_F(ThreadedClientTest, DestructorWaitsForOperationsThatCallbacksStart) {
  const std::shared_ptr<IoThread> io_thread = IoThread::Start().value();
  std::atomic<int> success_count = 0;
  for (int round = 1; round <= 20; ++round) {
    std::unique_ptr<Client> owner = OpenClient(io_thread);
    owner->InsertAsync("a", "1", [&, client = owner.get()](const Status&) {
      client->PutAsync("a", "2", [&](const Status& status) { success_count += status.ok(); });
    });
    owner = nullptr;
    EXPECT_EQ(success_count, round);
  }
}

TEST_F(ThreadedClientTest, NewClientMayWriteWhileOtherWritesAreQueued) {
  const std::shared_ptr<IoThread> io_thread = IoThread::Start().value();
  std::unique_ptr<Client> first = OpenClient(io_thread);
  std::unique_ptr<Client> second;
  std::atomic<bool> is_stored = false;
  first->GetAsync("a", [&, client = first.get()](const Result<std::string>&) {
    client->PutAsync("a", "1", nullptr);
    second = OpenClient(io_thread);
    second->PutAsync("a", "2", [&](const Status& status) { is_stored = status.ok(); });
  });
  first = nullptr;
  second = nullptr;
  EXPECT_TRUE(is_stored);
}

TEST_F(ThreadedClientTest, StreamRunsOnTheCallingThreadAndCanStopOrThrow) {
  const std::unique_ptr<Client> client = OpenClient();
  const std::thread::id caller = std::this_thread::get_id();
  std::string keys;
  const auto collect_keys = [&](const ScanResult& batch) {
    EXPECT_EQ(std::this_thread::get_id(), caller);
    for (const Record& record : batch.records) keys += record.key;
    return keys.size() > 1;
  };
  const ScanEnd stopped = client->ScanStream({}, collect_keys);
  ASSERT_TRUE(stopped.status.ok());
  EXPECT_EQ(keys, "a");
  EXPECT_FALSE(client->ScanStream(stopped.resume.value(), collect_keys).resume);
  EXPECT_EQ(keys, "abcdefghijklmnopqrstuvwxyz");
  EXPECT_THROW(client->ScanStream({}, [](const ScanResult&) -> bool { throw std::exception(); }),
               std::exception);
}

TEST_F(ThreadedClientTest, AsynchronousStreamDeliversEveryRecordBeforeItCompletes) {
  std::string keys;
  std::promise<ScanEnd> completion;
  const std::unique_ptr<Client> client = OpenClient();
  client->ScanStreamAsync(
      {},
      [&](const ScanResult& batch) {
        for (const Record& record : batch.records) keys += record.key;
        return true;
      },
      [&](ScanEnd end) { completion.set_value(std::move(end)); });
  const ScanEnd end = completion.get_future().get();
  EXPECT_TRUE(end.status.ok());
  EXPECT_FALSE(end.resume);
  EXPECT_EQ(keys, "abcdefghijklmnopqrstuvwxyz");
}

// The child of a fork() has no I/O thread, but may run the destructors of its globals.
TEST_F(ThreadedClientTest, ForkedChildCanDestroyAnInheritedClient) {
  std::shared_ptr<IoThread> io_thread = IoThread::Start().value();
  std::unique_ptr<Client> client = OpenClient(io_thread);
  ASSERT_TRUE(client->Put("key", "value").ok());
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    client = nullptr;
    io_thread = nullptr;
    _exit(0);
  }
  int wait_status = -1;
  ASSERT_EQ(waitpid(child, &wait_status, 0), child);
  EXPECT_EQ(wait_status, 0);
  EXPECT_TRUE(client->Put("key", "value").ok());
}

}  // namespace
}  // namespace rpstore
