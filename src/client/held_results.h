#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "runtime/runtime.h"

namespace rpstore::client {

// Counts the bytes of results that have left the event loop but that their consumer has not taken
// yet. Create it with std::make_shared. Close runs on the loop.
class HeldResults : public std::enable_shared_from_this<HeldResults> {
 public:
  // `on_change` runs on the loop, with the new total.
  HeldResults(Runtime& runtime, std::function<void(std::size_t)> on_change)
      : runtime_(runtime), on_change_(std::move(on_change)) {}

  // Counts `size_bytes` until the result is destroyed, which any thread may do, even after Close.
  std::shared_ptr<const void> AddBytes(std::size_t size_bytes, bool is_on_loop);
  // Ends all use of the runtime and of `on_change`.
  void Close();

 private:
  void RemoveBytes(std::size_t size_bytes);
  void PostReport();  // Requires `mutex_`.
  void ReportTotal();

  Runtime& runtime_;
  const std::function<void(std::size_t)> on_change_;
  std::mutex mutex_;
  std::size_t total_bytes_ = 0;
  bool is_report_posted_ = false;
  bool is_closed_ = false;
};

}  // namespace rpstore::client
