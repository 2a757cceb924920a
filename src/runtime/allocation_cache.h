#pragma once

#include <array>
#include <cstddef>
#include <cstdlib>
#include <new>
#include <utility>

namespace rpstore {

// The small blocks that an event loop has freed last, by size. They are still in the processor's
// cache, unlike those at the head of the allocator's free lists. Only an executable can use it,
// from its operator new and operator delete. See journal/request-path.md.
class AllocationCache {
 public:
  static constexpr std::size_t kGranularityBytes = 16;
  static constexpr std::size_t kMaxBlockBytes = 1024;
  static constexpr std::size_t kMaxBlocksPerSize = 128;

  // Serves the calling thread until its destruction, which must happen on that thread.
  AllocationCache() : previous_(std::exchange(current_, this)) {}
  ~AllocationCache() {
    current_ = previous_;
    FreeAllBlocks();
  }
  AllocationCache(const AllocationCache&) = delete;
  AllocationCache& operator=(const AllocationCache&) = delete;

  // Returns nullptr if the calling thread has no cache.
  static AllocationCache* GetCurrent() { return current_; }

  // Returns the size to allocate, on any thread, for a block that may enter a cache.
  static constexpr std::size_t RoundUpSize(std::size_t size_bytes) {
    return IsCachedSize(size_bytes) ? (GetListIndex(size_bytes) + 1) * kGranularityBytes
                                    : size_bytes;
  }

  // Returns the most recently added block of RoundUpSize(size_bytes), or nullptr.
  void* TakeBlock(std::size_t size_bytes) {
    if (!IsCachedSize(size_bytes)) return nullptr;
    FreeList& list = lists_[GetListIndex(size_bytes)];
    if (list.head == nullptr) return nullptr;
    --list.block_count;
    return std::exchange(list.head, list.head->next);
  }

  // Takes ownership of `block` unless it returns false. The block must come from malloc, and have
  // at least RoundUpSize(size_bytes).
  bool TryAddBlock(void* block, std::size_t size_bytes) {
    if (!IsCachedSize(size_bytes)) return false;
    FreeList& list = lists_[GetListIndex(size_bytes)];
    if (list.block_count == kMaxBlocksPerSize) return false;
    ++list.block_count;
    list.head = new (block) FreeBlock{list.head};
    return true;
  }

  void FreeAllBlocks() {
    for (FreeList& list : lists_) {
      while (list.head != nullptr) std::free(std::exchange(list.head, list.head->next));
      list.block_count = 0;
    }
  }

 private:
  struct FreeBlock {
    FreeBlock* next;
  };
  struct FreeList {
    FreeBlock* head = nullptr;
    std::size_t block_count = 0;
  };

  static constexpr bool IsCachedSize(std::size_t size_bytes) {
    return size_bytes - 1 < kMaxBlockBytes;  // Excludes zero.
  }
  static constexpr std::size_t GetListIndex(std::size_t size_bytes) {
    return (size_bytes - 1) / kGranularityBytes;
  }

  static constinit inline thread_local AllocationCache* current_ = nullptr;

  AllocationCache* const previous_;
  std::array<FreeList, kMaxBlockBytes / kGranularityBytes> lists_{};
};

}  // namespace rpstore
