#include "runtime/worker_pool.h"

#include <pthread.h>
#include <unistd.h>
#include <boost/asio/post.hpp>

#include <system_error>
#include <tuple>
#include <utility>

#include "base/logger.h"

namespace rpstore {

void WorkerPool::Submit(Task work, Task done) {
  if (++unfinished_job_count_ > threads_.size() && threads_.size() < max_threads_) TryStartThread();
  auto job = [this, work = std::move(work), done = std::move(done)]() mutable {
    std::exchange(work, nullptr)();
    --unfinished_job_count_;
    if (done) runtime_.Post(std::move(done));
  };
  if (threads_.empty()) return job();
  boost::asio::post(queue_, std::move(job));
}

void WorkerPool::TryStartThread() {
  try {
    threads_.emplace_back([this] {
      pthread_setname_np(pthread_self(), thread_name_);
      std::ignore = nice(nice_increment_);  // On Linux this affects only the calling thread.
      queue_.attach();
    });
  } catch (const std::system_error& error) {
    if (std::exchange(has_logged_failure_, true)) return;
    GetLogger().warn("cannot start a thread {}: {}", thread_name_, error.what());
  }
}

}  // namespace rpstore
