#include "rpstore/client.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <future>
#include <thread>
#include <variant>

#include "base/error.h"
#include "client/call_queue.h"
#include "client/client_core.h"
#include "client/client_memory_control.h"
#include "client/client_probes.h"
#include "client/client_workers.h"
#include "client/context.h"
#include "client/deadline_writes.h"
#include "client/generated_writes.h"
#include "client/held_results.h"
#include "client/rpc/cluster_binding.h"
#include "client/rpc/congestion_window.h"
#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"

namespace rpstore {
namespace {

constexpr std::chrono::microseconds kMaxBusyPollInterval{10'000};
constexpr std::size_t kMinReadBudgetBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxConsumerThreads = 256;

class EventLoopThread final : public IoThread {
 public:
  explicit EventLoopThread(std::unique_ptr<EventLoop> loop)
      : loop_(std::move(loop)), thread_([this] { RunLoop(); }) {}

  ~EventLoopThread() override {
    loop_->Stop();
    thread_.join();
  }

  // The thread does not exist there, so nothing that it uses may be awaited or destroyed.
  bool IsInForkedChild() const { return getpid() != process_id_; }

  EventLoop& loop() { return *loop_; }
  client::CallQueue& write_calls() { return write_calls_; }
  const std::shared_ptr<client::CongestionWindow>& congestion() const { return congestion_; }
  WorkerPool& consumers() { return consumers_; }
  bool IsCurrentThread() const { return thread_.get_id() == std::this_thread::get_id(); }

 private:
  // A thread may serve thousands of clients. If each step of a write waited for the same step of
  // all others, it would find its state evicted from the processor's cache.
  void RunLoop() {
    loop_->SetReadBatchHandler([this] {
      loop_->RunDeferredTasks();
      write_calls_.StartCallsEarly();
      loop_->RunDeferredTasks();
    });
    loop_->Run();
  }

  const pid_t process_id_ = getpid();
  std::unique_ptr<EventLoop> loop_;
  client::CallQueue write_calls_{*loop_, [this] { loop_->RunDeferredTasks(); }};
  const std::shared_ptr<client::CongestionWindow> congestion_ =
      std::make_shared<client::CongestionWindow>(*loop_);
  WorkerPool consumers_{*loop_, "rpstore-consume", kMaxConsumerThreads, /*nice_increment=*/0};
  std::thread thread_;
};

// The nodes authorize each part of a batch by itself, and so would store some of its inserts.
Status AuthorizeBatch(Role role, const std::vector<Mutation>& mutations) {
  if (HasPermission(role, Permission::kOverwrite)) return Status::Ok();
  const std::size_t insert_count =
      std::ranges::count(mutations, Mutation::Kind::kInsert, &Mutation::kind);
  const bool is_mixed = insert_count > 0 && insert_count < mutations.size();
  return is_mixed ? CheckPermission(role, Permission::kOverwrite) : Status::Ok();
}

Status ValidateOptions(const ClientOptions& options) {
  if (const auto normalized = client::NormalizeSeeds(options); !normalized)
    return normalized.error();
  if (options.timeout.count() <= 0) {
    return MakeStatus(StatusCode::kInvalidArgument, "timeout is {} ms; it must be positive",
                      options.timeout.count());
  }
  if (options.read_budget_bytes < kMinReadBudgetBytes) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "read_budget_bytes is {}; it must be at least {}", options.read_budget_bytes,
                      kMinReadBudgetBytes);
  }
  if (options.max_connections == 0) {
    return {StatusCode::kInvalidArgument, "max_connections is 0; it must be at least 1"};
  }
  return Status::Ok();
}

}  // namespace

// Passes calls from any thread to a ClientCore that lives on the I/O thread.
class Client::Implementation final : private client::CallQueue::Receiver {
 public:
  Implementation(ClientOptions options, std::shared_ptr<EventLoopThread> io_thread)
      : io_thread_(std::move(io_thread)),
        max_call_delay_(client::GetMaxQueueDelay(client::ClampTimeout(options.timeout))),
        options_(std::move(options)) {}

