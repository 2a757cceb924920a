#include "format/buffer_pool.h"

#include <pthread.h>

#include <mutex>
#include <vector>

namespace rpstore::format {
namespace {

constexpr std::size_t kMinPooledBytes = std::size_t{24} << 10;
constexpr std::size_t kPooledBufferBytes = std::size_t{112} << 10;
// Enough for three concurrent scans of 10 MB.
constexpr std::size_t kMaxIdleBuffers = 512;

struct BufferPool {
  std::mutex mutex;
  std::vector<std::unique_ptr<char[]>> idle_buffers;
};

// Never destroyed, because a static object may release a buffer during exit.
BufferPool& GetPool() {
  static auto* const pool = new BufferPool();
  return *pool;
}

// A child of fork() must not inherit the mutex from a thread that it does not have.
[[maybe_unused]] const int kForkHandlerResult =
    pthread_atfork([] { GetPool().mutex.lock(); }, [] { GetPool().mutex.unlock(); },
                   [] { GetPool().mutex.unlock(); });

std::unique_ptr<char[]> TakeBuffer() {
  BufferPool& pool = GetPool();
  std::unique_lock lock(pool.mutex);
  if (pool.idle_buffers.empty()) {
    lock.unlock();
    return std::make_unique_for_overwrite<char[]>(kPooledBufferBytes);
  }
  std::unique_ptr<char[]> buffer = std::move(pool.idle_buffers.back());
  pool.idle_buffers.pop_back();
  return buffer;
}

void ReturnBuffer(char* pointer) {
  std::unique_ptr<char[]> buffer(pointer);
  BufferPool& pool = GetPool();
  const std::lock_guard lock(pool.mutex);
  if (pool.idle_buffers.size() < kMaxIdleBuffers) pool.idle_buffers.push_back(std::move(buffer));
}

}  // namespace

std::shared_ptr<char[]> AllocateDecodeBuffer(std::size_t size_bytes) {
  if (size_bytes < kMinPooledBytes || size_bytes > kPooledBufferBytes) {
    return std::make_unique_for_overwrite<char[]>(size_bytes);
  }
  return {TakeBuffer().release(), &ReturnBuffer};
}

}  // namespace rpstore::format
