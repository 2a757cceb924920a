#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "base/prefetch.h"

namespace rpstore {

// Reuses objects with stable addresses, so that neither they nor their buffers are allocated for
// each request. Not thread-safe.
template <typename T>
class ObjectPool {
 public:
  // Once no object is in use, a pool of more than `max_idle_count` releases its memory.
  explicit ObjectPool(std::size_t max_idle_count) : max_idle_count_(max_idle_count) {}

  // A reused object has the contents with which it was released.
  T& AcquireObject() {
    if (free_objects_.empty()) return objects_.emplace_back();
    T& object = *free_objects_.back();
    free_objects_.pop_back();
    if (!free_objects_.empty()) PrefetchObject(free_objects_.back());
    return object;
  }

  void ReleaseObject(T& object) {
    free_objects_.push_back(&object);
    if (free_objects_.size() < objects_.size() || objects_.size() <= max_idle_count_) return;
    objects_ = std::deque<T>();
    free_objects_ = std::vector<T*>();
  }

  // Counts the objects in use and the free ones.
  std::size_t size() const { return objects_.size(); }

 private:
  const std::size_t max_idle_count_;
  std::deque<T> objects_;
  std::vector<T*> free_objects_;
};

}  // namespace rpstore
