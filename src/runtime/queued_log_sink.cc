#include "runtime/queued_log_sink.h"

#include <fmt/format.h>
#include <pthread.h>

#include <chrono>

namespace rpstore {
namespace {

constexpr std::chrono::seconds kFlushTimeout{1};

std::size_t GetQueuedBytes(const spdlog::details::log_msg& message) {
  return sizeof(spdlog::details::log_msg_buffer) + message.payload.size();
}

}  // namespace

QueuedLogSink::QueuedLogSink(spdlog::sink_ptr target, std::size_t max_queued_bytes)
    : target_(std::move(target)),
      max_queued_bytes_(max_queued_bytes),
      thread_([this] { WriteMessages(); }) {}

QueuedLogSink::~QueuedLogSink() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

// Once a message is dropped, so are all until the queue is empty. The log then has a single gap.
void QueuedLogSink::log(const spdlog::details::log_msg& message) {
  const std::lock_guard lock(mutex_);
  if (dropped_count_ > 0 || queued_bytes_ >= max_queued_bytes_) {
    ++dropped_count_;
    return;
  }
  Enqueue(message);
  changed_.notify_all();
}

void QueuedLogSink::flush() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kFlushTimeout, [this] { return queue_.empty(); });
}

void QueuedLogSink::Enqueue(const spdlog::details::log_msg& message) {
  queue_.emplace_back(message);
  queued_bytes_ += GetQueuedBytes(message);
}

void QueuedLogSink::WriteMessages() {
  pthread_setname_np(pthread_self(), "rpstore-stderr");
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (queue_.empty()) return;
    const spdlog::details::log_msg& message = queue_.front();  // Appending does not move it.
    lock.unlock();
    target_->log(message);
    lock.lock();
    if (queue_.size() == 1 && dropped_count_ > 0) {
      const std::string text =
          fmt::format("dropped {} log lines, because standard error was blocked",
                      std::exchange(dropped_count_, 0));
      Enqueue({message.logger_name, spdlog::level::warn, text});
    }
    queued_bytes_ -= GetQueuedBytes(message);
    queue_.pop_front();
    if (queue_.empty()) changed_.notify_all();
  }
}

}  // namespace rpstore