  // Waits for the pending operations and destroys the core.
  void Close() {
    CheckMayBlock();
    const std::future<void> closed = closed_.get_future();
    loop().Post([this] { ReleaseReference(); });
    closed.wait();
  }

  EventLoop& loop() { return io_thread_->loop(); }

  WorkerPool& consumers() { return io_thread_->consumers(); }

  client::CallQueue& write_calls() { return io_thread_->write_calls(); }

  bool IsInForkedChild() const { return io_thread_->IsInForkedChild(); }

  void CheckMayBlock() const {
    const bool is_outside_callback = !io_thread_->IsCurrentThread();
    RP_CHECK(is_outside_callback);
  }

  // Counts an operation as pending until the returned function has run `done`.
  template <typename T>
  auto MakeCompletion(std::function<void(T)> done) {
    ++reference_count_;
    return [this, done = std::move(done)](T result) mutable {
      CompleteOperation(done, std::move(result));
    };
  }

  // Calls `start(core, completion)` on the I/O thread, where `completion` runs `done`.
  template <typename T, typename Start>
  void Submit(std::function<void(T)> done, Start start) {
    loop().Post([this, completion = MakeCompletion(std::move(done)),
                 start = std::move(start)]() mutable { start(GetCore(), std::move(completion)); });
  }

  // Submits `(core.*method)(arguments..., completion, call_time)`.
  template <typename T, typename Method, typename... Arguments>
  void SubmitCall(std::function<void(T)> done, Method method, Arguments... arguments) {
    Submit(std::move(done),
           [method, call_time = loop().Now(), ... arguments = std::move(arguments)](
               ClientCore& core, auto completion) mutable {
             (core.*method)(std::move(arguments)..., std::move(completion), call_time);
           });
  }

  void SubmitWrite(client::CallQueue::Mutations mutations, client::CallQueue::Done done,
                   BootTime caller_deadline = BootTime::max()) {
    ++reference_count_;
    write_calls().PushCall(*this, std::move(mutations), std::move(done), max_call_delay_,
                           caller_deadline);
  }

  std::shared_ptr<const void> ReserveReadBudget(std::size_t size_bytes) {
    return held_results_->AddBytes(size_bytes, io_thread_->IsCurrentThread());
  }

  // Calls `start(done)` and blocks until `done` has received a value.
  template <typename T, typename Start>
  T Await(Start start) const {
    CheckMayBlock();
    const auto promise = std::make_shared<std::promise<T>>();
    std::future<T> future = promise->get_future();
    start(std::function<void(T)>([promise](T result) { promise->set_value(std::move(result)); }));
    return future.get();
  }

  // Runs the stream `method` of the core, and passes its batches to `consume` on this thread.
  template <typename End, typename Method, typename Options, typename Batch>
  End AwaitStream(Method method, Options options, const std::function<bool(Batch)>& consume) {
    using Event = std::variant<Batch, End>;
    // Confined to the I/O thread. Each call of `resume` leads to exactly one call of `deliver`.
    struct Stream {
      std::function<void(Event)> deliver;
      Callback<bool> resume;
    };
    const auto stream = std::make_shared<Stream>();
    const auto resume_stream = [&](bool should_continue) {
      return Await<Event>([&](auto deliver) {
        loop().Post([stream, deliver, should_continue] {
          stream->deliver = deliver;
          std::exchange(stream->resume, nullptr)(should_continue);
        });
      });
    };
    Event event = Await<Event>([&](auto deliver) {
      stream->deliver = std::move(deliver);
      SubmitCall<End>([stream](End end) { stream->deliver(std::move(end)); }, method,
                      std::move(options),
                      [stream](Batch batch, Callback<bool> resume) {
                        stream->resume = std::move(resume);
                        stream->deliver(std::move(batch));
                      });
    });
    while (auto* batch = std::get_if<Batch>(&event)) {
      bool should_continue = false;
      try {
        should_continue = consume(std::move(*batch));
      } catch (...) {
        resume_stream(false);  // Otherwise the destructor would wait for the stream forever.
        throw;
      }
      event = resume_stream(should_continue);
    }
    return std::get<End>(std::move(event));
  }

