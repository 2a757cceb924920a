#pragma once

#include <boost/asio/io_context.hpp>

#include <memory>
#include <optional>
#include <vector>

#include "runtime/runtime.h"

namespace rpstore {

// An Asio event loop that works in iterations: the ready events, then the deferred tasks, then one
// write per connection. Confined to one thread, except for boost::asio::post.
class Reactor : public boost::asio::io_context {
 public:
  explicit Reactor(Duration busy_poll_interval = {})
      : io_context(BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO),
        busy_poll_interval_(busy_poll_interval) {}

  void Defer(Task task);
  // Runs `flush` after the deferred tasks of this iteration.
  void DeferFlush(Task flush);
  // After this iteration, sleeps until `start_time` + `busy_poll_interval`, whatever events arrive.
  void DelayNextIteration(TimePoint start_time);
  void CancelIterationDelay() { next_iteration_time_.reset(); }
  void FinishIteration();
  // See the methods of EventLoop.
  void RunDeferredTasks();
  void set_read_batch_handler(Task handler) { read_batch_handler_ = std::move(handler); }
  void FinishReadBatch() {
    if (read_batch_handler_) read_batch_handler_();
  }
  // A zero `period` makes a one-shot timer.
  std::unique_ptr<Timer> StartTimer(Duration delay, Duration period, Task task);
  // Destroys every pending task and handler. The reactor cannot run afterwards.
  void DiscardTasks();

 private:
  void ScheduleFinish();

  const Duration busy_poll_interval_;
  bool finish_scheduled_ = false;
  std::optional<TimePoint> next_iteration_time_;
  const TimePoint creation_time_ = std::chrono::steady_clock::now();
  std::vector<Task> deferred_tasks_;
  std::vector<Task> flush_tasks_;
  Task read_batch_handler_;
};

}  // namespace rpstore
