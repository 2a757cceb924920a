#pragma once

#include <boost/asio/thread_pool.hpp>

#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

#include "runtime/runtime.h"

namespace rpstore {

// The worker threads of one WorkClass. A thread starts only when a job finds all others busy.
// Destruction waits for the running jobs and drops the queued ones.
class WorkerPool {
 public:
  // `nice_increment` lowers the threads' scheduling priority.
  WorkerPool(Runtime& runtime, const char* thread_name, std::size_t max_threads, int nice_increment)
      : runtime_(runtime),
        thread_name_(thread_name),
        max_threads_(max_threads),
        nice_increment_(nice_increment) {}
  ~WorkerPool() { queue_.stop(); }

  // Runs `work` on a worker thread, then posts `done` to the runtime. Called on the loop. If the
  // process may start no thread at all, `work` runs inline.
  void Submit(Task work, Task done);

 private:
  void TryStartThread();

  Runtime& runtime_;
  const char* const thread_name_;
  const std::size_t max_threads_;
  const int nice_increment_;
  std::atomic<std::size_t> unfinished_job_count_ = 0;
  bool has_logged_failure_ = false;
  boost::asio::thread_pool queue_{0};
  std::vector<std::jthread> threads_;
};

}  // namespace rpstore