 private:
  // These run on the I/O thread.
  ClientCore& GetCore() {
    if (!core_) core_ = ClientCore::Create(loop(), options_, io_thread_->congestion());
    return *core_;
  }

  template <typename T>
  void CompleteOperation(std::function<void(T)>& done, T result) {
    if (done) std::exchange(done, nullptr)(std::move(result));
    ReleaseReference();
  }

  void CompleteWrite(client::CallQueue::Done& done, std::vector<Status> statuses) {
    if (auto* single = std::get_if<std::function<void(Status)>>(&done))
      return CompleteOperation(*single, std::move(statuses.front()));
    CompleteOperation(std::get<std::function<void(std::vector<Status>)>>(done),
                      std::move(statuses));
  }

  void StartCall(std::vector<Mutation> mutations, TimePoint call_time, BootTime caller_deadline,
                 client::CallQueue::Done done) override {
    MakeRoomForCalls();
    if (const Status status = AuthorizeBatch(loop().GetOwnRole(), mutations); !status.ok()) {
      write_calls().FinishCall(mutations.size());
      return CompleteWrite(done, std::vector(mutations.size(), status));
    }
    GetCore().Write(
        std::move(mutations),
        [this, done = std::move(done)](std::vector<Status> statuses) mutable {
          write_calls().FinishCall(statuses.size());
          CompleteWrite(done, std::move(statuses));
        },
        call_time, caller_deadline);
  }

  void RefuseCall(std::size_t mutation_count, client::CallQueue::Done done) override {
    MakeRoomForCalls();
    CompleteWrite(done, std::vector(mutation_count, saturation_error_));
  }

  // A full queue refuses calls on their own threads, so the eviction must precede that.
  void MakeRoomForCalls() {
    if (write_calls().IsNearlyFull()) GetCore().EvictBlockedWrites();
  }

  void ReleaseReference() {
    if (--reference_count_ > 0) return;
    loop().Post([this, closed = std::move(closed_)]() mutable {
      held_results_->Close();
      core_ = nullptr;
      closed.set_value();
    });
  }

  const std::shared_ptr<EventLoopThread> io_thread_;
  const Duration max_call_delay_;
  // Each refused mutation gets a copy. std::string stores up to 15 characters without allocating.
  const Status saturation_error_{StatusCode::kOverloaded, "I/O thread busy"};
  std::unique_ptr<ClientCore> core_;
  const std::shared_ptr<client::HeldResults> held_results_ = std::make_shared<client::HeldResults>(
      loop(), [this](std::size_t total_bytes) { GetCore().SetHeldResultBytes(total_bytes); });
  // One for the Client and one for each pending operation.
  std::atomic<std::size_t> reference_count_ = 1;
  const ClientOptions options_;
  std::promise<void> closed_;
};

