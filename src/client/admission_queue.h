#pragma once

#include <deque>
#include <mutex>

#include "runtime/runtime.h"

namespace rpstore::client {

// Starts the writes of all clients of one event loop, a few per loop iteration. However many are
// submitted, the loop then reads replies before their attempts time out, and the excess waits here
// until it is refused. See journal/client-writes.md.
class AdmissionQueue {
 public:
  struct Entry {
    std::size_t mutation_count = 0;
    TimePoint expiry_time;
    Callback<bool> run;  // On the loop, in submission order; with false if the write is refused.
  };

  // The loop must have stopped before the queue is destroyed.
  explicit AdmissionQueue(Runtime& runtime) : runtime_(runtime) {}

  // Thread-safe.
  void Push(Entry entry);

 private:
  void AdmitEntries();

  Runtime& runtime_;
  std::mutex mutex_;
  std::deque<Entry> entries_;
  bool is_admission_posted_ = false;
};

}  // namespace rpstore::client
