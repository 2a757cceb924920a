#include "client/client_workers.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>

#include "client/client_core.h"
#include "runtime/worker_pool.h"

namespace rpstore {
namespace {

// A job belongs to the first thread that claims it, so the caller never waits for a worker that has
// not started.
class SharedJobs {
 public:
  SharedJobs(std::size_t job_count, const ParallelJob& run_job)
      : job_count_(job_count), run_job_(run_job) {}

  void RunUnclaimedJobs(std::size_t worker_index) {
    for (std::size_t index = next_index_++; index < job_count_; index = next_index_++) {
      run_job_(index, worker_index);
      const std::lock_guard lock(mutex_);
      if (++finished_count_ == job_count_) all_finished_.notify_one();
    }
  }

  void WaitUntilFinished() {
    std::unique_lock lock(mutex_);
    all_finished_.wait(lock, [this] { return finished_count_ == job_count_; });
  }

 private:
  const std::size_t job_count_;
  const ParallelJob& run_job_;  // Dangles once all jobs have finished.
  std::atomic<std::size_t> next_index_ = 0;
  std::mutex mutex_;
  std::condition_variable all_finished_;
  std::size_t finished_count_ = 0;
};

}  // namespace

void ClientWorkers::ScanStreamAsync(Client& client, ScanOptions options,
                                    StreamCallbacks callbacks) {
  StartOperation(client, [&runtime = GetRuntime(client), &consumers = GetConsumerPool(client),
                          options = std::move(options),
                          stream = std::make_shared<StreamCallbacks>(std::move(callbacks))](
                             ClientCore& core, Task end_operation) mutable {
    core.CountValues(
        {std::move(options), stream->counter},
        [&runtime, &consumers, stream](ScanResult batch, Callback<bool> resume) {
          const auto should_continue = std::make_shared<bool>();
          Task work = [stream, should_continue, batch = std::move(batch)]() mutable {
            *should_continue = stream->consume(std::move(batch));
          };
          Task done = [should_continue, resume = std::move(resume)]() mutable {
            resume(*should_continue);
          };
          if (stream->may_block) return consumers.Submit(std::move(work), std::move(done));
          runtime.RunBlocking(WorkClass::kForeground, std::move(work), std::move(done));
        },
        [&runtime, stream, end_operation = std::move(end_operation)](ScanEnd end) mutable {
          runtime.RunBlocking(
              WorkClass::kForeground,
              [stream, end = std::move(end)]() mutable { stream->finish(std::move(end)); },
              [stream, end_operation = std::move(end_operation)]() mutable {
                if (stream->done) stream->done();
                *stream = {};
                end_operation();
              });
        });
  });
}

ParallelFor ClientWorkers::GetParallelFor(Client& client) {
  return [&runtime = GetRuntime(client)](std::size_t job_count, const ParallelJob& run_job) {
    if (job_count < 2) return RunJobsInOrder(job_count, run_job);
    const auto jobs = std::make_shared<SharedJobs>(job_count, run_job);
    runtime.Post([&runtime, jobs, worker_count = std::min(job_count, kMaxParallelWorkers)] {
      for (std::size_t index = 1; index < worker_count; ++index) {
        runtime.RunBlocking(
            WorkClass::kForeground, [jobs, index] { jobs->RunUnclaimedJobs(index); }, nullptr);
      }
    });
    jobs->RunUnclaimedJobs(0);
    jobs->WaitUntilFinished();
  };
}

}  // namespace rpstore