Result<std::shared_ptr<IoThread>> IoThread::Start(const IoThreadOptions& options) {
  if (options.decode_threads == 0) {
    return MakeError(StatusCode::kInvalidArgument, "decode_threads is 0; it must be at least 1");
  }
  if (options.busy_poll_interval.count() < 0 || options.busy_poll_interval > kMaxBusyPollInterval) {
    return MakeError(StatusCode::kInvalidArgument,
                     "busy_poll_interval is {} us; it must be from 0 to {}",
                     options.busy_poll_interval.count(), kMaxBusyPollInterval.count());
  }
  // The certificates are reloaded later, when the working directory may have changed.
  std::error_code error_code;
  const std::string tls_directory =
      options.tls_directory.empty() ? ""
                                    : std::filesystem::absolute(options.tls_directory, error_code);
  if (error_code) {
    return MakeError(StatusCode::kInvalidArgument, "cannot resolve tls_directory {}: {}",
                     options.tls_directory, error_code.message());
  }
  auto loop = EventLoop::Create({.tls_directory = tls_directory,
                                 .foreground_workers = options.decode_threads,
                                 .busy_poll_interval = options.busy_poll_interval});
  if (!loop) return MakeError(loop.error());
  try {
    return std::shared_ptr<IoThread>(new EventLoopThread(std::move(*loop)),
                                     [](const EventLoopThread* thread) {
                                       if (!thread->IsInForkedChild()) delete thread;
                                     });
  } catch (const std::system_error& error) {
    return MakeError(StatusCode::kUnavailable, "cannot start the I/O thread: {}", error.what());
  }
}

Result<std::unique_ptr<Client>> Client::Open(ClientOptions options,
                                             std::shared_ptr<IoThread> io_thread) {
  if (Status status = ValidateOptions(options); !status.ok()) return MakeError(std::move(status));
  if (!io_thread) {
    auto started = IoThread::Start();
    if (!started) return MakeError(started.error());
    io_thread = std::move(*started);
  }
  auto loop_thread = std::dynamic_pointer_cast<EventLoopThread>(io_thread);
  if (!loop_thread) {
    return MakeError(StatusCode::kInvalidArgument, "io_thread was not created by IoThread::Start");
  }
  if (loop_thread->IsInForkedChild()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "io_thread was started before fork(); start a new one");
  }
  return std::unique_ptr<Client>(
      new Client(std::make_unique<Implementation>(std::move(options), std::move(loop_thread))));
}

Client::Client(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}

// `implementation_` must stay usable while it waits, since a callback may start another operation.
Client::~Client() {
  if (implementation_->IsInForkedChild()) {
    std::ignore = implementation_.release();
    return;
  }
  implementation_->Close();
}

void Client::InsertAsync(std::string key, std::string value, std::function<void(Status)> done) {
  implementation_->SubmitWrite(Mutation{Mutation::Kind::kInsert, std::move(key), std::move(value)},
                               std::move(done));
}

void Client::PutAsync(std::string key, std::string value, std::function<void(Status)> done) {
  implementation_->SubmitWrite(Mutation{Mutation::Kind::kPut, std::move(key), std::move(value)},
                               std::move(done));
}

void Client::EraseAsync(std::string key, std::function<void(Status)> done) {
  implementation_->SubmitWrite(Mutation{Mutation::Kind::kErase, std::move(key)}, std::move(done));
}

void Client::EraseRangeAsync(std::string from, std::optional<std::string> to,
                             std::function<void(Status)> done) {
  if (from.empty() || !to || to->empty()) {
    const Status status = MakeStatus(StatusCode::kInvalidArgument,
                                     "the {} bound is empty or missing; a range erasure needs both",
                                     from.empty() ? "lower" : "upper");
    return implementation_->loop().Post(
        [status, completion = implementation_->MakeCompletion(std::move(done))]() mutable {
          completion(status);
        });
  }
  DeadlineWrites::EraseRangeAsync(*this, {{std::move(from), std::move(*to)}}, BootTime::max(),
                                  std::move(done));
}

void DeadlineWrites::EraseRangeAsync(Client& client, KeyRegion region, BootTime deadline,
                                     std::function<void(Status)> done) {
  Client::Implementation& implementation = *client.implementation_;
  implementation.Submit(
      std::move(done), [region = std::move(region), call_time = implementation.loop().Now(),
                        deadline](ClientCore& core, auto completion) mutable {
        core.EraseRange(std::move(region), std::move(completion), call_time, deadline);
      });
}

