// Puts each event loop's AllocationCache in front of mimalloc, which keeps the aligned forms.
#ifdef RPSTORE_MIMALLOC

#include <mimalloc.h>

#include <new>

#include "runtime/allocation_cache.h"

namespace {

using rpstore::AllocationCache;

template <void* (*Allocate)(std::size_t)>
void* AllocateBlock(std::size_t size_bytes) {
  AllocationCache* const cache = AllocationCache::GetCurrent();
  void* const block = cache != nullptr ? cache->TakeBlock(size_bytes) : nullptr;
  return block != nullptr ? block : Allocate(AllocationCache::RoundUpSize(size_bytes));
}

void FreeBlock(void* block, std::size_t size_bytes) {
  AllocationCache* const cache = AllocationCache::GetCurrent();
  if (cache == nullptr || block == nullptr || !cache->TryAddBlock(block, size_bytes))
    mi_free(block);
}

void FreeUnsizedBlock(void* block) {
  if (AllocationCache::GetCurrent() == nullptr) return mi_free(block);
  constexpr std::size_t kGranularityBytes = AllocationCache::kGranularityBytes;
  FreeBlock(block, mi_usable_size(block) / kGranularityBytes * kGranularityBytes);
}

}  // namespace

void* operator new(std::size_t size_bytes) { return AllocateBlock<mi_new>(size_bytes); }
void* operator new[](std::size_t size_bytes) { return AllocateBlock<mi_new>(size_bytes); }
void* operator new(std::size_t size_bytes, const std::nothrow_t& /*tag*/) noexcept {
  return AllocateBlock<mi_new_nothrow>(size_bytes);
}
void* operator new[](std::size_t size_bytes, const std::nothrow_t& /*tag*/) noexcept {
  return AllocateBlock<mi_new_nothrow>(size_bytes);
}
void operator delete(void* block) noexcept { FreeUnsizedBlock(block); }
void operator delete[](void* block) noexcept { FreeUnsizedBlock(block); }
void operator delete(void* block, std::size_t size_bytes) noexcept { FreeBlock(block, size_bytes); }
void operator delete[](void* block, std::size_t size_bytes) noexcept {
  FreeBlock(block, size_bytes);
}

#endif
