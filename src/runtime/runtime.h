#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <random>
#include <string_view>

#include "base/callback.h"
#include "runtime/boot_clock.h"
#include "runtime/file_system.h"
#include "runtime/network.h"

namespace rpstore {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::steady_clock::time_point;
using WallTime = std::chrono::system_clock::time_point;

// A scheduled task. Destruction cancels it, and is allowed inside the task itself.
class Timer {
 public:
  virtual ~Timer() = default;
};

// Each class has its own worker threads, so that one never queues behind another.
enum class WorkClass : std::uint8_t {
  kLog,         // WAL writes and syncs: one at a time, in submission order.
  kForeground,  // Reads and decoding that a request waits for.
  kBackground,  // Flushes, compaction, snapshots, scrubbing.
  kQuery,       // Filters and projections, which yield the processor to other requests.
};

// The load of an event loop. See docs/internals/load-control.md.
struct LoadSignal {
  // The recent mean time from the kernel's receipt of a frame until the loop read it.
  Duration queue_delay{};
  // The utilization of the loop's thread, or of the CPUs that it may use if that is higher, over
  // about the last half second. From 0 to 1. Background workers do not count.
  double busy_fraction = 0;

  std::uint32_t GetBusyPercent() const { return static_cast<std::uint32_t>(100 * busy_fraction); }
};

// One event loop and its only access to the clock, randomness, disks, network and worker threads.
// Methods are called on the loop unless stated otherwise, and never run a task inline.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // The clocks are thread-safe. Now, which timers follow, stops while the machine is suspended.
  virtual TimePoint Now() const = 0;
  virtual BootTime GetBootTime() const = 0;
  virtual WallTime GetWallTime() const = 0;
  virtual std::mt19937_64& random() = 0;

  // Runs `task` on the loop, in submission order. Thread-safe.
  virtual void Post(Task task) = 0;
  // Runs `task` after the events that are ready now, before connections flush and the loop sleeps.
  // This is the batching point. A deferred task may defer another into the same iteration.
  virtual void Defer(Task task) = 0;
  [[nodiscard]] virtual std::unique_ptr<Timer> Schedule(Duration delay, Task task) = 0;
  // Runs `task` every `period`, first after at most one period. Missed periods are skipped.
  [[nodiscard]] virtual std::unique_ptr<Timer> ScheduleRepeating(Duration period, Task task) = 0;

  // Runs `work` on a worker thread, then `done` on the loop. `work` must own what it accesses.
  virtual void RunBlocking(WorkClass work_class, Task work, Task done) = 0;

  virtual FileSystem& file_system() = 0;
  virtual Network& network() = 0;
  virtual LoadSignal GetLoad() = 0;
  // Returns LoadSignal::queue_delay without sampling the CPUs.
  virtual Duration GetQueueDelay() = 0;

  // Marks a protocol step or a rare path, such as "handoff.freeze_applied". The simulator counts
  // probes and injects faults at them; the real runtime logs them at the trace level.
  virtual void HitProbe(std::string_view name) = 0;
  // Stops the process after an unrecoverable fault, such as a failed fsync. In the simulator the
  // call returns, and nothing that the process does afterwards has an effect.
  virtual void StopProcess(const Status& reason) = 0;
};

// Runs `work` on a worker thread and passes its return value to `done` on the loop.
template <typename Work, typename Done>
void RunOnWorker(Runtime& runtime, WorkClass work_class, Work work, Done done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Work&>>>();
  runtime.RunBlocking(
      work_class, [result, work = std::move(work)]() mutable { result->emplace(work()); },
      [result, done = std::move(done)]() mutable { done(std::move(**result)); });
}

}  // namespace rpstore