void DeadlineWrites::WriteAsync(Client& client, client::CallQueue::Mutations mutations,
                                BootTime deadline, client::CallQueue::Done done) {
  client.implementation_->SubmitWrite(std::move(mutations), std::move(done), deadline);
}

Role DeadlineWrites::GetRole(Client& client) { return client.implementation_->loop().GetOwnRole(); }

void GeneratedWrites::WriteAsync(Client& client, std::function<std::vector<Mutation>()> generate,
                                 std::function<void(std::vector<Status>)> done) {
  Client::Implementation& implementation = *client.implementation_;
  implementation.Submit(std::function<void(Status)>(),
                        [&implementation, generate = std::move(generate), done = std::move(done)](
                            ClientCore& /*core*/, auto completion) mutable {
                          implementation.SubmitWrite(generate(), std::move(done));
                          completion(Status::Ok());
                        });
}

void Client::WriteAsync(std::vector<Mutation> mutations,
                        std::function<void(std::vector<Status>)> done) {
  implementation_->SubmitWrite(std::move(mutations), std::move(done));
}

void Client::GetAsync(std::string key, std::function<void(Result<std::string>)> done) {
  ClientMemoryControl::GetAsync(*this, std::move(key), {}, std::move(done));
}

void ClientMemoryControl::GetAsync(Client& client, std::string key, std::stop_token stop_token,
                                   std::function<void(Result<std::string>)> done) {
  Client::Implementation& implementation = *client.implementation_;
  implementation.Submit(
      std::move(done),
      [key = std::move(key), call_time = implementation.loop().Now(),
       stop_token = std::move(stop_token)](ClientCore& core, auto completion) mutable {
        core.Get(std::move(key), std::move(completion), call_time, std::move(stop_token));
      });
}

void Client::LocateAsync(std::string key, std::function<void(Result<Location>)> done) {
  implementation_->SubmitCall(std::move(done), &ClientCore::Locate, std::move(key));
}

void Client::ScanAsync(ScanOptions options, std::function<void(Result<ScanResult>)> done) {
  implementation_->SubmitCall(std::move(done), &ClientCore::Scan, std::move(options));
}

void Client::ScanStreamAsync(ScanOptions options, std::function<bool(ScanResult)> consume,
                             std::function<void(ScanEnd)> done) {
  implementation_->SubmitCall(
      std::move(done), &ClientCore::ScanStream, std::move(options),
      [consume = std::move(consume)](ScanResult batch, Callback<bool> resume) {
        resume(consume(std::move(batch)));
      });
}

void Client::ReadChangesAsync(ChangeOptions options, std::function<bool(ChangeBatch)> consume,
                              std::function<void(ChangeEnd)> done) {
  implementation_->SubmitCall(
      std::move(done), &ClientCore::ReadChanges, std::move(options),
      [consume = std::move(consume)](ChangeBatch batch, Callback<bool> resume) {
        resume(consume(std::move(batch)));
      });
}

std::shared_ptr<const void> Client::ReserveReadBudget(std::size_t size_bytes) {
  return implementation_->ReserveReadBudget(size_bytes);
}

void ClientMemoryControl::LimitBlockedWrites(Client& client, std::size_t max_bytes,
                                             std::function<void(std::size_t)> report) {
  client.implementation_->Submit(
      std::function<void(Status)>(),
      [max_bytes, report = std::move(report), &calls = client.implementation_->write_calls()](
          ClientCore& core, auto completion) {
        const std::size_t pending_bytes = core.LimitBlockedWrites(max_bytes);
        if (calls.IsEmpty()) report(pending_bytes);
        completion(Status::Ok());
      });
}

void ClientProbes::PingContacts(Client& client, ContactPings pings) {
  client.implementation_->Submit(
      std::function<void(Status)>(),
      [pings = std::move(pings)](ClientCore& core, auto completion) mutable {
        core.PingContacts(std::move(pings), [completion = std::move(completion)]() mutable {
          completion(Status::Ok());
        });
      });
}

