#include "simulated_runtime/process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/error.h"
#include "simulated_runtime/file_system.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

constexpr Duration kMinIterationTime = std::chrono::microseconds(2);
constexpr Duration kMaxIterationTime = std::chrono::microseconds(50);
// How often a timer checks a frozen clock, and a job a hung disk.
constexpr Duration kPollInterval = std::chrono::milliseconds(5);

}  // namespace

struct SimulatedProcess::TimerState {
  TimePoint deadline;  // On the machine's clock.
  Duration period;     // Zero for a one-shot timer.
  Task task;
};

// Events hold weak references, so destroying the handle cancels the timer.
class SimulatedProcess::TimerHandle final : public Timer {
 public:
  explicit TimerHandle(std::shared_ptr<TimerState> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<TimerState> state_;
};

SimulatedProcess::SimulatedProcess(SimulatedMachine& machine)
    : machine_(machine),
      events_(machine.world().events()),
      random_(events_.random()()),
      file_system_(CreateSimulatedFileSystem(*this)),
      load_meter_(machine.Now(), [&cpu = machine.cpu(),
                                  busy_time = machine.cpu().busy_time()](Duration elapsed) mutable {
        const std::chrono::duration<double> used =
            cpu.busy_time() - std::exchange(busy_time, cpu.busy_time());
        return used / elapsed;
      }) {}

void SimulatedProcess::RecordArrival(TimePoint arrival_time, bool has_lost_packet) {
  has_lost_packet_ = has_lost_packet;
  arrival_time_ = arrival_time;
  load_meter_.RecordQueueDelay(Now(), Now() - arrival_time);
}

bool SimulatedProcess::HasUnreadInput() const { return machine_.cpu().backlog() > Duration{}; }

void SimulatedProcess::Post(Task task) {
  ready_tasks_.push_back(std::move(task));
  ScheduleIteration();
}

void SimulatedProcess::Defer(Task task) {
  deferred_tasks_.push_back(std::move(task));
  ScheduleIteration();
}

void SimulatedProcess::Dispatch(Task task) {
  if (!running_) return;
  ready_tasks_.push_back(std::move(task));
  if (iteration_pending_ || events_.Now() < busy_until_) {
    ScheduleIteration();
  } else {
    RunIteration();
  }
}

void SimulatedProcess::ScheduleIteration() {
  if (iteration_pending_ || paused_ || !running_) return;
  iteration_pending_ = true;
  events_.ScheduleAt(busy_until_, [this] { RunIteration(); });
}

void SimulatedProcess::RunIteration() {
  machine_.world().set_running_machine(&machine_);
  iteration_pending_ = true;
  RunTasks(ready_tasks_, ready_tasks_.size());
  RunTasks(deferred_tasks_, std::numeric_limits<std::size_t>::max());
  busy_until_ = events_.Now() + events_.DrawDuration(kMinIterationTime, kMaxIterationTime);
  iteration_pending_ = false;
  if (!ready_tasks_.empty()) ScheduleIteration();
}

void SimulatedProcess::RunTasks(std::deque<Task>& tasks, std::size_t max_count) {
  for (; max_count > 0 && !tasks.empty() && running_ && !paused_; --max_count) {
    Task task = std::move(tasks.front());
    tasks.pop_front();
    task();
  }
}

void SimulatedProcess::SetPaused(bool paused) {
  paused_ = paused;
  ScheduleIteration();
}

std::unique_ptr<Timer> SimulatedProcess::Schedule(Duration delay, Task task) {
  return StartTimer(delay, Duration::zero(), std::move(task));
}

std::unique_ptr<Timer> SimulatedProcess::ScheduleRepeating(Duration period, Task task) {
  RP_CHECK(period > Duration::zero());
  return StartTimer(period, period, std::move(task));
}

std::unique_ptr<Timer> SimulatedProcess::StartTimer(Duration delay, Duration period, Task task) {
  auto timer = std::make_shared<TimerState>(TimerState{Now() + delay, period, std::move(task)});
  ArmTimer(timer, delay);
  return std::make_unique<TimerHandle>(std::move(timer));
}

void SimulatedProcess::ArmTimer(const std::shared_ptr<TimerState>& timer, Duration delay) {
  if (!running_) return;
  events_.ScheduleAt(events_.Now() + delay, [this, reference = std::weak_ptr(timer)] {
    if (reference.expired()) return;
    Dispatch([this, reference] {
      if (const auto state = reference.lock()) FireTimer(state);
    });
  });
}

void SimulatedProcess::FireTimer(const std::shared_ptr<TimerState>& timer) {
  const Duration lateness = Now() - timer->deadline;
  if (lateness < Duration::zero()) return ArmTimer(timer, std::max(-lateness, kPollInterval));
  if (timer->period == Duration::zero()) return std::exchange(timer->task, nullptr)();
  timer->deadline += timer->period * (lateness / timer->period + 1);
  ArmTimer(timer, timer->deadline - Now());
  timer->task();
}

void SimulatedProcess::RunBlocking(WorkClass work_class, Task work, Task done) {
  // Jobs of the other classes get a queue each, so they complete in any order. A process that has
  // ended keeps its jobs until DestroyObjects, because the caller may still use what they own.
  const auto jobs =
      work_class == WorkClass::kLog || !running_ ? log_jobs_ : std::make_shared<JobQueue>();
  jobs->push_back({std::move(work), std::move(done), work_class});
  if (jobs->size() == 1) ScheduleNextJob(jobs, machine_.disk().DrawLatency());
}

void SimulatedProcess::ScheduleNextJob(const std::shared_ptr<JobQueue>& jobs, Duration delay) {
  if (!running_) return;
  events_.ScheduleAt(events_.Now() + delay,
                     [this, jobs] { Dispatch([this, jobs] { RunNextJob(jobs); }); });
}

void SimulatedProcess::RunNextJob(const std::shared_ptr<JobQueue>& jobs) {
  const SimulatedDisk& disk = machine_.disk();
  if (disk.IsHung() ||
      (disk.IsBackgroundHung() && jobs->front().work_class == WorkClass::kBackground)) {
    return ScheduleNextJob(jobs, kPollInterval);
  }
  Job job = std::move(jobs->front());
  jobs->pop_front();
  if (!jobs->empty()) ScheduleNextJob(jobs, machine_.disk().DrawLatency());
  if (jobs == log_jobs_) machine_.cpu().ChargeTime(machine_.cpu().costs().per_log_sync);
  job.work();
  if (!job.done) return;
  // The delay lets a crash fall between the work and its completion.
  last_completion_time_ =
      std::max(last_completion_time_,
               events_.Now() + events_.DrawDuration(kMinIterationTime, kMaxIterationTime));
  events_.ScheduleAt(last_completion_time_,
                     [this, done = std::move(job.done)]() mutable { Dispatch(std::move(done)); });
}

void SimulatedProcess::HitProbe(std::string_view name) {
  if (!running_) return;
  spdlog::trace("probe {}", name);
  machine_.world().RecordProbe(machine_, name);
}

void SimulatedProcess::StopProcess(const Status& reason) {
  if (running_) machine_.world().RunInsideProcess([&] { machine_.Crash(reason); });
}

Status SimulatedProcess::Listen(const std::string& address,
                                Callback<std::unique_ptr<Connection>> on_accept) {
  if (!running_) return Status::Ok();
  return machine_.world().network().Listen(*this, address, std::move(on_accept));
}

bool SimulatedProcess::HasHandshakeBacklog() const {
  return machine_.world().network().conditions().has_handshake_backlog;
}

bool SimulatedProcess::UsesTls() const { return machine_.world().network().conditions().uses_tls; }

void SimulatedProcess::StopListening() { machine_.world().network().StopListening(*this); }

std::size_t SimulatedProcess::GetUnsentBytes() const {
  return machine_.world().network().GetUnsentBytes(machine_.index());
}

std::unique_ptr<Connection> SimulatedProcess::Connect(const std::string& address) {
  return machine_.world().network().Connect(*this, address);
}

void SimulatedProcess::AddOwnedObject(std::shared_ptr<void> object) {
  owned_objects_.push_back(std::move(object));
}

void SimulatedProcess::Terminate() {
  running_ = false;
  machine_.world().network().CloseSockets(*this);
}

void SimulatedProcess::DestroyObjects() {
  while (!owned_objects_.empty()) owned_objects_.pop_back();
  // A task's destructor may queue further tasks.
  while (!ready_tasks_.empty() || !deferred_tasks_.empty() || !log_jobs_->empty()) {
    std::ignore = std::exchange(ready_tasks_, {});
    std::ignore = std::exchange(deferred_tasks_, {});
    std::ignore = std::exchange(*log_jobs_, {});
  }
}

}  // namespace rpstore
