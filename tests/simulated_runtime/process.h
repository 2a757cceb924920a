#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/load_meter.h"
#include "runtime/runtime.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/machine.h"

namespace rpstore {

// The Runtime of one process. Internal to the simulator: tests use SimulatedMachine.
//
// Each loop iteration occupies the process for a few microseconds. Events that arrive meanwhile
// share the next iteration, so batching at Defer is exercised.
class SimulatedProcess final : public Runtime, private Network {
 public:
  explicit SimulatedProcess(SimulatedMachine& machine);

  TimePoint Now() const override { return machine_.Now(); }
  BootTime GetBootTime() const override { return machine_.GetBootTime(); }
  WallTime GetWallTime() const override { return machine_.GetWallTime(); }
  std::mt19937_64& random() override { return random_; }
  void Post(Task task) override;
  void Defer(Task task) override;
  std::unique_ptr<Timer> Schedule(Duration delay, Task task) override;
  std::unique_ptr<Timer> ScheduleRepeating(Duration period, Task task) override;
  void RunBlocking(WorkClass work_class, Task work, Task done) override;
  FileSystem& file_system() override { return *file_system_; }
  Network& network() override { return *this; }
  LoadSignal GetLoad() override { return load_meter_.GetLoad(Now()); }
  Duration GetQueueDelay() override { return load_meter_.GetQueueDelay(Now()); }
  void HitProbe(std::string_view name) override;
  void StopProcess(const Status& reason) override;

  SimulatedMachine& machine() const { return machine_; }
  bool IsRunning() const { return running_; }
  // Like Post, but runs an iteration at once if the process is idle. Only for use by events.
  void Dispatch(Task task);
  // Call just before the callback of a frame that reached the machine at `arrival_time`.
  void RecordArrival(TimePoint arrival_time, bool has_lost_packet);
  void SetPaused(bool paused);
  void AddOwnedObject(std::shared_ptr<void> object);
  // Disables every effect of the process. Its code may still be on the stack.
  void Terminate();
  void DestroyObjects();

 private:
  struct TimerState;
  class TimerHandle;
  struct Job {
    Task work;
    Task done;
    WorkClass work_class{};
  };
  using JobQueue = std::deque<Job>;

  Status Listen(const std::string& address,
                Callback<std::unique_ptr<Connection>> on_accept) override;
  void StopListening() override;
  std::unique_ptr<Connection> Connect(const std::string& address) override;
  std::size_t GetUnsentBytes() const override;
  TimePoint GetArrivalTime() const override { return arrival_time_; }
  bool CheckPacketLoss() override { return std::exchange(has_lost_packet_, false); }
  bool HasUnreadInput() const override;
  bool HasHandshakeBacklog() const override;
  bool UsesTls() const override;

  void ScheduleIteration();
  void RunIteration();
  void RunTasks(std::deque<Task>& tasks, std::size_t max_count);
  std::unique_ptr<Timer> StartTimer(Duration delay, Duration period, Task task);
  void ArmTimer(const std::shared_ptr<TimerState>& timer, Duration delay);
  void FireTimer(const std::shared_ptr<TimerState>& timer);
  void ScheduleNextJob(const std::shared_ptr<JobQueue>& jobs, Duration delay);
  void RunNextJob(const std::shared_ptr<JobQueue>& jobs);

  SimulatedMachine& machine_;
  SimulatedEventQueue& events_;
  std::mt19937_64 random_;
  std::unique_ptr<FileSystem> file_system_;
  LoadMeter load_meter_;
  TimePoint arrival_time_;
  bool has_lost_packet_ = false;  // The connection of the last frame had, since its previous frame.
  bool running_ = true;
  bool paused_ = false;
  bool iteration_pending_ = false;  // An iteration is scheduled or running.
  TimePoint busy_until_;
  TimePoint last_completion_time_;
  std::deque<Task> ready_tasks_;
  std::deque<Task> deferred_tasks_;
  std::shared_ptr<JobQueue> log_jobs_ = std::make_shared<JobQueue>();
  std::vector<std::shared_ptr<void>> owned_objects_;
};

}  // namespace rpstore
