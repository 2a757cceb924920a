#include "runtime/worker_pool.h"

#include <pthread.h>
#include <unistd.h>
#include <boost/asio/post.hpp>

#include <tuple>
#include <utility>

namespace rpstore {

void WorkerPool::Submit(Task work, Task done) {
  if (++unfinished_job_count_ > threads_.size() && threads_.size() < max_threads_) {
    threads_.emplace_back([this] {
      pthread_setname_np(pthread_self(), thread_name_);
      std::ignore = nice(nice_increment_);  // On Linux this affects only the calling thread.
      queue_.attach();
    });
  }
  boost::asio::post(queue_, [this, work = std::move(work), done = std::move(done)]() mutable {
    std::exchange(work, nullptr)();
    --unfinished_job_count_;
    if (done) runtime_.Post(std::move(done));
  });
}

}  // namespace rpstore
