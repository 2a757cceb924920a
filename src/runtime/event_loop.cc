#include "runtime/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/logger.h"
#include "runtime/allocation_cache.h"
#include "runtime/cpu_sampler.h"
#include "runtime/posix_file_system.h"
#include "runtime/reactor.h"
#include "runtime/tcp/tcp_network.h"
#include "runtime/usable_cores.h"
#include "runtime/worker_pool.h"

namespace rpstore {
namespace {

// At nice 5 a background thread gets a quarter of a contended core: it yields to requests, but
// flushes cannot starve.
constexpr int kBackgroundNiceIncrement = 5;
// Nodes that start together would otherwise do their periodic work at the same time for good, and a
// hedged read would find every replica busy. See journal/synchronized-stalls.md.
constexpr Duration kMinPeriodWithRandomPhase = std::chrono::seconds(1);

std::mt19937_64 CreateSeededGenerator() {
  std::random_device device;
  std::seed_seq seeds{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seeds);
}

class AsioEventLoop final : public EventLoop {
 public:
  AsioEventLoop(const EventLoopOptions& options, std::shared_ptr<const TlsContext> tls,
                std::shared_ptr<TcpNetwork::Group> group)
      : role_(tls ? tls->role() : Role::kNode),
        reactor_(options.busy_poll_interval),
        reply_writer_(*this, reactor_, options.offload_replies),
        network_(reactor_, std::move(tls), reply_writer_, handshakes_, load_meter_,
                 options.max_incomplete_frame_bytes, std::move(group)),
        pools_{CreatePool("rpstore-log", 1, 0),
               CreatePool("rpstore-read", options.foreground_workers, 0),
               CreatePool("rpstore-compact", options.background_workers, kBackgroundNiceIncrement),
               CreatePool("rpstore-query",
                          std::min<std::size_t>(options.foreground_workers, CountUsableCores()),
                          kBackgroundNiceIncrement)} {}

  ~AsioEventLoop() override {
    for (auto& pool : pools_) pool = nullptr;
    reply_writer_.StopThread();
    handshakes_.StopThread();
    network_.StopResolver();
    reactor_.DiscardTasks();
  }

  Role GetOwnRole() const override { return role_; }

  void Run() override {
    AllocationCache allocation_cache;
    const auto work_guard = boost::asio::make_work_guard(reactor_.get_executor());
    reactor_.restart();
    reactor_.run();
  }

  void Stop() override {
    Post([this] {
      reactor_.FinishIteration();
      reactor_.stop();
    });
  }

  void SetTerminationHandler(Task handler) override {
    termination_handler_ = std::move(handler);
    signals_.emplace(reactor_.get_executor(), SIGTERM, SIGINT);
    WaitForSignal();
  }

  void RunDeferredTasks() override { reactor_.RunDeferredTasks(); }
  void SetReadBatchHandler(Task handler) override {
    reactor_.set_read_batch_handler(std::move(handler));
  }

  TimePoint Now() const override { return std::chrono::steady_clock::now(); }
  BootTime GetBootTime() const override { return BootClock::now(); }
  WallTime GetWallTime() const override { return std::chrono::system_clock::now(); }
  std::mt19937_64& random() override { return random_; }

  void Post(Task task) override { boost::asio::post(reactor_.get_executor(), std::move(task)); }
  void Defer(Task task) override { reactor_.Defer(std::move(task)); }

  std::unique_ptr<Timer> Schedule(Duration delay, Task task) override {
    return reactor_.StartTimer(delay, Duration::zero(), std::move(task));
  }

  std::unique_ptr<Timer> ScheduleRepeating(Duration period, Task task) override {
    RP_CHECK(period > Duration::zero());
    const Duration first_delay =
        period < kMinPeriodWithRandomPhase ? period : period - Duration(random_() % period.count());
    return reactor_.StartTimer(first_delay, period, std::move(task));
  }

  void RunBlocking(WorkClass work_class, Task work, Task done) override {
    const auto& pool = pools_[static_cast<std::size_t>(work_class)];
    if (pool) pool->Submit(std::move(work), std::move(done));
  }

  FileSystem& file_system() override { return GetPosixFileSystem(); }
  Network& network() override { return network_; }
  LoadSignal GetLoad() override { return load_meter_.GetLoad(Now()); }
  Duration GetQueueDelay() override { return load_meter_.GetQueueDelay(Now()); }
  void HitProbe(std::string_view name) override {
    if (logs_probes_) GetLogger().trace("probe {}", name);
  }

  void StopProcess(const Status& reason) override {
    GetLogger().critical("stopping the process: {}", reason.ToString());
    GetLogger().flush();
    std::_Exit(EXIT_FAILURE);
  }

 private:
  std::unique_ptr<WorkerPool> CreatePool(const char* name, std::size_t max_threads, int nice) {
    return std::make_unique<WorkerPool>(*this, name, std::max<std::size_t>(max_threads, 1), nice);
  }

  void WaitForSignal() {
    signals_->async_wait([this](boost::system::error_code error, int /*signal_number*/) {
      if (error) return;
      WaitForSignal();
      termination_handler_();
    });
  }

  const bool logs_probes_ = GetLogger().should_log(spdlog::level::trace);
  const Role role_;
  Reactor reactor_;
  std::mt19937_64 random_ = CreateSeededGenerator();
  LoadMeter load_meter_{std::chrono::steady_clock::now(),
                        [sampler = CpuSampler()](Duration elapsed) mutable {
                          return sampler.SampleBusyFraction(elapsed);
                        }};
  ReplyWriter reply_writer_;
  HandshakeWorker handshakes_{*this};
  TcpNetwork network_;
  std::optional<boost::asio::signal_set> signals_;
  Task termination_handler_;
  std::array<std::unique_ptr<WorkerPool>, 4> pools_;  // By WorkClass. Null during destruction.
};

}  // namespace

Result<std::unique_ptr<EventLoop>> EventLoop::Create(const EventLoopOptions& options) {
  auto loops = CreateGroup(options, 1);
  if (!loops) return MakeError(loops.error());
  return std::move(loops->front());
}

Result<std::vector<std::unique_ptr<EventLoop>>> EventLoop::CreateGroup(
    const EventLoopOptions& options, std::size_t loop_count) {
  Result<std::shared_ptr<const TlsContext>> tls;
  if (!options.tls_directory.empty()) tls = TlsContext::Load(options.tls_directory);
  if (!tls) return MakeError(tls.error());
  const auto group = std::make_shared<TcpNetwork::Group>();
  std::vector<std::unique_ptr<EventLoop>> loops(loop_count);
  try {
    for (auto& loop : loops) loop = std::make_unique<AsioEventLoop>(options, *tls, group);
  } catch (const boost::system::system_error& error) {
    return MakeError(StatusCode::kUnavailable, "cannot create an event loop: {}",
                     error.code().message());
  }
  return loops;
}

}  // namespace rpstore
