#include "base/buffer_pool.h"

#include <pthread.h>
#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

namespace rpstore {
namespace {

constexpr std::size_t kMinPooledBytes = std::size_t{8} << 10;
constexpr std::size_t kMaxPooledBytes = std::size_t{2} << 20;
// Enough for three concurrent scans of 10 MB.
constexpr std::size_t kMaxIdleBytes = std::size_t{48} << 20;

// There are four capacities for each power of two.
std::size_t RoundUpCapacity(std::size_t size_bytes) {
  const std::size_t step = std::bit_floor(size_bytes) / 4;
  return (size_bytes + step - 1) / step * step;
}

class BufferPool {
 public:
  // Returns the most recently used buffer of `capacity`, which is likeliest to be in the cache.
  std::unique_ptr<char[]> TakeBuffer(std::size_t capacity) {
    std::unique_lock lock(mutex_);
    std::deque<IdleBuffer>& buffers = idle_buffers_[capacity];
    if (buffers.empty()) {
      lock.unlock();
      return std::make_unique_for_overwrite<char[]>(capacity);
    }
    std::unique_ptr<char[]> buffer = std::move(buffers.back().bytes);
    buffers.pop_back();
    idle_bytes_ -= capacity;
    return buffer;
  }

  void ReturnBuffer(std::unique_ptr<char[]> buffer, std::size_t capacity) {
    const std::lock_guard lock(mutex_);
    idle_buffers_[capacity].push_back({std::move(buffer), ++return_count_});
    idle_bytes_ += capacity;
    while (idle_bytes_ > kMaxIdleBytes) FreeOldestBuffer();
  }

  std::size_t FreeAllBuffers() {
    const std::lock_guard lock(mutex_);
    idle_buffers_.clear();
    return std::exchange(idle_bytes_, 0);
  }

  std::mutex& mutex() { return mutex_; }

 private:
  struct IdleBuffer {
    std::unique_ptr<char[]> bytes;
    std::uint64_t return_number;
  };

  // Sizes that are no longer requested must not keep the others out of the pool.
  void FreeOldestBuffer() {
    const auto get_number = [](const auto& entry) {
      return entry.second.empty() ? UINT64_MAX : entry.second.front().return_number;
    };
    auto& [capacity, buffers] = *std::min_element(
        idle_buffers_.begin(), idle_buffers_.end(),
        [&](const auto& left, const auto& right) { return get_number(left) < get_number(right); });
    buffers.pop_front();
    idle_bytes_ -= capacity;
  }

  std::mutex mutex_;
  std::map<std::size_t, std::deque<IdleBuffer>> idle_buffers_;  // By capacity.
  std::size_t idle_bytes_ = 0;
  std::uint64_t return_count_ = 0;
};

// Never destroyed, because a static object may release a buffer during exit.
BufferPool& GetPool() {
  static auto* const pool = new BufferPool();
  return *pool;
}

// A child of fork() must not inherit the mutex from a thread that it does not have.
[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork([] { GetPool().mutex().lock(); }, [] { GetPool().mutex().unlock(); },
                   [] { GetPool().mutex().unlock(); });

}  // namespace

std::shared_ptr<char[]> AllocatePooledBuffer(std::size_t size_bytes) {
  if (size_bytes < kMinPooledBytes || size_bytes > kMaxPooledBytes) {
    return std::make_shared_for_overwrite<char[]>(size_bytes);
  }
  const std::size_t capacity = RoundUpCapacity(size_bytes);
  char* const start = GetPool().TakeBuffer(capacity).release();
  // AddressSanitizer then reports an overrun into the spare capacity, and a use of an idle buffer.
  ASAN_POISON_MEMORY_REGION(start, capacity);
  ASAN_UNPOISON_MEMORY_REGION(start, size_bytes);
  return {start, [capacity](char* buffer) {
            ASAN_POISON_MEMORY_REGION(buffer, capacity);
            GetPool().ReturnBuffer(std::unique_ptr<char[]>(buffer), capacity);
          }};
}

std::size_t ReleaseIdleBuffers() { return GetPool().FreeAllBuffers(); }

}  // namespace rpstore