Runtime& ClientWorkers::GetRuntime(Client& client) { return client.implementation_->loop(); }

WorkerPool& ClientWorkers::GetConsumerPool(Client& client) {
  return client.implementation_->consumers();
}

Result<std::string> ClientWorkers::Administer(Client& client, std::string command,
                                              std::string arguments_json, Duration queue_time) {
  Client::Implementation& implementation = *client.implementation_;
  return implementation.Await<Result<std::string>>([&](auto done) {
    implementation.Submit(std::move(done),
                          [&, call_time = implementation.loop().Now() - queue_time](
                              ClientCore& core, auto completion) {
                            core.Administer(std::move(command), std::move(arguments_json),
                                            std::move(completion), call_time);
                          });
  });
}

ScanEnd ClientWorkers::CountValues(Client& client, CountingScan scan,
                                   const std::function<bool(ScanResult)>& consume) {
  return client.implementation_->AwaitStream<ScanEnd>(&ClientCore::CountValues, std::move(scan),
                                                      consume);
}

void ClientWorkers::StartOperation(Client& client, Callback<ClientCore&, Task> start) {
  client.implementation_->Submit(
      std::function<void(Status)>(),
      [start = std::move(start)](ClientCore& core, auto completion) mutable {
        start(core, [completion = std::move(completion)]() mutable { completion(Status::Ok()); });
      });
}

Status Client::Insert(std::string key, std::string value) {
  return implementation_->Await<Status>(
      [&](auto done) { InsertAsync(std::move(key), std::move(value), std::move(done)); });
}

Status Client::Put(std::string key, std::string value) {
  return implementation_->Await<Status>(
      [&](auto done) { PutAsync(std::move(key), std::move(value), std::move(done)); });
}

Status Client::Erase(std::string key) {
  return implementation_->Await<Status>(
      [&](auto done) { EraseAsync(std::move(key), std::move(done)); });
}

Status Client::EraseRange(std::string from, std::optional<std::string> to) {
  return implementation_->Await<Status>(
      [&](auto done) { EraseRangeAsync(std::move(from), std::move(to), std::move(done)); });
}

std::vector<Status> Client::Write(std::vector<Mutation> mutations) {
  return implementation_->Await<std::vector<Status>>(
      [&](auto done) { WriteAsync(std::move(mutations), std::move(done)); });
}

Result<std::string> Client::Get(std::string key) {
  return implementation_->Await<Result<std::string>>(
      [&](auto done) { GetAsync(std::move(key), std::move(done)); });
}

Result<ScanResult> Client::Scan(ScanOptions options) {
  return implementation_->Await<Result<ScanResult>>(
      [&](auto done) { ScanAsync(std::move(options), std::move(done)); });
}

ScanEnd Client::ScanStream(ScanOptions options, const std::function<bool(ScanResult)>& consume) {
  return implementation_->AwaitStream<ScanEnd>(&ClientCore::ScanStream, std::move(options),
                                               consume);
}

ChangeEnd Client::ReadChanges(ChangeOptions options,
                              const std::function<bool(ChangeBatch)>& consume) {
  return implementation_->AwaitStream<ChangeEnd>(&ClientCore::ReadChanges, std::move(options),
                                                 consume);
}

Result<Location> Client::Locate(std::string key) {
  return implementation_->Await<Result<Location>>(
      [&](auto done) { LocateAsync(std::move(key), std::move(done)); });
}

Result<std::string> Client::Administer(std::string command, std::string arguments_json) {
  return ClientWorkers::Administer(*this, std::move(command), std::move(arguments_json), {});
}

ClientStats Client::GetStats() {
  return implementation_->Await<ClientStats>([&](auto done) {
    implementation_->Submit(std::move(done),
                            [](ClientCore& core, auto completion) { completion(core.GetStats()); });
  });
}

}  // namespace rpstore
