#pragma once

#include <map>
#include <memory>

#include "runtime/runtime.h"

namespace rpstore::client {

// Bounds the bytes that some of a client's scans have requested or are decoding. Scans that find it
// spent continue in the order of their deadlines, so that few of them hold partial results. See
// journal/read-budget.md.
class ReadBudget {
 public:
  struct Releaser {
    std::size_t size_bytes;
    void operator()(ReadBudget* budget) const;
  };
  // Destroy it on the event loop, before the budget.
  using Reservation = std::unique_ptr<ReadBudget, Releaser>;

  ReadBudget(Runtime& runtime, std::size_t capacity_bytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes) {}

  // Whether a scan with `deadline` may send a round of requests. That round may exceed the budget.
  bool HasRoom(TimePoint deadline) const;
  // Runs `resume` from the event loop once HasRoom(deadline).
  void AwaitRoom(TimePoint deadline, Task resume);
  [[nodiscard]] Reservation Reserve(std::size_t size_bytes);
  std::size_t GetAvailableBytes() const;
  std::size_t capacity_bytes() const { return capacity_bytes_; }

 private:
  void ScheduleResumption();

  Runtime& runtime_;
  const std::size_t capacity_bytes_;
  std::size_t reserved_bytes_ = 0;
  std::multimap<TimePoint, Task> waiting_;
  bool is_resumption_scheduled_ = false;
  // A resumed scan is the first in order, even if its deadline has moved since it began to wait.
  bool is_resuming_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
