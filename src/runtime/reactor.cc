#include "runtime/reactor.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include <thread>
#include <utility>

namespace rpstore {
namespace {

// Repeating timers of whole seconds share their wake-ups, each of which costs an idle node more
// than most tasks. So their second run is moved to the nearest point of this grid.
using TimerGrid = std::chrono::seconds;

class AsioTimer final : public Timer {
 public:
  AsioTimer(Reactor& reactor, TimePoint expiry_time, Duration period, TimePoint grid_origin,
            Task task)
      : state_(std::make_shared<State>(State{Clock(reactor.get_executor(), expiry_time), period,
                                             grid_origin, std::move(task)})) {
    Wait(state_);
  }

 private:
  using Clock = boost::asio::steady_timer::rebind_executor<Reactor::executor_type>::other;
  struct State {
    Clock clock;
    Duration period;
    TimePoint grid_origin;
    Task task;
  };

  // The handler holds a weak reference, because Asio cannot cancel one that is already queued.
  static void Wait(const std::shared_ptr<State>& state) {
    state->clock.async_wait([reference = std::weak_ptr(state)](boost::system::error_code) {
      if (const auto current = reference.lock()) Fire(current);
    });
  }

  static void Fire(const std::shared_ptr<State>& state) {
    if (state->period == Duration::zero()) return std::exchange(state->task, nullptr)();
    const Duration lateness = std::chrono::steady_clock::now() - state->clock.expiry();
    TimePoint expiry_time = state->clock.expiry() + state->period * (lateness / state->period + 1);
    if (state->period % TimerGrid(1) == Duration::zero()) {
      expiry_time =
          state->grid_origin + std::chrono::round<TimerGrid>(expiry_time - state->grid_origin);
    }
    state->clock.expires_at(expiry_time);
    Wait(state);
    state->task();
  }

  std::shared_ptr<State> state_;
};

// A task may append to `tasks`.
void RunAndClear(std::vector<Task>& tasks) {
  for (std::size_t index = 0; index < tasks.size(); ++index) std::exchange(tasks[index], nullptr)();
  tasks.clear();
}

}  // namespace

void Reactor::Defer(Task task) {
  deferred_tasks_.push_back(std::move(task));
  ScheduleFinish();
}

void Reactor::DeferFlush(Task flush) {
  flush_tasks_.push_back(std::move(flush));
  ScheduleFinish();
}

void Reactor::DelayNextIteration(TimePoint start_time) {
  next_iteration_time_ = start_time + busy_poll_interval_;
  ScheduleFinish();
}

// Asio runs handlers in FIFO order, so this one runs after every event that is ready now.
void Reactor::ScheduleFinish() {
  if (std::exchange(finish_scheduled_, true)) return;
  boost::asio::post(get_executor(), [this] { FinishIteration(); });
}

void Reactor::RunDeferredTasks() {
  do {
    RunAndClear(deferred_tasks_);
    RunAndClear(flush_tasks_);
  } while (!deferred_tasks_.empty());
}

void Reactor::FinishIteration() {
  RunDeferredTasks();
  finish_scheduled_ = false;
  if (next_iteration_time_) std::this_thread::sleep_until(*std::exchange(next_iteration_time_, {}));
}

std::unique_ptr<Timer> Reactor::StartTimer(Duration delay, Duration period, Task task) {
  return std::make_unique<AsioTimer>(*this, std::chrono::steady_clock::now() + delay, period,
                                     creation_time_, std::move(task));
}

void Reactor::DiscardTasks() {
  // A task's destructor may queue further tasks.
  do {
    std::ignore = std::exchange(deferred_tasks_, {});
    std::ignore = std::exchange(flush_tasks_, {});
    shutdown();
  } while (!deferred_tasks_.empty() || !flush_tasks_.empty());
}

}  // namespace rpstore
