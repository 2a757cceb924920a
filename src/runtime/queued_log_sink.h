#pragma once

#include <spdlog/details/log_msg_buffer.h>
#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

namespace rpstore {

// Passes log messages to `target` on a thread of its own, so that a stalled reader or disk blocks
// no event loop. While `max_queued_bytes` are waiting it drops messages, and later logs their
// number. Unlike spdlog's asynchronous logger, it can flush before the process exits. Thread-safe.
class QueuedLogSink final : public spdlog::sinks::sink {
 public:
  QueuedLogSink(spdlog::sink_ptr target, std::size_t max_queued_bytes);
  // Waits for `target`, however long that takes.
  ~QueuedLogSink() override;

  void log(const spdlog::details::log_msg& message) override;
  // Waits until the queue is written, but at most a second.
  void flush() override;
  void set_pattern(const std::string& pattern) override { target_->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    target_->set_formatter(std::move(formatter));
  }

 private:
  void Enqueue(const spdlog::details::log_msg& message);
  void WriteMessages();

  const spdlog::sink_ptr target_;
  const std::size_t max_queued_bytes_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<spdlog::details::log_msg_buffer> queue_;  // The first one is being written.
  std::size_t queued_bytes_ = 0;
  std::size_t dropped_count_ = 0;  // Since the last queued message.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace rpstore
